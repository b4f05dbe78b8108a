# A-3 `verify` passed evidence from which the reports were removed

**How it showed.** A forger emptied `reports.jsonl`, set `as_of_ms` back, and made the checksums again. `verify --cluster` said that the cluster makes the same files.
It repeated a changed author as a fact, too.

**Cause.** The export was made again from the forger's own request, and leaves out all that was logged after that request's time.

**Fix.** The node that makes an export signs its checksums, and `verify` holds that key against the keys that the cluster's nodes have had. Those are in the credentials' log,
which is never forgotten and is in every backup. A record of each export was the other way, but a viewer could then grow that log without bound.
An export without a signature, as older programs made, is given no author. It fails if the cluster has reports of its range from after its stated time, so removing the signature gains a forger nothing.

**Cost.** An export has one more file, `signature.json`, which an older `verify` takes for a forgery. An older export that reached up to its own present can no longer be vouched for: export it again.

**Test.** `TestVerifyFindsEvidenceFromWhichTheReportsWereRemoved`, `TestAForgerCannotChooseAnExportsTimeOrAuthor`.

**Attacked.** The key of a drained node could still sign a forged time (A-21).
