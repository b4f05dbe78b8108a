# A claim is a duty to show its labels

**The problem.** Titles go by ids. Four memories follow a vessel on a border, and in a close pair or a hull they can put one id on different vessels. Each sector then left one vessel to the other, for up to 11 s.
We had concluded that live steps would have to tell each other what they show, since claims are 13 s old. That was wrong: the word need not be fresh, if both sides have the same word.

**The rule.** Both finals of a second read the same two notices. So both give each claimed label to the same sector. That one shows the label's track, whatever id it has there.
If the id is the neighbour's, the track is shown under another, with `border`. A sector that shows a label which is the neighbour's duty flags it too. The mail is unchanged.

`TestVesselsThatComeAndGoOnABorderAreShownAndFlaggedIfDouble` has 24 vessels, half of them in close pairs, that appear, fall silent and are renumbered on a border. On seeds 1 to 120:

| code | seeds that fail | longest absence | flagged, of 964,000 tracks | doubles |
| --- | --- | --- | --- | --- |
| before | 30 | 12 s | 97,589 | 43,811 |
| a duty for any one label | 13 | 4 s | 98,322 | 43,549 |
| **a duty for at least half of the claimed labels** | 13 | 4 s | 98,172 | 43,400 |

Of those 13, two showed an id twice ([S-333](bugs/S-333-one-successor-for-two.md)). Most others lacked a new echo for its first second, since each sector learns its own rate of clutter.
The test now allows for that second, as its twin for straits does. Then 3 seeds of 160 fail, for 1 to 3 s: in each the owner's tracker does not believe in the vessel yet.

**Wrong guesses.**
- A duty first went by the label alone. A label that was reused 1.5 km away then doubled its new vessel for 13 s. The claim's vessel must now be able to have got there.
- A track with no claimed label is shown if it lists one of the sector's ids. We kept claims only within 600 m, so further off every track seemed unclaimed, and one with such an id in `maybe_was` was doubled.

**Cost.** Snapshots hold the claimed labels within 2 km of a border. A track that is shown only by duty raises no alert in that sector, and [nothing lists its id](bugs/K-15-ids-that-nothing-lists.md) afterwards.
