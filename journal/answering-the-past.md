# Answering the past from its own second

**Problem.** Replays of notes wound today's memory back. Ids that had been joined or parted since then led elsewhere, so a replay could give another vessel's note, or change (W-811, W-892). Three answers to writes and ids had like faults.

| rule | ends |
| --- | --- |
| A replay of notes recomputes its second. If it cannot, it gives only a note on that very id, with `complete_from_ms` | W-811, W-892 |
| A lately shown id is kept for a minute, apart from its vessel's record | S-814 |
| A repeated acknowledgement is answered with the alert that was named | W-890 |
| An undo has no `effect_ms` until its vessel's sector has given one | W-810 |
| A replay within an outage lists the sites of the next stored second | a lead |

**Cost.** Every replay of notes takes a second of fusion from history.

**What the random test found.** It keeps 256 live answers through random notes, merges and undos, and asks for each again. One differed, unflagged: where a second had no step, the next that had one was taken for it. That now counts as not recomputed.
The first form of the rule also made every export of evidence fail in an outage. A list of notes is whole there, since no picture was shown.

## Blind water in the feeds

Feeds never read `unheard`, nor the sites' states, so a display showed unwatched water as empty. They now name such regions: `unwatched_regions` in GeoJSON, a text in NMEA, and a metric. CAT062 and Cursor-on-Target have no place for it.
We did not count them as missing, since their tracks are still sent.
