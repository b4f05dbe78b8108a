package archive

import (
	"cmp"
	"flag"
	"io"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"
	"time"

	"coastpic/api"
	"coastpic/internal/cluster/archive/shown"
	"coastpic/internal/cluster/archive/table"
	"coastpic/internal/coast"
	"coastpic/internal/sector"
	"coastpic/internal/trail"
	"coastpic/internal/trial/scenario"
	"coastpic/internal/trial/simulate"
)

var historyDir = flag.String("history", "", "keep the benchmarks' history in this folder, and use it again")

const (
	coastSeconds = 106
	measuredMs   = beginMs + 45_000
)

// coastHistory archives the full coast, and returns a way to open it afresh.
func coastHistory(b *testing.B) (open func() *Archive) {
	s, err := scenario.Load("coast")
	must(b, err)
	sim, err := simulate.New(s, simulate.Options{Seed: 1, StartMs: beginMs, NoTruth: true, Endless: true})
	must(b, err)
	config := Config{Dir: cmp.Or(*historyDir, filepath.Join(b.TempDir(), "history")), Layout: coast.NewLayout(sim.Coast()), Log: &memoryLog{first: 1 << 40}}
	if a := Open(config).Sector(0); a.ownNewest() == nil {
		record(b, sim, a)
	}
	return func() *Archive {
		a := Open(config).Sector(0)
		newest := a.ownNewest()
		a.clockMs.Store(newest.ClockMs)
		a.applied.Store(newest.LastSequence)
		a.recent.forgetThrough(newest.ClockMs)
		return a
	}
}

func record(b *testing.B, sim *simulate.Simulator, a *Archive) {
	w, state := newWriter(a), sector.New(a.config.Layout, 0)
	w.next = 1
	defer w.discard()
	for range coastSeconds {
		step, _ := sim.Next()
		for _, arrival := range step.Arrivals {
			item := &applied{}
			item.Sequence, item.StampMs, item.Record.Scan = w.next, arrival.ReceivedMs, &arrival.Scan
			outcome := state.Apply(item.StampMs, item.Record)
			item.Verdicts, item.cuts = outcome.Verdicts, outcome.Cuts
			must(b, w.addReplayed(b.Context(), item))
		}
	}
}

func must(b *testing.B, err error) {
	b.Helper()
	if err != nil {
		b.Fatal(err)
	}
}

// measure reports processor time, which other programs on the machine disturb less than they do the clock,
// and the heap that the archive holds afterwards.
func measure(b *testing.B, name string, open func() *Archive, work func(*testing.B, *Archive)) {
	spent := func() (time.Duration, float64) {
		var usage syscall.Rusage
		var memory runtime.MemStats
		must(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
		runtime.GC()
		runtime.ReadMemStats(&memory)
		return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()), float64(memory.HeapAlloc) / 1e6
	}
	b.Run(name, func(b *testing.B) {
		var a *Archive
		began, heapBefore := spent()
		for b.Loop() {
			a = open()
			work(b, a)
		}
		ended, heap := spent()
		b.ReportMetric((ended-began).Seconds()/float64(b.N), "cpu-s")
		b.ReportMetric(heap-heapBefore, "held-MB")
		runtime.KeepAlive(a)
	})
}

func recompute(revision int, fromMs, seconds int64) func(*testing.B, *Archive) {
	return func(b *testing.B, a *Archive) {
		for second := range seconds {
			_, err := a.Cut(b.Context(), fromMs+1000*second, revision)
			must(b, err)
		}
	}
}

func BenchmarkCoast(b *testing.B) {
	open := coastHistory(b)
	// Checkpoints are of a stretch's last final, so these are the farthest from one.
	measure(b, "one-first", open, recompute(0, measuredMs+29_000, 1))
	measure(b, "one-final", open, recompute(Newest, measuredMs+19_000, 1))
	measure(b, "30-firsts", open, recompute(0, measuredMs, 30))
	measure(b, "30-finals", open, recompute(Newest, measuredMs, 30))
	measure(b, "export-30s-of-every-region", open, func(b *testing.B, a *Archive) {
		for region := range a.config.Layout.Regions {
			within := func(lat, lon float64) bool { return a.config.Layout.RegionAt(0, lat, lon) == region }
			wanted := table.Selection{FromMs: measuredMs, ToMs: measuredMs + 29_999, Within: within}
			must(b, a.Reports(b.Context(), wanted, func(*api.LoggedReport) error { return nil }))
		}
	})
	measure(b, "recover", open, func(b *testing.B, a *Archive) {
		_, _, err := a.Recover(b.Context())
		must(b, err)
	})
	benchmarkStored(b, open)
}

func benchmarkStored(b *testing.B, open func() *Archive) {
	measure(b, "replay-a-minute", open, func(b *testing.B, a *Archive) {
		for second := range int64(60) {
			stored, err := a.Stored(b.Context(), beginMs+30_000+1000*second, Newest)
			must(b, err)
			stored.Tracks(anywhere)
		}
	})
	a := open()
	seal, err := a.seal(b.Context(), measuredMs)
	must(b, err)
	pictures, err := a.readPictures(b.Context(), seal, shown.Selection{}, func() {})
	must(b, err)
	tracks := pictures[0].Tracks(anywhere)
	measure(b, "one-stored", open, func(b *testing.B, a *Archive) {
		_, err := a.Stored(b.Context(), measuredMs, 0)
		must(b, err)
	})
	middle := tracks[len(tracks)/2]
	box := coast.Bounds{West: middle.Lon, South: middle.Lat, East: middle.Lon, North: middle.Lat}.Widened(10_000)
	measure(b, "a-minute's-tracks-in-a-box", open, func(b *testing.B, a *Archive) {
		must(b, a.storedBetween(b.Context(), measuredMs-15_000, measuredMs+44_000, false, &box, func(*shown.Picture) error { return nil }))
	})
	measure(b, "a-minute's-reports-in-a-box", open, func(b *testing.B, a *Archive) {
		count, wanted := 0, table.Selection{FromMs: measuredMs - 15_000, ToMs: measuredMs + 44_999, Within: anywhere, Box: &box}
		must(b, a.Reports(b.Context(), wanted, func(*api.LoggedReport) error { count++; return nil }))
		b.ReportMetric(float64(count), "reports")
	})
	measure(b, "trail-of-105s", open, func(b *testing.B, a *Archive) {
		_, err := a.Sightings(b.Context(), trail.Question{IDs: []string{tracks[len(tracks)/2].ID}, ToMs: endOfTime})
		must(b, err)
	})
	measure(b, "store-a-stretch", open, func(b *testing.B, a *Archive) {
		for range pictures {
			a.rounder.Round(shown.Moment{}, [][]api.Track{tracks})
		}
		must(b, shown.Write(io.Discard, pictures, func() {}))
		for name, bytes := range map[string]int64{"reports": seal.Table.Bytes, "tracks": seal.Tracks.Bytes, "snapshot": seal.Checkpoints[0].Bytes} {
			b.ReportMetric(float64(bytes)/float64(seal.Reports), name+"-bytes/report")
		}
	})
}
