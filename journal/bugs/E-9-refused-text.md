# E-9 One site could take a replica's memory, even from quarantine

**How it showed.** A quarantined site sent reports with long texts. In 8 s a replica grew from 74 to 1,541 MiB, where the test stops.

**Cause.** Refused reports met no limit on text. History's queue and its groups of rows were bounded in reports, and each may hold 1 KiB.

**Fix.** The queue counts 128 bytes of text as one more report, and a group is cut at 16 MiB of text. Each gateway holds a site to its `text_bytes` a second, of which it can save up ten seconds.

**Cost.** A site that is beyond that is answered `retry`.

**Test.** `TestRefusedReportsCannotTakeAReplicasMemory`. In its 25 s the replica now grew from 65 to 783 MiB.

**Still open.** That is above the aim of 256 MiB. And a hostile site whose reports are *accepted* still grows a node by over 1 GiB at the default limits, which no one saving would mend. Lower limits do.
`TestRefusedReportsGrowAReplicaByNoMoreThanTheAim` is marked.
