# Zeros after the end of a backup's logbook were never mended

**Found by** a scripted trial of the real programs.

**How it showed.** Every backup exited 0, and `verify` went on failing.

**Cause.** Only a copy with as many bytes as the damaged file could mend it.

**Fix.** So can a sound copy that has all its sound lines, and reaches as far.

**Test.** `TestZerosAfterAFilesEndAreMendedByACopyThatReachesAsFar`.

**Cost.** None.
