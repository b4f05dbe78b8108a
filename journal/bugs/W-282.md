# W-282 A zone that was crossed in an outage raised nothing

**Found by** a reading of the detectors.

**How it showed.** A ship that was west of a zone before a gap of over 30 s, and east of it after, had no alert.

**Cause.** A course was taken for straight for 30 s, and otherwise for unknown.

**Fix.** The line across a gap of up to 30 minutes raises an alert, which says that the vessel may have passed through.

**Cost.** A vessel that went round the zone unseen gets a needless alert. A dark one that is not recognised after the gap gets none.

**Test.** `TestAZoneThatIsCrossedInAnOutageRaisesAnAlert`.
