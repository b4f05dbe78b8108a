package sector_test

import (
	"fmt"
	"runtime"
	"testing"
	"time"

	"coastpic/api"
	"coastpic/internal/known"
	"coastpic/internal/sector"
)

// Every record of a sector goes through Apply, on one goroutine. Each gateway lets a site log 600 scans a second, and 18,000 at once,
// so a scan that holds next to nothing must cost next to nothing, whatever its site has sent before.
func TestAnEmptyScanCostsTheSectorNextToNothing(t *testing.T) {
	known.Bug(t, "E-8")
	layout := smallCoast()
	s, site := sector.New(layout, 0), layout.Coast.Sites[0].ID
	full := &api.Scan{Site: site, TimeMs: epochMs}
	for i := range sector.DefaultLimits.Reports {
		full.Tracks = append(full.Tracks, api.Report{Label: fmt.Sprint("long-label-", i), State: api.State{
			Lat: originLat + 0.0005*float64(i/155), Lon: originLon + 0.0005*float64(i%155), Cov: [10]float64{0: 100, 4: 100, 7: 1, 9: 1},
		}})
	}
	if verdicts := s.Apply(epochMs+50, sector.Record{Scan: full}).Verdicts; verdicts[len(verdicts)-1] != api.Accepted {
		t.Fatalf("the full scan is %s", verdicts[len(verdicts)-1])
	}
	s.Apply(epochMs+1050, sector.Record{Scan: &api.Scan{Site: site, TimeMs: epochMs + 1000, Tracks: full.Tracks[:1]}})

	cost := func(timeMs int64, reports []api.Report) (bytes uint64, took time.Duration) {
		const scans = 600
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		began := time.Now()
		for range scans {
			s.Apply(epochMs+1060, sector.Record{Scan: &api.Scan{Site: site, TimeMs: timeMs, Tracks: reports}})
		}
		took = time.Since(began) / scans
		runtime.ReadMemStats(&after)
		return (after.TotalAlloc - before.TotalAlloc) / scans, took
	}
	for _, reports := range [][]api.Report{nil, full.Tracks[:1]} {
		usualBytes, usual := cost(epochMs+1, reports)
		if bytes, took := cost(epochMs, reports); bytes > usualBytes+4096 {
			t.Errorf("a scan of %d reports takes %v and %d bytes if it has the time of an earlier, full one. With any other time it takes %v and %d",
				len(reports), took, bytes, usual, usualBytes)
		}
	}
}
