package outage

import (
	"testing"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/tracking"
	"coastpic/internal/trial/truth"
)

func TestEachPlantedMistakeIsCounted(t *testing.T) {
	layout := coast.NewLayout(coast.Coast{
		Bounds: coast.Bounds{East: 1, North: 0.2}, SitesPerRegion: 1, Sites: []coast.Site{{ID: "a", Lon: 0.4}, {ID: "b", Lon: 0.6}},
	})
	known := origins{}
	fed := []truth.Origin{{Label: "1", Vessel: 1}, {Label: "2", Vessel: 1}, {Label: "3", Vessel: 2}}
	known.learn(truth.Second{Scans: []truth.Scan{{Site: "a", Origins: fed}}})
	shows := func(id, label string, reportMs int64) *picture {
		return &picture{tracks: []api.Track{{ID: id, State: api.State{Lat: 0.1, Lon: 0.5}, Sources: []api.Source{{Site: "a", Label: label, TimeMs: reportMs}}}}}
	}
	leaves := func(owner int) *picture {
		return &picture{withheld: []tracking.Withheld{{Anchor: api.Source{Site: "a", Label: "1"}, Owner: owner}}}
	}
	for i, c := range []struct {
		west, east *picture
		want       Counts
	}{
		{leaves(1), shows("A", "1", 0), Counts{Tracks: 2}},
		{shows("A", "1", 0), shows("A", "3", 0), Counts{Tracks: 3, IDsTwice: 1}},
		{shows("A", "1", 0), shows("B", "1", 0), Counts{Tracks: 3, VesselsTwice: 1, ReportsTwice: 1}},
		{shows("A", "1", 0), shows("B", "1", 1), Counts{Tracks: 3, VesselsTwice: 1}},
		{shows("A", "1", 0), shows("B", "2", 0), Counts{Tracks: 3, VesselsApart: 1}},
		{leaves(1), leaves(0), Counts{Tracks: 1, Disowned: 1}},
		{leaves(1), &picture{}, Counts{Tracks: 1, Unclaimed: 1}},
		{shows("B", "1", 0), leaves(0), Counts{Tracks: 2, Renamed: 1}},
		{leaves(1), shows("B", "1", 0), Counts{Tracks: 2, Renamed: 1, RenamedAcross: 1}},
	} {
		var result Result
		tally := newTally(layout, truth.Run{EndMs: 2000}, known, &result)
		tally.judge(moment{timeMs: 1000}, []*picture{shows("A", "1", 0), leaves(0)})
		if tally.judge(moment{timeMs: 2000}, []*picture{c.west, c.east}); result.First != c.want {
			t.Errorf("case %d counted %v, not %v", i, result.First, c.want)
		}
	}
}
