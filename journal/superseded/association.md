**Superseded** by [the rebuilt tracker](../tracker.md). The last commit with this mechanism is 85ac058.

# Association: which sites' tracks are one vessel

## The problem
A wrong pairing is overconfidence by another road, and a missed one draws the vessel twice. Earlier measurements (not ours) put the wrong
pairings of a single scan at 5.5% for 3,000 vessels in 300 km². Relays add a difficulty of their own: a site may hold two labels for
one vessel, so "one label a site" is evidence and not a law.

## The design
The groups of the last final second are the start. Three moves improve them.
1. **Reassign** one site's labels at once, each against the consensus of the *other* sites, by a sparse assignment. The cost has a heavy
   tail, and the group that a label is in gets a credit for how much better it has fitted so far. One number for each link holds all the
   evidence over time. Only broken, new and lone links are looked at in an open second; each site's are all reviewed every third final.
2. **Split** a group in which sites have two labels, and
3. **merge** two that are close, both by one vote: most sites that see two vessels report two, and few double one.

Names are settled afterwards, by overlap, so association never has to think about ids.

## What the examples taught us
Each row is seed 1 of `strait`, 70 s: doubled tracks in revision 0 and in the final. The limit is 0.2%.

| | revision 0 | final |
| --- | --- | --- |
| first version (6315ef6) | 0.48% | 0.47% |
| labels that leave a vessel wait 20 s before they are shown | 0.49% | 0.45% |
| sites that are alike share one vote | 0.36% | 0.26% |
| one feed's track beside a vessel that the vote says is single is hidden | 0.32% | 0.20% |

We had guessed that the doubles were trackers losing their vessel, and built the probation for them. It did nothing here (it is what
saves the picture while a radar goes wrong; see [audit.md](../audit.md)). Listing the seventy worst doubles showed the real cause: most were
four or five labels, nearly all relayed, lying on top of the vessel. One site had doubled it, its loop had passed the double round, and
four "independent" sites then voted for two vessels. **Echoes attack the count of vessels just as they attack the covariance.**

Counting a site that sees only one as −1.7 in place of −1.2 gave 0.27% and 0.16%, but tripled the missed vessels where there are only two
radars (0.16% to 0.51%). We kept −1.2: a missed vessel is worse than a doubled one.

A bonus against merging two tracks that had long been apart changed nothing, and was removed. The id changes that it was meant to stop
were not merges. They were pairs of vessels moored closer than any sensor can resolve, whose labels are shared between the two tracks.

Cutting the information of anonymous sources whose link is in doubt to 0.4, in favour of the broadcast, cut id changes between rafted vessels in
the Solent, but took the median area to 1.2–1.8 times the oracle's. Dropped.

## Clutter
False tracks on `bay`, seed 1, revision 0, against a limit of 1%:

| | false |
| --- | --- |
| confirm at two sites, or after 3 s | 2.67% |
| two *feeds*; one feed's track coasts only once it is 20 s old | 1.83% |
| feeds also learned from partial likeness; faded tracks do not coast | 1.52% |
| 15 s of probation for a still track from a site whose new tracks mostly die | 1.20% |
| every site that passed the clutter on takes the blame, not only the first | 0.61% |
| a lone track's existence comes from its newest copy | 0.44% |

The same lesson: a relayed false track looks corroborated. A site with a clean record still has its sure tracks shown at once.
Tracks that a site was sure of to the end count against it only slowly, or two brief sightings of real craft would hide the third. That costs us on
trackers that never lower their existence: `foreign-trackers` went from about 1.4% false to 2.8%.

## Ids in the first seconds
A final's ids may depend only on the set of reports, so they cannot come from whichever report arrived first. An id is a hash of a label
from the track's first second. If that site is 8 s late, revision 0 shows another id until it is heard. On a cold start this happens to
every vessel that one slow site sees: we saw from 1.0 to 9.4 changes per vessel-hour on `bay` with nothing changed but the rule for picking
the label. Vessels that broadcast now take their id from their MMSI, first second and place, on which all receivers agree (2.3). Dark
vessels have nothing like it. The contract allows a change in a track's first seconds, but our scorer counts from the fifth, so short
runs miss the limit of 1 in revision 0 and meet it in the final.
