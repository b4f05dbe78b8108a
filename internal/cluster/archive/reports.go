package archive

import (
	"context"
	"errors"
	"fmt"

	"coastpic/api"
	"coastpic/internal/cluster/archive/shelf"
	"coastpic/internal/cluster/archive/table"
	"coastpic/internal/cluster/process"
	"coastpic/internal/sector"
)

const concurrentExports = 2

// Reports calls each for every report logged with fromMs ≤ time ≤ toMs, whatever its verdict, in the order of the log.
// It fails rather than leave out one that counts. Each is stamped with the log's clock, which decided its
// fate: its record's own stamp is from when it set out, and others may have overtaken it.
func (a *Archive) Reports(ctx context.Context, fromMs, toMs int64, each func(*api.LoggedReport) error) error {
	done, err := a.admit(ctx, a.exporting)
	if err != nil {
		return err
	}
	defer done()
	last := a.applied.Load()
	e, err := a.entriesOf(ctx, shelf.Times{MinMs: fromMs, MaxMs: toMs})
	if err != nil {
		return err
	}
	var pace process.Background
	for e.next <= last {
		pace.Yield(ctx)
		entry, err := e.readWithVerdicts(ctx)
		if errors.Is(err, errEnd) {
			break
		}
		if err != nil {
			return err
		}
		if timeMs, timed := entry.Record.TimeMs(); timed && e.only.Holds(timeMs) {
			entry.StampMs = e.clockMs
			if err := eachReport(&entry, each); err != nil {
				return err
			}
		}
	}
	return nil
}

// entriesOf reads the stretches that have reports of some times. It looks through all that are
// kept, since a report may be logged at any distance from its time.
func (a *Archive) entriesOf(ctx context.Context, times shelf.Times) (*entries, error) {
	e := &entries{Archive: a, next: 1, only: &times}
	fromMs := a.keptFromMs() + stretchMs // the one before may expire at any moment
	oldest, err := a.atOrAfter(ctx, fromMs)
	if oldest == nil {
		return e, err
	}
	// What all lack has expired under a shorter retention, or was not restored.
	if oldest.PreviousMs >= fromMs && times.MinMs <= oldest.StartMs+sector.FutureMs &&
		!a.allLack(ctx, request{Ask: askAtOrBefore, Ms: oldest.PreviousMs}) {
		return nil, fmt.Errorf("sector %s before %d: %w", a.id, oldest.StartMs, errMissing)
	}
	e.next, e.stretchMs = oldest.FirstSequence, oldest.StartMs-stretchMs
	return e, nil
}

func (e *entries) readWithVerdicts(ctx context.Context) (table.Entry, error) {
	entry, err := e.read(ctx)
	if err != nil || entry.Verdicts != nil || len(entry.Reports()) == 0 {
		return entry, err
	}
	if entry.Verdicts = e.unsealed.verdicts(entry.Sequence, len(entry.Reports())); entry.Verdicts != nil {
		return entry, nil
	}
	// Its stretch has closed since it was read from the log, or else this fails.
	e.next, e.waiting = entry.Sequence, nil
	if err := e.openStretch(ctx); err != nil {
		return entry, err
	}
	return e.readWithVerdicts(ctx)
}

func eachReport(entry *table.Entry, each func(*api.LoggedReport) error) error {
	scan := entry.Record.Scan
	logged := api.LoggedReport{Site: scan.Site, TimeMs: scan.TimeMs, LoggedMs: entry.StampMs}
	for i := range scan.Tracks {
		logged.Report, logged.Verdict = scan.Tracks[i], entry.Verdicts[i]
		if err := each(&logged); err != nil {
			return err
		}
	}
	return nil
}
