# E-2025 A ship that says "aground, 0 knots" sails on at 16, with her alert (open)

**Found by** a test of agents and feeds with mock sensors.

- **Steps.** her GPS fails, and her transponder repeats the last position with second 63, status 6 and speed 0.
- **Got.** after 105 s she and her alert are 889 m on, at 16 knots, with a sigma of 814 m (3 of 3).
- **Cause.** `formats/ais/age.go:198` takes only the status.
- **Fix.** stop reckoning at the first "aground", and keep the ellipse as it then is.

**Test.** `checks/open/edges/E-2025.py`, marked.
