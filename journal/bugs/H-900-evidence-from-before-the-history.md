# H-900 Genuine evidence was called forged by a cluster whose history begins after it

**How it showed.** A cluster loses its disks, and is founded anew with the same keys. `verify` then said of an earlier, signed export that it "is not what the cluster has".

**Cause.** [H-103](H-103-expired-evidence-was-called-a.md)'s fix excused only time that had expired.

**Fix.** So is any time that the cluster may lack: before its history, in a gap, or [unproven](../unproven-times.md). The signature then decides.

**Cost.** A thief of a node's key that is not yet revoked could forge evidence of such a time, as of an expired one. `verify` says that it cannot make the files again.

**Tests.** `TestAnExportWhoseTimeIsNotKeptIsNotCalledAForgery`, `TestEvidenceOfATimeThatARestoreHasLostIsNotCalledAForgery`.
