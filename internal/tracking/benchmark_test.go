package tracking_test

import (
	"slices"
	"testing"

	"coastpic/api"
	"coastpic/internal/cluster/process"
	"coastpic/internal/tracking"
	"coastpic/internal/trial/scenario"
	"coastpic/internal/trial/simulate"
)

// BenchmarkCoast times one second of the full coast, well after its start. Run it with -cpu 1 for processor time.
func BenchmarkCoast(b *testing.B) {
	const seconds, lagS = 32, 11
	process.UseHugePages()
	sim := must(simulate.New(must(scenario.Load("coast")), simulate.Options{Seed: 1, NoTruth: true}))
	sites, startMs := sim.Coast().Sites, sim.Truth().StartMs
	numbers := map[string]int{}
	for number, site := range sites {
		numbers[site.ID] = number
	}
	var arrived []*tracking.Batch
	var directory tracking.ParticularsPool
	second := func(afterS, atS int64) tracking.Second {
		open := func(b *tracking.Batch) bool { return b.TimeMs <= startMs+1000*afterS || b.TimeMs > startMs+1000*atS }
		return tracking.Second{TimeMs: startMs + 1000*atS, Sites: sites, Batches: slices.DeleteFunc(slices.Clone(arrived), open)}
	}
	var live, final *tracking.Memory
	var advance, closing func() *tracking.Step
	seen := map[[2]int64]bool{}
	for now := int64(1); now <= seconds; now++ {
		step, _ := sim.Next()
		for _, arrival := range step.Arrivals {
			if key := [2]int64{int64(numbers[arrival.Scan.Site]), arrival.Scan.TimeMs}; !seen[key] {
				seen[key], arrived = true, append(arrived, batchOf(int(key[0]), key[1], arrival.Scan.Tracks, &directory))
			}
		}
		if before, closed := final, second(now-lagS-1, now-lagS); now > lagS {
			closing = func() *tracking.Step { return tracking.Close(before, closed) }
			final = closing().Memory()
		}
		before, behind, open := live, final, second(now-lagS, now)
		advance = func() *tracking.Step { return tracking.Advance(before, behind, open) }
		live = advance().Memory()
	}
	step := advance()
	saved := must(final.MarshalBinary())
	for _, part := range []struct {
		name string
		run  func()
	}{
		{"advance", func() { advance() }},
		{"close", func() { closing() }},
		{"tracks", func() { step.Tracks() }},
		{"redraw", func() { new(api.Picture).SealWith(step.Redraw(startMs+1000*(seconds-4), everywhere)) }},
		{"marshal", func() { must(final.MarshalBinary()) }},
		{"unmarshal", func() { _ = new(tracking.Memory).UnmarshalBinary(saved) }},
	} {
		b.Run(part.name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				part.run()
			}
			b.ReportMetric(float64(len(saved))/1e6, "MB/memory")
		})
	}
}
