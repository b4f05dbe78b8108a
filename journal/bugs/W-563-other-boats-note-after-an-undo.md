# W-563 While its sector was down, a boat whose merge had been undone got the other boat's note

**Found by** an independent check of clients' records.

**How it showed.** Two dark boats with notes were merged, that was undone, and their sector lost its majority. `GET /v1/tracks/ID/note` gave 200 with the other boat's text.

**Cause.** A sector that does not know a vessel gives the newest note that was ever on its id, as during a merge. Only the owner's answer corrects that.

**Fix.** That of [W-540](W-540-half-of-a-merged-note.md), at the same cost: the route gives 503 unless the sector that shows the vessel answers, or all do.

**Test.** `TestAnUndoneMergeGivesNoBoatTheOthersNoteWhileItsSectorIsDown`.
