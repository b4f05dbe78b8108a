// Package crossing rewrites a backup of the first version, which had a log for each region, as one with a log for each sector.
//
// Every report crosses with its verdict. Pictures do not: only the program that made them can compute them again. So
// the new stretches are under rules of their own, and a cluster that is restored from them begins its tracks anew.
package crossing

import (
	"cmp"
	"context"
	"fmt"
	"path/filepath"
	"slices"

	"coastpic/api"
	"coastpic/internal/cluster/archive/shelf"
	"coastpic/internal/cluster/archive/shown"
	"coastpic/internal/cluster/archive/table"
	"coastpic/internal/coast"
)

// Rewrite takes two history directories, and may be run again when the old one has grown. It counts the reports that it has written.
func Rewrite(ctx context.Context, layout *coast.Layout, from, to string, progress func()) (reports int64, err error) {
	regions, starts, err := list(from)
	if err != nil {
		return 0, err
	}
	for index, sector := range layout.Sectors {
		w := writer{shelf: shelf.At(filepath.Join(to, sector.ID)), sector: sector.ID}
		atHome := func(scan *api.Scan) bool { return home(layout, scan) == index }
		for _, startMs := range starts {
			if err := cmp.Or(ctx.Err(), w.rewrite(regions, startMs, atHome)); err != nil {
				return reports + w.reports, fmt.Errorf("stretch %d: %w", startMs, err)
			}
			progress()
		}
		reports += w.reports
	}
	return reports, nil
}

func list(dir string) (regions []*shelf.Shelf, starts []int64, err error) {
	folders, _ := filepath.Glob(filepath.Join(dir, "r[0-9]*")) // the pattern is sound
	for _, folder := range folders {
		regions = append(regions, shelf.At(folder))
		starts = slices.AppendSeq(starts, shelf.At(folder).From(0))
	}
	if len(starts) == 0 {
		return nil, nil, fmt.Errorf("%s holds no history of regions: give a backup that the first version wrote", dir)
	}
	slices.Sort(starts)
	return regions, slices.Compact(starts), nil
}

func home(layout *coast.Layout, scan *api.Scan) (sector int) {
	if index, known := layout.SiteIndex(scan.Site); known {
		return layout.SectorAt(layout.Coast.Sites[index].Lat, layout.Coast.Sites[index].Lon)
	}
	return layout.SectorAt(scan.Tracks[0].Lat, scan.Tracks[0].Lon)
}

type writer struct {
	shelf    *shelf.Shelf
	sector   string
	previous shelf.Seal
	reports  int64
}

func (w *writer) rewrite(regions []*shelf.Shelf, startMs int64, wanted func(*api.Scan) bool) error {
	regions = slices.DeleteFunc(slices.Clone(regions), func(region *shelf.Shelf) bool { return region.Lacks(startMs) })
	seal := w.begin(startMs, len(regions))
	if done, err := w.shelf.Seal(startMs); err == nil && sameStart(*done, seal) {
		w.previous = *done
		return nil
	}
	reports, err := w.shelf.NewDraft()
	if err != nil {
		return err
	}
	defer reports.Discard()
	tracks, err := w.shelf.NewDraft()
	if err != nil {
		return err
	}
	defer tracks.Discard()

	file := table.NewWriter(reports, func() {})
	add := func(entry table.Entry) error {
		seal.LastSequence, seal.ClockMs = seal.LastSequence+1, max(seal.ClockMs, entry.StampMs)
		if scan := entry.Record.Scan; scan != nil {
			seal.Reports, seal.Times, seal.HourTimes = seal.Reports+int64(len(scan.Tracks)), seal.Times.With(scan.TimeMs), seal.HourTimes.With(scan.TimeMs)
		}
		entry.Sequence = seal.LastSequence
		return file.Add(entry)
	}
	err = cmp.Or(add(table.Entry{StampMs: startMs}), merge(regions, startMs, wanted, add)) // a stretch is never empty
	if err := cmp.Or(err, file.Close(), shown.Write(tracks, nil, func() {})); err != nil {
		return err
	}
	// A replica looks back for the newest checkpoint, and does not read one of other rules.
	checkpoint, err := w.shelf.CheckpointOf(startMs, nil)
	if err != nil {
		return err
	}
	defer checkpoint.Discard()
	err = w.shelf.Put(&seal, reports, tracks, nil, checkpoint)
	w.previous, w.reports = seal, w.reports+seal.Reports
	return err
}

// sameStart is false if the old history has gained a region's part of this stretch, or of an earlier one.
func sameStart(a, b shelf.Seal) bool {
	return a.Rules == b.Rules && a.PreviousMs == b.PreviousMs && a.FirstSequence == b.FirstSequence
}

func (w *writer) begin(startMs int64, regions int) shelf.Seal {
	rules := fmt.Sprintf("the logs of %d regions", regions)
	seal := shelf.Seal{
		Sector: w.sector, Rules: rules, StartMs: startMs, PreviousMs: w.previous.StartMs, BeginMs: startMs, ClockMs: startMs,
		FirstSequence: w.previous.LastSequence + 1, LastSequence: w.previous.LastSequence, Times: shelf.NoTimes, HourTimes: shelf.NoTimes,
	}
	if shelf.EndOfHour(startMs) == shelf.EndOfHour(w.previous.StartMs) {
		seal.HourTimes = w.previous.HourTimes
	}
	return seal
}
