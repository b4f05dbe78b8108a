package table

import (
	"slices"
	"testing"

	"coastpic/api"
	"coastpic/internal/cluster/packed"
	"coastpic/internal/sector"
	"coastpic/internal/trial/scenario"
	"coastpic/internal/trial/simulate"
)

// traffic is one stretch of a simulated scenario, all in one log.
func traffic(t testing.TB, name string) (entries []Entry, reports int) {
	s, err := scenario.Load(name)
	if err != nil {
		t.Fatal(err)
	}
	sim, err := simulate.New(s, simulate.Options{Seed: 1, NoTruth: true, Endless: true})
	if err != nil {
		t.Fatal(err)
	}
	for second := -10; second < 30; second++ {
		step, _ := sim.Next()
		for _, arrival := range step.Arrivals {
			if n := len(arrival.Scan.Tracks); second >= 0 {
				entries = append(entries, Entry{
					Sequence: uint64(len(entries) + 1), StampMs: arrival.ReceivedMs,
					Record: sector.Record{Scan: &arrival.Scan}, Verdicts: slices.Repeat([]api.Verdict{api.Accepted}, n),
				})
				reports += n
			}
		}
	}
	return entries, reports
}

func TestAReportTakesAtMost48Bytes(t *testing.T) {
	entries, reports := traffic(t, "echo")
	content := write(t, entries)
	if bytes := float64(len(content)) / float64(reports); bytes > 48 {
		t.Errorf("a report takes %.1f bytes", bytes)
	}
	requireSame(t, read(t, content), entries)
}

func BenchmarkStretch(b *testing.B) {
	for _, name := range []string{"strait", "strait+exact", "bay", "foreign-trackers"} {
		entries, reports := traffic(b, name)
		for i := range entries { // as a replica hands them over
			record, _ := packed.Decode(packed.Append(nil, entries[i].Record))
			entries[i].Record = sector.Record{Packed: record.Packed}
		}
		content := write(b, entries)
		measure := func(verb string, do func()) {
			b.Run(name+"/"+verb, func(b *testing.B) {
				for b.Loop() {
					do()
				}
				b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*reports), "ns/report")
				b.ReportMetric(float64(len(content))/float64(reports), "bytes/report")
			})
		}
		measure("write", func() { write(b, entries) })
		measure("read", func() { read(b, content) })
	}
}
