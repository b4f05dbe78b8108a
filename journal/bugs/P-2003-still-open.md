# P-2003 A fast craft that has gone dark, and sinks just beyond a border, raises no `lost` (open)

**Found by** a test of borders and centres on the real program.

- **Steps.** Twelve craft at 49 knots switch off their transponders 5 km before a border, cross it under two radars, and sink 2 to 35 s beyond.
- **Expected.** `lost`, 40 s later.
- **Got.** **11 of 12 never raise it** (three seeds, and a running node). At 39 knots 4 of 12, at 43 knots 7, and at 58 all. None at 35 knots or less, and none that never had an MMSI.
- **Control.** No border: 0 of 12.
- **Cause (read).** `alerts/fleet/border.go:129` (`markSwitchedOff`) sets `BroadcastMs` to the time of the neighbour's claim, 2 km before the border. For the next 100 s `alerts/detect/loss.go:105` takes the vessel for one that broadcasts, and waits for a receiver to miss it. This sector has never heard it, so `v.Heard` is empty and that time never comes. The 100 s fit the speeds above.
- **Fix.** Take the dark branch when `CameDark`, or when no receiver has heard it here.
- **Also (read).** `fleet/handover.go:26` and `switchoff.go:25` set `BroadcastMs` in the same way, after a skip or an upgrade, at any speed.

**Test.** `checks/open/tracker/P-2003.py`, marked.
