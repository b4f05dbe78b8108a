# L-3 Three seconds of wrong time made every report late for a year

**How it showed.** The machines' time service was a year ahead for 3 s. With the clocks right again every scan was `late`, and `/readyz` said `ok`.

**Cause.** The agreed clock followed any leap that no clock opposed, and a log's clock is the running maximum of its stamps.

**Fix.** The monotonic clocks are witnesses. A leap forward of over 5 s is held, and the nodes serve on by the time that they have kept, until most sites' scans or `coastpic confirm-time` bear it out.
Each node saves the time with its machine's uptime, so a restart changes nothing. After every machine has been off, nothing has counted the time: the nodes wait for the sites,
and believe their clocks if none objects for 20 s, since a load balancer sends no scan to a node that is not ready. `/readyz` fails while a log is ahead.
`now_ms` of `/v1/nodes` shows a held leap, so that no console takes a picture for fresher than it may be.

**Cost.** After a power cut of over a minute the cluster resumes 5 s later, or 20 s if no site is sending. There is a new file, `log/clock`, and there are new fields in beats and in readings of the clock.
The first start after an upgrade or a restore has no saved time, and goes by the running nodes or else by the clocks.

**What is left.** A wrong time that the sites share for over 5 s is followed, and so is one that lasts 20 s after a power cut while no site is sending. Nothing can tell those from the truth.

**Test.** `TestReportsCountAgainOnceTheClocksAreRight`, `TestAfterAPowerCutTheSitesDecideWhetherTheClocksAreRight`, and `clock/leap_test.go`. The step "all may leap together" of
`TestTheClockFollowsOnlyAMajority` demanded the bug, and now demands the opposite. `TestNothingIsDeletedWhenEveryClockLeaps` now confirms its leap, or it would test nothing.

**Attacked.** `make operations` puts every clock 100 days ahead for 8 s and restarts a node meanwhile, between other operations. Reports counted afterwards, and none was lost.

**What is left is marked** by `TestAWrongTimeThatTheSitesSharedMakesNoLaterReportLate`.
