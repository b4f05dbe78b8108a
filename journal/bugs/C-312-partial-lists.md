# C-312 With a sector down, the console said that no vessel was lost

**Found by** an independent test of the clients, in a browser.

**How it showed.** A ship was lost, and then her sector went down. Lost said "None.", and a search in replay "No such vessel".

**Cause.** Each panel judged its own answer, and most ignored `missing_sectors` and `complete_from_ms`. A poll that failed kept its last answer in silence, even one of another replayed second.

**Fix.** `panels/shortfall.tsx` judges them all: alerts, the lost, zones, notes, acts, trails and the search. A list that may lack something says why, and is "Not known" when it is empty.

**Test.** The last of `console/tests/sectors.spec.ts`.

**Cost.** None.
