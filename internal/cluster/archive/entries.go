package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"coastpic/internal/catalogue"
	"coastpic/internal/cluster/archive/shelf"
	"coastpic/internal/cluster/archive/table"
	"coastpic/internal/cluster/log"
	"coastpic/internal/cluster/packed"
	"coastpic/internal/sector"
	"coastpic/internal/tracking/parallel"
)

// errEnd says that there are no more entries for now.
var errEnd = errors.New("the end of the log")

// errEnough stops a read of the log.
var errEnough = errors.New("enough")

// logBatchBytes bounds what is read from the log at a time.
const logBatchBytes = 2 << 20

// entries reads a sector's records in order, from the files and then from the log. It gives
// consecutive sequences or an error, and a gap only where records are lost on every node.
// Entries from the log have no verdicts.
type entries struct {
	*Archive
	next      uint64      // the sequence that is due
	skipMs    int64       // entries are passed over until a stamp reaches this
	stretchMs int64       // the start of the last stretch that was opened
	opened    *shelf.Seal // and its seal, once one has been
	file      *table.Reader
	group     int // the next one of file
	waiting   []table.Entry
	clockMs   int64 // the log's, at the entry that was last read

	logged  uint64 // the log is known to reach here, though the replica may not have
	fromLog bool   // the log goes before the files, since it is twice as quick to read
	// formerTo is the last record that other rules have closed. Their program left out of its files whatever it did not know,
	// as from a neighbour that was upgraded first. Every later replay has only those files, so the first must read them too.
	formerTo   uint64
	passedLoss bool // see acceptLoss

	passesExpired bool // or else it fails at a stretch whose reports have expired

	only *shelf.Times // if set, stretches without reports of these times are passed over
	// sites, if set, says whose scans are wanted. A file gives bare ticks for the others, and what is lost for good is passed over.
	sites func(id string) bool
}

// entriesFrom starts at the first record at which the log's clock reaches a time.
func (a *Archive) entriesFrom(ctx context.Context, clockMs int64) (*entries, error) {
	seal, err := a.atOrBefore(ctx, clockMs)
	if err != nil {
		return nil, err
	}
	e := &entries{Archive: a, next: 1, skipMs: clockMs}
	switch {
	case seal == nil:
	case seal.ClockMs < clockMs:
		e.next, e.stretchMs, e.opened = seal.LastSequence+1, seal.StartMs, seal
	default:
		e.next, e.stretchMs = seal.FirstSequence, seal.StartMs-stretchMs
	}
	return e, nil
}

func (e *entries) read(ctx context.Context) (table.Entry, error) {
	for {
		for len(e.waiting) > 0 {
			entry := e.waiting[0]
			e.waiting[0], e.waiting = table.Entry{}, e.waiting[1:] // a group of the coast is 200 MB
			e.next, e.clockMs = e.next+1, max(e.clockMs, entry.StampMs)
			if entry.StampMs >= e.skipMs {
				e.skipMs = 0
				return entry, nil
			}
		}
		if err := cmp.Or(ctx.Err(), e.refill(ctx)); err != nil {
			return table.Entry{}, err
		}
	}
}

func (e *entries) inFile() bool { return e.file != nil && e.group < len(e.file.Groups) }

func (e *entries) refill(ctx context.Context) (err error) {
	if e.inFile() {
		group := e.file.Groups[e.group]
		if group.MaxStampMs < e.skipMs || group.LastSequence < e.next {
			e.next = max(e.next, group.LastSequence+1)
		} else if e.waiting, err = e.groupEntries(); err == nil {
			e.waiting = e.waiting[e.next-group.FirstSequence:]
		}
		e.group++
		return err
	}
	if e.file = nil; e.next <= e.formerTo {
		if filed := *e; filed.openStretch(ctx) == nil && !filed.passedLoss {
			*e = filed
			return nil
		}
		e.formerTo = 0 // the present must not wait for a file that nobody gives
	}
	if e.fromLog && e.readLog(ctx) == nil {
		return nil
	}
	if following, err := e.nearest(ctx, e.stretchMs+1, shelf.Forward); following.StartMs == 0 || e.shelf.Lacks(following.StartMs) {
		// Peers are asked only once the log has failed, so that a frozen one delays nothing recent.
		closed := following.StartMs != 0 || err != nil
		if err := e.readLog(ctx); !errors.Is(err, log.ErrTrimmed) && (!closed || !errors.Is(err, errEnd)) {
			return err
		}
	}
	return e.openStretch(ctx)
}

func (e *entries) groupEntries() ([]table.Entry, error) {
	if e.sites != nil {
		return e.file.EntriesOf(e.group, e.sites)
	}
	return e.file.Entries(e.group)
}

func (e *entries) openStretch(ctx context.Context) error {
	// The last stretch that a new half inherits may be closed during the search, which then says nothing of it.
	awaited := e.next < e.origin.FirstSequence && e.checkInherited(e.ownNewest()) != nil
	found, _, err := e.findFrom(ctx, e.stretchMs+stretchMs)
	if err != nil {
		return err
	}
	seal := found.seal
	if seal == nil && !awaited && e.acceptLoss() {
		return nil
	}
	if seal != nil && seal.FirstSequence > e.next && seal.AfterLoss && seal.PreviousMs == e.stretchMs && e.only == nil {
		e.passedLoss = true
	} else if seal == nil || seal.FirstSequence > e.next && !e.mayPassGap(e.stretchMs+stretchMs, found) {
		return fmt.Errorf("record %d of sector %s: %w", e.next, e.id, errMissing)
	}
	if e.opened != nil && !seal.Entry().CanFollow(e.opened.Entry()) {
		return fmt.Errorf("stretch %d of %s: %w", e.opened.StartMs, e.id, errStray)
	}
	e.next, e.group = max(e.next, seal.FirstSequence), 0
	if e.passesExpired && seal.ReportsExpired || e.only != nil && !seal.MayHold(*e.only) {
		seal = e.lastUnwanted(ctx, seal)
		e.next, e.clockMs = max(e.next, seal.LastSequence+1), max(e.clockMs, seal.ClockMs)
	} else if e.file, err = e.openTable(ctx, seal.StartMs); e.passesExpired && errors.Is(err, errReportsExpired) {
		return nil // they have just done so, and the next look finds that
	} else if err != nil {
		return err
	}
	if e.stretchMs, e.opened = seal.StartMs, seal; e.standingOf(ctx, seal) == contradicted {
		return fmt.Errorf("stretch %d of %s: %w", seal.StartMs, e.id, errStray)
	}
	return nil
}

// finding is a stretch of the list and its seal, which is nil if there is none.
type finding struct {
	catalogue.Stretch
	seal *shelf.Seal
}

// findFrom finds the next stretch. An export passes over those whose seals nobody has whole, the first of which starts at lostMs.
func (e *entries) findFrom(ctx context.Context, ms int64) (found finding, lostMs int64, err error) {
	for s, err := range e.stretches(ctx, ms, shelf.Forward) {
		if err != nil {
			return found, lostMs, err
		}
		seal, err := e.sealOf(ctx, s.Stretch)
		if passes := e.only != nil && nobodyHas(err) || isGone(err); !passes {
			return finding{s.Stretch, seal}, lostMs, err
		}
		lostMs = cmp.Or(lostMs, s.StartMs)
	}
	return found, lostMs, nil
}

// acceptLoss goes on from the start of the log if every node says that it has no file of the records
// before that. Only then: they have been deleted everywhere, and waiting would stop the sector for good.
func (e *entries) acceptLoss() bool {
	if e.config.Log == nil || e.only != nil { // an export says what it lacks
		return false
	}
	first, _, err := e.config.Log.Span(e.id)
	if err != nil || first <= e.next {
		return false
	}
	e.next, e.passedLoss = first, true
	return true
}

// mayPassGap reports whether an export can do without the stretches from a time up to one that it has found. One loss must
// not put an end to all exports. But they may hold late reports of any time, so they must be known to be lost.
func (e *entries) mayPassGap(fromMs int64, after finding) bool {
	if e.only == nil && e.sites == nil {
		return false
	}
	if !after.seal.AfterLoss && after.seal.PreviousMs < e.wantedFromMs() {
		return true // they have expired
	}
	return (after.Known() || after.seal.AfterLoss) && (e.only == nil || !e.only.Meets(countingIn(fromMs, after.StartMs)))
}

// lastUnwanted returns the last stretch of a stretch's hour if none from it to there is wanted.
func (e *entries) lastUnwanted(ctx context.Context, seal *shelf.Seal) *shelf.Seal {
	last, _ := e.atOrBefore(ctx, shelf.EndOfHour(seal.StartMs))
	if last != nil && last.StartMs > seal.StartMs && (last.ReportsExpired && seal.ReportsExpired || e.only != nil && !last.HourMayHold(*e.only) && !e.mayBeLostBetween(seal, last)) {
		return last
	}
	return seal
}

// mayBeLostBetween reports whether wanted reports may have been lost between two stretches. No seal says what those were.
func (e *entries) mayBeLostBetween(first, last *shelf.Seal) bool {
	c := e.lastRead()
	isBetween := func(gap catalogue.Gap) bool { return gap.FromMs <= last.ClockMs && first.StartMs <= gap.ToMs }
	unbroken := c.Surveys > 0 && last.LastSequence < c.Next && !slices.ContainsFunc(c.Gaps, isBetween)
	return !unbroken && e.only.Meets(countingIn(first.StartMs, last.ClockMs))
}

// countingIn returns the times of the reports that can be accepted between two times of the log's clock.
func countingIn(fromMs, toMs int64) shelf.Times {
	return shelf.Times{MinMs: fromMs - sector.LateAfterMs, MaxMs: toMs + sector.FutureMs}
}

// openTable leaves the file to be closed by the collector, since a cursor may be dropped at any time.
func (a *Archive) openTable(ctx context.Context, startMs int64) (*table.Reader, error) {
	return readWhole(ctx, a, startMs, func(seal *shelf.Seal) (*table.Reader, error) {
		if seal.ReportsExpired {
			return nil, errReportsExpired
		}
		file, err := a.shelf.OpenTable(seal)
		if err != nil {
			return nil, err
		}
		return table.NewReader(file, seal.Table.Bytes)
	})
}

// readLog reads no further than the replica has applied.
func (e *entries) readLog(ctx context.Context) error {
	last, bytes := max(e.applied.Load(), e.endedAt.Load(), e.logged), 0
	if e.next > last {
		return errEnd
	}
	var batch []log.Entry
	err := e.config.Log.Follow(ctx, e.id, e.next, func(logged log.Entry) error {
		if len(batch) == 0 && logged.StampMs < e.skipMs {
			e.next++
		} else {
			logged.Data = slices.Clone(logged.Data)
			batch, bytes = append(batch, logged), bytes+len(logged.Data)
		}
		if logged.Sequence == last || bytes >= logBatchBytes {
			return errEnough
		}
		return nil
	})
	if len(batch) == 0 && !errors.Is(err, errEnough) {
		return err
	}
	decoded, problems := make([]table.Entry, len(batch)), make([]error, len(batch))
	parallel.Each(len(batch), 4, func(i int) {
		decoded[i] = table.Entry{Sequence: batch[i].Sequence, StampMs: batch[i].StampMs}
		if site, known := packed.SiteOf(batch[i].Data); e.sites != nil && known && !e.sites(site) {
			decoded[i].Unread = true
			return
		}
		decoded[i].Record, problems[i] = packed.Decode(batch[i].Data)
	})
	if err = cmp.Or(problems...); err == nil {
		e.waiting = decoded
	}
	return err
}
