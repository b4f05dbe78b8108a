# T-1005, C-1007 The fastest craft never breach a zone's speed limit (open)

**Found by** scenes played through `coastpic fuse` and a real node.

## T-1005

- **Steps.** six class B craft cross a zone of 10 knots at 25 to 40, beyond radar, for four minutes. Each fix states its speed to 0.2 knots.
- **Expected.** six alerts.
- **Got.** none (5 of 5). With a receiver that reckons on, none at 30 to 45 knots (3 of 3). From NMEA through the agent and a node, craft at 16 to 25 knots alerted, and all four at 30 to 45 did not. Control (fixes each 2 s): all six.
- **Cause.** `alerts/detect/zone_rules.go:50` takes twice the *velocity's* sigma off the speed. Between fixes that holds an allowance for a turn, which grows with speed and changes none. So it is never sure for 10 s on end.
- **Fix.** judge the speed as last measured, and let it stand until the next fix is due.

**Test.** `checks/open/tracker/T-1005.py`, marked.

## C-1007

- **Steps.** A limit of 10 knots on `demo`, for two minutes.
- **Expected.** An alert for a ship that is shown at 18 to 19.
- **Got.** None. Only 10 of 23 at 13 to 15 knots had one. "Surely over" is too wide a margin to be unsaid.

**Test.** `checks/open/tracker/T-1005.py`, marked.
