package archive

import (
	"path/filepath"
	"slices"
	"testing"
	"time"

	"coastpic/internal/coast"
	"coastpic/internal/sector"
	"coastpic/internal/trial/scenario"
	"coastpic/internal/trial/simulate"
)

const straitSeconds = 185

// straitHistory archives the 3,000-vessel strait as one sector, and returns it closed.
func straitHistory(b *testing.B) Config {
	s, err := scenario.Load("strait")
	if err != nil {
		b.Fatal(err)
	}
	sim, err := simulate.New(s, simulate.Options{Seed: 1, StartMs: beginMs, NoTruth: true, Endless: true})
	if err != nil {
		b.Fatal(err)
	}
	whole := sim.Coast()
	config := Config{Dir: filepath.Join(b.TempDir(), "history"), Layout: coast.NewLayout(whole), Log: &memoryLog{nowMs: endOfTime}}
	w, state := newWriter(Open(config).Sector(0)), sector.New(config.Layout, 0)
	w.next = 1
	defer w.discard()
	for range straitSeconds {
		step, _ := sim.Next()
		for _, arrival := range step.Arrivals {
			item := &applied{}
			item.Sequence, item.StampMs, item.Record.Scan = w.next, arrival.ReceivedMs, &arrival.Scan
			outcome := state.Apply(item.StampMs, item.Record)
			item.Verdicts, item.cuts = outcome.Verdicts, outcome.Cuts
			if err := w.addReplayed(b.Context(), item); err != nil {
				b.Fatal(err)
			}
		}
	}
	return config
}

func BenchmarkStrait(b *testing.B) {
	config := straitHistory(b)
	open := func() *Archive {
		a := Open(config).Sector(0)
		a.clockMs.Store(beginMs + straitSeconds*1000)
		return a
	}
	// fetch reports the time to get each of a stretch's seconds, and so each distance from a checkpoint.
	fetch := func(name string, revision int, archive func() *Archive) {
		b.Run(name, func(b *testing.B) {
			var tookMs []float64
			for b.Loop() {
				for timeMs := int64(beginMs + 2*stretchMs); timeMs < beginMs+3*stretchMs; timeMs += 1000 {
					began := time.Now()
					if _, err := archive().Cut(b.Context(), timeMs, revision); err != nil {
						b.Fatal(err)
					}
					tookMs = append(tookMs, time.Since(began).Seconds()*1000)
				}
			}
			slices.Sort(tookMs)
			b.ReportMetric(tookMs[len(tookMs)/2], "median-ms")
			b.ReportMetric(slices.Max(tookMs), "worst-ms")
		})
	}
	warm := open()
	fetch("cold-first", 0, open)
	fetch("cold-final", Newest, open)
	fetch("in-turn-first", 0, func() *Archive { return warm })
	fetch("in-turn-final", Newest, func() *Archive { return warm })
	b.Run("recover", func(b *testing.B) {
		for b.Loop() {
			if _, _, err := open().Recover(b.Context()); err != nil {
				b.Fatal(err)
			}
		}
		seal := warm.ownNewest()
		b.ReportMetric(float64(seal.Table.Bytes)/float64(seal.Reports), "table-bytes/report")
		b.ReportMetric(float64(seal.SealBytes())/float64(seal.Reports), "seal-bytes/report")
		b.ReportMetric(float64(seal.Ledger.Bytes)/float64(seal.Reports), "ledger-bytes/report")
	})
	b.Run("recover-without-ledgers", func(b *testing.B) {
		for b.Loop() {
			if _, err := open().resumeAfter(b.Context(), warm.ownNewest(), forVerdicts); err != nil {
				b.Fatal(err)
			}
		}
	})
}
