# W-540 Half of a merged note was served while its sector was down

**Found by** an independent check of clients' records.

**How it showed.** Two vessels with notes were merged, and their sector went down. `GET /v1/tracks/ID/note` then gave 200 with only one of the two texts.

**Cause.** Every sector has every note, but only the one that shows a vessel knows at once which notes are on it. The route answered from the others, and has no `missing_sectors`.

**Fix.** It follows the rule of a note's write: 503 if a sector does not answer, and no other shows the vessel.

**Test.** `TestHalfOfAMergedNoteIsNotServedWhileItsSectorIsDown`. `TestOneNodeAnswersForEverySector` had required that 200. It now requires the 503, and that `/v1/notes` still lists the note.

**Cost.** While a sector is down, that route gives no note of its vessels, nor of any lost vessel. The console reads `/v1/notes`, which still has every text, and names the missing sector.
