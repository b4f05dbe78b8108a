# L-1007 A sector that divided after a takeover stayed in one centre

Found by a fault test of real nodes.

**How it showed.** In 3 + 3, the new half got three replicas in the north, and kept them after the south's return. The loss of the north then lost 211 of 422 reports.

**Cause.** A new log was filled up from the ready nodes. Only the topping up of old logs kept the absent centre's places, and that passed over a log of three.

**Fix.** Both go through `Log.extend`, which keeps each centre's places. A log that lies in one centre while the directory lies in both gets a replica in the other, which also mends those that 0.9.0 has left.

**Test.** `TestASectorThatDividesAfterATakeoverReturnsToBothCentres`.

**Cost.** Until the other centre returns, the new half has two replicas, like the old. A log that is moved by hand into one of two centres gets a replica in the other again.
