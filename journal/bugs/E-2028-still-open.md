# E-2028 CAT062 both ways: a sunk boat's ellipse explodes, and she is merged into a boat 2 km away (open)

**Found by** a test of agents and feeds with mock sensors.

- **Steps.** two coasts feed each other. Two dark boats sail 2 km apart under four of A's radars (four, so that E-2034 has no part). One sinks after 100 s.
- **Expected.** her track ends, with `lost`, as when B does not feed A. IVEF is right (`--ivef`, run once, with two radars).
- **Got.** her sigma goes 55, 203, 1,715 m in 6 s. After about 10 s the other boat has her id in `was` (7 of 7, with two to four radars). With four radars `lost` was not raised in 1 run of 2. With no boat near (`--apart`), the sigma reaches 55 km (3 of 3).
- **Cause.** each coast takes the other's prediction of her as a radar's report for 30 s (`formats/asterix/reader.go:95`). Each pass doubles the covariance (`model.go:63`), and widens it further. By reading, `alerts/fleet/events.go:135` misses her if she is merged within 10 s, or so wide that she fits.
- **Fix.** a returned prediction must be no report: take a record only if its time of measurement is newer than that label's last, and reckon on from that one.

**Test.** `checks/open/edges/E-2028.py`, marked.
