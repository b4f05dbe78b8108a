package offline_test

import (
	"testing"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/offline"
	"coastpic/internal/tracking/geo"
)

// Three regions lie across the antimeridian at 80° north, with seams at 179° and at -179°.
func TestAVesselCrossesASeamAsOneAndMMSIsClashAcrossRegions(t *testing.T) {
	const lat, startMs, speed, seconds = 80.0, 1_800_000_000_000, 20.0, 300
	c := coast.Coast{Bounds: coast.Bounds{West: 176, South: 79.9, East: -176, North: 80.1}, SitesPerRegion: 1}
	for id, lon := range map[string]float64{"west": 178, "middle": 180, "east": -178} {
		c.Sites = append(c.Sites, coast.Site{ID: id, Kind: coast.Radar, Lat: lat, Lon: lon, RangeM: 60_000})
	}
	report := func(label string, lon, ve float64, mmsi uint32) api.Report {
		return api.Report{Label: label, Existence: 0.99, MMSI: mmsi, State: api.State{Lat: lat, Lon: geo.WrapLon(lon), Ve: ve, Cov: [10]float64{0: 100, 4: 100, 7: 1, 9: 1}}}
	}
	type sighting struct {
		timeMs int64
		final  bool
	}
	shown, ids, regions := map[sighting]int{}, map[string]bool{}, map[string]bool{}
	run := offline.New(coast.NewLayout(c), offline.Options{OnPicture: func(r offline.Result) error {
		p := r.Picture
		for _, track := range p.Tracks {
			if track.MMSI == 1 {
				shown[sighting{p.TimeMs, p.Final}]++
				ids[track.ID], regions[p.Region] = true, true
			}
			second := (p.TimeMs - startMs) / 1000
			if flagged := track.Flags&api.MMSIConflict != 0; second >= 20 && second < seconds && flagged != (track.MMSI == 2) {
				t.Fatalf("second %d, %s: MMSI %d has the flags %b", second, p.Region, track.MMSI, track.Flags)
			}
		}
		return nil
	}})
	for second := range int64(seconds) {
		timeMs, lon := startMs+1000*second, 179+(speed*float64(second)-3000)/geo.ScaleAt(lat).EastM
		// The second site finds the vessel late, so the region that it enters has a different first label.
		scans := []api.Scan{
			{Site: "west", TimeMs: timeMs, Tracks: []api.Report{report("1", lon, speed, 1), report("2", 177, 0, 2)}},
			{Site: "east", TimeMs: timeMs, Tracks: []api.Report{report("1", -177, 0, 2)}},
		}
		if second > 100 {
			scans = append(scans, api.Scan{Site: "middle", TimeMs: timeMs, Tracks: []api.Report{report("9", lon+0.0003, speed, 0)}})
		}
		for _, scan := range scans {
			must(run.Feed(&api.Arrival{ReceivedMs: timeMs, Scan: scan}))
		}
	}
	if err := run.Finish(); err != nil {
		t.Fatal(err)
	}
	if len(ids) != 1 || len(regions) != 2 {
		t.Errorf("the vessel had the ids %v in the regions %v", ids, regions)
	}
	for second := range int64(seconds) {
		if timeMs := startMs + 1000*second; shown[sighting{timeMs, false}] != 1 || shown[sighting{timeMs, true}] != 1 {
			t.Errorf("in second %d it was shown %d times, and %d in the final", second, shown[sighting{timeMs, false}], shown[sighting{timeMs, true}])
		}
	}
}

// halved has its seam at longitude 0.5.
var halved = coast.Coast{Bounds: coast.Bounds{West: 0, South: 0, East: 1, North: 0.2}, SitesPerRegion: 1, Sites: []coast.Site{
	{ID: "west", Kind: coast.Radar, Lat: 0.1, Lon: 0.4}, {ID: "east", Kind: coast.Radar, Lat: 0.1, Lon: 0.6},
}}

func at(label string, lon float64) api.Report {
	return api.Report{Label: label, Existence: 0.99, State: api.State{Lat: 0.1, Lon: lon, Cov: [10]float64{0: 100, 4: 100, 7: 1, 9: 1}}}
}

func TestAnIdentitySentAgainFromAnotherRegionIsAConflict(t *testing.T) {
	const timeMs = 1_800_000_000_000
	run := offline.New(coast.NewLayout(halved), offline.Options{OnPicture: func(r offline.Result) error {
		for _, track := range r.Picture.Tracks {
			if track.Lon > 0.75 {
				t.Fatalf("a conflict is shown: %+v", track)
			}
		}
		return nil
	}})
	for i, step := range []struct {
		afterMs int64
		reports []api.Report
		want    api.Counts
	}{
		{-3000, []api.Report{at("1", 0.9)}, api.Counts{Invalid: 1}},
		{0, []api.Report{at("1", 0.1), at("2", 0.2), at("2", 0.8)}, api.Counts{Accepted: 2, Conflict: 1}},
		{0, []api.Report{at("1", 0.9), at("3", 0.7)}, api.Counts{Accepted: 1, Conflict: 1}},
		{9000, []api.Report{at("1", 0.1), at("3", 0.3)}, api.Counts{Duplicate: 1, Conflict: 1}},
		{10_100, []api.Report{at("4", 0.1)}, api.Counts{Late: 1}},
		{10_100, []api.Report{at("4", 0.9)}, api.Counts{Late: 1}},
		{100_000, []api.Report{at("1", 0.9), at("3", 0.7)}, api.Counts{Duplicate: 1, Conflict: 1}},
	} {
		ack := must(run.Feed(&api.Arrival{ReceivedMs: timeMs + step.afterMs, Scan: api.Scan{Site: "west", TimeMs: timeMs, Tracks: step.reports}}))
		if ack.Counts != step.want {
			t.Errorf("scan %d got %+v, not %+v", i, ack.Counts, step.want)
		}
	}
}

func TestAReusedLabelDoesNotCarryAnIDToAnotherVessel(t *testing.T) {
	const startMs = 1_800_000_000_000
	homes := map[string]string{}
	run := offline.New(coast.NewLayout(halved), offline.Options{OnPicture: func(r offline.Result) error {
		for _, track := range r.Picture.Tracks {
			if home, known := homes[track.ID]; known && home != r.Picture.Region {
				t.Fatalf("%s is in both regions, though no vessel moves", track.ID)
			}
			homes[track.ID] = r.Picture.Region
		}
		return nil
	}})
	for second := range int64(60) {
		reports := []api.Report{at("1", 0.495)}
		if second >= 20 {
			reports = []api.Report{at("2", 0.495), at("1", 0.58)}
		}
		must(run.Feed(&api.Arrival{ReceivedMs: startMs + 1000*second, Scan: api.Scan{Site: "west", TimeMs: startMs + 1000*second, Tracks: reports}}))
	}
	if err := run.Finish(); err != nil || len(homes) != 2 {
		t.Fatalf("the ids were %v, with the error %v", homes, err)
	}
}

func TestEachSectorGivesItsOwnSitesVerdictsAndPictures(t *testing.T) {
	c := halved
	c.SitesPerSector = 1
	tracks := map[string]int{}
	run := offline.New(coast.NewLayout(c), offline.Options{OnPicture: func(r offline.Result) error {
		tracks[r.Picture.Region] = max(tracks[r.Picture.Region], len(r.Picture.Tracks))
		return nil
	}})
	var act api.Arrival
	line := `{"received_ms": 1798761600000, "act": {"id": "1", "kind": "put_site", "site": {"id": "new", "kind": "radar", "lat": 0.1, "lon": 0.9, "range_m": 9000}}}`
	if err := act.UnmarshalJSON([]byte(line)); err != nil {
		t.Fatal(err)
	}
	if err := act.UnmarshalBinary(must(act.AppendBinary(nil))); err != nil {
		t.Fatal(err)
	}
	if err := act.UnmarshalJSON(act.AppendJSON(nil)); err != nil {
		t.Fatal(err)
	}
	if ack := must(run.Feed(&act)); ack.Error != "" {
		t.Fatal(ack.Error)
	}
	for timeMs := int64(startMs); timeMs < startMs+20_000; timeMs += 1000 {
		for site, lon := range map[string]float64{"west": 0.3, "east": 0.7, "new": 0.89} {
			must(run.Feed(&api.Arrival{ReceivedMs: timeMs, Scan: api.Scan{Site: site, TimeMs: timeMs, Tracks: []api.Report{at("1", lon)}}}))
		}
	}
	if err := run.Finish(); err != nil || tracks["r01"] != 1 || tracks["r02"] != 2 {
		t.Errorf("the regions had %v tracks, with the error %v", tracks, err)
	}
}
