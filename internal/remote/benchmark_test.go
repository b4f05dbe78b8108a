package remote

import (
	"fmt"
	"slices"
	"testing"

	"coastpic/api"
)

// BenchmarkCover is what 12,000 live ships, and as many that have left cover, add to a second of 200,000 remote vessels.
func BenchmarkCover(b *testing.B) {
	const vessels, ships = 200_000, 12_000
	var reports []api.Report
	var tracks []*api.Track
	for k := range uint32(vessels) {
		reports = append(reports, reportOf(200_000_000+7*k, 3, startMs-600_000))
	}
	for k, r := range reports[:2*ships] {
		tracks = append(tracks, &api.Track{ID: fmt.Sprintf("T%07d", k), MMSI: r.MMSI, State: r.State, SeenMs: startMs, Sources: []api.Source{{Site: "ais", Weight: 1}}})
	}
	r, live := registerOf(reports...), slices.Values(tracks[:ships])
	known := LiveFixes(nil).After(startMs, r, world, slices.Values(tracks), nil)
	b.Run("final", func(b *testing.B) {
		for b.Loop() {
			known.After(startMs+1000, r, world, live, nil)
		}
	})
	b.Run("sheet", func(b *testing.B) {
		for b.Loop() {
			r.SheetAt(startMs+1000, world, Company{Live: live, LiveFixes: known, Marked: alone.Marked, Mark: func(*api.Track, []string) {}})
		}
	})
	b.Run("listing", func(b *testing.B) {
		bytes := 0
		for b.Loop() {
			bytes = len(known.ListAfter(0)[0].Columns)
		}
		b.ReportMetric(float64(bytes)/mostListed, "bytes/ship")
	})
}
