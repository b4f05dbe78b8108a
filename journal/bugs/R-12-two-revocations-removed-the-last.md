# R-12 Two revocations removed the last administrator

**Found by** a review of the code.

**Cause.** The check came before the write.

**Fix.** The record depends on a survivor.

**Test.** `TestTwoAdministratorsWhoRevokeEachOtherLeaveOne`.
