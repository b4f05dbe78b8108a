# W-119 Removed sites count as silent for ever

**Found by** an independent test of the alerts.

**How it showed.** A lasting blackout alert hid a real failure.

**Cause.** Removal was taken for quarantine.

**Fix.** Removed sites are left out.

**Test.** `TestRemovedSitesHideNoFailureOfAnother`.
