# W-805 A sound site's safety text passed for a repeat of one from a site that was quarantined since

**Found by** an independent test of the fix of [W-641](W-641.md). b695ca21 has it too.

**How it showed.** A site gave a safety text, and was quarantined. The caution was acknowledged. A sound site in the same sector then gave that text, and nothing was raised.

**Cause.** A safety text has no standing calls, so nothing discredited it.

**Fix.** If the site that raised its alert is excluded, a sound site's repeat raises a new one.

**Cost.** One needless caution, if a sound site had given the text before the exclusion too.

**Test.** `TestASoundSiteRaisesASafetyTextAnewThatAnExcludedOneHadRaised`.
