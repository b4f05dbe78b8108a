# W-479 An old act cannot always be undone (open)

**Found by** reading the guides against each other ([K-45](K-45-guides-contradicted-each-other.md)). D20 says that every act can be undone.

**How it shows.** A zone is drawn and redrawn, and another is then drawn 4,097 times. The undo of the redrawing is refused as too old. The zone stays as it is.

**Cause.** A sector's book keeps only 4,096 acts that have ceased to matter (`mostSpent` in `alerts/entries.go`). The first drawing has gone, so nothing can bring it back.

**Tried.** We kept the act that each last one had replaced. After 6,000 zones had been drawn and removed, 1,904 of them came back, since their removals were dropped first.
Keeping it only for a zone or note that stands held the book at 4,098 acts, and let the first undo through, but the second was refused. That only moves the limit, and doubles what standing notes take, so it was undone. To keep all would let a client grow every snapshot without bound.
A fix must read the replaced act from storage, and carry it in the undo.

**Test.** `TestAnActCanBeUndoneHoweverManyHaveFollowed` is marked as expected to fail. It compared the zone's signature too, so that no fix could have passed it, and now compares all the rest. It was not run on real nodes.
