# A merge is a link

**The problem.** An operator's merge made one vessel the other's guest, and a guest gives its id to its host. An undo then had to guess which id was whose.
Three fixes ([W-38](bugs/W-38-id-after-an-undone-merge.md), [W-55](bugs/W-55-parted-into-an-older-track.md), [S-47](bugs/S-47-id-after-an-undone-merge.md)) each added a guess, and the last was lost in every upgrade.

We measured with 900 seeded rounds of two or three merges and splits among three noted vessels, all undone in a random order:
`go test ./internal/sector -run OnceAnyRulings -args -ruling-seeds 900`.

| design | rounds with an id or a note on the wrong vessel |
| --- | --- |
| a guest; the watch finds it again by its labels | 45 |
| a guest that remembers its own id | 5 |
| a link, and a split that chooses its side before association | 3 |
| the same, and a split casts no vote for joining a neighbour | 0 |

**The choice.** Both vessels go on being tracked and named as if there were no merge, and only the drawing joins them (`tracking/link.go`).
Each step finds the links again from the rulings, so a dropped cache loses none. After an undo the tracks equal those of a run with no merge, which a test holds.
The link reads only ids and groups, so it can move into a register of identity as it is.

## Which id the track has

| option | why not, or why |
| --- | --- |
| that of the better seen | It changes as sites come and go. To fix it at the merge needs state, on which the two memories can differ. Reasoned, not built |
| the older | A neighbouring sector gives an id a new age, so the track would be renamed at a border. Reasoned, not built |
| a vessel in distress, or else one with an MMSI, or else the operator's first track | Chosen: every memory and sector gets the same answer |

The position is still that of the better seen, but a ship's name is put on no hull with another MMSI. If the vessel that names the track ends for good, the other inherits its id.
That rule at first also took back the private id that a neighbour's had just replaced, and merged tracks lost their ids at borders.

## Splits

Association chose which side of a split left the group, and it moved the smaller. So a ship's two radars kept its id, and its broadcast got a new one.
The split now moves its side itself: the side with the broadcast stays, or else the one that the operator left. The id of the other gives way if they join again.

**Wrong guesses.** In the last three rounds, the half that kept the id joined a neighbour 12 s after the split. We took it for a guest, then for a piece of a hull, and then blamed the audit. A rule for each changed nothing, and none is kept.
The reports there have a sigma of 600 m, so only the sites' votes kept the neighbours apart. The site whose track had been split off now seemed to see one vessel where the other saw two.

## A note that is edited during a merge

The merged track shows both texts, so an edit replaces both. To undo the edit with the merge would lose an operator's words, and to share its lines out would be a guess.
So both earlier notes stand again, and what the edit added stays on its track as `unconfirmed`. A line that was changed within counts as added. This follows from the acts alone, so every sector does the same.

## When the link was not enough

A vessel that outlasts its partner inherits that one's id, and a neighbouring sector is told only the track's. So [an undo gives the act's two ids back](bugs/W-107-vessel-leaves-a-merge.md).
For a merge that an earlier release stored, the other vessel comes out under a new id, and the watch gives it its note and former id by its labels.
