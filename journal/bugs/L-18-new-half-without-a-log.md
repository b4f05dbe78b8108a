# L-18 After every copy of the logs was lost, the new half of a divided sector never came back

**How it showed.** A sector had divided. Then the logs were damaged on every node, and the administrator ran `admit`. The old half served again. The new half took no scans and gave no exports, while `/readyz` said `ok`.

**Cause.** The directory, which lists the logs, is made anew from the configuration, and that names only the first sectors. Only a restored node, or a lone one, made a new half's log again:
no other knew whose history was the longest, since nodes told each other that only of logs that were listed.

**Fix.** From its start, a node tells how far each of its histories reaches, until that log has a leader. No log is listed, and no `admit` acts, until every node that is heard has looked.
So any node that knows of the division may make the log, and the cases of a restore and of a lone node need no code of their own.

**Cost.** A new field in beats. A new cluster's logs are made up to half a second later.

**Tests.** `TestALoneNodeServesBothHalvesOfASectorAfterDamageAndAnAdmit` and `TestThreeNodesServeBothHalvesOfASectorAfterDamageToAllAndAnAdmit`.
They used to destroy the logs once the new half had closed its first stretch, and failed on busy cores if the old half had not. They now wait for both.

**Attacked.** By reading only: old disks, gateways, restores and a node that is still checking its logs. Nothing was found, but for the log of a division that was taken back ([L-17](L-17-division-given-up.md)).
