# Two clocks: is it still measured?

**The problem.** Few sites give `seen_ms`. One guess at whether a report rested on an echo both hid a track and started `lost`.
A live boat with rare echoes and a sunk one amid clutter give the same reports, so each fix for one broke the other:
[T-850](bugs/T-850.md), [T-555](bugs/T-555-new-mesh-seems-to-coast.md), [T-782](bugs/T-782.md), [T-783](bugs/T-783.md),
[T-220](bugs/T-220-sunk-amid-clutter.md), [W-469](bugs/W-469-switched-off-under-a-doubting-radar.md), [T-282](bugs/T-282-hung-radar-with-a-live-fix.md).
Those pages have the better guesses that we tried, with their numbers. All failed on the opposite case.

**The decision.** Stop needing the guess to be right (`tracking/proof.go`). Hiding goes by a hopeful clock, which takes any sign of an echo.
The published `seen_ms`, and so `lost`, goes by a wary one, which takes only proof. In between, a vessel is both shown and searched for, and the alert says so.

| of 24 random scenes | one clock | two |
| --- | --- | --- |
| sunk and coasted: `lost` | 13 | 24 |
| echoes each 10; 12; 20 s: hidden | 5; 15; 22 | 0; 0; 0 |
| the same: `lost` | 0; 8; 18 | 0; 24; 24 |
| only doubted echoes: an alert in 50 s | 12 | 24 |

**Its cost.** 2 of 200 random sites give a live craft a `seen_ms` of 40 s or older. A live boat whose echoes are over 10 s apart raises `lost`. A sunk one that is steered as it coasts stays shown for minutes.

## Loops

We guessed that loops needed nothing more. With echoes 12 or 20 s apart, 3 of 12 loops that intersect raised no `lost`.
One echo narrows a track in several reports running as it is handed round, and the second passed for a second echo.
So after a gap, what follows within 4 s counts as the same echo. All 12 then raise it. A vessel that is found again has its `seen_ms` 4 s later.

## A radar that may have hung

A bare fix that never changes its velocity cannot be told from a radar's own echo with an MMSI. To call such a radar hung had hidden a ship in distress ([T-341](bugs/T-341.md)).
So there is a third verdict, which leaves nothing out. If a dark track has been stuck for 30 s, and no other dark one has moved, the site *may have* hung.
It raises `blind`, and still vouches for `lost`. A track under way that is only sent again unchanged does not move `seen_ms`, at any site.

Of 48 random lone radars, the 24 that hang raise `blind` within 60 s, and the 24 that work never do.
The cost: a working radar raises it too, if all its dark tracks stick while those with an MMSI move.
