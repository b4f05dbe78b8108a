package sector_test

import (
	"fmt"
	"math"
	"testing"

	"coastpic/api"
	"coastpic/internal/known"
	"coastpic/internal/sector"
)

func TestAReportWithOtherValuesIsNeverCalledADuplicate(t *testing.T) {
	known.Bug(t, "S-18")
	at := func(northM int) api.Report { return parseReport(fmt.Sprint("1,n=", northM), 0) }
	seen, pair := map[uint64]int{}, [2]int{0, 1}
	for northM := -100_000; northM < 100_000; northM++ { // a search that ends by itself once the hash is wide enough
		report := at(northM)
		if other, found := seen[uint64(report.Fingerprint())]; found {
			pair = [2]int{other, northM}
			break
		}
		seen[uint64(report.Fingerprint())] = northM
	}
	s := sector.New(smallCoast(), 0)
	for i, want := range []api.Verdict{api.Accepted, api.Conflict} {
		scan := &api.Scan{Site: "a", TimeMs: epochMs, Tracks: []api.Report{at(pair[i])}}
		if got := s.Apply(epochMs, sector.Record{Scan: scan}).Verdicts[0]; got != want {
			t.Errorf("a report %.1f km from the first is %s", math.Abs(float64(pair[1]-pair[0]))/1000, got)
		}
	}
}
