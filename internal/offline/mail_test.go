package offline_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/offline"
	"coastpic/internal/trial/scenario"
	"coastpic/internal/trial/simulate"
)

// Its borders are at longitudes 0, 3 and 6, so the first site is no guest of the last two sectors until it writes to them.
var fourSectors = coast.NewLayout(coast.Coast{
	Bounds: coast.Bounds{West: -3, South: 50, East: 9, North: 51}, SitesPerSector: 1,
	Sites: []coast.Site{
		{ID: "a", Kind: coast.AIS, Lat: 50.5, Lon: -1.5},
		{ID: "b", Kind: coast.AIS, Lat: 50.5, Lon: 1.5},
		{ID: "c", Kind: coast.AIS, Lat: 50.5, Lon: 4.5},
		{ID: "d", Kind: coast.AIS, Lat: 50.5, Lon: 7.5},
	},
})

func broadcast(site string, second int, lon, speed float64) *api.Arrival {
	state := api.State{Lat: 50.4, Lon: lon, Ve: speed, Cov: [10]float64{100, 0, 0, 0, 100, 0, 0, 1, 0, 1}}
	timeMs := startMs + 1000*int64(second)
	return &api.Arrival{ReceivedMs: timeMs, Scan: api.Scan{Site: site, TimeMs: timeMs, Tracks: []api.Report{{Label: "1", MMSI: 235_000_001, State: state, Existence: 0.99}}}}
}

// wholeCoast returns the tracks of the finals and of the revisions 0, by second.
func wholeCoast(arrivals []*api.Arrival) (finals, firsts map[int][]api.Track) {
	return wholeCoastOf(fourSectors, arrivals)
}

func wholeCoastOf(layout *coast.Layout, arrivals []*api.Arrival) (finals, firsts map[int][]api.Track) {
	finals, firsts = map[int][]api.Track{}, map[int][]api.Track{}
	run := offline.New(layout, offline.Options{OnPicture: func(r offline.Result) error {
		into, second := firsts, int(r.Picture.TimeMs-startMs)/1000
		if r.Picture.Final {
			into = finals
		}
		if len(r.Picture.Tracks) > 0 {
			into[second] = append(into[second], r.Picture.Tracks...)
		}
		return nil
	}})
	for _, arrival := range slices.SortedStableFunc(slices.Values(arrivals), func(a, b *api.Arrival) int { return int(a.ReceivedMs - b.ReceivedMs) }) {
		must(run.Feed(arrival))
	}
	must(0, run.Finish())
	return finals, firsts
}

func TestALabelThatLeapsBetweenAnySectorsIsShownOnceInWhateverOrderItsReportsCome(t *testing.T) {
	for seed := range uint64(8) {
		chance := rand.New(rand.NewPCG(seed, 0))
		var arrivals []*api.Arrival
		for second := 0; second < 80; {
			lon := []float64{-1, 1, 4, 7}[chance.IntN(4)] + float64(second)/100
			for range 1 + chance.IntN(4) {
				arrivals, second = append(arrivals, broadcast("a", second, lon, 0), broadcast("b", second, 6.5, 0)), second+2
				arrivals[len(arrivals)-1].Scan.Tracks[0].MMSI++
			}
		}
		want, _ := wholeCoast(arrivals)
		for second, tracks := range want {
			if len(tracks) > 2 {
				t.Fatalf("seed %d: the final of second %d shows two labels in %d tracks", seed, second, len(tracks))
			}
		}
		for _, arrival := range arrivals {
			arrival.ReceivedMs += chance.Int64N(9000)
		}
		got, _ := wholeCoast(arrivals)
		for second := range 80 {
			if asJSON(got[second]) != asJSON(want[second]) {
				t.Fatalf("seed %d: the final of second %d was %s, and with late reports is %s", seed, second, asJSON(want[second]), asJSON(got[second]))
			}
		}
	}
}

// The coast divides at second 30, between a transponder's last wrong fix and its first right one.
func TestALabelThatLeapsAcrossANewBorderLeavesNoVesselBehind(t *testing.T) {
	whole := fourSectors.Coast
	whole.SitesPerSector, whole.SitesPerRegion = 4, 1
	arrivals := []*api.Arrival{{ReceivedMs: startMs + 1000, Act: &api.Act{ID: "divide", Kind: api.Divide, Sector: "s1"}}}
	for second, lon := range map[int]float64{0: 7, 10: 7, 20: 7, 40: -1, 50: -1, 60: -1} {
		arrivals = append(arrivals, broadcast("a", second, lon, 0))
	}
	if finals, _ := wholeCoastOf(coast.NewLayout(whole), arrivals); len(finals[60]) != 1 {
		t.Errorf("one label is in %d tracks", len(finals[60]))
	}
}

// Labels leap among places deep in each sector and on either side of each border, while one sector divides into four.
func TestLabelsThatLeapAboutBordersOldAndNewAreShownOnceInWhateverOrderTheirReportsCome(t *testing.T) {
	whole := fourSectors.Coast
	whole.SitesPerSector, whole.SitesPerRegion = 4, 1
	layout := coast.NewLayout(whole)
	divide := func(second int64, id string) *api.Arrival {
		return &api.Arrival{ReceivedMs: startMs + 1000*second, Act: &api.Act{ID: fmt.Sprint(second, id), Kind: api.Divide, Sector: id}}
	}
	for _, seed := range []uint64{0, 1, 2, 3, 4, 5, 37} {
		chance := rand.New(rand.NewPCG(seed, 1))
		arrivals := slices.Concat(leaps(chance, "a", 1), leaps(chance, "c", 2), leaps(chance, "d", 3))
		acts := []*api.Arrival{divide(1, "s1"), divide(40, "s1"), divide(70, "s2")}
		want, _ := wholeCoastOf(layout, slices.Concat(acts, arrivals))
		for _, arrival := range arrivals {
			arrival.ReceivedMs += chance.Int64N(9000)
		}
		got, _ := wholeCoastOf(layout, slices.Concat(acts, arrivals))
		for second := range 150 {
			if label, twice := labelShownTwice(want[second]); twice {
				t.Fatalf("seed %d: the final of second %d has %v in two tracks: %s", seed, second, label, asJSON(want[second]))
			}
			if asJSON(got[second]) != asJSON(want[second]) {
				t.Fatalf("seed %d: the final of second %d was %s, and with late reports is %s", seed, second, asJSON(want[second]), asJSON(got[second]))
			}
		}
	}
}

// leaps returns 150 s of a broadcast that keeps none of its places for long.
func leaps(chance *rand.Rand, site string, ship uint32) (arrivals []*api.Arrival) {
	const degreesPerKm = 1 / 70.95
	for second := 0; second < 150; {
		lon := float64(3*chance.IntN(3)) + degreesPerKm*[]float64{-50, -2.5, -1.5, 1.5, 2.5, 50}[chance.IntN(6)]
		for range 1 + chance.IntN(4) {
			arrival := broadcast(site, second, lon, 0)
			arrival.Scan.Tracks[0].MMSI += ship
			arrival.Scan.Tracks[0].Lat += float64(ship) / 10
			arrivals, second = append(arrivals, arrival), second+[]int{2, 2, 5, 14}[chance.IntN(4)]
		}
	}
	return arrivals
}

func labelShownTwice(tracks []api.Track) (label [2]string, twice bool) {
	shown := map[[2]string]bool{}
	for _, track := range tracks {
		for _, source := range track.Sources {
			if label = [2]string{source.Site, source.Label}; shown[label] {
				return label, true
			}
			shown[label] = true
		}
	}
	return label, false
}

func asJSON(tracks []api.Track) string { return string((&api.Picture{Tracks: tracks}).AppendJSON(nil)) }

func TestAFastCraftThatIsSeldomReportedCrossesABorderUnderOneID(t *testing.T) {
	const metresPerDegree, crossesS = 70_950, 200
	for _, c := range []struct{ speed, everyS int }{{45, 50}, {45, 59}, {80, 30}, {100, 30}} {
		for phaseS := 0; phaseS < c.everyS; phaseS += 7 {
			var arrivals []*api.Arrival
			for second := phaseS; second < 2*crossesS; second += c.everyS {
				arrivals = append(arrivals, broadcast("a", second, float64(c.speed*(second-crossesS))/metresPerDegree, float64(c.speed)))
			}
			finals, _ := wholeCoast(arrivals)
			for second := crossesS - 60; second < crossesS+100; second++ {
				if tracks := finals[second]; len(tracks) != 1 || tracks[0].ID != finals[crossesS-60][0].ID {
					t.Errorf("%+v from second %d: the final of second %d has %s", c, phaseS, second, fmt.Sprint(len(tracks), " tracks, or another id"))
					break
				}
			}
		}
	}
}

func TestAQuarantineAndAReleaseHoldInEverySectorFromTheirSeconds(t *testing.T) {
	act := func(kind api.ActKind, second int64) *api.Arrival {
		return &api.Arrival{ReceivedMs: startMs + 1000*second - 500, Act: &api.Act{ID: string(kind), Kind: kind, SiteID: "a"}}
	}
	arrivals := []*api.Arrival{act(api.Quarantine, 20), act(api.Release, 40)}
	for second := 0; second < 60; second += 2 {
		arrivals = append(arrivals, broadcast("a", second, 7, 0))
	}
	finals, firsts := wholeCoast(arrivals)
	for second, want := range map[int]int{19: 1, 20: 0, 39: 0, 48: 1} {
		if len(finals[second]) != want || len(firsts[second]) != want {
			t.Errorf("second %d has %d tracks in revision 0 and %d in the final", second, len(firsts[second]), len(finals[second]))
		}
	}
}

// Only a sensor's own track may go unlisted, as clutter, and where the borders lie has next to no say in that.
func TestBordersKeepNoAcceptedLabelOutOfThePictures(t *testing.T) {
	s := must(scenario.Load("borders"))
	s.DurationS, s.Strait.Vessels, s.Fleet.Vessels = 20, 120, 30
	sim := must(simulate.New(s, simulate.Options{Seed: 5, NoTruth: true}))
	var arrivals []api.Arrival
	for step, more := sim.Next(); more; step, more = sim.Next() {
		arrivals = append(arrivals, step.Arrivals...)
	}
	whole := sim.Coast()
	whole.Borders = nil
	parted, accepted := unlistedLabels(coast.NewLayout(sim.Coast()), arrivals)
	unparted, _ := unlistedLabels(coast.NewLayout(whole), arrivals)
	lost := 0
	for label, report := range parted {
		if _, also := unparted[label]; !also {
			lost++
		}
		if report.MMSI != 0 {
			t.Errorf("no picture lists the broadcast %v", label)
		}
	}
	if accepted < 1000 || lost > accepted/500 || len(parted) > accepted/10 {
		t.Errorf("of %d labels, three sectors list all but %d, and one sector lists %d of those", accepted, len(parted), lost)
	}
}

// unlistedLabels returns the last report of each site's label that was accepted and is in no picture, and counts all that were accepted.
func unlistedLabels(layout *coast.Layout, arrivals []api.Arrival) (unlisted map[[2]string]api.Report, accepted int) {
	unlisted, listed := map[[2]string]api.Report{}, map[[2]string]bool{}
	run := offline.New(layout, offline.Options{OnPicture: func(r offline.Result) error {
		for _, track := range r.Picture.Tracks {
			for _, source := range track.Sources {
				listed[[2]string{source.Site, source.Label}] = true
			}
		}
		return nil
	}})
	for _, arrival := range arrivals {
		if must(run.Feed(&arrival)).Counts.Accepted == len(arrival.Scan.Tracks) {
			for _, report := range arrival.Scan.Tracks {
				unlisted[[2]string{arrival.Scan.Site, report.Label}] = report
			}
		}
	}
	must(0, run.Finish())
	accepted = len(unlisted)
	maps.DeleteFunc(unlisted, func(label [2]string, _ api.Report) bool { return listed[label] })
	return unlisted, accepted
}
