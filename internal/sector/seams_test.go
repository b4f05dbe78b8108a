package sector_test

import (
	"fmt"
	"testing"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/sector"
)

// moorings are so many vessels in a line from south to north.
type moorings struct {
	lon     float64
	vessels int
}

func seamsAmong(layout *coast.Layout, all ...moorings) (seams []sector.Seam) {
	s := sector.New(layout, 0)
	for second := range 14 {
		scan := &api.Scan{Site: "x1", TimeMs: milliseconds(float64(second))}
		for _, m := range all {
			for k := range m.vessels {
				state := api.State{Lat: 49.91 + 0.0003*float64(k), Lon: m.lon, Cov: [10]float64{0: 4, 4: 4, 7: 0.01, 9: 0.01}}
				number := len(scan.Tracks)
				scan.Tracks = append(scan.Tracks, api.Report{Label: fmt.Sprint(number), MMSI: uint32(235_000_000 + number), Existence: 0.99, State: state})
			}
		}
		for _, cut := range s.Apply(scan.TimeMs, sector.Record{Scan: scan}).Cuts {
			if cut.Final && second == 13 {
				seams = cut.Seams(layout, "s1")
			}
		}
	}
	return seams
}

// The seams are at about -1.25, -1 and -0.75, and the eastern one is the first.
func TestASectorIsCutByItsLoadAndNeverThroughACrowd(t *testing.T) {
	t.Parallel()
	layout := stormyCoast(1)
	for name, c := range map[string]struct {
		all        []moorings
		oldRegions int
	}{
		"no vessels":                    {nil, 3},
		"an even load":                  {[]moorings{{-1.5, 10}, {-1.1, 10}, {-0.9, 10}, {-0.5, 10}}, 2},
		"a busy east":                   {[]moorings{{-1.5, 5}, {-1.1, 5}, {-0.9, 10}, {-0.5, 30}}, 3},
		"a crowd on the most even seam": {[]moorings{{-1.5, 550}, {-1.1, 300}, {-1, 520}, {-0.9, 500}, {-0.5, 20}}, 1},
		"a crowd on each of the three":  {[]moorings{{-1.245, 520}, {-1, 520}, {-0.755, 520}}, 0},
	} {
		oldRegions, seams := 0, seamsAmong(layout, c.all...)
		if best, found := sector.BestSeam(seams); found {
			oldRegions = len(layout.Divided(coast.Division{From: "s1", To: best.Heir}).Sectors[0].Regions)
		}
		if oldRegions != c.oldRegions || len(seams) != 3 {
			t.Errorf("with %s the old half keeps %d regions, want %d, of the seams %+v", name, oldRegions, c.oldRegions, seams)
		}
	}
}

func TestASectorThatFillsIsCutForWhatItWillHold(t *testing.T) {
	t.Parallel()
	layout := stormyCoast(1)
	earlier := seamsAmong(layout, moorings{-1.5, 30}, moorings{-1.1, 30}, moorings{-0.9, 30}, moorings{-0.5, 10})
	now := seamsAmong(layout, moorings{-1.5, 30}, moorings{-1.1, 30}, moorings{-0.9, 30}, moorings{-0.5, 30})
	for oldRegions, seams := range map[int][]sector.Seam{2: sector.Foresee(now, now, 10_000), 3: sector.Foresee(earlier, now, 10_000)} {
		best, _ := sector.BestSeam(seams)
		if got := len(layout.Divided(coast.Division{From: "s1", To: best.Heir}).Sectors[0].Regions); got != oldRegions {
			t.Errorf("the old half keeps %d regions, want %d, of the seams %+v", got, oldRegions, seams)
		}
	}
}
