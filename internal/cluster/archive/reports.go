package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"coastpic/api"
	"coastpic/internal/cluster/archive/shelf"
	"coastpic/internal/cluster/archive/table"
)

const concurrentExports = 4

var errStartedAgain = errors.New("this node's replica has started again, and has yet to catch up: try again")

// Reports calls each for every report logged that is wanted, whatever its verdict, in the order of the log.
// It fails rather than leave out one that counts. Each is stamped with the log's clock, which decided its
// fate: its record's own stamp is from when it set out, and others may have overtaken it.
func (a *Archive) Reports(ctx context.Context, wanted table.Selection, each func(*api.LoggedReport) error) error {
	done, err := a.admit(ctx, a.exporting)
	if err != nil {
		return err
	}
	defer done()
	last := a.answeredThrough()
	e, err := a.entriesOf(ctx, shelf.Times{MinMs: wanted.FromMs, MaxMs: wanted.ToMs})
	if err != nil {
		return err
	}
	pace := a.requestPace()
	for e.next <= last && err == nil {
		pace.Yield(ctx)
		switch {
		case len(e.waiting) > 0:
			err = e.exportEntry(ctx, wanted, each)
		case e.inFile():
			err = e.exportGroups(ctx, wanted, each)
		default:
			err = e.refill(ctx)
		}
		err = cmp.Or(err, ctx.Err())
	}
	if errors.Is(err, errEnd) {
		return errStartedAgain
	}
	return err
}

// answeredThrough is the last record that an export must reach: its caller has waited for the replica to apply all that was committed.
// That may have been the replica of a sector that has since divided, while this half has yet to apply anything.
func (a *Archive) answeredThrough() uint64 {
	inherited := max(a.origin.FirstSequence, 1) - 1
	return max(a.applied.Load(), a.mostApplied.Load(), inherited)
}

// selected is what an export wants of one group.
type selected struct {
	reports  []*table.Selected
	stampsMs []int64
}

// exportGroups takes the next group of a file. For a box it takes two at once, since the search is most of the work and finds little.
func (e *entries) exportGroups(ctx context.Context, wanted table.Selection, each func(*api.LoggedReport) error) error {
	found := make([]selected, 1, 2)
	if wanted.Box != nil && e.group+1 < len(e.file.Groups) {
		found = found[:2]
	}
	var searching errgroup.Group
	for i := range found {
		searching.Go(func() (err error) {
			pace := e.requestPace()
			found[i].reports, found[i].stampsMs, err = e.file.Select(e.group+i, wanted, func() { pace.Yield(ctx) })
			return err
		})
	}
	err := searching.Wait()
	for i := 0; i < len(found) && err == nil; i++ {
		err = e.exportGroup(found[i], each)
	}
	return err
}

func (e *entries) exportGroup(found selected, each func(*api.LoggedReport) error) error {
	group, reports, clocksMs := e.file.Groups[e.group], found.reports, found.stampsMs
	for i := range clocksMs {
		if group.FirstSequence+uint64(i) >= e.next {
			e.clockMs = max(e.clockMs, clocksMs[i])
			clocksMs[i] = e.clockMs
		}
	}
	for _, report := range reports {
		if report.Sequence < e.next { // it was read from the log before its stretch closed
			continue
		}
		report.LoggedMs = clocksMs[report.Sequence-group.FirstSequence]
		if err := each(&report.LoggedReport); err != nil {
			return err
		}
	}
	e.next, e.group = max(e.next, group.LastSequence+1), e.group+1
	return nil
}

// entriesOf reads the stretches that have reports of some times. It looks through all that are
// kept, since a report may be logged at any distance from its time.
func (a *Archive) entriesOf(ctx context.Context, times shelf.Times) (*entries, error) {
	e := &entries{Archive: a, next: 1, only: &times, passesExpired: true}
	found, lostMs, err := e.findFrom(ctx, a.lastRead().FromMs+stretchMs) // the one before may expire at any moment
	oldest := found.seal
	if oldest == nil {
		return e, err
	}
	// What is not listed has expired, or was not restored.
	begins := oldest.PreviousMs < a.wantedFromMs() || found.Known()
	if lostMs == 0 && !begins || lostMs != 0 && !e.mayPassGap(lostMs, found) {
		return nil, fmt.Errorf("sector %s before %d: %w", a.id, oldest.StartMs, errMissing)
	}
	e.next, e.stretchMs = oldest.FirstSequence, oldest.StartMs-stretchMs
	return e, nil
}

// exportEntry exports the next of the entries that were read from the log.
func (e *entries) exportEntry(ctx context.Context, wanted table.Selection, each func(*api.LoggedReport) error) error {
	entry, err := e.read(ctx)
	if timeMs, timed := entry.Record.TimeMs(); !timed || !e.only.Holds(timeMs) {
		return err
	}
	scan := entry.Record.Scan
	verdicts := e.unsealed.verdicts(entry.Sequence, len(scan.Tracks))
	if verdicts == nil { // its stretch has closed since, or else this fails
		e.next, e.waiting = entry.Sequence, nil
		return e.openStretch(ctx)
	}
	logged := api.LoggedReport{Site: scan.Site, TimeMs: scan.TimeMs, LoggedMs: e.clockMs}
	for i := range scan.Tracks {
		if !wanted.Has(scan.Tracks[i].Lat, scan.Tracks[i].Lon) {
			continue
		}
		logged.Report, logged.Verdict = scan.Tracks[i], verdicts[i]
		if err := each(&logged); err != nil {
			return err
		}
	}
	return nil
}
