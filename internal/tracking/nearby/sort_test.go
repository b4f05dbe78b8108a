package nearby

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/geo"
)

func TestCountingGivesTheOrderThatComparingDoes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var x Index
	for _, spread := range []float64{0, 1e-9, 0.01, 3, 90} {
		for _, count := range []int{0, 1, 31, 32, 5000} {
			x.Reset()
			for k := range int32(count) {
				p := gaussian.Point{Lat: spread * (random.Float64() - 0.5), Lon: 4 * spread * (random.Float64() - 0.5)}
				if k%3 == 0 { // a heap, in which many have one longitude
					p.Lat, p.Lon = 0, float64(random.IntN(4))*1e-12
				}
				x.Add(&p, k)
			}
			if x.Sort(); !slices.Equal(x.entries, slices.SortedStableFunc(slices.Values(x.added), entry.compare)) {
				t.Errorf("%d things within %g degrees are out of order", count, spread)
			}
		}
	}
}

// plainlyWithin is Within, by a pass over everything for each strip.
func plainlyWithin(all []entry, p *gaussian.Point, width, height float64) (items []int32) {
	first, last := stripOf(p.Lat-height), stripOf(p.Lat+height)
	room := max(leastOfStrip, mostFound/int(last-first+1))
	for strip := first; strip <= last; strip++ {
		row := slices.DeleteFunc(slices.Clone(all), func(e entry) bool { return e.strip != strip || e.lon < p.Lon-width })
		if len(row) > room && row[room].lon <= p.Lon+width {
			west := len(slices.DeleteFunc(slices.Clone(row), func(e entry) bool { return e.lon >= p.Lon }))
			row = row[max(0, min(west-room/2, len(row)-room)):][:room]
		}
		for _, e := range row {
			if e.lon <= p.Lon+width && math.Abs(e.lat-p.Lat) <= height {
				items = append(items, e.item)
			}
		}
	}
	return items
}

func TestASearchFindsWhatAPassOverEverythingDoes(t *testing.T) {
	random, scale, total := rand.New(rand.NewPCG(3, 4)), geo.ScaleAt(0), 0
	var x Index
	for _, spread := range []float64{0, 0.003, 0.05, 170} {
		place := func() *gaussian.Point {
			return &gaussian.Point{Lat: spread * (random.Float64() - 0.5), Lon: spread * random.NormFloat64() * random.Float64()}
		}
		for _, count := range []int32{0, 1, 40, 1500} {
			x.Reset()
			x.Add(&gaussian.Point{Lat: math.NaN()}, -1)
			for k := range count {
				x.Add(place(), k)
			}
			x.Sort()
			for k := range 40 {
				p, eastM, northM := place(), furthestM*random.Float64(), furthestM*random.Float64()*random.Float64()
				if k < len(x.added) && k%2 == 0 {
					p.Lat, p.Lon = x.added[k].lat, x.added[k].lon
				}
				got, want := slices.Collect(x.Within(p, scale, eastM, northM)), plainlyWithin(x.entries, p, eastM/scale.EastM, northM/scale.NorthM)
				if total += len(want); !slices.Equal(got, want) {
					t.Fatalf("of %d things within %g degrees, found %v for %v", count, spread, got, want)
				}
			}
			if found := slices.Collect(x.Within(&gaussian.Point{Lat: math.NaN()}, scale, 100, 100)); found != nil {
				t.Errorf("found %v around no place", found)
			}
		}
	}
	if total == 0 {
		t.Error("no search found anything")
	}
}
