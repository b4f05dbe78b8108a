# W-641 A true status soon after a quarantine raised nothing new

**Found by** an independent test of W-630's fix. c6dd09d8 has it too.

**How it showed.** A site said wrongly that a ship was aground. It was quarantined, and the alert acknowledged. A sound site said so 21 s later, and no new alert came. So it was for a removed site, and for ten minutes after a false message.

**Cause.** A standing call did not know whose word it rested on, so the true one passed for a repeat.

**Fix.** It keeps the sites that have lately given it (`alerts/call_sources.go`). Once all are excluded, the next sound site to give it raises a new alert. If a sound site had given it too, nothing is raised.
We did not just mark it as quarantined: a track repeats a status with no site, and would make it sound again.
"Not under command" is read from the track, which does not say who gave it. So it counts as given by all the track's receivers ([W-806](W-806.md)), for as long as the track shows it.

**Cost.** Two optional fields in a standing call. A call that an earlier release stored has no sites until it is repeated.

**Tests.** `TestASoundSitesStatusIsRaisedSoonAfterASiteWasQuarantinedForGivingIt`, `TestAStatusIsNewsOnceOnlyExcludedSitesHaveGivenIt`, `TestAMessageIsNewsOnceOnlyExcludedSitesHaveGivenIt`, `TestALossOfCommandIsNewsOnceOnlyExcludedSitesHaveGivenIt`. The first now mails the quarantine to the other sector, as a cluster and `fuse` do.
