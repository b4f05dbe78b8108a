package api_test

import (
	"encoding/json"
	"math/rand/v2"
	"strconv"
	"testing"

	"coastpic/api"
)

// typicalScan has 500 reports whose numbers use all their digits, as a tracker's do.
func typicalScan() *api.Scan {
	random := rand.New(rand.NewPCG(1, 1))
	scan := &api.Scan{Site: "radar-017", TimeMs: 1798761600420, Tracks: make([]api.Report, 500)}
	for i := range scan.Tracks {
		r := &scan.Tracks[i]
		r.Label, r.Existence = strconv.Itoa(1000+i), random.Float64()
		r.State = api.State{Lat: 50 + random.Float64(), Lon: -random.Float64(), Ve: random.NormFloat64(), Vn: random.NormFloat64()}
		for k := range r.Cov {
			r.Cov[k] = 100 * random.NormFloat64()
		}
	}
	return scan
}

func BenchmarkScan(b *testing.B) {
	scan := typicalScan()
	binary, _ := scan.AppendBinary(nil)
	text := scan.AppendJSON(nil)
	type plainScan api.Scan // without our methods
	for _, c := range []struct {
		name string
		run  func() error
	}{
		{"write binary", func() (err error) { binary, err = scan.AppendBinary(binary[:0]); return err }},
		{"read binary", func() error { return new(api.Scan).UnmarshalBinary(binary) }},
		{"write JSON", func() error { text = scan.AppendJSON(text[:0]); return nil }},
		{"read JSON", func() error { return new(api.Scan).UnmarshalJSON(text) }},
		{"write JSON by reflection", func() error { _, err := json.Marshal((*plainScan)(scan)); return err }},
		{"read JSON by reflection", func() error { return json.Unmarshal(text, new(plainScan)) }},
	} {
		b.Run(c.name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				if err := c.run(); err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*len(scan.Tracks)), "ns/report")
		})
	}
}

// BenchmarkPicture writes 500 tracks of ten sources.
func BenchmarkPicture(b *testing.B) {
	picture := &api.Picture{Region: "r07"}
	for _, r := range typicalScan().Tracks {
		track := api.Track{ID: "7K2M9Q0A", State: r.State, Existence: r.Existence}
		for i := range 10 {
			track.Sources = append(track.Sources, api.Source{Site: "radar-017", Label: r.Label, TimeMs: 1798761600420, Weight: float64(1234*i) / 1e6})
		}
		picture.Tracks = append(picture.Tracks, track)
	}
	binary := picture.Seal()
	var text []byte
	measure := func(name string, run func()) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				run()
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*len(picture.Tracks)), "ns/track")
		})
	}
	measure("write JSON", func() { text = picture.AppendJSON(text[:0]) })
	measure("binary to JSON", func() { text, _ = api.AppendPictureJSON(text[:0], binary) })
}
