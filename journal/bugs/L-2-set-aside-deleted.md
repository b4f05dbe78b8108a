# L-2 The next restart deleted the logs that were set aside

**How it showed.** A lone node set its logs aside. After one restart they were gone.

**Cause.** The new, empty store kept the old seal, so the next start took it for damaged too, and set it aside in the place of the first. A full disk also deleted that folder.

**Fix.** The seal is renewed before a new store is made. Each store that is set aside gets a folder of its own under `log/set-aside`, and the node deletes none:
even a node that votes again may hold the last copy of what an `admit` gave up.

**Cost.** Those folders take space until an administrator deletes them, even on a full disk.

**Test.** `TestLogsThatWereSetAsideOutlastARestart` and `TestEachStoreThatIsSetAsideIsKept`.

**Attacked.** A lone node had its logs damaged twice, and each time was killed at ten random moments of its start. Both damaged stores were kept throughout.
