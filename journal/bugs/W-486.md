# W-486 A site's clock that leaps back hides a renewed call

**Found by** the author of the fix of W-411.

**How it showed.** A ship called and cancelled. Its site's clock went back 60 s, and it called again. No new alert came, and the old one still said "cancelled". Without the leap, one came.

**Cause.** Only their times order a caller's messages, so this is the same input as a late copy of the first call.

**Still open.** No change was tried. Ordering by arrival would undo true cancellations, since a spool sends repeats last. The site would have to number its calls across restarts, which changes the protocol.

**Test.** `TestACallThatIsRenewedAfterItsSitesClockLeapsBackIsRaised`, which is marked as expected to fail.
