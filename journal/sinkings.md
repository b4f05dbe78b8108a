# Why half the harbour's sinkings raised no `lost`

**Problem.** Seeds 1 to 4 of `harbour-drill` sink 32 fishing boats, and 16 raised no `lost` within three minutes. Each was traced second by second.

| what happened | boats | remedy |
| --- | --- | --- |
| Receivers reckoned on, the ellipse grew to 400 m, and clutter or a neighbour inside it passed for a measurement | 7 | the loss is judged on the vessel as it was when its measurements lapsed (`fading.go`) |
| The last site to let go lay beyond its range, and became the only witness | 3 | the same: the witnesses are those of that moment |
| The dying track of a dark boat was called a piece of some ship | 5 | it counts as a piece only if it was one when last measured |
| The alert was raised, and the drill took it for needless, since the track's sources were clutter | 1 | the drill also goes by the MMSI |

A faded ship whose id ended in a ship of another MMSI now counts as lost, and a track over 300 m off is no stand-in.

| sinkings found; needless alerts | seeds 1 to 4, which were traced | seeds 5 to 10 |
| --- | --- | --- |
| before | 16 of 32; 9 | 31 of 48; 15 |
| only a sharp track ends a lapse | 29; 7 | 40; 19 |
| or a broadcast that radars confirm; and only after 15 s of being followed | 28; 3 | 40; 11 |
| **and only for a ship that was broadcasting** | **28; 5** | **38; 11** |

The third row was chosen after reading the needless alerts of seeds 5 to 10, so those are no longer fresh. All rows after the first include the drill's own change.

**What failed.** To let any disputed broadcast end a lapse: clutter disputes a sunken ship's reckoned position, and one more was missed.
To treat dark boats alike: one that radars held only vaguely for 45 s was called lost, on seed 704 of the bay.

**Tried again, and not taken.** The four misses of seeds 1 to 4 were read. Each track took clutter or a neighbour as its ellipse grew, and three were of dark boats.

| sinkings found; needless alerts | seeds 1 to 4 | seeds 5 to 10 |
| --- | --- | --- |
| a dark boat that three masts have seen for 80 s fades too, and only a track within its reach ends that | 29; 5 | 38; 9 |
| and fading also begins when a sharp track turns vaguer than 100 m | 31; 19 | not run |

The first gains nothing on the other seeds. The second finds nearly all, but raises five needless `lost` alerts for each sinking that it adds: live boats blur in just that way.

**A third reading,** of the 14 misses on seeds 1 to 10. Two rules were kept:
- A vessel that was followed for 80 s, and then unmeasured for 10, is lost if its id ends in an older track that it does not fit (`driftedInto`).
- A track that is under 50% real is no stand-in.

| sinkings found; needless alerts | seeds 1 to 3, 5 to 8 and 10, which were read | seeds 11 to 18, fresh |
| --- | --- | --- |
| before | 50 of 64; 13 | 50 of 64; 13 |
| **both rules** | **54; 15** | **52; 14** |
| the first, and a dark boat fades when its sharp track turns vaguer than 60 m, which counts only once that has ended | 54; 18 | not run |

**What that left** ([T-971](bugs/T-971-sinkings-without-an-alert.md)). One sinking in six still raised nothing. In five of the ten that were read, the sites' own trackers go on to clutter or a neighbour with no lapse, and the vessel's track with them.
A dark boat that sinks beside a track which fits it is taken for a double of that. One that only three of nine masts held is taken for a false echo.

## A search that does not go by ids

Each rule above mended one guess about an id. `fleet/holds.go` asks something else: when was the vessel last held firmly, and has any firm track since been able to be it? If none has, it raises a caution.

| the rule | seeds | sinkings found | cautions for vessels afloat |
| --- | --- | --- | --- |
| none | 1 to 12 | 83 of 96 | 0 |
| any firm track within reach accounts for it; 75 s | 1 to 12 | 86 | 44 |
| and so does its MMSI, if that is still broadcast after a minute | 1 to 12 | 87 | 14 |
| a vague track accounts for nothing; one site's break is no excuse | 1 to 18 | 135 of 144 | 50 |
| only its broadcast accounts for a ship; many masts establish a vessel sooner | 1 to 18 | 141 | 134 |
| a double or a namesake also does; 100 s | 1 to 18 | 140 | 41 |
| **and a broadcast on a neighbour's echo counts only after 120 s** | 101 to 112, fresh | **94 of 96**, for 82 | **20** |

The other needless alerts did not change. A run lasts 300 s, so the longer wait also hides the cautions that would have come in its last 25 s.
The drill now credits a caution of `lost` that lies within 100 m of a sinking even if its id is still shown, on something else. The rows between the first and the last credited warnings so too.

The needless cautions that were read are mostly of dark craft that the tracker had truly lost for over a minute, and of ships that switched off as their tracks broke.
The bay's seed 704, a longer run with more vessels, has 15 of them among 785 alerts, and finds 7 of its 8 sinkings, for 4.
