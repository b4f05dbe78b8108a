# H-103 Expired evidence was called a forgery

**Found by** an independent test of history.

**Cause.** Nothing asked what had expired.

**Fix.** `/v1/history` has `expired_ms`, which the export and the comparison heed.

**Test.** `TestAnExportWhoseTimeHasExpiredIsNotCalledAForgery`.
