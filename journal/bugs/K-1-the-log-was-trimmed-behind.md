# K-1 The log was trimmed behind one whole copy

**Found by** the project's own tests.

**Cause.** An old offer was trusted.

**Fix.** A majority reads the stretch again first. A peer that is not upgraded counts unread.

**Test.** `TestTheLogIsTrimmedOnlyBehindAMajority`.
