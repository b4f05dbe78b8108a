package evidence

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"coastpic/api"
	"coastpic/internal/cluster/archive/shown"
	"coastpic/internal/coast"
)

// upgraded is oneVessel with only the stored tracks of its pictures, moved some way north.
func upgraded(northDeg float64) Source {
	return storedAs(func(tracks []api.Track) []api.Track {
		tracks[0].Lat += northDeg
		return tracks
	})
}

func storedAs(change func([]api.Track) []api.Track) Source {
	return func(ctx context.Context, path string) (*http.Response, error) {
		answer, err := oneVessel(ctx, path)
		if !strings.Contains(path, "/pictures/") {
			return answer, err
		}
		var picture api.Picture
		err = json.NewDecoder(answer.Body).Decode(&picture)
		picture.Tracks, picture.Stored = change(picture.Tracks), true
		picture.Tracks = new(shown.Rounder).Round(shown.Moment{}, [][]api.Track{picture.Tracks}).Tracks(func(_, _ float64) bool { return true })
		picture.Seal()
		answer.Body = io.NopCloser(bytes.NewReader(picture.AppendJSON(nil)))
		return answer, err
	}
}

func TestAfterAnUpgradeTheRoundedTracksAndTheReportsAreStillCompared(t *testing.T) {
	for name, test := range map[string]struct {
		northDeg float64
		changed  string
		genuine  bool
	}{
		"untouched":      {genuine: true},
		"a track moved":  {northDeg: 1e-5},
		"a row moved":    {changed: tracksFile},
		"a report moved": {changed: reportsFile},
	} {
		files := exported(t)
		if file := files[test.changed]; file != nil {
			file.Data = bytes.Replace(file.Data, []byte("50.25"), []byte("50.26"), 1)
			sums, _ := sumsOf(files)
			files[sumsFile].Data = []byte(sums.String())
		}
		v, err := Verify(files)
		if err == nil {
			err = v.Compare(t.Context(), upgraded(test.northDeg))
		}
		if err == nil || errors.Is(err, ErrUpgraded) != test.genuine {
			t.Errorf("%s: %v", name, err)
		}
	}
}

// History keeps a track in its region, and so rounds it the other way if it lies within centimetres of a seam.
func TestAfterAnUpgradeATrackAtASeamIsStillGenuine(t *testing.T) {
	v, err := Verify(exported(t))
	if err == nil {
		err = v.Compare(t.Context(), storedAs(func(tracks []api.Track) []api.Track {
			return shown.Within(tracks, func(_, lon float64) bool { return lon < 0.5 })
		}))
	}
	if !errors.Is(err, ErrUpgraded) {
		t.Error(err)
	}
}

// twoVessels is a cluster whose waters are cut into regions at some longitudes. One vessel lies at 0.2, and one at 0.7.
func twoVessels(stored bool, change func([]api.Track) []api.Track, edges ...float64) Source {
	return func(_ context.Context, path string) (*http.Response, error) {
		answer, tracks := httptest.NewRecorder(), []api.Track{}
		for id, lon := range []float64{0.2, 0.7} {
			tracks = append(tracks, api.Track{ID: fmt.Sprint(id), Existence: 1, State: api.State{Lat: 50.25, Lon: lon, Cov: [10]float64{400, 0, 0, 0, 400, 0, 0, 4, 0, 4}}})
		}
		var r int
		var picture api.Picture
		fields, _ := fmt.Sscanf(path, "/v1/regions/r%d/pictures/%d", &r, &picture.TimeMs)
		elsewhere := func(t api.Track) bool { return t.Lon > edges[r] || t.Lon < edges[r+1] }
		switch fields {
		case 2:
			picture.Region, picture.Stored, picture.Tracks = fmt.Sprint("r", r), stored, slices.DeleteFunc(change(tracks), elsewhere)
			if stored {
				picture.Tracks = new(shown.Rounder).Round(shown.Moment{}, [][]api.Track{picture.Tracks}).Tracks(func(_, _ float64) bool { return true })
			}
			picture.Seal()
			answer.Body.Write(picture.AppendJSON(nil))
		case 1:
			for _, track := range slices.DeleteFunc(tracks, elsewhere) {
				fmt.Fprintf(answer, `{"site":"radar","label":%q,"lat":50.25,"lon":%g}`+"\n", track.ID, track.Lon)
			}
		default:
			var regions []region
			for r := range edges[1:] {
				regions = append(regions, region{ID: fmt.Sprint("r", r), Bounds: coast.Bounds{West: edges[r+1], South: 50, East: edges[r], North: 51}})
			}
			_ = json.NewEncoder(answer).Encode(map[string]any{"regions": regions}) // it is all in memory
		}
		return answer.Result(), nil
	}
}

func TestEvidenceIsComparedAfterTheRegionsAreCutAnew(t *testing.T) {
	same := func(tracks []api.Track) []api.Track { return tracks }
	for name, test := range map[string]struct {
		forge          func([]api.Track) []api.Track
		changed        string
		whole, genuine bool
	}{
		"untouched":                   {forge: same, genuine: true},
		"the pictures are not stored": {forge: same, whole: true},
		"a track left out":            {forge: func(t []api.Track) []api.Track { return t[1:] }},
		"a track doubled":             {forge: func(t []api.Track) []api.Track { return append(t[:1:1], t...) }},
		"a track moved":               {forge: func(t []api.Track) []api.Track { t[1].Lat += 1e-5; return t }},
		"a row moved":                 {forge: same, changed: tracksFile},
		"a report moved":              {forge: same, changed: reportsFile},
	} {
		for _, east := range []float64{0.3, 1} {
			request := Request{Box: coast.Bounds{West: 0, South: 50, East: east, North: 51}, FromMs: 1000, ToMs: 3000, AsOfMs: 9000}
			files := exportedFrom(t, twoVessels(false, test.forge, 1, 0), request)
			if file := files[test.changed]; file != nil {
				file.Data = bytes.Replace(file.Data, []byte("50.25"), []byte("50.26"), 1)
				sums, _ := sumsOf(files)
				files[sumsFile].Data = []byte(sums.String())
			}
			v, err := Verify(files)
			if err == nil {
				err = v.Compare(t.Context(), twoVessels(!test.whole, same, 1, 0.5, 0))
			}
			if err == nil || errors.Is(err, ErrUpgraded) != test.genuine {
				t.Errorf("%s, as far as %g: %v", name, east, err)
			}
		}
	}
}

func TestAnExportWhoseTimeIsNotKeptIsNotCalledAForgery(t *testing.T) {
	v, err := Verify(exported(t))
	if err != nil {
		t.Fatal(err)
	}
	const gap, unproven = `{"sectors": [{"gaps": [{"from_ms": %d, "to_ms": %d}]}]}`, `{"unproven": [{"from_ms": %d, "to_ms": %d}]}`
	for history, expired := range map[string]bool{
		fmt.Sprintf(`{"expired_ms": %d}`, v.FromMs):   false,
		fmt.Sprintf(`{"expired_ms": %d}`, v.ToMs+1):   true,
		fmt.Sprintf(`{"from_ms": %d}`, v.FromMs):      false,
		fmt.Sprintf(`{"from_ms": %d}`, v.ToMs+1):      true,
		fmt.Sprintf(gap, 0, v.FromMs-1):               false,
		fmt.Sprintf(gap, 0, v.FromMs):                 true,
		fmt.Sprintf(unproven, v.AsOfMs+1, v.AsOfMs+9): false,
		fmt.Sprintf(unproven, v.ToMs, v.ToMs+9):       true,
	} {
		err := v.Compare(t.Context(), func(ctx context.Context, path string) (*http.Response, error) {
			answer := httptest.NewRecorder()
			if path == "/v1/history" {
				fmt.Fprint(answer, history)
			} else if !strings.Contains(path, "/reports") {
				return oneVessel(ctx, path)
			}
			return answer.Result(), nil
		})
		if err == nil || errors.Is(err, ErrExpired) != expired {
			t.Errorf("with the history %s: %v", history, err)
		}
	}
}

func TestANameIsNoFormulaWhateverDividesTheCells(t *testing.T) {
	for name, want := range map[string]string{"ANNA;=1+1;": "ANNA 1+1;", "A;B": "A;B", "A;;\t\"@B": "A B"} {
		if got := nameOf(&api.Track{Particulars: &api.Particulars{Name: name}}); got != want {
			t.Errorf("%q becomes %q", name, got)
		}
	}
}

func TestAnExportOfStoredPicturesIsGenuineWhateverRulesTheClusterRunsLater(t *testing.T) {
	otherActs := func(ctx context.Context, path string) (*http.Response, error) {
		if !strings.HasPrefix(path, "/v1/acts") {
			return upgraded(0)(ctx, path)
		}
		answer := httptest.NewRecorder()
		fmt.Fprint(answer, `{"acts": [{"id": "as other rules list it"}]}`)
		return answer.Result(), nil
	}
	whole, err := Verify(exported(t))
	if err != nil {
		t.Fatal(err)
	}
	for name, test := range map[string]struct {
		northDeg float64
		cluster  Source
	}{
		"gone back":                     {cluster: oneVessel},
		"upgraded again":                {cluster: otherActs},
		"gone back, a track moved":      {northDeg: 1e-5, cluster: oneVessel},
		"upgraded again, a track moved": {northDeg: 1e-5, cluster: otherActs},
	} {
		v, err := Verify(exportedFrom(t, upgraded(test.northDeg), whole.Request))
		if err == nil {
			err = v.Compare(t.Context(), test.cluster)
		}
		if err == nil || errors.Is(err, ErrUpgraded) != (test.northDeg == 0) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

// H-1003
func TestAfterAnUpgradeEvidenceWithARemoteVesselIsStillGenuine(t *testing.T) {
	withRemote := func(tracks []api.Track) []api.Track {
		far := tracks[0]
		far.ID, far.Lon, far.Flags = "REMOTE", 0.9, api.Remote
		return append(tracks, far)
	}
	same := func(tracks []api.Track) []api.Track { return tracks }
	moved := func(tracks []api.Track) []api.Track { tracks[0].Lat += 1e-5; return tracks }
	request := Request{Box: coast.Bounds{West: 0, South: 50, East: 1, North: 51}, FromMs: 1000, ToMs: 3000, AsOfMs: 9000}
	v, err := Verify(exportedFrom(t, twoVessels(false, withRemote, 1, 0), request))
	if err != nil {
		t.Fatal(err)
	}
	for _, stored := range []func([]api.Track) []api.Track{same, withRemote} {
		if err := v.Compare(t.Context(), twoVessels(true, stored, 1, 0)); !errors.Is(err, ErrUpgraded) || !strings.Contains(err.Error(), "remote tracks") {
			t.Error(err)
		}
	}
	if err := v.Compare(t.Context(), twoVessels(true, moved, 1, 0)); err == nil || errors.Is(err, ErrUpgraded) {
		t.Errorf("with another track moved: %v", err)
	}
}
