# A-1013 A class that has changed id never learns its ship's MMSI (open)

**Found by** a test of access, scopes and marks on real nodes.

- **Steps.** Class a manual track `own`, and merge it into a broadcasting ship, which then shows `own`. The ship leaves cover, and a satellite's fix comes.
- **Expected.** The remote track is `own`, and hidden.
- **Got.** It has no class, and the token sees it with its MMSI (2 of 2; with the ship itself classed, hidden).
- **Cause.** `marks/holders.go:75` learns an MMSI only while the holder has its first id.
- **Fix.** Learn it also after an operator's merge or a rename, and not from a host that only swallowed the track.
- **Also.** Seen once with no manual track: a dark boat came out of a shadow, and then switched its AIS on.

**Test.** `checks/open/access/A-1013.py`, marked.
