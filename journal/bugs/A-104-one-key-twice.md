# A-104 Two requests with one key are both saved (partly open)

**Found by** an independent test of limits and roles.

**How it showed.** An acknowledgement and a zone, sent at once with one key, both get 200. `/v1/acts` listed only one.

**Cause.** The directory and the sector each check only their own ids.

**Fix.** An acknowledgement, a division or a skip first claims its key as a fact in the directory, which refuses any entry with it for an hour. So does the acknowledgement of an acknowledged alert, which skipped the check of its key.

**Cost.** One more commit for each acknowledgement with a key. Without the directory it waits 2 s and goes on, since it must work then. Two requests with one key on both sides of such a cut can still both be saved.

**Tests.** `TestOfTwoRequestsWithOneKeyOnlyOneIsSaved`, `TestAUsedKeyServesOnlyItsOwnRequestAndCredential`.

**Still open:** that cut. `TestOfTwoRequestsWithOneKeyOnlyOneIsSavedThoughOneMissesTheDirectory` is marked as expected to fail.
