# E-1106 IVEF: a slow server's dark craft come and go (open)

**Found by** a test of agents and feeds against what real equipment sends.

- **Steps.** a server sends its picture every 30 s. Its radar track is 8 s old when sent.
- **Expected.** a steady track, or a warning.
- **Got.** it is missing from 34 of 75 pictures, and the site is `ok` (2 of 2). With 10 s, V-145's own example, it is missing from 13 of the first 30, and then steady. With 5 s, from 1 of 75.
- **Cause.** partly the hold of 15 s (`ivef/read.go:20`). A hold of 45 s did not mend it, so the cluster's rule for unseen tracks has a part. That was not traced.
- **Fix.** keep a neighbour's track until it is dropped or a few of the server's periods overdue.

**Test.** `checks/open/field/E-1106.py`, marked.
