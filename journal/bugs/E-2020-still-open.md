# E-2020 Multicast: `--interface` does not keep two radars apart, and each makes the other's false boats (open)

**Found by** a test of agents and feeds with mock sensors.

- **Steps.** two radars, on two networks, send to IEC 61162-450's standard group. One machine has an agent for each.
- **Expected.** two boats.
- **Got.** four (2 of 2). Two are 5.6 km from any boat, with an existence of 0.25, since each agent lays the other radar's ranges from its own antenna. No warning. By reading, equal target numbers would overwrite real boats, and with tags `s:` both radars are refused.
- **Cause.** `site/multicast.go:46` leaves Linux's `IP_MULTICAST_ALL` on, so the socket gets the group from every interface on which anybody has joined it.
- **Fix.** turn that off, and `IPV6_MULTICAST_ALL`; for IPv6 also bind to the device.

**Test.** `checks/open/edges/E-2020.py`, marked.
