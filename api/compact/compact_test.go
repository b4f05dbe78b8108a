package compact

import (
	"bytes"
	"errors"
	"io"
	"math"
	"testing"

	"pgregory.net/rapid"

	"coastpic/api"
	"coastpic/internal/tracking/geo"
)

func anyTrack(t *rapid.T) (api.Track, Ellipse) {
	minor := math.Pow(10, rapid.Float64Range(-2.5, 4).Draw(t, "log of minor"))
	exact := Ellipse{
		MinorM:   minor,
		MajorM:   minor * math.Pow(10, rapid.Float64Range(0, 3).Draw(t, "log of thinness")),
		AngleRad: rapid.Float64Range(0, math.Pi).Draw(t, "angle"),
	}
	track := api.Track{ID: "7K2M9Q"}
	track.Lat, track.Lon = rapid.Float64Range(-89, 89).Draw(t, "lat"), rapid.Float64Range(-180, 180).Draw(t, "lon")
	track.Cov[0], track.Cov[1], track.Cov[4] = exact.Cov()
	return track, exact
}

func rounded(t rapid.TB, track api.Track) Track {
	var got Track
	if _, err := got.take(AppendTrack(nil, &track, 0)); err != nil {
		t.Fatal(err)
	}
	return got
}

// One convex shape holds another if it reaches at least as far in every direction.
func TestRoundedEllipseHoldsTheExactOne(t *testing.T) {
	reachM := func(e Ellipse, direction float64) float64 {
		sin, cos := math.Sincos(direction - e.AngleRad)
		return math.Hypot(e.MajorM*cos, e.MinorM*sin)
	}
	rapid.Check(t, func(t *rapid.T) {
		track, exact := anyTrack(t)
		got := rounded(t, track)
		scale := geo.ScaleAt(track.Lat)
		eastM, northM := (track.Lon-got.Lon)*scale.EastM, (track.Lat-got.Lat)*scale.NorthM
		for step := range 3600 {
			direction := got.Ellipse.AngleRad + float64(step)*math.Pi/1800
			needM := reachM(exact, direction) + eastM*math.Cos(direction) + northM*math.Sin(direction)
			if haveM := reachM(got.Ellipse, direction); haveM < needM {
				t.Fatalf("%+v reaches %g m towards %g rad, but %+v reaches %g m", got.Ellipse, haveM, direction, exact, needM)
			}
		}
	})
}

func TestRoundingCostsLittleSharpness(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		track, exact := anyTrack(t)
		got := rounded(t, track).Ellipse
		if usual := exact.MinorM >= 1 && exact.MajorM <= 100*exact.MinorM; usual && got.MajorM > 1.01*exact.MajorM {
			t.Fatalf("%+v became %+v", exact, got)
		}
	})
}

func TestWhatIsUnknownStaysUnknown(t *testing.T) {
	got := rounded(t, api.Track{})
	if want := (Track{Ellipse: got.Ellipse}); got != want {
		t.Errorf("read %+v", got)
	}
}

func TestFrameKeepsWhatAConsoleDraws(t *testing.T) {
	track := api.Track{
		ID: "7K2M9Q", Existence: 1, MMSI: 235000001, Flags: api.Dark | api.Distress,
		SeenMs: 1798761598900, HeadingDeg: api.Some(359.999), Status: api.Some[uint8](0), Particulars: &api.Particulars{ToBowM: 300, ToSternM: 99, BeamM: 59},
		State: api.State{Lat: -50.7512, Lon: -179.2203, Ve: 4.1, Vn: -0.7, Cov: [10]float64{0: 210, 1: 20, 4: 380}},
	}
	header := Header{Region: "r07", TimeMs: 1798761601000, Version: 1 << 40, Revision: 10, Final: true}
	body := AppendTrack(nil, &track, header.TimeMs)
	if len(body) > 40 {
		t.Errorf("a track takes %d bytes", len(body))
	}
	stream := append(AppendHeader(nil, header, len(body)), body...)

	reader := NewReader(bytes.NewReader(stream))
	frame, err := reader.Next()
	if err != nil || frame.Header != header || len(frame.Tracks) != 1 {
		t.Fatalf("read %+v, %v", frame, err)
	}
	want := Track{ID: "7K2M9Q", Lat: -50.7512, Lon: -179.2203, Ve: 4.1, Vn: -0.7, Existence: 1, MMSI: 235000001, Flags: track.Flags}
	want.AgeS, want.HeadingDeg, want.Status, want.LengthM, want.BeamM = api.Some(3.0), api.Some(0.0), track.Status, 399, 59
	if want.Ellipse = frame.Tracks[0].Ellipse; frame.Tracks[0] != want {
		t.Errorf("read %+v, want %+v", frame.Tracks[0], want)
	}
	if _, err := reader.Next(); !errors.Is(err, io.EOF) {
		t.Errorf("at the end: %v", err)
	}
	for length := 1; length < len(stream); length++ {
		if _, err := NewReader(bytes.NewReader(stream[:length])).Next(); !errors.Is(err, io.ErrUnexpectedEOF) {
			t.Errorf("a stream cut at %d bytes gave %v", length, err)
		}
	}
}
