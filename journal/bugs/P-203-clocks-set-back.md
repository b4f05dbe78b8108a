# P-203: While most clocks are set back, a confirmed call for help raises nothing, and the answers say all is well
**WRONG, weight 2.** PA2, PA11, PB9, PV5, PV14.

**Steps.** Two clocks of three are set back an hour (one bad time source). All twelve sites are right. A DSC call is sent, and gets 200.

**Got,** 25 s later:
- `/v1/alerts` answers 200, `{"alerts":[],"total":0}`, with no `missing_sectors`. In a storm run the alert came only once the clocks were set right.
- A scan that is 35 s old is `accepted`, with no `clock_doubt_ms`.
- 2,509 prompt reports were `invalid` ("check the site's clock"), which is final, and not `retry`.
- `/v1/sites` calls every site `ok`, though no prompt report has counted for 30 s.

The guide says that a step back is followed, and `/readyz` does fail. It does not say that the rest follows. The control, an hour *ahead*, has none of these.

**Cause.** `clock.Adjust` follows any step back without a witness, and the log's clock, a running maximum, then stands still, so no step runs. The staleness checks (`cluster/replica/watched.go:42`, `cluster/node/sites.go:48`) subtract from `NowMs()`, and take a negative age for fresh.

**Fix.** A step back of over 1.5 s is held like a leap forward. The limit is not 5 s, since from 2 s on a prompt scan is `invalid`.
It is followed once most sites' scans fit only that time, or when none has objected for 20 s: a cluster with no sites would otherwise run its logs ever further ahead.
If it is followed, the log stands still, and the answers now say so: the sector is in `missing_sectors`, and its sites are `unknown`. A call is then still saved, and raises its alert only when the log goes on.

**Tests.** `TestALeapBackIsHeldWhileTheSitesContradictIt`, `TestClocksThatStartBehindAreNotBelievedAgainstTheSites` and `TestWhileMostClocksAreSetBackReportsCountOrTheAnswersSayOtherwise`.
One row of `TestTheClockFollowsOnlyAMajority` demanded the bug, and now demands the opposite.

**Cost.** A true correction is followed 5 to 20 s later, or 10 minutes if no site sends and one clock stays fast.

Found by an independent test of 18c5b366, whose script was not kept.
