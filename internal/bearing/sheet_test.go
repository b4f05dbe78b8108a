package bearing_test

import (
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"coastpic/api"
	"coastpic/internal/bearing"
	"coastpic/internal/coast"
	"coastpic/internal/formats/fix"
	"coastpic/internal/formats/radar"
	"coastpic/internal/tracking/gaussian"
)

const nowMs = 1_798_761_600_000

var world = bearing.View{Layout: coast.NewLayout(coast.Coast{
	Bounds: coast.Bounds{West: -180, South: -90, East: 180, North: 90}, Sites: []coast.Site{{ID: "a", Kind: coast.Finder}},
})}

// reached returns the place at some range and bearing from another.
func reached(from api.State, rangeM, degrees float64) (to api.State) {
	to.Lat, to.Lon = (&radar.Sensor{Lat: from.Lat, Lon: from.Lon}).Locate(rangeM, degrees)
	to.Cov = [10]float64{0: 100, 4: 100, 7: 0.1, 9: 0.1}
	return to
}

// standFor returns a place from which another has some range and bearing.
func standFor(caller api.State, rangeM, degrees float64) api.State {
	stand := caller
	for range 6 {
		seen := reached(stand, rangeM, degrees)
		stand.Lat, stand.Lon = stand.Lat+caller.Lat-seen.Lat, math.Remainder(stand.Lon+caller.Lon-seen.Lon, 360)
	}
	return stand
}

func taken(from api.State, agoMs int64, bearings ...api.Bearing) bearing.Entry {
	return bearing.Entry{TimeMs: nowMs - agoMs, From: bearing.Stand{Lat: from.Lat, Lon: from.Lon, ReachM: 100_000}, Bearings: bearings}
}

func of(label string, degrees float64) api.Bearing {
	return api.Bearing{Label: label, BearingDeg: math.Mod(degrees+360, 360), SigmaDeg: 2}
}

func linesOf(book bearing.Book, tracks ...api.Track) []api.BearingLine {
	return book.SheetAt(nowMs, world, (&api.Picture{Tracks: tracks}).EachTrack)[0]
}

func TestACrossingsEllipseHoldsTheCallerWhateverTheFindersShare(t *testing.T) {
	for _, correlation := range []float64{0, 1, -1} {
		random, crossed, inside := rand.New(rand.NewPCG(1, 2)), 0, 0
		const trials = 5000
		for range trials {
			caller := api.State{Lat: 150*random.Float64() - 75, Lon: 179.8 + 0.2*random.Float64()}
			first, second := random.NormFloat64(), random.NormFloat64()
			var book bearing.Book
			for site, sigmas := range []float64{first, correlation*first + math.Sqrt(1-correlation*correlation)*second} {
				degrees := 360 * random.Float64()
				book = book.With("ab"[site:site+1], taken(standFor(caller, 500+50_000*random.Float64(), degrees), 0, of("16", degrees+2*sigmas)))
			}
			for _, c := range linesOf(book)[0].Crossings {
				eastM, northM := fix.Offset(&api.State{Lat: c.Lat, Lon: c.Lon}, &caller)
				if crossed++; (gaussian.Plane{EE: c.Cov[0], EN: c.Cov[1], NN: c.Cov[2]}).Distance(eastM, northM) < 9.21 {
					inside++
				}
			}
		}
		if t.Logf("correlation %g: %d cross, and %d are inside", correlation, crossed, inside); crossed < trials*8/10 || inside < crossed*99/100 {
			t.Fail()
		}
	}
}

var (
	caller     = api.State{Lat: 60, Lon: 5, Cov: [10]float64{0: 100, 4: 100, 7: 0.1, 9: 0.1}}
	west, east = standFor(caller, 20_000, 45), standFor(caller, 20_000, 315)
	both       = bearing.Book{}.With("a", taken(west, 0, of("16", 45))).With("b", taken(east, 0, of("16", 315)))
)

func TestALineFollowsTheGeodesic(t *testing.T) {
	from, fine := api.State{Lat: 70, Lon: 20}, api.Bearing{Label: "1", BearingDeg: 80, SigmaDeg: 0.01}
	on, beside := api.Track{ID: "on", State: reached(from, 90_000, 80)}, api.Track{ID: "beside", State: reached(from, 90_000, 80.1)}
	behind, beyond := api.Track{ID: "behind", State: reached(from, 5000, 260)}, api.Track{ID: "beyond", State: reached(from, 101_000, 80)}
	if l := linesOf(bearing.Book{}.With("a", taken(from, 0, fine)), on, beside, behind, beyond)[0]; l.Track != "on" || l.Crossings != nil {
		t.Errorf("the line is %+v", l)
	}
}

func TestARepeatedBearingShrinksNothing(t *testing.T) {
	repeated := both
	for k := range int64(20) {
		repeated = repeated.With("a", taken(west, 100+400*k, of("16", 45))).With("b", taken(east, 100+400*k, of("16", 315)))
	}
	if once, often := linesOf(both), linesOf(repeated); len(once[0].Crossings) != 1 || !reflect.DeepEqual(once, often) {
		t.Errorf("once gives %+v, and often %+v", once, often)
	}
}

func TestAVesselIsNamedOnlyIfItAloneFits(t *testing.T) {
	ship := api.Track{ID: "ship", State: caller}
	other := func(rangeM, degrees float64) api.Track {
		return api.Track{ID: "other", State: reached(west, rangeM, degrees)}
	}
	for name, c := range map[string]struct {
		book  bearing.Book
		other api.Track
		want  api.Candidates
	}{
		"the other is on one line":     {both, other(10_000, 45), api.Candidates{Tracks: []string{"ship"}, Track: "ship"}},
		"it is on both":                {both, other(20_500, 46), api.Candidates{Tracks: []string{"other", "ship"}}},
		"it is just too far off":       {both, other(20_000, 52), api.Candidates{Tracks: []string{"ship"}}},
		"a site hears a second caller": {both.With("a", taken(west, 0, of("67", 200))), other(10_000, 45), api.Candidates{Tracks: []string{"ship"}}},
	} {
		if got := linesOf(c.book, ship, c.other)[0].Crossings[0].Candidates; !reflect.DeepEqual(got, c.want) {
			t.Errorf("%s: %+v", name, got)
		}
	}
}

func TestAVesselFitsByWhereItWasWhenTheBearingWasTaken(t *testing.T) {
	from := api.State{Lat: 50}
	gone, come := api.Track{ID: "gone", State: reached(reached(from, 2000, 0), 750, 90)}, api.Track{ID: "come", State: reached(from, 2000, 0)}
	gone.Ve, come.Ve = 15, 15
	if lines := linesOf(bearing.Book{}.With("a", taken(from, 50_000, of("16", 0))), gone, come); !slices.Equal(lines[0].Tracks, []string{"gone"}) {
		t.Errorf("the line is %+v", lines[0])
	}
}

func TestLinesOfOtherTimesOrNearlyOfOneDirectionDoNotCross(t *testing.T) {
	for name, e := range map[string]bearing.Entry{
		"earlier": taken(east, 11_000, of("16", 315)), "parallel": taken(standFor(caller, 20_000, 50), 0, of("16", 50)), "astern": taken(east, 0, of("16", 135)),
	} {
		if lines := linesOf(bearing.Book{}.With("a", taken(west, 0, of("16", 45))).With("b", e)); len(lines) != 2 || lines[0].Crossings != nil {
			t.Errorf("%s: %+v", name, lines)
		}
	}
}

func FuzzSheet(f *testing.F) {
	f.Add(50.0, 0.0, 45.0, 50.0, 0.3, 315.0, 2.0)
	f.Add(90.0, 180.0, 0.0, 89.9, -180.0, 360.0, 15.0)
	f.Fuzz(func(t *testing.T, latA, lonA, degreesA, latB, lonB, degreesB, sigma float64) {
		a, b := api.Bearing{Label: "1", BearingDeg: degreesA, SigmaDeg: sigma}, api.Bearing{Label: "1", BearingDeg: degreesB, SigmaDeg: sigma}
		if a.Defect()+b.Defect() != "" || !(&api.Origin{Lat: latA, Lon: lonA}).IsSound() || !(&api.Origin{Lat: latB, Lon: lonB}).IsSound() {
			return
		}
		fromA, fromB := api.State{Lat: latA, Lon: lonA}, api.State{Lat: latB, Lon: lonB}
		for _, l := range linesOf(bearing.Book{}.With("a", taken(fromA, 0, a)).With("b", taken(fromB, 0, b)), api.Track{ID: "ship", State: fromB}) {
			for _, c := range l.Crossings {
				if !(math.Abs(c.Lat) <= 90 && math.Abs(c.Lon) <= 180 && c.Cov[0]*c.Cov[2] > c.Cov[1]*c.Cov[1] && c.Cov[0]+c.Cov[2] < 1e18) {
					t.Fatalf("the crossing is %+v", c)
				}
			}
		}
	})
}

// BenchmarkSheet is a busy second: 12,000 tracks within reach of 20 lines, of 10 sites.
func BenchmarkSheet(b *testing.B) {
	random, tracks := rand.New(rand.NewPCG(3, 4)), make([]api.Track, 12_000)
	for i := range tracks {
		tracks[i] = api.Track{ID: string(rune('一' + i)), State: reached(caller, 60_000*math.Sqrt(random.Float64()), 360*random.Float64())}
	}
	var book bearing.Book
	for site := range 10 {
		degrees := 36 * float64(site)
		book = book.With(string(rune('a'+site)), taken(standFor(caller, 20_000, degrees), 0, of("16", degrees), of("67", degrees+90)))
	}
	for b.Loop() {
		linesOf(book, tracks...)
	}
}

// BenchmarkCameras is a coast of 700 km with 12,000 tracks, whose 50 cameras each send 20 bearings.
func BenchmarkCameras(b *testing.B) {
	random, tracks := rand.New(rand.NewPCG(5, 6)), make([]api.Track, 12_000)
	for i := range tracks {
		tracks[i] = api.Track{ID: string(rune('一' + i)), State: caller}
		tracks[i].Lat, tracks[i].Lon = 50-0.2*random.Float64(), 10*random.Float64()
	}
	var book bearing.Book
	for site := range 50 {
		e := taken(api.State{Lat: 50, Lon: float64(site) / 5}, 0)
		for e.From.ReachM = 15_000; len(e.Bearings) < 20; {
			e.Bearings = append(e.Bearings, api.Bearing{Label: string(rune('a' + len(e.Bearings))), BearingDeg: 90 + 180*random.Float64(), SigmaDeg: 0.2})
		}
		book = book.With(string(rune('A'+site)), e)
	}
	for b.Loop() {
		linesOf(book, tracks...)
	}
}
