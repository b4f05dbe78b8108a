# Calls for help, and old positions, at the edges

**Outcome.** Calls are heard apart from fixes. Every feed says when a track was measured, and the agent passes over, and counts, what is no new measurement.

## Calls
A call had to survive as a fix, and so needed a position, a fresh time and a known type of message. To relax each test would have added a special case to each.
A separate listener now sees every NMEA line first. Its calls go in a spool file of their own, since a scan of reports may be dropped or wait for hours.
On a running node, a beacon with no fix, a late one, DSC and MAYDAY as text each raised their alert. Text is matched by a list of English words, so other wording is missed.

## Echo
Two running clusters fed each other, and their own sensors lost a ship. One run each:

| feed | `lost` before | now |
| --- | --- | --- |
| none | after 40 s | 40 s |
| NMEA, read as AIS | not in 69 s; it was always just measured | 40 s |
| CAT062 | 40 s | 40 s |

`internal/site/echo_test.go` has the same for TLL, and for feeds 12 s late. With AIS the lost ship stays drawn, with its true age, for about 135 s, against 15 s alone.

- *Mark a position as reckoned once it is some seconds old.* Not built: a loop that is quicker than that limit renews itself for ever.
- *Ignore our own messages when we read them.* Not built: it mends nobody else's reader, and hides a neighbour's ships.
- *Send each measurement once, with its own second, and mark the rest as reckoned.* Chosen. No loop can move that time on. A plotter sees a ship step back by the way made since its fix.

We guessed that reckoning back could only widen an ellipse. It narrows it, as position and speed are correlated, and the check with outside readers caught the accuracy bit set wrongly.

## Copies and repeats
- A late copy is known by its content. That misses a message that only the late receiver heard, so a position in the vessel's own wake is passed over too. A second ship with the same MMSI, under five minutes astern on the same course, would be hidden.
- A broadcast that a radar repeats is passed over, since a report cannot say "not seen by this radar". A vessel known only that way is missing until AIS has a site.
- A dead receiver's vessel is reckoned on from its last position for ten minutes. After that it is dropped, though a beacon's calls go on.
- One of the Danish recording's 1,391 vessels states second 63 under way. It is shown where it says, but its `seen_ms` never advances.
