# A restore onto a small disk dropped history that the store still had

**Found by** a reading of the code, and then a scripted trial of the real programs.

**How it showed.** `restore` failed for room, and an early trail had none of its points.

**Cause.** A backup keeps whole files for ever, and the restore dropped what did not fit.

**Fix.** With `--config`, a stretch that finds no room, or is damaged, is restored as the store's seal, once the store has shown the last byte of each of its objects (`backups/substitute.go`). What fits is still taken from the backup, which is a second copy. Without `--config`, the error names that flag.

**Tests.** `TestARestoreLeavesToTheStoreWhatFindsNoRoom`.

**Cost.** Up to four requests for each such stretch, one after another.
