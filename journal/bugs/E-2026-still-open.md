# E-2026 IVEF: a neighbour whose sensors have all failed passes for an empty sea (open)

**Found by** a test of agents and feeds with mock sensors.

- **Steps.** A feeds B by IVEF. All of A's sensors stop. A raises `blind`.
- **Expected.** B's site is `silent`, with `blind`, as when A's feed stops.
- **Got.** for 150 s B's site is `ok`, its ships are gone, and there is no alert (2 of 2).
- **Cause.** `feed/ivef.go:51` says `Status=true` unless every picture is missing. The `Details` ("regions may lack vessels") are never read (`formats/ivef/read.go:104`). By reading, a dead sector of several is the same.
- **Fix.** say false if every region in the box is missing or unwatched, and have the agent show any lack.
- **Also, once each.** if only A's radar fails, B loses the dark boats with no word, over IVEF and over CAT062.

**Test.** `checks/open/edges/E-2026.py`, marked.
