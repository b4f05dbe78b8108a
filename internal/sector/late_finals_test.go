package sector_test

import (
	"fmt"
	"log/slog"
	"runtime"
	"slices"
	"testing"
	"weak"

	"coastpic/api"
	"coastpic/internal/alerts"
	"coastpic/internal/cluster/spill"
	"coastpic/internal/known"
	"coastpic/internal/sector"
)

// overtakeFor has a sector draw its live pictures after an outage, and returns it with the finals that it has left behind.
func overtakeFor(seconds, vessels int, eachLive func(*sector.Cut)) (s *sector.Sector, late []*sector.Cut) {
	const backS = 45
	s = sector.New(halvedCoast(), 0)
	for second := range backS + seconds {
		if 15 <= second && second < backS {
			continue
		}
		scan := &api.Scan{Site: "a", TimeMs: milliseconds(float64(second))}
		for k := range vessels {
			scan.Tracks = append(scan.Tracks, parseReport(fmt.Sprintf("%d,e=%d,n=%d,ve=3", k, k%25*500, k/25*500), float64(second)))
		}
		for _, cut := range s.Apply(scan.TimeMs, sector.Record{Scan: scan}).Cuts {
			if cut.Final && cut.OutOfOrder() {
				late = append(late, cut)
			} else if cut.Prepare(); cut.Watched() {
				eachLive(cut)
			}
		}
	}
	return s, late
}

func TestOnlyTheOvertakenFinalsThatEndRoundsKeepTheWatchsMemory(t *testing.T) {
	const seconds = 40
	var memories []weak.Pointer[alerts.Memory]
	s, late := overtakeFor(seconds, 10, func(cut *sector.Cut) {
		memory, _ := cut.Watch()
		memories = append(memories, weak.Make(memory))
	})
	runtime.GC()
	kept := slices.DeleteFunc(memories, func(m weak.Pointer[alerts.Memory]) bool { return m.Value() == nil })
	if len(late) < seconds || len(kept) > seconds/2 {
		t.Errorf("%d finals keep %d memories", len(late), len(kept))
	}
	runtime.KeepAlive(s)
	runtime.KeepAlive(late)
}

func TestOvertakenFinalsDoNotDoubleASectorsMemory(t *testing.T) {
	heapAfter := func(seconds int) uint64 {
		s, late := overtakeFor(seconds, 500, func(*sector.Cut) {})
		folder := spill.In(t.TempDir(), slog.Default())
		for _, final := range late {
			if err := final.Baggage().Park(folder.Put); err != nil { // as a replica does
				t.Fatal(err)
			}
		}
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		runtime.KeepAlive(s)
		runtime.KeepAlive(late)
		return stats.HeapAlloc
	}
	if soon, later := heapAfter(12), heapAfter(90); later > 2*soon {
		t.Errorf("the heap grows from %d to %d KiB", soon>>10, later>>10)
	}
}

func TestALateReportBringsARevisionWhileFinalsCatchUp(t *testing.T) {
	known.Bug(t, "K-35")
	s, _ := overtakeFor(15, 1, func(*sector.Cut) {})
	s.Apply(milliseconds(59.2), sector.Record{Scan: &api.Scan{Site: "b", TimeMs: milliseconds(55), Tracks: parseReports(55, "late,e=-3000")}})
	if !slices.ContainsFunc(s.Apply(milliseconds(60.1), sector.Record{}).Cuts, func(c *sector.Cut) bool { return c.TimeMs == milliseconds(55) }) {
		t.Error("its second has no new revision")
	}
}
