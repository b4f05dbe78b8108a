package remote

import (
	"math"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/geo"
)

const startMs = 1_800_000_000_000

var (
	world = ViewOf(coast.NewLayout(coast.Coast{Bounds: coast.Bounds{West: -180, South: -90, East: 180, North: 90}}), 0, nil)
	alone = Company{Live: slices.Values([]*api.Track{}), Marked: slices.Values([]uint32{})}
)

func reportOf(mmsi uint32, ve float64, fixMs int64) api.Report {
	state := api.State{Lat: 50, Lon: 179.99, Ve: ve, Cov: [10]float64{0: 225, 4: 225, 7: 0.04, 9: 0.04}}
	return api.Report{Label: "a", MMSI: mmsi, FixMs: fixMs, Existence: 0.99, State: state}
}

func registerOf(reports ...api.Report) *Register {
	return Lazy(nil).With(ScanOf(&api.Scan{Site: "orbit", TimeMs: startMs, Tracks: reports}, startMs)).Get()
}

func tracksOf(r *Register, timeMs int64) []api.Track {
	return slices.Collect(r.SheetAt(timeMs, world, alone).In(0).Tracks())
}

// holds reports whether a place some metres east of the fix is within a track's 99% ellipse and its bound.
func holds(t *api.Track, eastM float64) bool {
	offM := geo.WrapLon(t.Lon-179.99)*geo.ScaleAt(50).EastM - eastM
	return offM*offM <= chiSquare99*t.Cov[gaussian.EE] && math.Abs(offM) <= t.BoundM
}

func TestAShipThatHoldsItsCourseOrStopsIsInsideAtEverySecondOfATurn(t *testing.T) {
	for _, speed := range []float64{0, 3, 8, 20} {
		for _, ageS := range []int64{0, 60, 1500, 6 * 3600} {
			r := registerOf(reportOf(235000001, speed, startMs-1000*ageS))
			for afterS := range int64(61) {
				track := tracksOf(r, startMs+1000*afterS)[0]
				if !holds(&track, speed*float64(ageS+afterS)) || !holds(&track, 0) {
					t.Fatalf("at %v m/s, %d s after its fix, it is %+v", speed, ageS+afterS, track)
				}
			}
		}
	}
}

func TestOnlyAVesselThatSaysThatItStaysHasASmallEllipseAndNotForEver(t *testing.T) {
	for name, c := range map[string]struct {
		status     api.Optional[uint8]
		shipType   uint32
		speed      float64
		ageMinutes int64
		small      bool
	}{
		"at anchor":          {api.Some[uint8](atAnchor), 70, 0, 40, true},
		"moored":             {api.Some[uint8](moored), 70, 0, 40, true},
		"a moored ferry":     {api.Some[uint8](moored), 60, 0, 10, false},
		"moored, at 6 knots": {api.Some[uint8](moored), 70, 3, 10, false},
		"without a status":   {api.Optional[uint8]{}, 70, 0, 10, false},
		"six hours ago":      {api.Some[uint8](atAnchor), 70, 0, 360, false},
	} {
		report := reportOf(235000001, c.speed, startMs-60_000*c.ageMinutes)
		report.Status, report.Particulars = c.status, &api.Particulars{ShipType: c.shipType}
		track := tracksOf(registerOf(report), startMs)[0]
		if acrossM := 2 * math.Sqrt(chiSquare99*track.Cov[gaussian.EE]); acrossM < 500 != c.small {
			t.Errorf("%s: %.0f m across", name, acrossM)
		}
	}
}

func TestAFixIsShownForEighteenHoursAndThenForgotten(t *testing.T) {
	timeline := Timeline{}.With(ScanOf(&api.Scan{Site: "orbit", TimeMs: startMs, Tracks: []api.Report{reportOf(7, 0, startMs)}}, startMs))
	if tracks := tracksOf(timeline.At(startMs).Get(), startMs+KeptMs); len(tracks) != 1 {
		t.Errorf("at the end it has %d tracks", len(tracks))
	}
	if endMs := int64(startMs + KeptMs + 60_000); !timeline.Close(endMs).At(endMs).Get().IsEmpty() {
		t.Error("a minute later it is still kept")
	}
}

func TestVesselsThatShareABlockStayApart(t *testing.T) {
	var reports []api.Report
	for k := range uint32(3000) {
		reports = append(reports, reportOf((k+1)*unscrambler, 0, startMs-60_000))
	}
	r := registerOf(reports[:2000]...).with(ScanOf(&api.Scan{Site: "orbit", TimeMs: startMs, Tracks: reports[1000:]}, startMs).fixes)
	tracks := tracksOf(r, startMs)
	if len(r.blocks) != 1 || len(tracks) != len(reports) {
		t.Fatalf("%d blocks show %d tracks", len(r.blocks), len(tracks))
	}
	for i := range tracks {
		if tracks[i].MMSI != reports[i].MMSI || MMSIOf(tracks[i].ID) != tracks[i].MMSI || len(tracks[i].Sources) != 1 {
			t.Fatalf("track %d is %+v", i, tracks[i])
		}
	}
}

func TestAnyFixThatCanBeAcceptedGivesASoundTrackFromASnapshot(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		report := reportOf(rapid.Uint32Min(1).Draw(t, "mmsi"), rapid.Float64Range(-1000, 1000).Draw(t, "ve"), 0)
		report.Lat, report.Lon = rapid.Float64Range(-90, 90).Draw(t, "lat"), rapid.Float64Range(-180, 180).Draw(t, "lon")
		report.Vn, report.FixMs = rapid.Float64Range(-1000, 1000).Draw(t, "vn"), startMs-rapid.Int64Range(0, KeptMs).Draw(t, "age")
		for _, place := range []int{gaussian.EE, gaussian.NN, gaussian.UU, gaussian.VV} {
			report.Cov[place] = rapid.Float64Range(1e-30, 1e18).Draw(t, "variance")
		}
		track := tracksOf(Resume(startMs, registerOf(report).Save()).At(startMs).Get(), startMs)[0]
		sound := (*gaussian.Matrix)(&track.Cov).PositiveDefinite() && math.Abs(track.Lat) <= 90 && math.Abs(track.Lon) <= 180
		if !sound || track.Cov[gaussian.EE] < report.Cov[gaussian.EE] || track.SeenMs != report.FixMs {
			t.Fatalf("%+v", track)
		}
	})
}
