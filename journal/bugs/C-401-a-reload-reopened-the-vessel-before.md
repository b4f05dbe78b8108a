# C-401: A quick reload reopened the vessel that had been chosen before

**Found by** CI, in "drafts and settings outlast other tools, a failed save and a reload".

**How it showed.** After the reload, the card was another vessel's. The draft was kept.

**Cause.** The console wrote its address only twice a second, and the reload came sooner after the choice.

**Fix.** A change of vessel, of site, or between live and replay is written at once. The view still waits for its turn, since browsers limit how often an address may change.

**Test.** "a reload just after a choice keeps that choice". It fails without the fix.
