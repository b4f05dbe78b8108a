package sector_test

import (
	"testing"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/sector"
)

func TestASectorTakesEachOfTheDirectorysEntriesOnceAndInItsTurn(t *testing.T) {
	layout := coast.NewLayout(coast.Coast{
		Bounds: coast.Bounds{West: -1, South: 50, East: 1, North: 51}, SitesPerSector: 1,
		Sites: []coast.Site{{ID: "west", Kind: coast.AIS, Lat: 50.5, Lon: -0.5}, {ID: "east", Kind: coast.AIS, Lat: 50.5, Lon: 0.5}},
	})
	s, van := sector.New(layout, 0), &api.Site{ID: "van", Kind: "ais", Lat: 50.5, Lon: -0.4}
	quarantine, release := api.Act{ID: "q", Kind: api.Quarantine, SiteID: "west"}, api.Act{ID: "r", Order: 20, Kind: api.Release, SiteID: "west"}
	for i, step := range []struct {
		act     api.Act
		entry   api.ActEntry
		verdict api.Verdict
		copied  int64
	}{
		{release, api.ActEntry{Number: 20, After: 10}, api.Retry, 0},
		{quarantine, api.ActEntry{Number: 10}, api.Accepted, 10},
		{release, api.ActEntry{Number: 20, After: 10}, api.Accepted, 20},
		{quarantine, api.ActEntry{Number: 10}, api.Duplicate, 20},
		{quarantine, api.ActEntry{Number: 30, After: 5}, api.Duplicate, 30}, // numbered anew, after an admit
		{api.Act{ID: "guest", Kind: api.Quarantine, SiteID: "east"}, api.ActEntry{Number: 40, After: 30}, api.Duplicate, 40},
		{api.Act{ID: "theirs", Kind: api.PutSite, Site: van}, api.ActEntry{Number: 50, After: 40, Home: "s2"}, api.Duplicate, 50},
		{api.Act{ID: "ours", Kind: api.PutSite, Site: van}, api.ActEntry{Number: 60, After: 50, Home: "s1"}, api.Accepted, 60},
		{api.Act{ID: "given-up", Order: 15, Kind: api.Quarantine, SiteID: "west"}, api.ActEntry{Number: 70, After: 60}, api.Duplicate, 70},
	} {
		step.act.Entry = &step.entry
		if got := s.Apply(1_800_000_000_000, sector.Record{Act: &step.act}).Receipt; got.Verdict != step.verdict || got.Copied != step.copied {
			t.Errorf("step %d: %+v", i, got)
		}
	}
	if changes := s.Sites().Changes().Changes; len(changes) != 3 || s.Sites().Standing("west") != sector.Admitted || len(s.Sites().Own()) != 2 {
		t.Errorf("the changes are %+v", changes)
	}
}
