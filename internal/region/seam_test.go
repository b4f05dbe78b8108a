package region_test

import (
	"fmt"
	"testing"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/region"
)

// halvedCoast has its seam through the origin.
func halvedCoast() *coast.Layout {
	return coast.NewLayout(coast.Coast{
		Bounds: coast.Bounds{West: -2, South: 49, East: 0, North: 51}, SitesPerRegion: 1,
		Sites: []coast.Site{{ID: "a", Kind: coast.Radar, Lat: originLat, Lon: -1.5}, {ID: "b", Kind: coast.Radar, Lat: originLat, Lon: -0.5}},
	})
}

// Two radars put a slow vessel on either side of the seam, and for a while each region hears only one.
func TestAVesselOnASeamIsShownOnceThoughCopiesAreLost(t *testing.T) {
	const seconds, lostFrom, lostTo = 80, 40, 48
	layout := halvedCoast()
	regions := []*region.Region{region.New(layout, 0), region.New(layout, 1)}
	shown := map[string]int{}
	var apply func(clockMs int64, part region.Part) []api.Verdict
	apply = func(clockMs int64, part region.Part) []api.Verdict {
		verdicts, cuts := regions[part.Region].Apply(clockMs, part.Record)
		for _, cut := range cuts {
			picture, _ := cut.Picture()
			shown[fmt.Sprint((cut.TimeMs-epochMs)/1000, cut.Revision)] += len(picture.Tracks)
			for _, handover := range cut.Handovers() {
				apply(clockMs, handover)
			}
		}
		return verdicts
	}
	for second := range int64(seconds) {
		for i, text := range []string{"1,e=-15,ve=0.2,sigma=15", "1,e=1,ve=0.2,sigma=16"} {
			scan := &api.Scan{Site: layout.Coast.Sites[i].ID, TimeMs: epochMs + 1000*second, Tracks: []api.Report{parseReport(text, float64(second))}}
			home := must(region.Route(layout, scan, &api.Acknowledgement{}))[0]
			for _, margin := range region.Copies(layout, home, apply(scan.TimeMs, home)) {
				if second < lostFrom || second >= lostTo {
					apply(scan.TimeMs, margin)
				}
			}
		}
	}
	for second := range seconds - 12 {
		if first, final := shown[fmt.Sprint(second, 0)], shown[fmt.Sprint(second, region.FinalRevision)]; first != 1 || final != 1 {
			t.Errorf("in second %d it was shown %d times, and %d in the final", second, first, final)
		}
	}
}
