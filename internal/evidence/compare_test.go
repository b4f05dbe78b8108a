package evidence

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"strings"
	"testing"

	"coastpic/api"
	"coastpic/internal/cluster/archive/shown"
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
