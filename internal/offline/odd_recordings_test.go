package offline_test

import (
	"testing"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/known"
	"coastpic/internal/offline"
	"coastpic/internal/sector"
)

func TestARecordingThatBeginsNearTimeZeroIsFused(t *testing.T) {
	known.Bug(t, "S-16")
	if _, err := tryFuse(t, crossing(1000, 20, 1, 100), 1, nil); err != nil {
		t.Error(err)
	}
}

func runTwoSectorsWithActs(t *testing.T, options offline.Options, acts []api.Act, arrivals []*api.Arrival) {
	defer func() {
		if failure := recover(); failure != nil {
			t.Fatal("the run has crashed: ", failure)
		}
	}()
	parted := twoRegions.Coast
	parted.SitesPerSector = 1
	if options.OnPicture == nil {
		options.OnPicture = func(offline.Result) error { return nil }
	}
	run := offline.New(coast.NewLayout(parted), options)
	for _, act := range acts {
		if ack := must(run.Feed(&api.Arrival{ReceivedMs: startMs, Act: &act})); ack.Error != "" {
			t.Fatal(ack.Error)
		}
	}
	for _, arrival := range arrivals {
		must(run.Feed(arrival))
	}
	must(0, run.Finish())
}

func TestASiteThatIsAddedFromALaterSecondCrashesNothing(t *testing.T) {
	known.Bug(t, "S-16")
	arrivals, shown := crossing(startMs, 50, 1, 100), 0
	for _, arrival := range arrivals {
		arrival.Scan.Site = "new-west"
	}
	runTwoSectorsWithActs(t, offline.Options{OnPicture: func(r offline.Result) error {
		if r.Picture.Final && r.Picture.TimeMs == startMs+48_000 {
			shown += len(r.Picture.Tracks)
		}
		return nil
	}}, []api.Act{
		{ID: "1", Kind: api.PutSite, Site: &api.Site{ID: "new-east", Kind: "radar", Lat: 50.5, Lon: 0.3}, EffectMs: startMs + 60_000},
		{ID: "2", Kind: api.PutSite, Site: &api.Site{ID: "new-west", Kind: "radar", Lat: 50.5, Lon: -0.3}},
	}, arrivals)
	if shown != 1 {
		t.Errorf("once the vessel has crossed, the finals show %d tracks", shown)
	}
}

func TestAZoneThatIsDrawnInARecordingHoldsInEverySector(t *testing.T) {
	known.Bug(t, "S-15")
	zone, raised := api.Zone{ID: "east", Polygon: [][2]float64{{0.01, 50.3}, {0.01, 50.5}, {0.1, 50.5}, {0.1, 50.3}}}, false
	runTwoSectorsWithActs(t, offline.Options{OnAlert: func(alert api.Alert, _ *sector.Cut) error {
		raised = raised || alert.Zone == zone.ID
		return nil
	}}, []api.Act{{ID: "1", Kind: api.PutZone, Operation: api.Operation{Zone: &zone}}}, crossing(startMs, 120, 1, 100))
	if !raised {
		t.Error("a vessel has sailed 300 m into the zone, and raised no alert")
	}
}
