# E-220 A MAYDAY text was put far from its ship, or on a namesake

**Found by** an independent test of the fix of E-111.

**How it showed.** Alerts lay 3 to 20 km from their callers.

**Cause.** A text was lent its MMSI's last position, whatever its age or owner, and the cluster takes that for stated.

**Fix.** It is lent only a position that is still held, reckoned on, and only if no namesake has been heard for ten minutes.

**Test.** `TestATextIsLentOnlyAPositionThatIsRecentAndSurelyItsSenders`.

**Cost.** More texts have no position of their own.
