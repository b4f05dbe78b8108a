# Three ways in which real stores answer

**Found by** trials against servers that answer as those do.

**How it showed.** A bucket with a default retention took nothing (E-1113). A proxy's 404 was taken for a missing object (E-1114). One `SlowDown` failed a whole stretch (E-1115).

**Cause.** A PUT had no checksum, and a reader that could not seek, so the library never tried again. The library makes `NoSuchKey` of any 404.

**Fix.** `Put` takes the bytes, sends their MD5, and is paced as they go out. A 404 without S3's own error code is a failure of the store.

**Tests.** `TestAPutHasAChecksumAndIsTriedAgain`, `TestOnlyTheStoresOwn404MeansThatAnObjectIsGone`.

**Cost.** An MD5 of each object.
