# T-1000 A craft that turns across a zone's line raises no alert (open)

**Found by** scenes played through `coastpic fuse` and a real node.

- **Steps.** 30 class B craft (a fix each 30 s) run at 12 knots, 72 m off a `line`, beyond radar. Each turns across it.
- **Expected.** 30 alerts. Consecutive fixes lie on opposite sides.
- **Got.** 8 to 16 of 30 raise nothing, ever (5 of 5 seeds). They are shown beyond it. A forbidden strip 40 m wide misses 6 to 13. Control (the turn comes earlier): none missed. From NMEA through the agent and a node, 8 of 30 were missed; 1 if the craft state no size.
- **Cause.** `alerts/detect/entry.go:144`. `Wake` is the last second's *prediction*, and the way from it must fit one second's run. So the fix that shows the turn is a "jump".
- **Fix.** allow the run since the last measurement, and test the way from that.
- **Also.** with one fix lost, at 20 knots, 23 of 30 were missed.

**Test.** `checks/open/tracker/T-1000.py`, marked.
