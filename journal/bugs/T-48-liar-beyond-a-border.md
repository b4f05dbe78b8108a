# T-48 A broadcast that had leapt was trusted again beyond a border

**Found by** a tester of the fix of [T-45](T-45-doubts-lost-in-a-silence.md).

**How it showed.** It leapt 1 km, and was `disputed`. Once it had sailed into the next sector it had the same id, no flag and a sigma of 11 m, in 7 cases of 7 where the leap was over 2.3 km from the border.

**Cause.** A neighbour hears a ship only from 2 km off, and so never saw the leap.

**Fix.** Each notice lists the leaps of the broadcasts that were last heard within 20 km of the neighbour. That gives them to the strands which began after the leap.

**Cost.** A new part in notices, each second while there is such a broadcast. It needs the mail, like all else at a border ([S-25](S-25-stalled-mail.md)).

**Test.** `TestABroadcastThatHasLeaptIsStillDoubtedBeyondABorder`. It failed first.

**Attacked** on live clusters. The first sector went on telling of a leap that had been undone in the second, so the ship was disputed again after any gap. Now a sector that hears a sender without its leap keeps and tells that for two minutes. It outdates the older word, which the first sector drops (`TestALeapThatIsUndoneBeyondABorderStaysUndone`, which failed first). If the mail stalls for all that time, the ship can still be disputed needlessly.
