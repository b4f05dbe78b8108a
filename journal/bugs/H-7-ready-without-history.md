# H-7 `/readyz` said that history was whole when it was not

**How it showed.** An emptied node was whole with 1 of 9 stretches after one failed write. So was a node that could not write history at all, and an
emptied node of a division's new half with none.

**Cause.** The refill took any error but silence for proof that nobody had a stretch. It ignored the writer, and sectors that the node had yet to hear
of. A folder that could not be listed counted as empty.

**Fix.** Whole has one meaning (`archive/whole.go`): the chain on this disk reaches from the log's first record back to the beginning, but for what
every peer has been heard to lack. Only "no such file", a damaged copy or a stray counts as lacking. Any other failure, here or there, leaves it
unknown, and is tried again. A listing that fails is an error. A node that holds records of a sector that it does not know is not ready.

**Cost.** `/readyz` fails while a node's writer is so far behind that the log has been trimmed beyond it. `/readyz?for=reports` is as it was.

**Tests.** Those in `archive/whole_test.go`, `TestAFolderThatCannotBeListedIsNotEmpty`, `TestAnEmptiedNodeOfANewHalfIsNotReadyBeforeItHasItsHistory`.

**Attacked.** On five replicas of a divided sector, two nodes at a time were emptied as soon as the last two were ready, until all had been. Every node exported every report.

**Since then** the [catalogue](../catalogue.md) has taken the place of that mechanism.
