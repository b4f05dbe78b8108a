# W-280 The ration of calls cost a site its reports

**Found by** a reading of the gateway.

**How it showed.** A scan over the ration got 503 with no verdicts. Attempts that failed for want of a leader used the ration up.

**Cause.** The gateway returned before the reports, and never gave the ration back.

**Fix.** The reports are judged before the 503, and calls that were not logged cost nothing.

**Test.** `TestTheRationOfCallsCostsNoReportAndIsNotSpentOnFailures`. It was not run on real nodes.
