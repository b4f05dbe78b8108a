# E-1016 When the caller sinks, her bearing names another boat (open)

**Found by** a test of agents and feeds with mock sensors.

- **Steps.** two boats lie on a bearing, so it names neither. The caller sinks 3 s later.
- **Expected.** `tracks` stays those that fitted "when the bearing was taken".
- **Got.** from second 13 to the minute's end, `track` names the other boat, 6 km away, as the only one (2 of 2).
- **Cause.** `bearing/sheet.go:31` tries each line anew on the present tracks.
- **Fix.** keep a line's fits from the second in which it was taken, and follow only changes of id. At the least, try the lately lost too.

**Test.** `checks/open/edges/E-1016.py`, marked.
