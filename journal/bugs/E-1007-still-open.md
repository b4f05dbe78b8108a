# E-1007 A cutter's hung receiver passes for a live one (open)

**Found by** a test of agents and feeds with mock sensors.

- **Steps.** under `--moving` at 25 knots, the ship's last RMC is repeated each second, with its old time.
- **Expected.** targets are refused once that is 10 s old.
- **Got.** after a minute a buoy is shown 757 m off, with a sigma of 80 m, as freshly seen. The site is `ok` (2 of 2). It is still inside `bound_m`, and the error grows by 13 m/s.
- **Cause.** `formats/radar/own_ship.go:60` dates a position by its arrival, and never reads the sentence's time. By reading, a position that is merely delayed does the same.
- **Fix.** date it by its own time, as a target is. Under `--own-clock`, a time that stands still is no new fix.

**Test.** `checks/open/edges/E-1007.py`, marked.
