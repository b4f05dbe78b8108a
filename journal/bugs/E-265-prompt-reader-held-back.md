# E-265 After the picture shrank, a prompt reader was held back

**Found by** an independent test of the fix of [E-204](E-204-slow-plotter.md).

**How it showed.** From 900 vessels to 3, a CoT reader with nothing unread got nothing for 4 s in every 10.

**Cause.** Any shrinking of a reader's window was taken for unread bytes. Linux also lets it shrink when batches get smaller.

**Fix.** The window is not heeded for a batch under half the size that the reader has kept up with five times running. Falling behind forgets that size. To distrust the window only after a fruitless wait would still cost one silence, so that was not tried.

**Test.** `TestAfterThePictureShrinksOnlyAReaderThatWasBehindIsHeldBack`.

**Cost.** A reader that turns slow only after the picture has halved can fill its own buffer, as before E-204. One that joined or fell behind in the five seconds before the shrinking can still be held back.
