package replica

import (
	"context"
	"testing"
	"time"

	"coastpic/internal/coast"
	"coastpic/internal/region"
	"coastpic/internal/tracking"
)

// halved has its seam at longitude 0.61, so the second region hears what scanNow puts in the first.
var halved = coast.NewLayout(coast.Coast{
	Bounds: coast.Bounds{West: 0, South: 50, East: 1, North: 51}, SitesPerRegion: 1,
	Sites: []coast.Site{{ID: "radar", Kind: coast.Radar, Lat: 50.5, Lon: 0.5}, {ID: "east", Kind: coast.Radar, Lat: 50.5, Lon: 0.72}},
})

func TestACopyThatNoGatewaySentReachesTheNeighbour(t *testing.T) {
	sets := startSets(t, halved, []*witness{{}, {}, {}})
	var sent []region.Debt
	await(t, "the neighbour to have a report", func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		record := scanNow("1")
		if _, err := sets[0].Append(ctx, region.Part{Record: record}); err == nil {
			sent = append(sent, region.Debt{Site: "radar", TimeMs: record.Scan.TimeMs, Keys: []tracking.Key{tracking.KeyOf("1")}})
		}
		lacking, known := sets[0].local(1).lacks(sent)
		return known && len(lacking) < len(sent)
	})
}
