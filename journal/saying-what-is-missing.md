# Answers and commands that claimed too much

Five faults had one thing in common: the system knew that something was lacking, and answered as if it were not.

## A trail with a hole
**Problem.** A trail answered 200 without some seconds. Nearly every simulated run with drawn faults found one. A second of an outage has no revision 0 and, for a while, no final; a node that is behind lacks its last seconds.

**Options.**
- List only seconds that have neither picture. That is the fewest, but a final can show a vessel that its revision 0 lacked, so a hole would still close later without a word. Not built.
- List every second that has no point and no final yet. Chosen. Its price is that a vessel which is gone always has a gap of about 11 s. For a vessel that is shown, 80 answers without a fault had none.

Holes between points are listed too, as `not_shown`. That would have made the checker's test empty, so the checker does not accept `not_shown` for a second whose final has the vessel.
An hour with lost history gets no index, or a search would pass over the loss.

**A wrong guess.** We expected one gap from an outage of ten minutes, and got two, about a single point. The test now holds each gap against the finals.

`/v1/history` took the oldest file on any node. It now goes by the newest expiry that any node has noted.

**Left.** An index that an older program built can still hide a loss, which is then called `not_shown`. A replica that has begun ahead of its history answers 503, and not with a gap.

## One new site in two sectors
**Problem.** Two `PUT /v1/sites/ID` at once, with places in two sectors, both got 200.

**Options.** A record in the credentials' log would order them, but most nodes of a large cluster do not read that log, and it is trimmed. That log's note is replaced only if it is unchanged, and every node knows it, so the claim goes there.
The note travels in every beat, so only the last eight claims stay, and those whose sites have not joined. A request therefore asks all the sectors again after its claim.
The token is claimed after its credential is logged, and the loser revokes its own. Claimed before, a request that failed would leave the site without any.

**Left.** A request that fails after its claim fixes the site's home, wherever a later one places it.

## `admit` on a lone survivor
**Problem.** It wrote a file and said that the node would go on. One node of three cannot, and the word then lay in wait for ten minutes.

To go on alone would acknowledge reports on one disk, which breaks the first promise. So the command refuses, and names the remedy: an empty second node.
It asks the node through a file, since a node without a majority may be unable to check a token. It prints up to when each log survives, waits for the outcome, and withdraws the word.

## `divide` under overload
**Problem.** The new half waits for the whole's last stretch, and an overloaded writer gives way for 100 s. Its sites had no verdicts for 60 and 100 s.

A division is now refused while the pictures are stalled, or the newest closed stretch ended over 30 s ago. A stretch is 15 s long, so that allows a writer another 15.
This is only a guard. The cure is a new half that follows the log before its sites move.

## "Its history ends before the log begins"
It still happened with the one snapshot. The refill needed a stretch of its own that the log confirms, and only the writer could fetch one. The refill now fetches it, through the same poll as a restart.

**Tests.** `trail_test.go` and `administration_test.go` in `internal/trial/bubble`, `internal/trail/gaps_test.go`, and `TestARefillGoesOnFromThePeersOnceTheLogHasLeftItsHistoryBehind`.
