# E-2027 Multicast stops for good, at both ends, when its interface is made anew (open)

**Found by** a test of agents and feeds with mock sensors.

- **Steps.** delete and remake the interface, as a restart of a VLAN, a tunnel or a USB adapter does.
- **Expected.** tracks again, as after down and up.
- **Got.** the feed never sends again, the agent is deaf even to a new feed, and neither logs anything in 40 s (2 of 2).
- **Cause.** `site/multicast.go:22` and `feed/multicast.go:25` look up the index once. `feed/datagrams.go:57` only counts its errors.
- **Fix.** look the interface up again after an error or some seconds' silence, and rejoin. Log failed sends.

**Test.** `checks/open/edges/E-2027.py`, marked.
