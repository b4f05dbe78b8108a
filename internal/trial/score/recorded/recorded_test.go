package recorded

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/known"
	"coastpic/internal/trial/realdata"
	"coastpic/internal/trial/rig"
	"coastpic/internal/trial/score/feed"
	"coastpic/internal/trial/score/reference"
)

const startMs, seconds = 1_800_000_000_000, 40

// at is a place east of a buoy in the Solent, known to 5 m.
func at(eastM float64) api.State {
	plane, state := reference.PlaneAt(api.State{Lat: 50.7, Lon: -1}), api.State{Cov: [10]float64{0: 25, 4: 25, 7: 1, 9: 1}}
	state.Lat, state.Lon = plane.Locate(eastM, 0)
	return state
}

// spoiler plants a defect in one second's tracks.
type spoiler func(second int, tracks []api.Track) []api.Track

// twoVessels makes a site's scans of two vessels that lie 20 m apart, and pictures that are one sigma off but for a spoiler.
func twoVessels(site string, spoil spoiler) (truths []boatsSecond, arrivals []*api.Arrival, final revision) {
	final = revision{"final", true, map[int64][]api.Track{}}
	for second := range seconds {
		scan := api.Scan{Site: site, TimeMs: startMs + 1000*int64(second)}
		var tracks []api.Track
		for v := range uint32(2) {
			report := api.Report{Label: fmt.Sprint(v + 1), MMSI: v + 1, State: at(20 * float64(v))}
			scan.Tracks = append(scan.Tracks, report)
			tracks = append(tracks, api.Track{ID: report.Label, MMSI: report.MMSI, State: report.State, Sources: []api.Source{{Label: report.Label}}})
		}
		truths, arrivals = append(truths, boatsSecond{2, scan.TimeMs, []api.State{at(5), at(25)}}), append(arrivals, &api.Arrival{Scan: scan})
		final.tracks[scan.TimeMs] = spoil(second, tracks)
	}
	return truths, arrivals, final
}

func changeFirst(change func(second int, track *api.Track)) spoiler {
	return func(second int, tracks []api.Track) []api.Track {
		change(second, &tracks[0])
		return tracks
	}
}

func TestEachPlantedDefectMissesItsLimit(t *testing.T) {
	for name, test := range map[string]struct {
		spoil      spoiler
		boats, ais string // the limits missed
	}{
		"none":     {changeFirst(func(int, *api.Track) {}), "", ""},
		"left out": {func(_ int, tracks []api.Track) []api.Track { return tracks[1:] }, "missMore", "miss"},
		"shown twice": {func(_ int, tracks []api.Track) []api.Track {
			return append(tracks, api.Track{ID: "twin", MMSI: 1, State: tracks[0].State, Sources: tracks[0].Sources})
		}, "dbl", "dbl"},
		"listed again as a part": {func(_ int, tracks []api.Track) []api.Track {
			return append(tracks, api.Track{ID: "bow", PartOf: "1", MMSI: 1, State: tracks[0].State, Sources: tracks[0].Sources})
		}, "part", "dbl"},
		"merged": {func(_ int, tracks []api.Track) []api.Track {
			tracks[0].Sources = append(tracks[0].Sources, tracks[1].Sources...)
			return tracks[:1]
		}, "missMore", "merged"},
		"15 m off": {changeFirst(func(_ int, track *api.Track) { track.State = at(-15) }), "anees aneesX", ""},
		"too wide": {func(_ int, tracks []api.Track) []api.Track {
			for i := range tracks {
				tracks[i].Cov[0], tracks[i].Cov[4] = 400, 400
			}
			return tracks
		}, "aneesLo sigma", ""},
		"a wrong MMSI":  {changeFirst(func(_ int, track *api.Track) { track.MMSI = 9 }), "", "mmsi"},
		"renamed often": {changeFirst(func(second int, track *api.Track) { track.ID = fmt.Sprint("id", second/10) }), "idsTimes", ""},
		"renamed late":  {changeFirst(func(second int, track *api.Track) { track.ID = fmt.Sprint("id", second/30) }), "", "ids15"},
	} {
		var boats, ais Outcome
		truths, arrivals, final := twoVessels("radar-s2", test.spoil)
		scoreBoats(&boats, final, truths, arrivals)
		scoreMMSIs(&ais, final, arrivals, coast.Bounds{West: -2, South: 50, East: 0, North: 51})
		if got := [2]string{missed(&boats), missed(&ais)}; got != [2]string{test.boats, test.ais} {
			t.Errorf("%s: the boats miss %q and the MMSIs %q, want %q and %q", name, got[0], got[1], test.boats, test.ais)
		}
	}
}

func missed(o *Outcome) string {
	var names []string
	for _, miss := range o.Misses() {
		names = append(names, miss.Short)
	}
	return strings.Join(names, " ")
}

func TestThreeAgentsHearTheSameVesselOnOneClock(t *testing.T) {
	rows := "Time,MMSI,Latitude_degrees,Longitude_degrees,COG_degrees,SOG_knots\n"
	for second := range seconds {
		rows += fmt.Sprintf("2016-01-12 13:02:%02d.600,235000001,50.7,%.6f,90,9.72\n", second, at(5*float64(second)).Lon)
	}
	sentences, err := readSolent([]byte(rows))
	if err != nil {
		t.Fatal(err)
	}
	arrivals, err := relay(t.Context(), sentences, 1)
	if err != nil {
		t.Fatal(err)
	}
	var heard []string
	for _, a := range arrivals {
		for _, report := range a.Scan.Tracks {
			plane := reference.PlaneAt(at(5 * float64(a.Scan.TimeMs-sentences[0].heardMs) / 1000))
			if eastM, _ := plane.OffsetM(report.Lat, report.Lon); max(eastM, -eastM) > 4 {
				t.Errorf("%s is %.1f m out at %d", a.Scan.Site, eastM, a.Scan.TimeMs)
			}
			heard = append(heard, a.Scan.Site)
		}
	}
	if slices.Sort(heard); len(slices.Compact(heard)) != len(agents) {
		t.Errorf("only %q report it", heard)
	}
}

func TestFewOfAutoferrysBoatsHaveASecondTrack(t *testing.T) {
	if names := missedOfAutoferry(t); strings.TrimSpace(strings.ReplaceAll(names, "idsTimes", "")) != "" {
		t.Errorf("it misses %q", names)
	}
}

func TestAutoferrysBoatsKeepTheirIDsAsTheyPass(t *testing.T) {
	known.Bug(t, "T-977")
	if names := missedOfAutoferry(t); names != "" {
		t.Errorf("it misses %q", names)
	}
}

func missedOfAutoferry(t *testing.T) string {
	realdata.Need(t, realdata.Autoferry)
	o, err := Score(t.Context(), "autoferry", 1, feed.Program(rig.BuildWith(t, nil)))
	if err != nil {
		t.Fatal(err)
	}
	return missed(o)
}

func TestWithoutTheRecordingsItSaysWhatToSet(t *testing.T) {
	t.Setenv(realdata.Setting, "")
	if _, err := Score(t.Context(), "autoferry", 1, nil); err == nil || !strings.Contains(err.Error(), realdata.Setting) {
		t.Errorf("the error is %v", err)
	}
}

func TestAnMMSIThatTwoAgentsHearFarApartMayHaveTwoTracks(t *testing.T) {
	twice := func(_ int, tracks []api.Track) []api.Track {
		return append(tracks, api.Track{ID: "twin", MMSI: 1, Sources: tracks[0].Sources})
	}
	for apartM, want := range map[float64]string{2000: "dbl", 50_000: ""} {
		_, arrivals, final := twoVessels("near", twice)
		far := api.Scan{Site: "far", TimeMs: startMs, Tracks: []api.Report{{Label: "1", MMSI: 1, State: at(apartM)}}}
		var o Outcome
		if scoreMMSIs(&o, final, append(arrivals, &api.Arrival{Scan: far}), coast.Bounds{West: -2, South: 50, East: 0, North: 51}); missed(&o) != want {
			t.Errorf("%v m apart, it misses %q, want %q", apartM, missed(&o), want)
		}
	}
}
