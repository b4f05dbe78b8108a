package archive

import (
	"context"
	"fmt"
	"sort"

	"coastpic/internal/cluster/archive/shelf"
	"coastpic/internal/sector"
	"coastpic/internal/sleep"
)

// thinnedEveryMs is the spacing of old checkpoints. It trades the disk against the time to compute an old picture.
const thinnedEveryMs = 4 * stretchMs

var errReportsExpired = fmt.Errorf("%w: its reports have expired", ErrNotKept)

func (a *Archive) newShedder() *ager {
	return &ager{Archive: a, stages: []stage{reportsExpired, tracksExpired, thinned}, visit: a.shed}
}

func (a *Archive) keepShedding(ctx context.Context) {
	for shedder := a.newShedder(); sleep.Tick(ctx, ageEvery); {
		if err := shedder.pass(ctx); err != nil && ctx.Err() == nil {
			a.logger.Warn("could not thin or expire old history, and will try again", "error", err)
			sleep.For(ctx, expireEvery)
		}
	}
}

// shed takes from a stretch on this disk what it is too old to have.
func (a *Archive) shed(ctx context.Context, seal *shelf.Seal) error {
	a.noteExpired(seal)
	if seal.StoredIn != "" {
		return nil
	}
	next := a.unexpired(seal)
	if (a.hasReached(seal.StartMs, thinned) || next.ReportsExpired) && a.hasSpareCheckpoint(seal) {
		next.Checkpoints = nil
	}
	if len(next.Contents()) == len(seal.Contents()) && !a.shelf.HasSurplus(seal) {
		return nil
	}
	checkpoints, err := a.checkpointsFor(ctx, seal, next)
	if err != nil {
		return err
	}
	file, err := a.shelf.SealFileFor(seal, *next, checkpoints)
	if err != nil {
		return err
	}
	a.noteExpired(next)
	return a.shelf.Reseal(seal, file)
}

// unexpired returns a seal without the reports or tracks that have expired.
func (a *Archive) unexpired(seal *shelf.Seal) *shelf.Seal {
	next := *seal
	next.ReportsExpired = seal.ReportsExpired || a.hasReached(seal.StartMs, reportsExpired)
	if a.hasReached(seal.StartMs, tracksExpired) {
		next.Tracks, next.TrackBlocks = nil, nil
	}
	return &next
}

// hasSpareCheckpoint reports whether an earlier checkpoint of the same minute leads to a stretch's by the records alone. Around
// anything else, such as new rules, a restore, a division or an outage, all are kept. So are those that this program could not make again.
func (a *Archive) hasSpareCheckpoint(seal *shelf.Seal) bool {
	isPlain := func(s *shelf.Seal) bool {
		return s.Rules == a.rules && s.Successor == "" && !s.AfterLoss && s.Cluster == seal.Cluster && s.Sector == seal.Sector
	}
	for later := seal; len(seal.Checkpoints) > 0 && later.StartMs%thinnedEveryMs != 0 && isPlain(later); {
		earlier, err := a.shelf.Seal(later.StartMs - stretchMs)
		if err != nil || !later.Entry().CanFollow(earlier.Entry()) {
			return false
		}
		if later = earlier; len(earlier.Checkpoints) > 0 {
			return isPlain(earlier)
		}
	}
	return false
}

// checkpointsFor reads those that a stretch's next seal keeps. Without the reports, all that can be had of one is its alerts and acts.
func (a *Archive) checkpointsFor(ctx context.Context, seal, next *shelf.Seal) (checkpoints []shelf.Checkpoint, _ error) {
	for _, part := range next.Checkpoints {
		checkpoint, err := a.checkpoint(ctx, seal, part)
		if err != nil {
			return nil, err
		}
		if next.ReportsExpired && !seal.ReportsExpired {
			checkpoint = a.watchOnly(checkpoint)
		}
		checkpoints = append(checkpoints, checkpoint)
	}
	return checkpoints, nil
}

// watchOnly leaves one that it cannot read as it is.
func (a *Archive) watchOnly(checkpoint shelf.Checkpoint) shelf.Checkpoint {
	saved, _ := checkpoint.State() // then it has no watch
	watch, err := a.watchIn(saved)
	if err != nil {
		return checkpoint
	}
	return shelf.NewCheckpoint(checkpoint.TimeMs, (&sector.Lasting{Watch: watch}).Snapshot().Bytes())
}

// noteExpired remembers how far reports and tracks have expired, which a longer retention does not undo.
func (a *Archive) noteExpired(seal *shelf.Seal) {
	for sharer := range a.sharers(seal.StartMs) {
		sharer.health.update(func(s *SectorStatus) {
			if seal.ReportsExpired {
				s.ReportsFromMs = max(s.ReportsFromMs, seal.StartMs+stretchMs+sector.FutureMs)
			}
			if seal.Tracks == nil {
				s.TracksFromMs = max(s.TracksFromMs, seal.StartMs+stretchMs)
			}
		})
	}
}

// recallExpired finds that again after a start.
func (a *Archive) recallExpired(oldestMs int64) {
	isWhole := func(count int) bool {
		seal := nearestSeal(a.shelf, a.shelf.From(oldestMs+int64(count)*stretchMs))
		if seal == nil {
			return true
		}
		a.noteExpired(seal)
		return !seal.ReportsExpired && seal.Tracks != nil
	}
	if !isWhole(0) {
		sort.Search(int((a.ownAtOrBefore(endOfTime)-oldestMs)/stretchMs), isWhole)
	}
}

// unexpiredFromMs returns the times from which this node has all reports and all tracks, or 0 where those begin with history.
func (a *Archive) unexpiredFromMs() (reportsMs, tracksMs int64) {
	noted, due := a.health.read(), a.lifeCycle().inForce
	if oldestMs := a.lastRead().OldestMs(); due[reportsExpired] > oldestMs {
		reportsMs = due[reportsExpired] + sector.FutureMs
	} else if due[tracksExpired] > oldestMs {
		tracksMs = due[tracksExpired]
	}
	return max(reportsMs, noted.ReportsFromMs), max(tracksMs, noted.TracksFromMs)
}
