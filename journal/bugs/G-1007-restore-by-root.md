# After a restore by root, the service did not start

**Found by** following the guides on the real programs.

**How it showed.** The node exited with `permission denied: run coastpic restore again`.

**Cause.** `restore` wrote private files as its caller.

**Fix.** Run by root, it gives the files to the owner of the data directory, or if that is root or there is none, of the nearest folder above. It does so after a partial restore too. A node that may not read the file now says to use `chown`.

**Tests.** `TestWhatRootRestoresBelongsToTheOwnerOfTheFolder`, which needs root.

**Cost.** None.
