# L-1007 A sector that divided after a takeover stayed in one centre

Found by a fault test of real nodes.

**How it showed.** In 3 + 3, the new half got three replicas in the north, and kept them after the south's return. The loss of the north then lost 211 of 422 reports.

**Cause.** A new log was filled up from the ready nodes. Only the topping up of old logs kept the absent centre's places, and that passed over a log of three.

**Fix.** A centre that has less than half of a log's places gets them, however many the other has (`log/top_up.go`). That also mends the logs that 0.9.0 has left in one centre.

**Test.** `TestASectorThatDividesAfterATakeoverReturnsToBothCentres`.

**Cost.** A log that is moved by hand into one of two centres gets replicas in the other again.
