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
	r.HeadingDeg = rapid.OneOf(rapid.Just(api.Optional[float64]{}), rapid.Map(rapid.Float64Range(0, 359.9), api.Some)).Draw(t, "heading")
	r.Status = rapid.OneOf(rapid.Just(api.Optional[uint8]{}), rapid.Map(rapid.Uint8Max(15), api.Some)).Draw(t, "status")
	r.Particulars = rapid.Ptr(rapid.Custom(drawParticulars), true).Draw(t, "particulars")
	return r
}

func drawParticulars(t *rapid.T) (p api.Particulars) {
	for _, text := range []*string{&p.Name, &p.CallSign, &p.Destination} {
		*text = rapid.StringN(0, -1, api.MaxTextBytes).Draw(t, "text")
	}
	for _, sizeM := range []*float64{&p.ToBowM, &p.ToSternM, &p.ToPortM, &p.ToStarboardM, &p.DraughtM} {
		*sizeM = rapid.Float64Range(0, 511).Draw(t, "size")
	}
	p.LengthM, p.BeamM = rapid.Uint32Max(1022).Draw(t, "length"), rapid.Uint32Max(126).Draw(t, "beam")
	p.ShipType, p.IMO = rapid.Uint32().Draw(t, "type"), rapid.Uint32().Draw(t, "imo")
	return p
}

func drawCall(t *rapid.T) api.Call {
	text := rapid.StringN(0, -1, api.MaxTextBytes)
	c := api.Call{Kind: text.Draw(t, "kind"), MMSI: rapid.Uint32().Draw(t, "mmsi"), HeardMs: rapid.Int64Range(0, 1<<50).Draw(t, "heard"), Text: text.Draw(t, "text")}
	if rapid.Bool().Draw(t, "located") {
		c.Lat, c.Lon = api.Some(rapid.Float64Range(-90, 90).Draw(t, "lat")), api.Some(rapid.Float64Range(-180, 180).Draw(t, "lon"))
		c.PositionAgeMs = rapid.Int64Range(0, 86_400_000).Draw(t, "position age")
	}
	return c
}

func drawArrival(t *rapid.T) *api.Arrival {
	a := &api.Arrival{ReceivedMs: rapid.Int64().Draw(t, "received"), Scan: api.Scan{
		Site:   anyText.Draw(t, "site"),
		TimeMs: rapid.Int64().Draw(t, "time"),
		Tracks: rapid.SliceOf(rapid.Custom(drawReport)).Draw(t, "tracks"),
		Calls:  rapid.SliceOf(rapid.Custom(drawCall)).Draw(t, "calls"),
	}}
	for i := range a.Scan.Tracks {
		if a.Scan.TimeMs > 1000 && a.Scan.TimeMs < 1<<53 && rapid.Bool().Draw(t, "seen earlier") {
			a.Scan.Tracks[i].SeenMs = a.Scan.TimeMs - rapid.Int64Range(0, 1000).Draw(t, "age")
			a.Scan.Tracks[i].FixMs = rapid.Int64Range(0, 1<<47).Draw(t, "fix")
		}
	}
	return a
}

func drawSource(t *rapid.T) api.Source {
	s := api.Source{
		Site: anyText.Draw(t, "site"), Label: anyText.Draw(t, "label"),
		TimeMs: rapid.OneOf(rapid.Int64(), rapid.Int64Range(1<<35-1, 1<<42)).Draw(t, "time"),
		Weight: anyDouble.Draw(t, "weight"), Inflation: rapid.SampledFrom([]float64{0, 1, 2.5}).Draw(t, "inflation"),
	}
	s.ShiftM = rapid.SampledFrom([][2]float64{{}, {0, -3.25}, {12.5, 0}}).Draw(t, "shift")
	return s
}

func drawTrack(t *rapid.T) api.Track {
	r := drawReport(t)
	return api.Track{
		ID: r.Label, State: r.State, Existence: r.Existence, MMSI: r.MMSI, Particulars: r.Particulars,
		HeadingDeg: r.HeadingDeg, Status: r.Status, SeenMs: rapid.Int64().Draw(t, "seen"),
		Flags:     api.Flags(rapid.IntRange(0, int(2*api.Border-1)).Draw(t, "flags")),
		Was:       rapid.SliceOf(anyText).Draw(t, "was"),
		Extent:    rapid.SampledFrom([][3]float64{{}, {900, 0, 25.5}}).Draw(t, "extent"),
		Witnesses: rapid.IntRange(0, 300).Draw(t, "witnesses"), BoundM: rapid.Float64Range(0, 1e4).Draw(t, "bound"),
		PartOf: anyText.Draw(t, "part of"), MaybeWas: rapid.SliceOf(anyText).Draw(t, "maybe was"),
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
