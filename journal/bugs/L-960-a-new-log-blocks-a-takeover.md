# L-960 A log that is just being made blocks a takeover

**Open.** Found by losing a centre at each stage of a division, in the simulation.

**How it shows.** If the centre is lost 0.3 to 0.8 s after `divide` is asked, with links of 40 ms, `admit --take-over` refuses for every log. `--accept-loss` reports that the new log cannot go on, but the others do. In 13 such runs, every acknowledged report was kept.

**Cause.** A charter names no centres: a log's first leader adds them. Until then the log needs a majority, and one log that cannot go on stops the command.

**What would mend it.** The directory's listing could name the centres, so that the charter has them.

**Test.** `TestACentreTakesOverThoughTheOtherWasLostAsADivisionMadeItsLog`.
