package sector_test

import (
	"fmt"
	"slices"
	"testing"

	"coastpic/api"
	"coastpic/internal/alerts"
	"coastpic/internal/coast"
	"coastpic/internal/known"
	"coastpic/internal/sector"
)

func (p *pair) hasRaised(kind api.AlertKind) bool {
	return slices.ContainsFunc(p.newestWatched(), func(cut *sector.Cut) bool {
		memory, _ := cut.Watch()
		return slices.ContainsFunc(memory.Alerts(alerts.Now), func(a api.Alert) bool { return a.Kind == kind })
	})
}

func TestEveryIDThatIsShownAtABorderCanBeLookedUp(t *testing.T) {
	known.Bug(t, "S-584")
	c := newChannel(true)
	c.runUntil(20)
	c.boats = []*boat{{eastM: -8*20 - 40, ve: 8, sites: channelRadars, label: "1"}}
	for c.second < 60 {
		c.runUntil(c.second + 1)
		for _, cut := range c.newestWatched() {
			for _, track := range cut.Tiles[0].Tracks() {
				if found, _ := c.identify(track.ID); found.ID == "" {
					t.Errorf("second %d shows %s, which no sector knows", c.second, track.ID)
				}
			}
		}
	}
}

func TestAZoneThatAShipCrossesInAGapAtABorderRaisesAnAlert(t *testing.T) {
	known.Bug(t, "W-562")
	for _, bordered := range []bool{false, true} {
		c, zone := newChannel(bordered), api.Zone{ID: "z"}
		for _, corner := range []string{"e=550,n=-1000", "e=750,n=-1000", "e=750,n=1000", "e=550,n=1000"} {
			at := parseReport("x,"+corner, 0)
			zone.Polygon = append(zone.Polygon, [2]float64{at.Lon, at.Lat})
		}
		zoned := c.layout.Coast
		zoned.Zones = []api.Zone{zone}
		c.pair = newPair(coast.NewLayout(zoned), promptly)
		c.boats = []*boat{{eastM: -1000, ve: 20, mmsi: 235000100, sites: channelSites, label: "1"}}
		if c.sail([]absence{{goneS: 30, backS: 180}}, 215); !c.hasRaised(api.AlertZone) {
			t.Errorf("no alert is raised. With a border: %v", bordered)
		}
	}
}

func TestWaterBeyondABorderThatOnlyASilentRadarWatchedIsBlind(t *testing.T) {
	known.Bug(t, "W-560")
	for _, bordered := range []bool{false, true} {
		shore := newChannel(bordered).layout.Coast
		site := func(id string, eastM int, rangeM float64) coast.Site {
			return coast.Site{ID: id, Kind: coast.Radar, Lat: originLat, Lon: parseReport(fmt.Sprint("x,e=", eastM), 0).Lon, RangeM: rangeM}
		}
		shore.Sites = []coast.Site{site("near", -3000, 15_000), site("far", -8000, 9000), site("far-e", 9000, 500)}
		seen := map[string][]string{"near": {"1,e=8000,n=3000", "2,e=4000,n=6000", "3,e=8000,n=-3000", "4,e=4000,n=-6000", "5,e=-7000"}, "far": {"5,e=-7000"}}
		p := newPair(coast.NewLayout(shore), promptly)
		for tenth := range 1000 {
			nowMs, second := epochMs+100*int64(tenth), tenth/10
			p.tick(nowMs)
			for _, s := range shore.Sites {
				if tenth%10 == 0 && (s.ID != "near" || second < 40) {
					p.apply(min(sideOf(s.ID), len(p.sectors)-1), nowMs, sector.Record{Scan: &api.Scan{Site: s.ID, TimeMs: nowMs, Tracks: parseReports(second, seen[s.ID]...)}})
				}
			}
		}
		if !p.hasRaised(api.AlertBlind) {
			t.Errorf("no alert is raised. With a border: %v", bordered)
		}
	}
}
