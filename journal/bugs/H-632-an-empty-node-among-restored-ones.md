# H-632 An empty node among restored ones answers without the last acts (open)

**Found by** an independent test of H-602's fix. c6dd09d8 has it too.

**How it shows.** Two nodes of three are restored, though the guide asks for all. For about half a second the third lists no zones, where one was drawn just before the backup. Nothing is lost.

**Cause.** Only a node whose own disk came from a backup holds its answers back until the sectors have the directory's last acts.

**No fix was tried.** To hold every node's would change each ordinary start, and it was found too late to test that.

**Test.** `TestAnEmptyNodeAmongRestoredOnesNeverAnswersWithoutTheLastActs` is marked as expected to fail.
