# S-331 A rolling upgrade over slow links missed mail

**Found by** our own run of divisions, moves, drains, stops and upgrades on five simulated nodes, with 1 to 180 ms of delay. One upgrade of eight, at 140 ms, left `missed_ms` and 451 s of `unheard`. No other operation did.

**Cause.** The courier stopped as its rules ended, a second after their last final closed. The new rules have no letters of that second, so their first watermark gave it up.

**Fix.** A replica delivers one last parcel to each sector before it closes its history. To let the courier merely go on was tried first, but that races with the new rules' courier.

**Cost.** One more round trip in the upgrade's pause, or up to 1.5 s if a neighbour is down.

**Left.** From about 140 ms, a final that still waits as the rules end goes without its watermark. The next 8 s then say `unheard`, though nothing was missed. That is [S-335](S-335-upgrade-says-unheard.md).

**Test.** `TestARollingUpgradeMissesNoMailThatIsStillToGoAsTheRulesEnd` failed 4 times in 6 without the fix, and passed 20 times with it.
