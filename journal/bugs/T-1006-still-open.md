# T-1006 A broadcast "stops" while its hull sails on, under four radars (open)

**Found by** scenes played through `coastpic fuse` and a real node.

- **Steps.** a ship of 40 m makes 10 knots. Its broadcast slows to a halt in 25 s, and the radars follow the hull.
- **Expected.** `disputed` and `spoof`, as for the same lie at 4 knots or from rest. (An unseen boat that was cast off gives the same reports, but the rules doubt that too.)
- **Got.** 35 of 40 raised nothing in eight minutes, not even `ais_off`; nor did one in 20 (old too). The name stays on empty water, only `unconfirmed`, with a bound of 91 m, 2.4 km from the hull. Control: 0 of 40.
- **Cause (read).** `tracking/tether/bond.go:54` clears the bond once the two courses part. `doubt/berth.go:16` covers only a fix that had lain at rest on its echo.
- **Fix.** remember the echo of any firm bond, and doubt a broadcast that leaves it unseen.

**Test.** `checks/open/tracker/T-1006.py`, marked.
