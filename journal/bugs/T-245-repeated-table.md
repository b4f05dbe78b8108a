# T-245 One stuck ferry blanked a receiver that repeats its table

**Found by** an independent test of the fusion's fixes.

**How it showed.** As [T-100](T-100-stuck-position-blanks-a-site.md), but the receiver repeated each moored ship's fix every second, with its true `seen_ms`.

**Cause.** Any repeated fix was a sign that the receiver had hung.

**Fix.** That of a vessel at rest counts only if it is overdue, or gives no `seen_ms`.

**What failed.** To excuse slow boats too missed a lone receiver that had really hung, with an ANEES of 6.

**Test.** `TestAStuckFerryDoesNotBlankAReceiverThatRepeatsItsTable`.
