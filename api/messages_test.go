package api_test

import (
	"math"

	"pgregory.net/rapid"

	"coastpic/api"
)

// Generators of arbitrary messages, for the tests of both forms.

var (
	anyDouble = rapid.OneOf(rapid.Just(0.0), rapid.Just(math.Copysign(0, -1)), rapid.Float64Range(-180, 180), rapid.Float64())
	anyText   = rapid.OneOf(rapid.StringN(0, 8, -1), rapid.StringN(100, 200, -1))
)

func drawReport(t *rapid.T) api.Report {
	r := api.Report{Label: anyText.Draw(t, "label"), MMSI: rapid.Uint32().Draw(t, "mmsi")}
	for _, field := range []*float64{&r.Lat, &r.Lon, &r.Ve, &r.Vn, &r.Existence} {
		*field = anyDouble.Draw(t, "field")
	}
	for i := range r.Cov {
		r.Cov[i] = anyDouble.Draw(t, "cov")
	}
	r.Particulars = rapid.Make[*api.Particulars]().Draw(t, "particulars")
	return r
}

func drawArrival(t *rapid.T) *api.Arrival {
	return &api.Arrival{ReceivedMs: rapid.Int64().Draw(t, "received"), Scan: api.Scan{
		Site:   anyText.Draw(t, "site"),
		TimeMs: rapid.Int64().Draw(t, "time"),
		Tracks: rapid.SliceOf(rapid.Custom(drawReport)).Draw(t, "tracks"),
	}}
}

func drawSource(t *rapid.T) api.Source {
	s := api.Source{
		Site: anyText.Draw(t, "site"), Label: anyText.Draw(t, "label"), TimeMs: rapid.Int64().Draw(t, "time"),
		Weight: anyDouble.Draw(t, "weight"), Inflation: rapid.SampledFrom([]float64{0, 1, 2.5}).Draw(t, "inflation"),
	}
	s.ShiftM = rapid.SampledFrom([][2]float64{{}, {0, -3.25}, {12.5, 0}}).Draw(t, "shift")
	return s
}

func drawTrack(t *rapid.T) api.Track {
	r := drawReport(t)
	return api.Track{
		ID: r.Label, State: r.State, Existence: r.Existence, MMSI: r.MMSI, Particulars: r.Particulars,
		Flags:   api.Flags(rapid.IntRange(0, int(2*api.MMSIConflict-1)).Draw(t, "flags")),
		Was:     rapid.SliceOf(anyText).Draw(t, "was"),
		Sources: rapid.SliceOf(rapid.Custom(drawSource)).Draw(t, "sources"),
	}
}

func drawPicture(t *rapid.T) *api.Picture {
	return &api.Picture{
		Region: anyText.Draw(t, "region"), TimeMs: rapid.Int64().Draw(t, "time"), Version: rapid.Int64().Draw(t, "version"),
		Revision: rapid.IntRange(0, 10).Draw(t, "revision"), Final: rapid.Bool().Draw(t, "final"),
		Digest: anyText.Draw(t, "digest"), Tracks: rapid.SliceOf(rapid.Custom(drawTrack)).Draw(t, "tracks"),
	}
}

func drawAcknowledgement(t *rapid.T) *api.Acknowledgement {
	a := rapid.Make[api.Acknowledgement]().Draw(t, "acknowledgement")
	return &a
}
