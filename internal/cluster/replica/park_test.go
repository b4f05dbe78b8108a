package replica

import (
	"log/slog"
	"runtime"
	"slices"
	"strconv"
	"testing"

	"coastpic/api"
	"coastpic/internal/cluster/spill"
	"coastpic/internal/sector"
)

func heapBytes() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

// backlogOf returns the cuts of a sector that has run none of its steps.
func backlogOf(seconds int64, vessels int) (cuts []*sector.Cut) {
	const beginMs = 1_700_000_000_000
	s := sector.New(bay, 0)
	for second := range seconds {
		scan := &api.Scan{Site: "radar", TimeMs: beginMs + 1000*second}
		for k := range vessels {
			scan.Tracks = append(scan.Tracks, api.Report{Label: strconv.Itoa(k), Existence: 1, State: api.State{
				Lat: 50.4 + 0.01*float64(k/50) + 0.000027*float64(second), Lon: 0.3 + 0.008*float64(k%50), Vn: 3, Cov: [10]float64{0: 100, 4: 100, 7: 1, 9: 1},
			}})
		}
		cuts = append(cuts, s.Apply(scan.TimeMs, sector.Record{Scan: scan}).Due...)
	}
	return cuts
}

func TestABacklogWaitsOnDiskAndGivesTheSamePictures(t *testing.T) {
	const seconds, vessels = 130, 1000
	before := heapBytes()
	cuts, folder := backlogOf(seconds, vessels), spill.In(t.TempDir(), slog.Default())
	var waiting waitingFinals
	waiting.add(cuts)
	whole := heapBytes() - before
	if err := waiting.park(cuts[0].DueMs(), folder.Put); err != nil {
		t.Fatal(err)
	}
	if left := heapBytes() - before; left > whole/3 {
		t.Errorf("of a backlog's %d KiB, %d stay in memory", whole>>10, left>>10)
	}
	unparked := backlogOf(seconds, vessels)
	for len(cuts) > 0 {
		cut := cuts[0]
		if !cut.HasPictures() || cut.Digest() != unparked[0].Digest() {
			t.Fatalf("revision %d of %d differs", cut.Revision, cut.TimeMs)
		}
		if cut.Final {
			waiting.forgetThrough(cut.DueMs())
		}
		if err := waiting.park(cut.DueMs(), folder.Put); err != nil {
			t.Fatal(err)
		}
		cuts, unparked = slices.Delete(cuts, 0, 1), slices.Delete(unparked, 0, 1)
	}
}
