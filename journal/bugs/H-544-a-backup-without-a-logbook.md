# H-544 Nothing noticed that a backup had no logbook

**Found by** an independent test of the administrator's tools, by reading.

**How it showed.** Two nodes of five held both sectors between them, and not the logbook. Neither `backup` nor `verify` said that it was missing.

**Cause.** A missing copy of the logbook looked like an empty one.

**Fix.** A node that holds the logbook always has its folder, and a backup copies even an empty one. Without it `backup` and `restore` say NO LOGBOOK, and `verify` fails.
`backup` still succeeds, since another node's run may bring it. So does `restore`, since an earlier release's backup may have none.

**Test.** `backup.txtar`. On five real nodes `backup` and `verify` now say so, and a backup of all five passes.

**Cost.** None.
