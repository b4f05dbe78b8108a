package sector_test

import (
	"fmt"
	"testing"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/known"
	"coastpic/internal/sector"
)

// farWatch has a western radar see some boats, of which a second covers the western ones, and an eastern one those within its range.
type farWatch struct {
	boats      []string
	eastRangeM float64
	silent     bool // the first radar, after 40 s
	stalled    bool // mail, likewise
}

func (w farWatch) raisesBlind(bordered bool) bool {
	shore := newChannel(bordered).layout.Coast
	site := func(id string, eastM int, rangeM float64) coast.Site {
		return coast.Site{ID: id, Kind: coast.Radar, Lat: originLat, Lon: parseReport(fmt.Sprint("x,e=", eastM), 0).Lon, RangeM: rangeM}
	}
	shore.Sites = []coast.Site{site("near", -3000, 15_000), site("far", -8000, 9000), site("far-e", 9000, w.eastRangeM)}
	p := newPair(coast.NewLayout(shore), promptly)
	if w.stalled {
		p.stalls = []stall{{0, 40, 100}, {1, 40, 100}}
	}
	for tenth := range 900 {
		nowMs, second := epochMs+100*int64(tenth), tenth/10
		p.tick(nowMs)
		for _, s := range shore.Sites {
			scan := &api.Scan{Site: s.ID, TimeMs: nowMs}
			if s.ID == "near" {
				scan.Tracks = parseReports(second, w.boats...)
			}
			if tenth%10 == 0 && (s.ID != "near" || second < 40 || !w.silent) {
				p.apply(min(sideOf(s.ID), len(p.sectors)-1), nowMs, sector.Record{Scan: scan})
			}
		}
	}
	return p.hasRaised(api.AlertBlind)
}

func TestWaterBeyondABorderIsNoBlinderThanInOneSector(t *testing.T) {
	east := []string{"1,e=4000,n=6000", "2,e=8000,n=-3000", "3,e=4000,n=-6000", "4,e=8000,n=3000"}
	mostlyWest := []string{"1,e=8000,n=1000", "2,e=-7000,n=1000", "3,e=-7000,n=-1000", "4,e=-4000,n=4000", "5,e=-4000,n=-4000"}
	for _, c := range []struct {
		farWatch
		want bool
	}{
		{farWatch{boats: east, eastRangeM: 500, silent: true}, true},
		{farWatch{boats: east, eastRangeM: 12_000, silent: true}, false},
		{farWatch{boats: east, eastRangeM: 500, stalled: true}, false},
		{farWatch{boats: mostlyWest, eastRangeM: 500, silent: true}, false},
	} {
		if one, two := c.raisesBlind(false), c.raisesBlind(true); one != c.want || two != c.want {
			t.Errorf("%+v: raised in one sector: %v, and in two: %v", c, one, two)
		}
	}
}

func TestARadarWhoseRangeFallsShortOfTheBorderStillCoversItsWaters(t *testing.T) {
	known.Bug(t, "W-841")
	w := farWatch{boats: []string{"1,e=11000,n=1000", "2,e=11000,n=-1000"}, eastRangeM: 6000, silent: true}
	if one, two := w.raisesBlind(false), w.raisesBlind(true); one || two {
		t.Errorf("raised in one sector: %v, and in two: %v", one, two)
	}
}
