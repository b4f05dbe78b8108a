package archive

import (
	"context"
	"errors"

	"coastpic/api"
	"coastpic/internal/cluster/archive/shelf"
	"coastpic/internal/cluster/archive/table"
)

const concurrentExports = 2

// Reports calls each for every report logged in its home region with fromMs ≤ time ≤ toMs,
// whatever its verdict, in the order of the log. It fails rather than leave any kept one out.
func (a *Archive) Reports(ctx context.Context, fromMs, toMs int64, each func(*api.LoggedReport) error) error {
	done, err := a.exporting.take(ctx)
	if err != nil {
		return err
	}
	defer done()
	last := a.applied.Load()
	e, err := a.entriesFromOldest(ctx)
	if err != nil {
		return err
	}
	e.only = &shelf.Times{MinMs: fromMs, MaxMs: toMs}
	for e.next <= last {
		entry, err := e.readWithVerdicts(ctx)
		if errors.Is(err, errEnd) {
			break
		}
		if err != nil {
			return err
		}
		if scan := entry.Record.Scan; scan != nil && !entry.Record.Copy && scan.TimeMs >= fromMs && scan.TimeMs <= toMs {
			if err := eachReport(&entry, each); err != nil {
				return err
			}
		}
	}
	return nil
}

// entriesFromOldest starts at the oldest record that is kept. An export must look that far back,
// and to the end, since a report may be logged at any distance from its time.
func (a *Archive) entriesFromOldest(ctx context.Context) (*entries, error) {
	e := &entries{Archive: a, next: 1}
	// One stretch on from the oldest that must be kept, which may expire at any moment.
	oldest, err := a.atOrAfter(ctx, a.keptFromMs()+stretchMs)
	if oldest != nil {
		e.next, e.stretchMs = oldest.FirstSequence, oldest.StartMs-stretchMs
	}
	return e, err
}

func (e *entries) readWithVerdicts(ctx context.Context) (table.Entry, error) {
	entry, err := e.read(ctx)
	if err != nil || entry.Verdicts != nil || len(entry.Reports()) == 0 {
		return entry, err
	}
	if entry.Verdicts = e.unsealed.verdicts(entry.Sequence, len(entry.Reports())); entry.Verdicts != nil {
		return entry, nil
	}
	// Its stretch has closed since it was read from the log.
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
