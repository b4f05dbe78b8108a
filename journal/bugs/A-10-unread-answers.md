# A-10 A viewer's unread answers were kept for ever

**How it showed.** 1,500 unread lists held 1,256 MiB, also after the token was revoked.

**Cause.** Most answers were written with no deadline, and nothing counted them.

**Fix.** Every answer passes through `node/exchanges.go`. While it waits to be read it is charged to its holder, and when all have 96 MiB the greatest loses its oldest connection. A buffer that many are being sent is charged once.
A client must read 128 KiB a minute. A revoked token's answers have 3 s left.

**Cost.** Over HTTP/2, an answer ends with one more frame, and a short one has no `Content-Length` unless its handler sets one.

**Test.** `TestAViewersUnreadAnswersCannotTakeANodesMemory`, `TestWhoeverLeavesMostUnreadIsCutOff`.

**Attacked.** A viewer could still take memory with requests that the server answers itself, or with connections alone. The fix of A-22 has made this bound part of one account.
