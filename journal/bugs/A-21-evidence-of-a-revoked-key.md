# A-21 A revoked node's key could still forge evidence

**How it showed.** It was found by reading. An export with its time set back, and so without its late reports, passed `verify` if it was signed with the key of a drained node. There was only a remark about the key.

**Cause.** Any key that a node had ever had vouched for an export's time.

**Fix.** An export of a revoked key is held to the same as one that is not signed: it fails if the cluster has reports of its range from after its stated time.

**Cost.** A genuine export that reached up to its own present can no longer be vouched for once its key is revoked: export it again.

**Test.** Two new cases in `TestAForgerCannotChooseAnExportsTimeOrAuthor`.

**Attacked.** Exports were signed again with a revoked key, or given a signature of `null`, with their reports or pictures removed, a track moved, a file added, or their time set back or far ahead. None passed.
