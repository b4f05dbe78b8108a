# Never hide what a site is sure of

**The problem.** A real vessel was taken for a lie, a dragged track, a reflection or a loop's guest, and lost its track or its collision alert:
[T-285](bugs/T-285-far-companion.md), [T-286](bugs/T-286-close-pass.md), [K-18](bugs/K-18-what-the-agent-hides.md), [W-620](bugs/W-620-late-collision-beside-a-loop.md),
[K-12](bugs/K-12-finals-drop-a-vessel.md), [T-900](bugs/T-900-craft-that-part-under-way.md). The false thing gives the same reports, and had a test that asked for it to be hidden.
Those pages have the sharper guesses that failed.

**The decision.** A sure, lasting track that is still measured, and lies over 80 m clear of every shown hull, is shown as `ambiguous` (`tracking/uncovered.go`).
Its ellipse reaches the vessel that it may be a wrong idea of. This runs last, so no other stage builds on it. A broadcast that never leapt, nor lay on the echo, is shown at any distance.

**Its cost.** Doubles on seed 321 of `wrong-all` rise from 1.25 to 1.49%. A lie that had just ended was a gross error there, until it was made to reach its namesake.

## Wide passes

A pair whose sigma passed 700 m raised no `collision`. Beside a loop an honest radar's tracks are that wide, so the limit is gone.
We feared that a lagging track would predict the wrong pass. In 40 random scenes with an honest radar beside a ring, every warning now comes 30 s ahead or more. Nine had come later, and the worst 14 s ahead.
A pass that only the ring sees is still predicted wrongly.

## Craft that sail apart

In T-900 nothing was hidden as a guest at first. The audit had widened both sites, so each pair stayed one group, drawn midway, up to a gap of 400 m.
So a group with few feeds now follows the gap from its fix to its echo, as they were sent (`tracking/sailed_apart.go`). If it widens by 40 m within 90 s, as the velocities say, the echoes are drawn apart.

| tried | result |
| --- | --- |
| draw them apart, and no more | the reported scene passes. In 2 of 18 random ones the audit shifts the radar, and draws half of the launches on their dinghies |
| also excuse the pair when sites are compared | no better: the search for distortions ignores groups and excuses |
| also leave the fix out of that search | 17 of 18 |
| judge the gap at any age of the fix | a boat that turns or creeps between two fixes is doubled. So the fix must be under 5 s old |
| forget the gap when association parts the two for a second | the 18th pair is hidden for 15 s. So it is kept |

The 90 s are for a radar whose bearings are out: its gaps also grow as it states, but slowly. Craft that part at under 0.45 m/s therefore stay one wide track for longer.
Below a gap of about 110 m, the craft that the track is not drawn on can lie outside its bound: by up to 62 m, in 2 of 18 scenes.

## On random coasts

We took each dark report that its site had been sure of for 30 s, and asked for a track whose `bound_m` holds it, give or take the report's own error.
On 15 small honest coasts none of 111,419 lacks one, but none did without the rule either: bounds are wide, and the rule's cases are rare. On four large ones 8 of 2.2 million do, each a lone outlier beside 50 or more sources.
To draw apart the craft that sail apart moved `score sweep --quick` little: doubles from 3.00 to 3.02% on honest coasts, and from 5.31 to 5.36% on faulty ones, with the same misses and gross errors.
