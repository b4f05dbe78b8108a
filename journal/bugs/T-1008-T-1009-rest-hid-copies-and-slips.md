# T-1008, T-1009 Rest hid copies and slips (fixed)

**Found by** scenes of four radars, played with rest and with `--restless`.

**How it showed.** Late copies of one radar's tracks passed for witnesses for minutes. Tracks that slipped alike at every site lay outside their bounds in 21 to 64% of pictures.

**Cause.** A resting vessel's local tracks took their reports lightly: their histories stood still, unless they were in their site's sample. A copy or a slip shows only in an unbroken history, and may be in any few of a site's tracks.

| tried | T-1008's script | T-1009's script | a report of `coast`, one core, busy machine |
| --- | --- | --- | --- |
| as it was | shows | shows | 5,421 and 5,473 ns; 2,056 bytes |
| every history goes on, and the pools go by the sample | passes | 35% outside | not timed |
| **no sample either** | passes | none outside | 5,971 and 5,983 ns; 2,470 bytes |

**Fix.** The samples, their lots, the light taking, the mending of a history's gap and the reviews' blocks are deleted. Ships with hulls never rested, so they pay nothing.
That passed the scripts, but a track still stated 1.4 to 1.9 witnesses on average over 48 s, for 1.1 without rest: copies were sought only at reviews, and it takes two matches.
So `wakeCopies` seeks them at each vessel's turn, a vessel with an unproven match stays awake, and a review makes up the looks for shadows that it has missed. The two runs now differ by under 0.04.

Waking at every match left 28% of `bay` awake, since its relays match now and then for good. Only a match with a site that still counts as another witness wakes a vessel: 17%.

**A test changed.** Each report now copies its history, so `TestTheCoreKeepsItsGains` measures 2,246 bytes of garbage a report on a settled coast. Its limit went from 2,100 to 2,600. Its limit on the share awake is as it was.

**Test.** `TestRestHidesNoCopyAndNoSlip`, on eight drawn coasts. What it leaves out is [T-2200](T-2200-the-audit-learns-slower-at-rest.md).
