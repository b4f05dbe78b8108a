# L-1 A shortage of open files made every node give up its logs

**How it showed.** Strangers used up each node's files for 4 s. All three set sound logs aside as damaged, and the cluster stayed down. A shortage during a flush ended them with a panic.

**Cause.** Every error of a read was called damage, and the store waited only for a full disk. A volume that was away for a moment would have done the same.

**Fix.** `store/failure.go` sorts every error of the machine before Pebble sees it. A shortage of space, files or memory makes the call wait, and so for 30 s does a folder that has vanished. Any other error starts a new process,
which reads the store through. So only bytes that were read can be damage. A device that has failed reads for 30 s is given up only while every log has a leader on another node.

**Cost.** During a shortage the node's logs stand still, and `/readyz` says why. A bad block now takes 30 s to be given up.

**Test.** `TestAShortageOfOpenFilesLosesNoAcknowledgedReport`, `TestEveryShortageIsWaitedOut`, `TestAFolderThatIsAwayForAMomentIsAwaited` and `TestAReadThatFailsIsNoDamage`. Giving up after 30 s has no test.

**Attacked.** `make operations` allows every node three open files for 5 s, and fills one disk for 20 s, between other operations. No report was lost.
