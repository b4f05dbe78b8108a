# H-221 A backup without a division's old half passed

**Found by** an independent test of the operator's tools.

**How it showed.** Only a node of the new half was backed up. After the restore, all that the old half had accepted since the division was gone, unsaid.

**Cause.** That node keeps the shared stretches under the old half's name, and any one stretch counted as having the sector. So would a sector that had moved away.

**Fix.** A sector is lacking unless it has passed each division that its other half has, and ends within five minutes of the newest.

**Test.** `cmd/coastpic/testdata/backup.txtar`.

**Cost.** A sector that really was down for the backup's last five minutes looks the same, so that restore needs `coastpic found`.
