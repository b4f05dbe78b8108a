# A-2385, A-2386: two ids that a scope does not know to hide (open)

**Found by** reading [the record of links](../lasting-links.md). Each is shown on a simulated clock only, and no fix has been built.

**A-2385.** A vessel is listed after the watch has forgotten it. A token that hides its class gets its past wherever it had no MMSI.
The record has links only for vessels that had a class, and only history still joins the id to the MMSI. A fix would search history when a list gains a member, and refuse the past until that is done.

**A-2386.** A node starts while a sector is silent, and so lacks that sector's last word. It shows a track in another sector that only the silent one had linked to a hidden vessel. The same holds for a link from the last 5 s before the silence.
To refuse every picture meanwhile would blind each port's token for a sector far away. A fix would hand a track's links over with its title at the border.

**Tests.** `internal/cluster/desk/scope_open_test.go`, marked.
