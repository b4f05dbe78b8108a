# W-485 A quarantined site could say that a sound site's call was cancelled

**Found by** an independent test of the latest fixes, by reading.

**How it showed.** The emergency said that its call was cancelled, though it also named the quarantined site. So it did if the call was heard first and came second.

**Cause.** A caller's calls are one set, whatever their sites.

**Fix.** A quarantined site's cancellation does not join a set that has a sound site's call, and leaves when one comes.

**Test.** `TestAQuarantinedSiteCancelsNoCallThatASoundOneHears`.

**Cost.** Such an alert does not tell of a true cancellation that only a quarantined site hears.
