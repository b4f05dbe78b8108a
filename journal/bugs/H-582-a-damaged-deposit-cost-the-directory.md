# H-582 One damaged deposit made a restore drop the whole directory

**Found by** an independent test of the fix for H-430, which caused it.

**How it showed.** A killed backup left a deposit, and one bit of that flipped. `verify` passed. `restore` wrote no directory, though both other copies were sound, and a revoked token worked again.

**Cause.** Damage in any file made the whole backup count as unsound, and `verify` read no deposits.

**Fix.** A restore takes every sound file. The damaged one may have had later revocations, so it is named, and the nodes wait for `coastpic found`. `verify` fails on it, and the next backup replaces it.

**Test.** `backup.txtar`.

**Cost.** None.
