package shown

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/passage"
)

// stretchOfCoast spreads vessels over 900 by 18 km.
func stretchOfCoast(tb testing.TB, vessels int) (pictures []*Picture, file *bytes.Reader) {
	random, tracks := rand.New(rand.NewPCG(1, 2)), make([]api.Track, vessels)
	for i := range tracks {
		tracks[i] = api.Track{ID: fmt.Sprintf("%08X", random.Uint32()), MMSI: uint32(i % 4 * i), Particulars: &api.Particulars{Name: fmt.Sprint("SHIP ", i)}}
		tracks[i].State = api.State{Lat: 48.5 + 0.16*random.Float64(), Lon: 12 * random.Float64(), Cov: [10]float64{0: 100, 4: 100, 7: 1, 9: 1}}
	}
	var rounder Rounder
	for k := range 30 {
		for i := range tracks {
			tracks[i].Lat, tracks[i].Lon = tracks[i].Lat+1e-4*random.NormFloat64(), tracks[i].Lon+1e-4*random.NormFloat64()
		}
		pictures = append(pictures, rounder.Round(Moment{int64(1000 + k/2*1000), k%2 == 1}, [][]api.Track{tracks}))
	}
	var content bytes.Buffer
	if err := Write(&content, pictures, func() {}); err != nil {
		tb.Fatal(err)
	}
	return pictures, bytes.NewReader(content.Bytes())
}

var harbour = passage.Question{ToMs: 15_000, Box: &coast.Bounds{West: 5, South: 48.55, East: 5.5, North: 48.6}}

func TestAFileOfManyPagesHasThePassagesOfItsPictures(t *testing.T) {
	pictures, file := stretchOfCoast(t, 3000)
	stored, recent := harbour.Area().Search(), harbour.Area().Search()
	for _, p := range pictures {
		p.FindPassages(recent)
	}
	if err := FindPassages(file, file.Size(), stored); err != nil || len(stored.Passages()) < 20 || !slices.Equal(stored.Passages(), recent.Passages()) {
		t.Errorf("the file has %v, and the pictures %v: %v", stored.Passages(), recent.Passages(), err)
	}
}

func BenchmarkPassagesInAnHourOfTheCoastOnOneCore(b *testing.B) {
	_, file := stretchOfCoast(b, 12_000)
	for b.Loop() {
		all := harbour.Area().Search()
		for range 240 {
			part := all.Search()
			if err := FindPassages(file, file.Size(), part); err != nil {
				b.Fatal(err)
			}
			all.Take(part)
		}
	}
}
