# One register of identity

**The problem.** The tracker knew what became of each id, but published only three former ones, for a minute. The watch guessed the rest from those and from a second model of motion,
and kept a list on every vessel. Each note kept a third list, with labels. The copies could disagree, and 19 bugs were of ids, notes and merges.

**The design.** A step returns events (`tracking/events.go`): an id has `Joined` a track, or a new one may have `Returned`, with candidates and odds.
`identity.Register` links each id that has left the picture to its heir. It is stored with the watch, and `migrate/register.go` fills it from the releases' lists.
`/v1/tracks/ID`, notes, `renamed`, the lost list, the ids that a trail starts from and those sent over a border all come from it.

| question | choice | why |
| --- | --- | --- |
| What is a vessel's key? | Any id that it has had | Acts, stored alerts and mail hold ids already, and two sectors need no counter in common. A vessel that was never renamed takes no room. Numbers were not built |
| Who says `Born` and `Lost`? | The watch, from the picture | It reads redrawn seconds in a hurry, misses steps that panic, and outlives the tracker's memory. One missed event would leave a ghost. Reasoned, not tried |
| And the other events, if a step is missed? | The memory keeps a minute of them | |
| Two tracks list one id | It goes to the one with most of its strands | The watch used to take the nearer |
| Each second's register is kept for readers | 64 x 64 buckets, copied on write | An event copies one bucket, and gob stores it as it is |

**Measured** by the truth, over 200 s of `harbour`, `small+real` and `bay+real`, seeds 1 and 2. A vessel had one id for 15 s and then another for as long. Where does the first lead 20 s later?
Association changed between the second row and the fourth, so compare only the pairs 1-2, 2-3 and 4-5.

| | to its vessel | to another | to a lost one |
| --- | --- | --- | --- |
| 1. the watch's guesses | 62 | 34 | 2 |
| 2. the register | 60 | 36 | 2 |
| 3. and a craft that ends in a neighbour's track is sought, as after an outage | 55 | 32 | 2 |
| 4. the same, later | 52 | 28 | 3 |
| 5. and an id goes on with its strands when they leave that track again | 56 | 23 | 4 |

So the register alone is no more accurate. It made the later rows small changes, in one place. Links across shadows are too few here to judge: 2 right and 1 wrong before, 1 and 0 after.

## Ids that changed without `was`

We blamed the upgrade for 2 such ids in 1,308. **That was wrong: in both, the unbroken run had moved the id.** Association moves strands one by one, so a group can come to follow its neighbour with no merge or split.
Each strand now has a *home*, the id that it has long been listed under, and a track with most of an id's strands lists it (`tracking/lineage.go`). That replaced two special cases.

| `harbour+hulls` and `bay+mixed+labels+real`, seeds 1 to 3, no upgrade | changes of id | to another's | never listed |
| --- | --- | --- | --- |
| before | 244 | 64 | 31 |
| homes, and two tracks that hold each other's strands exchange ids (72fac5e8) | 227 | 52 | 14 |

The exchange was taken out (7dbc11bb), and that table was not made again without it. Where the sites' trackers swap two vessels one after another, association is right and the ids must stay. It might be safe if motion had to agree.
To settle a strand at once in the track that had taken it also failed: a craft that had lent its id to a ship then left as a minority, and listed nothing.

On fresh seeds 41 to 44 of `harbour+hulls` and `small+hulls+incidents`, with a drop every 7 s, the test counts 2 of 24,035 ids. In neither does the vessel get a new id.
One shared its track with a second vessel, which kept the id. The other had gone, and the unbroken run gave its id to a stranger.
That was before echoes were detached as parts. Their ids then pushed a ship's own out of `was` within seconds, so that one now keeps its place.

    go test ./internal/trial/upgrade -run Dropping -v -args -seed 41 -seeds 4 -scenarios harbour+hulls,small+hulls+incidents

**Cost.** In one profile of `strait+hulls+incidents` on a busy machine, before row 5, naming rose from 2.1% of the processor time to 3.8%, and the watch's following of vessels fell from 1.9% to 1.4%.

## What is left

- Naming still makes several passes over the fleet, and the watch one over its lost vessels, for their MMSIs. Only the register's own cost follows events.
- `trail/join.go` still reads `was`, since history outlasts the register. It can go once the events are stored with the tracks.
- `sector/ruled_labels.go` stays. A ruling must hold in the finals and in a sector that has never shown its vessel, and the register follows the live picture.
- `alerts/parted.go` and `namesakes.go` stay until a claim carries a merged track's second id and its notes. A condition still names its tracks by their present ids.
- A link that is undone is forgotten, so a replay does not show it.
