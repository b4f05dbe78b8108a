package directory

import (
	"testing"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/sector"
)

func TestTheSitesAreAsTheirSectorLastListedThemAndFollowALaterDivision(t *testing.T) {
	layout := coast.NewLayout(coast.Coast{
		Bounds: coast.Bounds{West: -1, South: 50, East: 1, North: 51}, SitesPerRegion: 1,
		Sites: []coast.Site{{ID: "west", Kind: coast.AIS, Lat: 50.5, Lon: -0.5}, {ID: "east", Kind: coast.AIS, Lat: 50.5, Lon: 0.5}},
	})
	var s State
	list := func(sites sector.Sites) sector.Standing {
		if s = s.With(0, Record{Facts: s.List(layout, 0, sites, nil)}); s.List(layout, 0, sites, nil) != nil {
			t.Error("the same sites are listed twice")
		}
		return s.Sites(layout)["east"].Standing
	}
	whole := sector.New(layout, 0)
	before := whole.Sites()
	whole.Apply(1_800_000_000_000, sector.Record{Act: &api.Act{ID: "q", Kind: api.Quarantine, SiteID: "east"}})
	if standing := list(whole.Sites()); standing != sector.Quarantined {
		t.Errorf("after a quarantine, the site is %q", standing)
	}
	if standing := list(before); standing != sector.Admitted {
		t.Errorf("after an admit has given that up, the site is %q", standing)
	}
	divided := layout.Divided(coast.Division{From: "s1", To: "s2", AtMs: 1_800_000_030_000})
	for _, listed := range []State{s, {}} {
		if sites := listed.Sites(divided); len(sites) != 2 || sites["west"].Home != 0 || sites["east"].Home != 1 {
			t.Errorf("after a division, the sites are %+v", sites)
		}
	}
}
