# W-595 A quarantined site's status hid a true grounding in another sector

**Found by** an independent test of the fixes for calls.

**How it showed.** A quarantined site said that a ship was aground, and an operator acknowledged that. Then a sound site of another sector said so. No new alert was listed.

**Cause.** Since [W-488](W-488.md), the first raises an alert. Lists folded the second into it, since `statuses` has no mark of a quarantine.

**Fix.** An alert that was raised with a quarantined site's word covers none that a status raises (`mayConfirm`). That goes by the words in its `reason`, so no stored format changes.

**Cost.** A status that two sectors raise can be listed twice, if the first alert cites a quarantined site.

**Test.** `TestASoundSitesStatusIsRaisedOnceThoughAQuarantinedOneGaveItFirst`.
