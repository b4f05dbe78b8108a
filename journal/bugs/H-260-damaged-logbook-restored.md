# H-260 Damage in a backup's logbook was restored as true

**Found by** an independent test of the fix of [K-56](K-56-a-restore-lost-the-logbook.md).

**How it showed.** After 512 zeros and one flipped bit, `backup`, `verify` and `restore` all passed. Of 32 entries, 3 were gone and one named "cdmin".

**Cause.** Lines had no checksum, files of equal size were skipped, and bad lines were dropped in silence.

**Fix.** Each line has a CRC. One for the whole file would lose 500 entries to one bit. `backup` mends a file from a copy that has all of it, and otherwise leaves the damage for `verify` to name. `restore` names it, brings back the rest, and fails. No release wrote lines without checksums.

**Test.** `TestDamageInACopyIsNamedUntilItIsMendedAndIsNeverRestored`.

**Cost.** Up to 19 bytes a line, and each backup reads the node's whole logbook and its copy. A file that is gone, or cut exactly between lines, is made good by `backup` but not noticed by `verify`.
