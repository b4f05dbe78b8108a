# S-44 A revision left out two labels that a radar had just exchanged

**How it showed.** Just after an outage, `faults --clusters 1 --seed 4305 --faults 5 --outages --scenario harbour` broke *no revision leaves a label out*: revisions 3 to 6 of one second lacked one radar's labels of two neighbours.

**Found by** the developer who reran that case for [S-34](S-34-ids-in-a-short-outage.md).

**Cause.** The radar exchanged the labels, and the live step read that scan together with a late one from before the last. It took the late scan for the first under the new labels, and so dated the exchange too early.
A revision of the second between then looked up each strand's report under its neighbour's label, and found that it was not its own.

**Fix.** A change of label dates from the first report that is newer than the strand's own (`heard.firstAfter`). The finals read scans in order, and do not change.

**Cost.** None.

**Test.** `TestARedrawKeepsLabelsThatAreExchangedAsALateScanComes`.
