# H-632 An empty node among restored ones answered without the last acts

**Found by** an independent test of H-602's fix. c6dd09d8 has it too.

**How it showed.** Two nodes of three are restored, though the guide asks for all. For about half a second the third listed no zones, where one was drawn just before the backup, and so did a gateway that asked it.
If it led the logbook, every node showed that empty, until another logged the backup's entries 30 s later. Nothing was lost.

**Cause.** Only a node whose own disk came from a backup held its answers back until the sectors had the directory's last acts. Only such a node had the backup's logbook to answer from.

**Fix.** A node's reports on the directory say whether it was restored. A founder that was not asks the others before it is ready. If any was, it waits until they have logged their copies, and then holds its answers back as they do.
While such a node leads the logbook, that is read from a replica which had the backup.

**What was rejected.** To hold every node's answers back would have changed each ordinary start: with a sector down, `/v1/coast` would get 503 for a minute.

**Cost.** Two optional fields in messages between nodes. The nodes of a new cluster are ready one round trip later, or 20 s if one can be heard and does not answer.

**Tests.** `TestAnEmptyNodeAmongRestoredOnesNeverAnswersWithoutTheLastActs` now empties each node in turn, since who leads is a matter of chance. Without the fix it failed 3 runs of 3, on the logbook.
`TestAnEmptyNodeThatWaitedLongForARestoredOneNeverAnswersWithoutTheLastActs` adds H-602's wait. On three real nodes and a gateway, 20 first answers of 60 lacked the last acts in four restores, and now none does.

**Since replaced.** Such nodes now found no cluster: [H-770](H-770-a-logbook-restored-on-no-holder.md). Both tests demand that, and whole first answers once the rest are restored.
