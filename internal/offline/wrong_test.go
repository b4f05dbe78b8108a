package offline_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/offline"
)

// The vessels of these tests steam east along the equator, so that a degree is the same both ways.
const degreeM = 111_000

var threeRadars = coast.Coast{Bounds: coast.Bounds{West: -1, South: -1, East: 1, North: 1}, Sites: []coast.Site{
	{ID: "a", Kind: coast.Radar, Lat: -0.1, Lon: 0, RangeM: 40_000},
	{ID: "b", Kind: coast.Radar, Lat: -0.1, Lon: 0.1, RangeM: 40_000},
	{ID: "c", Kind: coast.Radar, Lat: 0.1, Lon: 0.05, RangeM: 40_000},
	{ID: "receiver", Kind: coast.AIS, Lat: 0.1, Lon: 0, RangeM: 40_000},
}}

func observed(random *rand.Rand, label string, eastM, northM, speed float64) api.Report {
	const sigmaM, sigmaSpeed = 8, 0.3
	return api.Report{Label: label, Existence: 0.99, State: api.State{
		Lat: (northM + sigmaM*random.NormFloat64()) / degreeM, Lon: (eastM + sigmaM*random.NormFloat64()) / degreeM,
		Ve: speed + sigmaSpeed*random.NormFloat64(), Vn: sigmaSpeed * random.NormFloat64(), Cov: [10]float64{0: 100, 4: 100, 7: 0.16, 9: 0.16},
	}}
}

// firstRevisions fuses what each site reports in each second, and returns revision 0 of each.
func firstRevisions(t *testing.T, seconds int, scan func(site string, second float64) []api.Report) map[int][]api.Track {
	t.Helper()
	shown := map[int][]api.Track{}
	run := offline.New(coast.NewLayout(threeRadars), offline.Options{OnPicture: func(r offline.Result) error {
		if r.Picture.Revision == 0 {
			shown[int(r.Picture.TimeMs-startMs)/1000] = r.Picture.Tracks
		}
		return nil
	}})
	for second := range seconds {
		timeMs := startMs + 1000*int64(second)
		for _, site := range threeRadars.Sites {
			must(run.Feed(&api.Arrival{ReceivedMs: timeMs, Scan: api.Scan{Site: site.ID, TimeMs: timeMs, Tracks: scan(site.ID, float64(second))}}))
		}
	}
	if err := run.Finish(); err != nil {
		t.Fatal(err)
	}
	return shown
}

func TestARadarThatIsPutRightIsNoLongerShifted(t *testing.T) {
	const repairedS, errorM = 40, 200
	random := rand.New(rand.NewPCG(1, 1))
	shown := firstRevisions(t, 50, func(site string, second float64) (reports []api.Report) {
		for v := 0; v < 30 && site != "receiver"; v++ {
			eastM, northM := 1000*float64(v%6)+5*second, 1000*float64(v/6)
			if fromMastM := math.Hypot(eastM, northM+0.1*degreeM); site == "a" && second < repairedS {
				eastM, northM = eastM+errorM*eastM/fromMastM, northM+errorM*(northM+0.1*degreeM)/fromMastM
			}
			reports = append(reports, observed(random, fmt.Sprint(v), eastM, northM, 5))
		}
		return reports
	})
	for second := repairedS - 5; second < 50; second++ {
		shifted := 0
		for _, track := range shown[second] {
			for _, source := range track.Sources {
				if math.Hypot(source.ShiftM[0], source.ShiftM[1]) > errorM/2 {
					shifted++
				}
			}
		}
		if want := map[bool]int{true: 30}[second < repairedS]; shifted != want || len(shown[second]) != 30 {
			t.Errorf("second %d has %d tracks, with %d sources shifted; want 30, with %d", second, len(shown[second]), shifted, want)
		}
	}
}

func TestPassingClutterDoesNotClearAFalseBroadcast(t *testing.T) {
	const falseNorthM = 1000
	random := rand.New(rand.NewPCG(1, 1))
	shown := firstRevisions(t, 70, func(site string, second float64) []api.Report {
		claimed := observed(random, "claimed", 5*second, falseNorthM, 5)
		if site == "receiver" {
			claimed.MMSI = 235000001
			return []api.Report{claimed}
		}
		// With two dark vessels that move alike, it cannot be told which is sending.
		reports := []api.Report{observed(random, "1", 5*second, 0, 5), observed(random, "2", 5*second, -500, 5)}
		if site == "a" && second >= 30 && second < 34 {
			reports = append(reports, claimed)
		}
		return reports
	})
	for second := 20; second < 45; second++ {
		broadcasts := 0
		for _, track := range shown[second] {
			if track.MMSI == 0 {
				continue
			}
			if broadcasts++; track.Flags&api.Disputed == 0 || 3*math.Sqrt(track.Cov[4]) < falseNorthM {
				t.Errorf("in second %d the false broadcast has flags %v, and a sigma of %.0f m", second, track.Flags, math.Sqrt(track.Cov[4]))
			}
		}
		if broadcasts != 1 {
			t.Errorf("second %d shows the broadcast %d times", second, broadcasts)
		}
	}
}

func TestOneRadarIsEnoughToDoubtAMovingBroadcast(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	shown := firstRevisions(t, 30, func(site string, second float64) []api.Report {
		switch site {
		case "receiver":
			claimed := observed(random, "claimed", 5*second, 1000, 5)
			claimed.MMSI = 235000001
			return []api.Report{claimed}
		case "a":
			return []api.Report{observed(random, "1", 5*second, 0, 5)}
		}
		return nil
	})
	doubted := func(track api.Track) bool { return track.MMSI != 0 && track.Flags&api.Disputed != 0 }
	if tracks := shown[29]; len(tracks) != 2 || !slices.ContainsFunc(tracks, doubted) {
		t.Errorf("the picture is %+v", tracks)
	}
}

// No radar sees the vessel that broadcasts. Its reports stop just as a dark one that moves alike is found.
func TestAnOldBroadcastIsNotPinnedOnAnotherVessel(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	shown := firstRevisions(t, 70, func(site string, second float64) []api.Report {
		switch {
		case site == "receiver" && second < 30:
			honest := observed(random, "honest", 5*second, 2000, 5)
			honest.MMSI = 235000001
			return []api.Report{honest}
		case site != "receiver" && second >= 30:
			return []api.Report{observed(random, "dark", 5*second, 0, 5)}
		}
		return nil
	})
	for second, tracks := range shown {
		if slices.ContainsFunc(tracks, func(track api.Track) bool { return track.MMSI != 0 && track.Lat < 1000.0/degreeM }) {
			t.Errorf("in second %d the dark vessel has the MMSI", second)
		}
	}
}

func TestAnHonestBroadcastIsClearedOnceARadarSeesItAgain(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	shown := firstRevisions(t, 70, func(site string, second float64) []api.Report {
		honest, dark := observed(random, "honest", 5*second, 1000, 5), observed(random, "dark", 5*second, 0, 5)
		switch {
		case site == "receiver":
			honest.MMSI = 235000001
			return []api.Report{honest}
		case site == "a" && (second < 20 || second >= 23):
			return []api.Report{honest, dark}
		}
		return []api.Report{dark}
	})
	if tracks := shown[69]; len(tracks) != 2 || (tracks[0].Flags|tracks[1].Flags)&api.Disputed != 0 {
		t.Errorf("long after a gap of 3 s, the picture is %+v", tracks)
	}
}

// A label that is reused far away, and then lapses, must not keep the vessel that it left alive.
func TestAReusedLabelDoesNotOutliveItsVessel(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	shown := firstRevisions(t, 70, func(site string, second float64) []api.Report {
		reports := []api.Report{observed(random, "other", 5*second, -5000, 5)}
		switch {
		case site == "receiver":
			return nil
		case second < 20:
			return append(reports, observed(random, "1", 5*second, 0, 5))
		case site == "a" && second == 28:
			return append(reports, observed(random, "1", 9000, 9000, 0))
		}
		return reports
	})
	for second := 31; second < 45; second++ {
		if slices.ContainsFunc(shown[second], func(track api.Track) bool { return math.Abs(track.Lat)*degreeM < 1000 }) {
			t.Errorf("in second %d a vessel that was last reported in second 19 is still shown", second)
		}
	}
}
