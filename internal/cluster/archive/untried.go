package archive

import (
	"cmp"
	"context"
	"time"

	"coastpic/api"
	"coastpic/internal/cluster/archive/shelf"
	"coastpic/internal/cluster/archive/table"
)

// Rules are untried until they have closed a stretch. Their program may be unable to read what the rules before have left, as when
// somebody goes back to an older release. It then cannot finish its records either, and nothing that an administrator does will
// help. So the next rules pass over it, and begin from the remains that it was to begin from.

// passOverAfter is how long the program must have failed. If it fails only on this node, another has closed their stretch by then.
var passOverAfter = 2 * stretchMs * time.Millisecond

// failing is since when the records before some sequence could not be finished.
type failing struct {
	sequence uint64
	since    time.Time
}

// hasLongFailed notes one more failure.
func (a *Archive) hasLongFailed(r reign) bool {
	if f := a.failing.Load(); f == nil || f.sequence != r.end.Sequence || a.checkRoom() != nil {
		a.failing.Store(&failing{r.end.Sequence, time.Now()})
	}
	return time.Since(a.failing.Load().since) >= passOverAfter
}

// passOver moves the remains that untried rules were to begin from to the end of their reign.
func (a *Archive) passOver(ctx context.Context, r reign, earlier beginning) error {
	b := earlier
	b.Position, b.ClockMs, b.RestAccepted, b.Verdicts = r.end, max(earlier.ClockMs, r.end.StampMs), false, map[uint64][]api.Verdict{}
	err := a.readerUpTo(ctx, r.end.Sequence)(cmp.Or(r.previous, new(shelf.Seal)).ClockMs+1, nil, func(entry table.Entry) bool {
		if entry.Record.Scan != nil && entry.Sequence < earlier.Sequence {
			entry.Verdicts = make([]api.Verdict, len(entry.Record.Scan.Tracks))
			if earlier.RestAccepted || earlier.Verdicts[entry.Sequence] != nil {
				b.Verdicts[entry.Sequence] = earlier.given(entry)
			}
		}
		return entry.Sequence < earlier.Sequence
	})
	if err != nil {
		return err
	}
	a.logger.Warn("the program of some rules has never closed a stretch, and cannot: their records are judged under the next", "rules", r.rules)
	return a.putBeginning(b, r.announcement, b.ClockMs)
}
