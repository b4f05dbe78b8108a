package offline_test

import (
	"fmt"
	"math/rand/v2"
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

// showOnce fuses a minute of scans that arrive at once, and fails if an id is in two regions' pictures.
func showOnce(t *testing.T, scansAt func(second int64) []api.Scan) {
	t.Helper()
	const startMs = 1_800_000_000_000
	seen := map[string]bool{}
	run := offline.New(coast.NewLayout(halved), offline.Options{OnPicture: func(r offline.Result) error {
		p, second := r.Picture, (r.Picture.TimeMs-startMs)/1000
		for _, track := range p.Tracks {
			name := fmt.Sprintf("%s in revision %d of second %d", track.ID, p.Revision, second)
			if seen[name] {
				t.Errorf("%s is in both regions", name)
			}
			seen[name] = true
		}
		return nil
	}})
	for second := range int64(60) {
		for _, scan := range scansAt(second) {
			scan.TimeMs = startMs + 1000*second
			must(run.Feed(&api.Arrival{ReceivedMs: scan.TimeMs, Scan: scan}))
		}
	}
	if err := run.Finish(); err != nil {
		t.Fatal(err)
	}
}

// Both regions remember a vessel in the margin. Two of its labels are then given to a vessel in each.
func TestReusedLabelsDoNotTakeOneIDIntoTwoRegions(t *testing.T) {
	showOnce(t, func(second int64) []api.Scan {
		reports := []api.Report{at("1", 0.495), at("2", 0.495)}
		if second >= 30 {
			reports = []api.Report{at("1", 0.4), at("2", 0.6)}
		}
		return []api.Scan{{Site: "west", Tracks: reports}, {Site: "east", Tracks: reports}}
	})
}

// The label is reused before its first second is final, and where the western region cannot hear it.
func TestAReusedLabelDoesNotFoundOneIDTwice(t *testing.T) {
	showOnce(t, func(second int64) []api.Scan {
		if second < 3 {
			return []api.Scan{{Site: "west", Tracks: []api.Report{at("1", 0.495)}}}
		}
		return []api.Scan{{Site: "west", Tracks: []api.Report{at("1", 0.6)}}}
	})
}

// A handover names its vessel by labels, and takes effect ten seconds later.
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

// A dark vessel follows 2.4 km behind one that broadcasts, and is still west of the seam as that leaves the margin.
func TestABroadcastThatLeavesTheMarginDisputesNothing(t *testing.T) {
	const startMs, speed = 1_800_000_000_000, 4.0
	c := halved
	c.SitesPerRegion, c.Sites = 2, []coast.Site{
		{ID: "west", Kind: coast.Radar, Lat: 0.1, Lon: 0.4, RangeM: 50_000},
		{ID: "east", Kind: coast.Radar, Lat: 0.1, Lon: 0.6, RangeM: 50_000},
		{ID: "ais", Kind: coast.AIS, Lat: 0.1, Lon: 0.61},
	}
	run := offline.New(coast.NewLayout(c), offline.Options{OnPicture: func(r offline.Result) error {
		for _, track := range r.Picture.Tracks {
			if track.Flags&api.Disputed != 0 {
				t.Fatalf("second %d, %s: %+v is disputed", (r.Picture.TimeMs-startMs)/1000, r.Picture.Region, track)
			}
		}
		return nil
	}})
	noise := rand.New(rand.NewPCG(1, 1))
	for second := range int64(120) {
		for _, site := range c.Sites {
			sail := func(label string, fromM float64) api.Report {
				report := at(label, 0.5+(fromM+speed*float64(second)+8*noise.NormFloat64())/geo.ScaleAt(0.1).EastM)
				report.Lat += 8 * noise.NormFloat64() / geo.ScaleAt(0.1).NorthM
				report.Ve, report.Vn = speed+0.8*noise.NormFloat64(), 0.8*noise.NormFloat64()
				return report
			}
			reports := []api.Report{sail("1", 1750), sail("2", -650)}
			if site.Kind == coast.AIS {
				if reports[0].MMSI, reports = 7, reports[:1]; second%10 != 0 {
					continue
				}
			}
			must(run.Feed(&api.Arrival{ReceivedMs: startMs + 1000*second, Scan: api.Scan{Site: site.ID, TimeMs: startMs + 1000*second, Tracks: reports}}))
		}
	}
}
