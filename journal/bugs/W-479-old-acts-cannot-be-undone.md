# W-479 An old act cannot always be undone (open)

**Found by** reading the guides against each other ([K-45](K-45-guides-contradicted-each-other.md)). D20 says that every act can be undone.

**How it shows.** A zone is drawn and redrawn, and another is then drawn 4,097 times. The undo of the redrawing is refused as too old. The zone stays as it is.

**Cause.** A sector's book keeps only 4,096 acts that have ceased to matter (`mostSpent` in `alerts/entries.go`). The first drawing has gone, so nothing can bring it back.

**Tried.** No fix has been built. To keep only the act that each standing one replaced would put the refusal off by one undo. To keep all would let a client grow every snapshot without bound.
A fix must read the replaced act from storage, and carry it in the undo.

**Test.** `TestAnActCanBeUndoneHoweverManyHaveFollowed` is marked as expected to fail. It was not run on real nodes.
