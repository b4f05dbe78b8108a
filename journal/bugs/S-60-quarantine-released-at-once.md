# S-60 A quarantine that was released within its second left accepted reports out

**Found by** the [simulation](../cluster-simulation.md), in 4 of its first 100 runs with quarantines.

**How it showed.** Pictures and finals listed a site's older reports, though newer ones had been accepted.

**Cause.** Both acts had the same second of effect. No step saw the site barred, so its tracks stayed. But the steps passed over its open reports, as they do after any quarantine.

**Fix.** A quarantine that no second sees bars nothing (`Sites.admits`). To delay the release by a second would have changed the verdicts of logged records.

**Cost.** None.

**Test.** `TestAQuarantineThatIsReleasedBeforeItsSecondLeavesNoReportOut`. Without the fix, 995 of 170,571 sources are old.
