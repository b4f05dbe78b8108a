# K-31 A rolling upgrade paused pictures for 7 s

**Found by** run 140 of the promises, at a load of 160 to 470.

**How it showed.** A sector had no leader for 5 s. With `fifty`, pictures paused for 7 s.

**Cause.** Not traced. The new rules import every vessel before their first step, which takes longer with a larger coast.

**Fix.** None. Three rolls from 18c5b366, with 48 vessels in two sectors, had at most 2.0 s between pictures, and no verdict took over 1.2 s. One roll of `fifty`, on 32 cores at a load of up to 600, paused pictures for 24 s, and lost no alert and refused no timely report. So it stays open for large coasts that lack cores.

**Test.** `TestARollingUpgradeHardlyPausesThePicture` shows that the waits themselves are short, on a simulated clock.
`TestARollingUpgradeOfALargeSectorHardlyPausesThePicture` is marked, and needs `-full-load`. With 12,000 vessels, at a load of about 140, its console got nothing for 48 s.

**Cost.** None.
