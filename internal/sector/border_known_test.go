package sector_test

import (
	"fmt"
	"slices"
	"testing"

	"coastpic/api"
	"coastpic/internal/alerts"
	"coastpic/internal/coast"
	"coastpic/internal/sector"
)

func (p *pair) hasRaised(kind api.AlertKind) bool {
	return slices.ContainsFunc(p.newestWatched(), func(cut *sector.Cut) bool {
		memory, _ := cut.Watch()
		return slices.ContainsFunc(memory.Alerts(alerts.Now), func(a api.Alert) bool { return a.Kind == kind })
	})
}

// The ship is last seen 400 m before the origin, and next 2.6 km beyond it. The sooner it vanishes, the less the east knows of it.
func TestAZoneThatAShipCrossesInAGapAtABorderRaisesAnAlert(t *testing.T) {
	zone := api.Zone{ID: "z"}
	for _, corner := range []string{"e=550,n=-1000", "e=750,n=-1000", "e=750,n=1000", "e=550,n=1000"} {
		at := parseReport("x,"+corner, 0)
		zone.Polygon = append(zone.Polygon, [2]float64{at.Lon, at.Lat})
	}
	for _, bordered := range []bool{false, true} {
		for _, goneS := range []int{30, 45, 60, 90} {
			c := newChannel(bordered)
			zoned := c.layout.Coast
			zoned.Zones = []api.Zone{zone}
			c.pair = newPair(coast.NewLayout(zoned), promptly)
			c.boats = []*boat{{eastM: float64(-400 - 20*goneS), ve: 20, mmsi: 235000100, sites: channelSites, label: "1"}}
			if c.sail([]absence{{goneS: goneS, backS: goneS + 150}}, goneS+185); !c.hasRaised(api.AlertZone) {
				t.Errorf("no alert is raised if it vanishes in second %d. With a border: %v", goneS, bordered)
			}
		}
	}
}

func TestWaterBeyondABorderIsBlindIfAndOnlyIfItsOneRadarIsSilent(t *testing.T) {
	for _, bordered := range []bool{false, true} {
		for _, silent := range []bool{false, true} {
			if raised := watchFromOverTheOrigin(bordered, silent).hasRaised(api.AlertBlind); raised != silent {
				t.Errorf("with a border: %v. Silent: %v. Raised: %v", bordered, silent, raised)
			}
		}
	}
}

// watchFromOverTheOrigin has a western radar alone see some eastern boats. After 40 s it falls silent, or else they have gone.
func watchFromOverTheOrigin(bordered, silent bool) *pair {
	shore := newChannel(bordered).layout.Coast
	site := func(id string, eastM int, rangeM float64) coast.Site {
		return coast.Site{ID: id, Kind: coast.Radar, Lat: originLat, Lon: parseReport(fmt.Sprint("x,e=", eastM), 0).Lon, RangeM: rangeM}
	}
	shore.Sites = []coast.Site{site("near", -3000, 15_000), site("far", -8000, 9000), site("far-e", 9000, 500)}
	seen := map[string][]string{"near": {"1,e=-7000", "2,e=4000,n=6000", "3,e=8000,n=-3000", "4,e=4000,n=-6000", "5,e=8000,n=3000"}, "far": {"1,e=-7000"}}
	p := newPair(coast.NewLayout(shore), promptly)
	for tenth := range 1000 {
		nowMs, second := epochMs+100*int64(tenth), tenth/10
		if p.tick(nowMs); second == 40 {
			seen["near"] = seen["far"]
		}
		for _, s := range shore.Sites {
			if tenth%10 == 0 && (s.ID != "near" || second < 40 || !silent) {
				p.apply(min(sideOf(s.ID), len(p.sectors)-1), nowMs, sector.Record{Scan: &api.Scan{Site: s.ID, TimeMs: nowMs, Tracks: parseReports(second, seen[s.ID]...)}})
			}
		}
	}
	return p
}
