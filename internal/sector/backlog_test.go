package sector_test

import (
	"fmt"
	"reflect"
	"runtime"
	"sync/atomic"
	"testing"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/sector"
)

func TestAnAdmitterGivesTheSameVerdictsAndMailAndLeavesItsSectorAsItWas(t *testing.T) {
	for seed := *stormyFirstSeed; seed < *stormyFirstSeed+*stormySeeds+1; seed++ {
		w := newStormyWorld(seed, 100)
		for index, entries := range w.logs {
			s := sector.New(w.layout, index)
			admitter := s.Admitter()
			for i, entry := range entries {
				if w.IntN(300) == 0 {
					admitter = s.Admitter()
				}
				got, want := admitter.Apply(entry.stampMs, entry.record), s.Apply(entry.stampMs, entry.record)
				if why := firstStormyDifference(describeStormy(want.Cuts), describeStormy(w.outcomes[index][i].Cuts)); why != "" {
					t.Fatalf("seed %d, sector %d, beside an admitter: %s", seed, index, why)
				}
				want.Cuts, want.Due = nil, nil
				mailOf := func(s *sector.Sector) []any {
					return []any{len(s.Letters()), s.Letters()[max(0, len(s.Letters())-1):], s.Wait(), s.Overtakes(), s.Roll().Standings()}
				}
				if !reflect.DeepEqual(got, want) || !reflect.DeepEqual(mailOf(admitter), mailOf(s)) {
					t.Fatalf("seed %d, sector %d, record %d: got %+v and %+v, want %+v and %+v", seed, index, i, got, mailOf(admitter), want, mailOf(s))
				}
			}
		}
	}
}

func TestFinalsThatLeaveTheirReportsInTheLogAreTheSame(t *testing.T) {
	var scans, parcels atomic.Int64
	check := func(layout *coast.Layout, index int, entries []logEntry) {
		s, cuts := sector.New(layout, index), []*sector.Cut(nil)
		for _, entry := range entries {
			cuts = append(cuts, s.ApplyLogged(entry.stampMs, entry.record, func() (sector.Record, error) {
				map[bool]*atomic.Int64{true: &scans, false: &parcels}[entry.record.Scan != nil].Add(1)
				return sector.DecodeRecord(entry.record.Append(nil))
			}).Cuts...)
		}
		if why := firstStormyDifference(describeStormy(cuts), describeStormy(replay(sector.New(layout, index), entries, 0))); why != "" {
			t.Error(why)
		}
	}
	w, p := newStormyWorld(*stormyFirstSeed, 100), sailThroughOutage(44, sector.Record{})
	for index, entries := range w.logs {
		check(w.layout, index, entries)
	}
	if check(p.layout, 0, p.logs[0]); scans.Load() == 0 || parcels.Load() == 0 {
		t.Errorf("%d scans and %d parcels were read again", scans.Load(), parcels.Load())
	}
}

// growthMB feeds a sector 100 s of a radar's 1,000 tracks, which are 17 MB, after an outage. It returns what the last 70 s have added to the heap.
func growthMB(apply func(stampMs int64, read func() (sector.Record, error))) float64 {
	aliveMB := func() float64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.GC() // which empties the pools
		runtime.ReadMemStats(&stats)
		return float64(stats.HeapAlloc) / 1e6
	}
	var beforeMB float64
	for second := 0.0; second < 140; second = max(second+1, 40) {
		if second == 70 {
			beforeMB = aliveMB()
		}
		apply(milliseconds(second), func() (sector.Record, error) {
			scan := &api.Scan{Site: "a", TimeMs: milliseconds(second)}
			for k := range 1000 {
				scan.Tracks = append(scan.Tracks, parseReport(fmt.Sprintf("%d,e=%d,n=%d", k, 300*(k%32), 300*(k/32)), second))
			}
			return sector.Record{Scan: scan}, nil
		})
	}
	defer runtime.KeepAlive(apply)
	return aliveMB() - beforeMB
}

func TestAnAdmitterPinsNoReports(t *testing.T) {
	s := sector.New(smallCoast(), 0).Admitter()
	if mb := growthMB(func(stampMs int64, read func() (sector.Record, error)) { s.Apply(stampMs, must(read())) }); mb > 2 {
		t.Errorf("it grew by %.1f MB", mb)
	}
}

func TestOvertakenFinalsPinNoReports(t *testing.T) {
	s, finals := sector.New(smallCoast(), 0), []*sector.Cut(nil)
	mb := growthMB(func(stampMs int64, read func() (sector.Record, error)) {
		for _, cut := range s.ApplyLogged(stampMs, must(read()), read).Cuts {
			if cut.Final {
				finals = append(finals, cut)
			} else {
				cut.Prepare()
			}
		}
	})
	if !s.Overtakes() || mb > 9 { // five live memories, for the snapshots
		t.Errorf("it grew by %.1f MB, with %d finals waiting", mb, len(finals))
	}
}
