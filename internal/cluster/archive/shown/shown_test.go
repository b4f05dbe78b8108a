package shown

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"coastpic/api"
	"coastpic/internal/trail"
)

// awkwardCov is A·Aᵀ for an A whose rows are of any size and may be nearly parallel. It returns a direction in which that is thin.
func awkwardCov(random *rand.Rand) (cov [10]float64, thin [4]float64) {
	var a [4][4]float64
	for i := range a {
		scale, alike := math.Pow(10, 4*random.Float64()-1.5), math.Pow(10, -4*random.Float64())
		for k := range a[i] {
			a[i][k] = scale * (1 + alike*random.NormFloat64())
		}
		thin[i] = float64(1-i%2*2) / scale
	}
	place := 0
	for i := range a {
		for j := i; j < len(a); j, place = j+1, place+1 {
			for k := range a {
				cov[place] += a[i][k] * a[j][k]
			}
		}
	}
	return cov, thin
}

func variance(cov [10]float64, along [4]float64) (sum float64) {
	for i, axis := range axes {
		sum += cov[axis.place] * along[i] * along[i]
	}
	for _, pair := range pairs {
		sum += 2 * cov[pair.place] * along[pair.a] * along[pair.b]
	}
	return sum
}

func TestAStoredCovarianceIsNeverTheSmaller(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 20_000 {
		cov, thin := awkwardCov(random)
		stored := track{vessel: newVessel(who{})}
		stored.roundUp(&cov)
		if got := stored.public().Cov; variance(got, thin) < variance(cov, thin) {
			t.Fatalf("%v is stored as %v", cov, got)
		}
	}
}

func TestAPictureComesBackRounded(t *testing.T) {
	full := api.Track{
		ID: "B", State: api.State{Lat: -33.12345678, Lon: 179.99999991, Ve: -4.1234, Vn: 0.5, Cov: [10]float64{0: 400, 4: 400, 7: 1, 9: 1}},
		Existence: 0.98765, MMSI: 235000001, HeadingDeg: api.Some(359.999), Status: api.Some(uint8(0)), SeenMs: 1_800_000_000_420,
		Particulars: &api.Particulars{Name: `AU"RORA`, DraughtM: 7.3}, Flags: api.Dark | api.Distress, Was: []string{"X", "Y"}, Sources: []api.Source{{Site: "a"}},
		Extent: [3]float64{300.05, -20.05, 100}, BoundM: 92.1, Witnesses: 2, PartOf: "C", MaybeWas: []string{"V", "W"},
	}
	var rounder Rounder
	written := []*Picture{rounder.Round(Moment{1000, false}, [][]api.Track{{full}, {{ID: "A"}}}), rounder.Round(Moment{1000, true}, nil)}
	written[1].Unheard, written[1].MissedMs = []string{"s2"}, 500
	read := readBack(t, written)
	if !slices.EqualFunc(read, written, (*Picture).Equal) {
		t.Fatal("the file gives other pictures than it was given")
	}
	got, want := read[0].Tracks(func(lat, _ float64) bool { return lat < 0 })[0], full
	want.Lat, want.Lon, want.Ve, want.Existence, want.HeadingDeg, want.Sources = -33.1234568, 179.9999999, -4.123, 0.9877, api.Some(0.0), nil
	want.Extent, want.BoundM = [3]float64{299.9, -20, 99.9}, 93
	if want.Cov = got.Cov; !reflect.DeepEqual(got, want) || got.Cov[0] > 402 || got.Cov[9] > 1.005 {
		t.Errorf("got %+v, want %+v", got, want)
	}
	if len(readBack(t, nil)) != 0 {
		t.Error("a file of no pictures has some")
	}
}

func write(t *testing.T, pictures []*Picture) *bytes.Reader {
	var file bytes.Buffer
	if err := Write(&file, pictures, func() {}); err != nil {
		t.Fatal(err)
	}
	return bytes.NewReader(file.Bytes())
}

func readBack(t *testing.T, pictures []*Picture) []*Picture {
	file := write(t, pictures)
	read, err := Read(file, file.Size(), func() {})
	if err != nil {
		t.Fatal(err)
	}
	return read
}

func TestTheIndexFindsWhatASearchOfEveryRowDoes(t *testing.T) {
	var rounder Rounder
	var pictures []*Picture
	for second := range 60 {
		tracks := make([]api.Track, 1500) // enough for several pages
		for i := range tracks {
			tracks[i] = api.Track{ID: fmt.Sprint(i), MMSI: uint32(1 + (i+second/40)%700), State: api.State{Lat: float64(i*second) / 1e4}}
			if second > 20 && i%3 > 0 {
				tracks[i].Was = []string{fmt.Sprint(i - 1)}
				tracks[i].Identity, tracks[i].PartOf, tracks[i].MaybeWas = api.Own, "SHIP", []string{"LOST"} // by which a scope judges it
			}
		}
		pictures = append(pictures, rounder.Round(Moment{int64(second/2) * 1000, second%2 == 1}, [][]api.Track{tracks}))
	}
	file := write(t, pictures)
	for _, q := range []trail.Question{{MMSI: 1}, {MMSI: 700}, {IDs: []string{"999"}}, {IDs: []string{"14"}}, {IDs: []string{"1", "1499"}}} {
		q.ToMs = math.MaxInt64
		indexed, plain := trail.NewSearch(q), trail.NewSearch(q)
		if err := SearchFile(file, file.Size(), indexed); err != nil {
			t.Fatal(err)
		}
		for _, p := range slices.Backward(pictures) {
			p.Search(plain)
		}
		if got, want := indexed.Sightings(), plain.Sightings(); len(want) == 0 || !reflect.DeepEqual(got, want) {
			t.Errorf("%+v: got %d sightings, want %d", q, len(got), len(want))
		}
	}
}
