# W-48 A replay could mark the wrong vessel for an alert

**Found by** the tester of the clients, by reading.

**How it showed.** `GET /v1/alerts?at_ms=` gave the present `renamed`. If an alert's vessel later merged into a neighbour, a replay marked that neighbour while the two were still apart.

**Fix.** The watch notes when each vessel last took up a former id, and `renamed` leaves out those that did so after `at_ms`.

**Cost.** One more time for each vessel in checkpoints. In a replay between two changes of one vessel's id, its alert is listed but its track is not marked.

**Test.** `TestAReplayDoesNotMarkTheNeighbourThatAVesselLaterMergedInto`.
