# A-9 One viewer's questions could stop the picture

**How it showed.** Two hundred open requests at each node, each for the trail of 5,000 ids, made the picture 16 s old on four cores.

**Cause.** The route for nodes took any question from any viewer, and recent pictures were searched without a turn.

**Fix.** Both routes check a question in one place. Each holder has two searches at once, each recent picture is searched in a turn of the node's queue, and a search stops when its caller has gone.

**Cost.** The trails of one credential wait for each other. A search text may have 256 bytes.

**Test.** `TestAViewersQuestionsCannotStopThePicture`.

**Attacked.** A question with no id and no MMSI is refused, so the search never takes the first of an empty list. Other routes had no turns at all, and now have (A-22).
