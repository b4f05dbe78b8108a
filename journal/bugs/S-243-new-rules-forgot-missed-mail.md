# S-243 New rules forgot that mail had been missed

**Found by** a review of H-101's fix.

**How it showed.** After any upgrade, finals lost a `missed_ms` of any age. Nor did they get one for letters that came too late for the old rules' last finals.

**Cause.** Every miss up to the change was forgiven.

**Fix.** Only the gap in the watermarks is, and the notices, which the next final reads. A letter that proves to be missed counts.

**Test.** `TestNewRulesStillSayThatMailWasMissed`.

**Cost.** None. A letter that was under way when every node was killed for an upgrade, and that the new rules no longer have, is still missed without a flag: nothing tells it from a gap with no letters.
