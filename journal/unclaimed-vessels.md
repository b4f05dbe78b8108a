# A sector shows what no neighbour claims

**The problem.** A sector hid a vessel whenever its title was a neighbour's, and let that lapse only after 5 s without a claim, one step at a time.
Thirteen of sixty bugs were at borders, and [S-107](bugs/S-107-shown-by-neither-sector.md) and [P-100](bugs/P-100-crossing-unseen.md) hid ships with no flag at all.

**The rule.** A sector shows what is in its waters, unless it has fresh word that a neighbour does.

| option | outcome |
| --- | --- |
| Show an unclaimed track under the neighbour's id, with `border` | Built first. The holder may be showing that id, and the checker holds that no revision has an id twice |
| Take over the title, and keep the id | The same, for as long as mail is stopped. Not built |
| **Let the title lapse at once.** Each step asks one function which id a vessel at some place gets | Chosen. No id is shown twice, and `was` links the ids as it always did |

While mail is lacking the 5 s stay, since the picture says `unheard` and a brief stall would rename every vessel on the border.
Live steps that overtake their finals heed the gifts in the notices that have come since. Before that, nobody showed such a vessel for up to three minutes.

## How we looked for the rest

`TestABorderChangesNoVesselLinkNoteOrAlert` fuses eight random vessels with and without a border, through silences, reused labels, outages of up to 28 minutes, and divisions.

| code | straits that differ |
| --- | --- |
| before | 9 of 10 |
| lapsing at once, and heeding | 35 of 40, some only because the test sent its scans on the very second of the cut |
| lost vessels are sought, and titled at a division | 18 of 80 |
| notes follow a neighbour's id; claims match within 600 m | 11 of 120 |
| an id that stood in for another is no rival to it as a candidate | 7 of 120 |

Heeding first renamed a resting sector's own vessel to its neighbour's new id, and then neither showed it for 12 s. It now names only vessels whose ids no final has confirmed.

The test excuses one thing. When a sector's finals catch up, a vessel that it gave away meanwhile can be missing from one revision 0, which says `unheard`, while word of that is on its way.
To close that gap without showing an id twice, both would have to agree on a later second.

`TestEachVesselIsShownOnceThroughAStorm` adds skips, upgrades and restores. Its checks of pictures passed on seeds 1 to 40.
