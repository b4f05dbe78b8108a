# L-1005 Two centres that had both taken over merged without a word

Found by a fault test of real nodes.

**How it showed.** After a second admit in the north, the south dropped its logs when the link was mended, and with them 72 acknowledged reports.

**Cause.** Rivals were known only by equal epoch numbers. Otherwise the higher won.

**Fix.** A roster names the last 32 epochs that it goes on from. An epoch that was founded beside one of those is a rival.

**Test.** `TestAnEpochIsTheRivalOfAnyThatWasFoundedBesideItsAncestors`. The real nodes now warn of two clusters, and the south keeps all 74 reports.

**Cost.** Rosters have a new field. 0.9.0 drops it, and epochs that it has made are compared as before.
