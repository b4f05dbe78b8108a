package archive

import (
	"cmp"
	"fmt"
	"slices"
	"sort"

	"coastpic/internal/catalogue"
	"coastpic/internal/cluster/archive/folder"
	"coastpic/internal/cluster/archive/shelf"
	"coastpic/internal/sector"
)

var errReportsExpired = fmt.Errorf("%w: its reports have expired", ErrNotKept)

// shed takes from a stretch on this disk what it is too old to have.
func (a *Archive) shed(startMs int64) error {
	seal, err := a.shelf.Seal(startMs)
	if err != nil {
		return err
	}
	if seal.StoredIn != "" { // the uploader sees to the rest
		a.noteExpired(seal)
		return a.shelf.RemoveSurplus(startMs)
	}
	next := a.unexpired(seal)
	for _, t := range thinnings {
		if a.hasReached(startMs, t.stage) && a.hasSpareCheckpoint(seal, t.every.Milliseconds()) {
			next.Checkpoints, next.Thinned = nil, true
		}
	}
	a.noteExpired(&next)
	if next.ReportsExpired == seal.ReportsExpired && next.Tracks == seal.Tracks && next.Thinned == seal.Thinned {
		return a.shelf.RemoveSurplus(startMs)
	}
	return a.reseal(seal, &next, func() error { return a.resealAs(seal, next) })
}

// resealAs gives each checkpoint that the next seal keeps a file of its own, and reduces it if the reports have just expired.
func (a *Archive) resealAs(seal *shelf.Seal, next shelf.Seal) error {
	var added []*shelf.Checkpoint
	kept := next.Checkpoints
	next.Checkpoints = nil
	for _, part := range kept {
		reduced := next.ReportsExpired && !seal.ReportsExpired
		if part.OwnFile && !reduced {
			next.Checkpoints = append(next.Checkpoints, part)
			continue
		}
		checkpoint, err := a.copyCheckpoint(seal, part, reduced)
		if err != nil {
			return err
		}
		defer checkpoint.Discard()
		added = append(added, checkpoint)
	}
	return a.shelf.Reseal(seal, next, added...)
}

// unexpired returns a seal without the reports or tracks that have expired.
func (a *Archive) unexpired(seal *shelf.Seal) shelf.Seal {
	next := *seal
	next.ReportsExpired = seal.ReportsExpired || a.hasReached(seal.StartMs, reportsExpired)
	if a.hasReached(seal.StartMs, tracksExpired) {
		next.Tracks, next.TrackBlocks = nil, nil
	}
	return next
}

// copyCheckpoint may keep only the watch's memory, which is all that can be used without the reports. One that has none stays as it is.
func (a *Archive) copyCheckpoint(seal *shelf.Seal, part shelf.Part, onlyWatch bool) (*shelf.Checkpoint, error) {
	if onlyWatch {
		if watch, err := a.watchIn(seal, part); err == nil {
			return a.shelf.CheckpointOf(part.TimeMs, (&sector.Lasting{Watch: watch}).Snapshot().Bytes())
		}
	}
	state, err := a.shelf.State(seal, part)
	if err != nil {
		return nil, err
	}
	return a.shelf.CheckpointOf(part.TimeMs, state)
}

// hasSpareCheckpoint reports whether an earlier checkpoint of the same span leads to a stretch's by the records alone. Around anything
// else, such as new rules, a restore, a division, an outage or a doubt, all are kept. So are those that this program could not make again.
func (a *Archive) hasSpareCheckpoint(seal *shelf.Seal, spanMs int64) bool {
	doubts := a.lastRead().Doubts
	isPlain := func(s *shelf.Seal) bool {
		doubted := slices.ContainsFunc(doubts, func(d catalogue.Doubt) bool { return d.FromMs <= s.ClockMs && s.StartMs <= d.ToMs })
		return s.Rules == a.rules && s.Successor == "" && !s.AfterLoss && !doubted && s.Cluster == seal.Cluster && s.Sector == seal.Sector
	}
	for later := seal; len(seal.Checkpoints) > 0 && later.StartMs%spanMs != 0 && isPlain(later); {
		earlier, err := a.shelf.Seal(later.StartMs - stretchMs)
		if err != nil || !later.Entry().CanFollow(earlier.Entry()) {
			return false
		}
		if len(earlier.Checkpoints) > 0 {
			return isPlain(earlier)
		}
		later = earlier
	}
	return false
}

func (a *Archive) isThinned(startMs int64) bool {
	seal, err := a.shelf.Seal(startMs)
	return err == nil && seal.Thinned
}

// noteExpired remembers how far reports and tracks have expired, which a longer retention does not undo.
func (a *Archive) noteExpired(seal *shelf.Seal) {
	for _, sharer := range a.sharers(seal.StartMs) {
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
		seal := folder.NearestSeal(a.shelf, a.shelf.From(oldestMs+int64(count)*stretchMs))
		if seal == nil {
			return true
		}
		a.noteExpired(seal)
		return !seal.ReportsExpired && seal.Tracks != nil
	}
	if !isWhole(0) {
		sort.Search(int((a.ownAtOrBefore(endOfTime)-oldestMs)/stretchMs)+1, isWhole)
	}
}

// unexpiredFromMs returns the times from which this node has all reports and all tracks, or 0 where those begin with history.
func (a *Archive) unexpiredFromMs() (reportsMs, tracksMs int64) {
	noted, due := a.health.read(), a.lifeCycle().inForce
	oldestMs := cmp.Or(a.lastRead().OldestMs(), endOfTime)
	if due[reportsExpired] > oldestMs {
		reportsMs = due[reportsExpired] + sector.FutureMs
	}
	if due[tracksExpired] > oldestMs {
		tracksMs = due[tracksExpired]
	}
	return max(reportsMs, noted.ReportsFromMs), max(tracksMs, noted.TracksFromMs)
}
