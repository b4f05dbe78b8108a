# C-7 A hung radar's water looked watched

**Found by** an independent test of the console, in a browser.

**How it showed.** Its vessel vanished under a green Live, with no hatching and no `blind` alert.

**Cause.** The fusion left its reports out, but the watch and the console went by whether scans came.

**Fix.** The fusion tells the watch which sites have hung, and `/v1/sites` has `hung`. Their scans count as none, in replays too. A radar that hangs with no vessel under way still cannot be told from a sound one.

**Test.** "The water of a radar that has hung looks unwatched, and raises an alert", in `console/tests/misleading.spec.ts`.
