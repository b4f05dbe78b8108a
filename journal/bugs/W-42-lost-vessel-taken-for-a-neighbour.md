# W-42 A vessel that was lost was taken for a neighbour that had once listed its id

**Found by** the tester of the promises.

**How it showed.** Two boats were merged, that was undone, and one was lost within a minute. Its id then meant the other, which got its note, and a note written for it replaced the other's.
After two merges there was no limit of time. The same was seen with no operator's merge, minutes after an outage.

**Causes.**
- A track lists a former id for a minute, though that id is shown beside it again. The watch took any track that listed a lost id for its heir.
- Only the last vessel to end in a track took its id back.
- A former id of a shown vessel went before a lost vessel's own.

**Fix.** A track is no heir if it listed the id before the loss, and the two were measured side by side until the other faded. Any id that is shown again is taken from the others. An id means its own vessel first, lost or not.

**Cost.** The watch keeps each track's list of the last step.

**Test.** `TestAVesselThatIsLostAfterAMergeIsUndoneIsNotTakenForTheOther`. It failed first.
