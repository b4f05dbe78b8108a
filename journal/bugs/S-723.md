# S-723 A rolling upgrade in which the last old node dies misses mail (open)

**Found by** an independent test of the operator's tools.

**How it shows.** Two sectors on three nodes, of which one already waits with new rules. 10 or 12 s into a stretch, a second is restarted with them just as the third dies. Every later final then says `missed_ms`: 6 runs of 6. It did not show in the first 8 s of a stretch, nor if the third node lives, the rules stay the same, or all three are stopped together.

**Cause.** The dead node's last status still says that the old rules run, so the change is announced for the stretch's end. Earlier in a stretch, a change at once overtakes that. From 9.5 s on, no round ends in time for one.
So the kept program makes the stretch's last four finals, and it sends no mail. The new rules have no letters of those seconds, and their first watermark gives them up. The neighbour cannot tell whether there were any.

**What failed.** New rules that open a snapshot with more than one waiting final excused those seconds, as a change at once does ([H-223](H-223-sectors-that-upgraded-apart-missed-mail.md)). The marked test then passed.
But the flag can be true. A report that was accepted 6.8 s after its time, just before the kill, never reached the neighbour. Its final of 20 s later had 4 vessels, and 5 if the old node lived. With the excuse, it said nothing of that. So the change was dropped.
A change at once has that fault already: [W-825](W-825-an-upgrade-at-once-loses-a-letter.md). The fix for both is that the new rules rebuild and send those letters, and that the neighbour takes them after their finals. That was not built.

**Tests.** `TestARollingUpgradeMissesNoMailThoughTheLastOldNodeDies` is marked as expected to fail. `TestARollingUpgradeLosesNoLetterUnsaidThoughTheLastOldNodeDies` passes, and holds any fix to the lost report.
