# W-402 A merge that is undone while stalled mail hides its vessels can be joined again

**Ended** by [a rule for guesses about identity](../guessed-identity.md). What follows is how it stood before.

**Found by** our random test of undone merges, with faults: 2 pairs of 320 whose mail stalled.

**How it shows.** The first boat goes. Two seconds later the mail stalls for 40 s, and with it the only radar's reports. The merge is undone meanwhile. The second boat is found again, and then also gets the first one's id and note. In the other case a lost ship's last sighting was 9 s out.

**Cause, by reading.** The track's last sight under the first id cannot be told from the partner's. So the sector tells of that loss, and the neighbour takes the partner for it, by its course.

**Tried.** [Five other causes](../merges-that-travel.md) were mended, from 16 pairs. A parted id's loss is no longer told if its sight was plainly the partner's, which does not reach this.

**Test.** `TestAMergeThatIsUndoneWhileAStallHidesBothBoatsStaysUndone`, marked.
