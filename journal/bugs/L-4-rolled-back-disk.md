# L-4 An old disk voted if its machine had not been rebooted

**How it showed.** A volume was put back from a snapshot, or an original folder in the place of its copy. The node voted at once, and acknowledged reports were lost.

**Cause.** The seal that proves a disk current was wholly on that disk, and went back with it.

**Fix.** A witness in the machine's memory keeps the generation of the node's newest seal. It is named by the cluster's authority and the node's name and address, not by a path.
A store whose witness is newer or missing is doubted. The store also notes when it was last opened, which shows if its folder alone is exchanged.
A store from before there were witnesses is trusted once without one, so that an upgrade is no reboot.

**Cost.** One more small write to memory after each sync, and one more key in the store, which older programs pass over. A container needs `/run/coastpic` from its host, or each restart counts as a reboot.
So does a change of the node's own address.

**Test.** `TestAnOriginalFolderThatIsPutBackCatchesUpBeforeItVotes`, `TestAVolumeThatIsRolledBackWithoutARebootCatchesUpBeforeItVotes` and `TestAStoreIsDoubtedUnlessItsMachineLastSawIt`.

**Attacked.** One of five had its original folder put back, and was then killed at eight random moments of its start. It still did not vote with two that lagged, and nothing was lost.
