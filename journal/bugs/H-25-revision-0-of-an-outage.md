# H-25 History gives a revision 0 for seconds that an outage passed over (open)

**How it shows.** `?revision=0`, and so evidence, has pictures of seconds during which the sector stood still, and which no console followed. Nothing marks
them, and an inquiry would take them as shown.

**Cause.** After an outage the sector cuts each second that it has missed. A replica draws those only for a reader who asks, and so does history.

**What was considered.** A 404 from history is not enough: such a picture can be fetched while it is recent, and whatever was served must be served
again. A mark in the picture would do, and changes the interface and the pictures' digests. Neither was tried.

**Test.** `TestARevision0ThatAnOutagePassedOverIsNotGivenAsShown`, which is marked.
