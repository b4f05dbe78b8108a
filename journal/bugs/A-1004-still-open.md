# A-1004 A MAYDAY without an MMSI never reaches a scope (open)

**Found by** a test of access, scopes and marks on real nodes.

- **Steps.** A site passes on a MAYDAY with a position in the token's zone, and no MMSI. The token hides no class.
- **Expected.** The alert: the guide leaves out only "calls without a position".
- **Got.** None (2 of 2; with an MMSI, one).
- **Cause.** `scope/narrow.go:96` asks for an MMSI or a remembered track.
- **Fix.** Withhold for doubt only if the scope hides a class and the alert has had a track.
- **Also.** Read only: any alert whose track is forgotten, and a flood's folded emergency.

**Test.** `checks/open/access/A-1004.py`, marked.
