# E-202: One AIS fix that lies ahead discards the ship's true fixes for a minute (open)

**WRONG, weight 2.** PS1, PB15. Near K-18 (a namesake astern), but it needs no second vessel.

**Steps.** `E-202.py PROGRAM` (with `clients_lib.py`). A ship at 12 knots sends every 3 s. One fix is 400 m too far ahead.
**Expected.** The next fix puts it right.
**Got.** It was shown 400 m ahead for 57 s, `disputed` and within `bound_m`. Its true fixes had no effect meanwhile. 2 runs of 2. Control, with the slip abeam: 3 s.
**Cause.** `internal/formats/ais/age.go`, `hasPassed`, takes every position in the wake of the newest one for old, until `holdMs` is over (90 s in class B). The newest need not be borne out by anything.
**Fix.** Do not call a position passed if it continues the fixes from before a leap, or if its second is prompt and later than the newest's.

Found by an independent test of 18c5b366. Its script is not in the project.
