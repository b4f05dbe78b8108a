# A guess about identity says so

**Problem.** A note is an operator's word about one vessel, and ids were passed on by guesses that looked sure. Two dark boats could leave a close pass with each other's ids (K-14).
An undone merge could be joined again by a boat's course (W-402), or list a boat as lost while it was shown (W-401). Near a border a note could lie on an id that the picture had only in `was` (W-893).
Better guesses had been tried for three rounds. Two boats that have lain in one echo send the same reports whichever leaves, so none can work.

| rule | where |
| --- | --- |
| When a dark vessel comes out of a track in which two had met, both are `reacquired` for ten minutes, and list each other's ids | `tracking/unsure.go` |
| A dark id that is new within a minute of its site's return is `reacquired`, if any vessel is missing | the same |
| No guess gives one track both ids of an undone merge | `wouldRejoin`, in `alerts/parted.go` |
| At an undo, a dark vessel that has gone is sought among the tracks that began on its course. A match is only `returned_as`, so its note is unconfirmed | `seekAbsent`, in `alerts/absent.go` |
| Notes are listed under the id that the picture shows, and the console looks through `was` too | `desk/find.go` |
| Any break of its sites only delays a named ship's `lost` (S-244) | `alerts/loss.go` |

## What it costs

In 202 random close passes, 3 boats ended with the other's id. All 3 are flagged, and name their own.
Of the 350 that kept theirs, 70 were flagged, and 110 since [a review](first-list-review-watch.md). Their notes turn unconfirmed until an operator writes them again.

## What failed

- To list only the other's present id was not enough. On seed 248 three ids were in play, and the true one left `was` after a minute. The former ids are now listed too.
- On seed 58 the tracker "proved" an id by two sites' labels, two seconds after the exchange, which struck it from the other's candidates. For these vessels only an MMSI now does that.
- An undo is read in several steps. The first found the boat, and the second took it away again, as from any track without its labels.
- To flag every split was not tried: pieces of hulls come and go all day. Two boats that were never shown apart for 30 s are therefore not flagged when they part.
- No scene reproduces W-893 at the desk. Its cause is by reading, and its test stages that.
