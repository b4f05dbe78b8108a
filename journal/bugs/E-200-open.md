# E-200: A relay's late copies pull a ship back to its berth (open)

**WRONG, weight 1.** PS9: "late copies never pass for new positions"; the agent's guide: "a copy of a message, up to ten minutes late".

**Steps.** `E-200.py PROGRAM` (with `clients_lib.py`). A ship lies still, and then leaves at 17 knots. A relay on the same untimed feed repeats each sentence, byte for byte, 73 s late.
**Expected.** The copies are `omitted_superseded`.
**Got.** For 28 s no track lay within 200 m of the ship. It was shown at rest at its berth, up to 585 m off, under a second id, `disputed` (and within `bound_m`). It leapt to and fro every few seconds. 2 runs of 2. Control, where only messages under way are copied: 0 s.
**Cause.** `internal/formats/ais/age.go`, `remember`, keeps no mark of a message under 0.5 knots, "since one at rest may truly send the same message again". That is untrue once the vessel has left.
**Also (read only).** With a longer lag the copy is out of reach and becomes `MMSI-2`: a ghost at the berth for three minutes. `site/calls.go` has no test of copies at all, so a late copy of a beacon's position is a call with `heard_ms` of now.
**Fix.** Mark still messages too. Take a match for a copy if the holder has since been elsewhere.

Found by an independent test of 18c5b366. Its script is not in the project.
