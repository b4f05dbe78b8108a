// Package archivetest writes long histories of small files, as a release without a catalogue would have left them.
package archivetest

import (
	"cmp"
	"runtime"

	"golang.org/x/sync/errgroup"

	"coastpic/api"
	"coastpic/internal/cluster/archive/shelf"
	"coastpic/internal/cluster/archive/shown"
	"coastpic/internal/cluster/archive/table"
	"coastpic/internal/sector"
)

// The resident is in one final of every stretch, and the visitor only in the middle stretch.
const (
	ResidentMMSI = 236000001
	VisitorMMSI  = 236000002
)

// Write puts so many stretches of sector s1 in a folder, the last of which is over by a time. They have no reports.
func Write(dir string, count, byMs int64) (fromMs int64, err error) {
	fromMs = (byMs/sector.StretchMs - count) * sector.StretchMs
	var writing errgroup.Group
	writing.SetLimit(runtime.GOMAXPROCS(0))
	for n := range count {
		startMs, sequence := fromMs+n*sector.StretchMs, uint64(n+1)
		seal := &shelf.Seal{
			Sector: "s1", Rules: "none", StartMs: startMs, PreviousMs: min(n, 1) * (startMs - sector.StretchMs), BeginMs: startMs,
			ClockMs: startMs + sector.StretchMs - 1, FirstSequence: sequence, LastSequence: sequence, Times: shelf.NoTimes, HourTimes: shelf.NoTimes,
		}
		tracks := []api.Track{{ID: "RESIDE", MMSI: ResidentMMSI, SeenMs: startMs}, {ID: "VISITS", MMSI: VisitorMMSI, SeenMs: startMs}}
		if n != count/2 {
			tracks = tracks[:1]
		}
		const readAtAStart = 200
		writing.Go(func() error { return put(shelf.At(dir), seal, tracks, count-n < readAtAStart) })
	}
	return fromMs, writing.Wait()
}

// put leaves the file of records empty unless something will read it.
func put(to *shelf.Shelf, seal *shelf.Seal, tracks []api.Track, withRecords bool) error {
	records, err := to.NewDraft()
	if err != nil {
		return err
	}
	defer records.Discard()
	pictures, err := to.NewDraft()
	if err != nil {
		return err
	}
	defer pictures.Discard()
	if withRecords {
		file := table.NewWriter(records, func() {})
		err = cmp.Or(file.Add(table.Entry{Sequence: seal.FirstSequence, StampMs: seal.ClockMs}), file.Close())
	}
	final := new(shown.Rounder).Round(shown.Moment{TimeMs: seal.StartMs, Final: true}, [][]api.Track{tracks})
	if err := cmp.Or(err, shown.Write(pictures, []*shown.Picture{final}, func() {})); err != nil {
		return err
	}
	checkpoint, err := to.CheckpointOf(seal.StartMs, nil)
	if err != nil {
		return err
	}
	defer checkpoint.Discard()
	return to.Put(seal, records, pictures, nil, checkpoint)
}
