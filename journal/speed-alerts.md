# The watch on all the cores, and ships that doze

**Problem.** A step of the watch made some twenty serial passes over the fleet, each through a kilobyte of track and vessel, filled five maps with it, and copied every vessel.
With one heap or a lone track anywhere, the search for collisions was serial too. A step for 200,000 anchored ships allocated 246 MB, and a sector keeps a dozen steps.

## What was done

| change | what it is |
| --- | --- |
| glances and screens | Three passes on all the cores read tracks and vessels: `match.go`, `observe`, `screen.go`. Detectors get the few vessels that concern them, and other passes read 104 bytes a track, without pointers |
| no maps of the fleet | MMSIs are in an open table, ids are found by their first eight bytes, and the grid's cells are single numbers, sorted row by row |
| verdicts | The sieve takes every track, and also judges and words each pass. Only the conditions are held serially. A site pays for looks only where the sieve gives up |
| `isSurelyWide` | A bound on the chance spares most passes the search for their time |
| dozing | A ship that only receivers hear is shared with the last step until it has news, or its turn every 15 s (`doze.go`) |

## Figures

Processor time of one step, on one core of a machine at a load of 60 to 140, so times are about twice an idle one's and differences under 15% are noise.
The first two rows replay recorded seconds through `Advance` alone. The third is `BenchmarkAnAnchoredFleet`.

| | before, ms | after, ms | allocated, MB | objects |
| --- | --- | --- | --- | --- |
| `coast`: 12,003 tracks, 2,397 conditions | 94; 77 | 69; 67 | 19 → 18 | 34,900 → 14,500 |
| `crowd`: 30,427 tracks, 18,301 conditions | 534; 624 | 420; 480 | 82 → 75 | 294,000 → 143,000 |
| 200,000 anchored ships | 653; 873 | 108; 111 | 246 → 28 | 204,000 → 4,500 |

On four busy cores the wall time of a step went from 76 to 51 ms on `coast`, and from 386 to 222 ms on `crowd`.
Step by step: the first three changes together gave 79 ms on `coast` and 576 on `crowd`. The bound, hulls in the glances and searching in the grid's order then gave 58 and 399.
For the anchored ships, dozing with all that gave 152 ms, and cells as numbers, prefetching and reusing the glances 108.

**The alerts are the same.** Both replays give equal digests of every alert that was raised, changed or ended. `TestVesselsThatDozeRaiseTheAlertsThatTheyWouldAwake` compares dozing with waking on random seas.
Three things can differ: a receiver that begins to relay counts as doing so from the next step, a site's budget lasts longer, and a dozing ship's clocks are up to 15 s behind.

## What is left

- **The floor** is one reading of the tracks and their sources: about 1 KB a track on `coast`, or 1.5 ms a step. It is far off. A vessel that radars follow has news in every second, so it never dozes.
  Its copy takes 13% of a step, and its sources 20%. Only rules that read sources by turns would save those, and they would change the alerts.
- A fifth of a step is still serial: the conditions, the crowds, and the table of MMSIs. On `crowd` nearly all of the time goes on passes that are truly close, since its ships keep no lookout.
- A dozing ship still costs a glance and a place in the grid, since the tracker hands over every track in each second.
