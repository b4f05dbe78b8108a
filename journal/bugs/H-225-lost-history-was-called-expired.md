# H-225 Lost history was called expired

**Found by** an independent test of the operator's tools.

**How it showed.** A backup's oldest stretch was damaged. After the restore no gap was listed, exports of it were empty, and evidence of the next three minutes was refused. Pictures from just before a restore were also "never published".

**Cause.** A survey that found nothing older took history to begin there.

**Fix.** It lists the missing stretch as a gap, unless a node has noted that it expired. A second between two clusters' records is only "not kept".

**Test.** `TestARestoreCallsNeitherLostHistoryExpiredNorLostPicturesUnpublished`.

**Cost.** Backups of that cluster name the gap until it has expired, as they do any other.
