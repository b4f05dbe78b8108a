# E-1013 IVEF turns remote vessels into live dark ones (open)

**Found by** a test of agents and feeds with mock sensors.

- **Steps.** two coasts exchange IVEF, and both get the same satellite fix, a minute old.
- **Expected.** a `remote` track on each, and no alert.
- **Got.** each coast's own remote track becomes `dark`, without `remote`, and its `bound_m` falls from 3,861 m to 1,300 or less. Both raise `zone` on her reckoned place (2 of 2). A fix that only one coast has is dark at the other (seen once).
- **Cause.** `formats/ivef/read.go:217` gives a remote track to the tracker as hearsay, which then "stands for" the late fix. `neighbour.go:21` counts sources of weight 0, so it is sent back.
- **Fix.** send a track flagged `remote` on as a late fix, with its own time and place.

**Test.** `checks/open/edges/E-1013.py`, marked.
