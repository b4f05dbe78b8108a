# P-2002 A meeting on a border raises `rendezvous` 35 s late, or not at all (open)

**Found by** a test of borders and centres on the real program.

- **Steps.** 36 dark boats each come alongside a stopped ship that lies within 25 m of a border, stay for 160 s, and leave.
- **Expected.** 36 alerts, at about second 217.
- **Got.** **12, 12 and 11 of 36 raise none** (three seeds), and 13 on a running node. Most others come at about 250.
- **Control.** No border: 0 of 36.
- **Cause (read).** The boat's title goes to the neighbour as it slows towards the border, and holds from some 26 s later. The right to raise the pair's alert moves with it (`alerts/detect/scene.go:87`, `:110`), and the new sector's two minutes begin from nothing, since it has held no condition on foreign vessels.
- **Fix.** Let both sectors count a condition's proof, and only the owner raise it. `anchor` and `ais_off` came 13 to 18 s late at a handover, probably for the same reason.

**Test.** `checks/open/tracker/P-2002.py`, marked.
