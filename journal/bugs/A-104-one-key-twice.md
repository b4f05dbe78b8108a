# A-104 Two requests with one key are both saved (partly open)

**Found by** an independent test of limits and roles.

**How it showed.** An acknowledgement and a zone, sent at once with one key, both get 200. `/v1/acts` listed only one.

**Cause.** The directory and the sector each check only their own ids.

**Fix.** An acknowledgement, a division or a skip first claims its key as a fact in the directory, which refuses any entry with it for an hour. So does the acknowledgement of an acknowledged alert, which skipped the check of its key.

**Cost.** One more commit for each acknowledgement with a key. Without the directory it waits 2 s and goes on, since it must work then. Two requests with one key on both sides of such a cut can still both be saved.

**Tests.** `TestOfTwoRequestsWithOneKeyOnlyOneIsSaved`, `TestAUsedKeyServesOnlyItsOwnRequestAndCredential`.

**Still open:** that cut. `TestOfTwoRequestsWithOneKeyOnlyOneIsSavedThoughOneMissesTheDirectory` is marked as expected to fail.

**Why it stays.** Across a cut, neither the sector nor the directory can know what the other has saved. So one of them must refuse every keyed write while it cannot hear the other. That is either the acknowledgement of a call for help, or every zone and note while any sector is down, and both are promised to work. Saving both loses nothing, and needs a client that reuses a key.

**Tried.** We had an acknowledgement fail unless the directory had noted its key. With the directory down, the acknowledgement of a distress alert then got 503, in `TestASectorRestartsAndWorksWhileTheDirectoryIsDownAndNoRevokedTokenReturns`. We undid it.
