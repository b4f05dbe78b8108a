package archive

import (
	"cmp"
	"context"
	"errors"
	"io"
	"time"

	"coastpic/internal/cluster/archive/shown"
	"coastpic/internal/cluster/deadline"
)

// A trail cannot read every stretch of a month, and to read one in so many misses a brief visit. So each
// hour that is over gets a roll of its vessels. Rolls are made from this disk's stretches, and may be lost.

const (
	rollEvery = time.Minute
	hourMs    = 3_600_000
)

// Such an hour gets no roll, so that a search meets the loss and lists it.
var errLossInHour = errors.New("some of the hour's history is lost")

// roller makes the rolls of one sector, newest first.
type roller struct {
	*Archive
	checked map[int64]bool // the hours whose rolls this process has found or made
}

func (r *roller) pass(ctx context.Context) {
	for _, oldestMs := range firstOf(r.shelf.From(0)) {
		_ = r.shelf.RemoveRolls(hourOf(oldestMs)) // the next pass tries again
	}
	newestHourMs := hourOf(r.ownAtOrBefore(endOfTime))
	for startMs := r.ownAtOrBefore(newestHourMs - 1); startMs > 0 && ctx.Err() == nil && r.whole() == nil; {
		beginsMs := hourOf(startMs)
		if !r.checked[beginsMs] {
			var err error
			if _, found := r.rollOf(beginsMs); !found {
				err = r.makeRoll(ctx, beginsMs)
			}
			r.checked[beginsMs] = err == nil || errors.Is(err, errLossInHour)
		}
		startMs = r.ownAtOrBefore(beginsMs - 1)
	}
}

func hourOf(ms int64) int64 { return ms - ms%hourMs }

// makeRoll follows the chain through an hour, and fails if any of it is missing.
func (a *Archive) makeRoll(ctx context.Context, beginsMs int64) error {
	after, err := a.atOrAfter(ctx, beginsMs+hourMs)
	if err := cmp.Or(err, a.checkRoom()); err != nil || after == nil {
		return cmp.Or(err, errMissing)
	}
	roll := shown.Roller{}
	wantedMs := a.wantedFromMs()
	for seal := after; seal.PreviousMs >= beginsMs && (seal.PreviousMs >= wantedMs || !a.shelf.Lacks(seal.PreviousMs)); {
		if err := a.config.Queue.GiveWay(ctx, deadline.In(deadline.Past)); err != nil {
			return err
		}
		if seal, err = a.seal(ctx, seal.PreviousMs); err != nil {
			return err
		}
		if seal.AfterLoss {
			return errLossInHour
		}
		place := uint8((seal.StartMs - beginsMs) / stretchMs)
		if err := a.readTracks(ctx, seal.StartMs, func(file io.ReaderAt, bytes int64) error { return roll.Add(place, file, bytes) }); err != nil {
			return err
		}
	}
	return a.shelf.PutRoll(beginsMs, roll.Roll().Marked(a.mark()))
}

func (a *Archive) rollOf(beginsMs int64) (_ shown.Roll, found bool) {
	roll, err := a.shelf.Roll(beginsMs)
	return roll, err == nil && a.mark() != 0 && shown.Roll(roll).Mark() == a.mark()
}

// claimShelf comes before any use of the files that are on no chain.
func (a *Archive) claimShelf() {
	if cluster, known := a.config.Cluster(); known {
		if err := a.shelf.Claim(cluster); err != nil {
			a.logger.Warn("could not mark its history as this cluster's", "error", err)
		}
	}
}

// mark is put in each roll too, since one may be copied by itself. It is zero until the cluster is known.
func (h *History) mark() shown.Mark {
	if cluster, known := h.config.Cluster(); known {
		return shown.MarkOf(cluster)
	}
	return 0
}
