package plane

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestTheChartGoesThereAndBackAndIsTrueToItsScale(t *testing.T) {
	for _, origin := range [][2]float64{{0, 0}, {50, -1}, {78, 180}, {-45, -125}} {
		chart, p := NewChart(origin[0], origin[1]), Vector{X: 70_000, Y: -40_000}
		lat, lon, scale := chart.Place(p)
		if apartM := chart.Point(lat, lon).Minus(p).Length(); apartM > 0.01 || math.Abs(lon) > 180 {
			t.Errorf("about %v, %v is at %v, %v, which is %.3f m away", origin, p, lat, lon, apartM)
		}
		north, _, _ := chart.Place(p.Plus(Vector{Y: 100}))
		degreeM := 111132.92 - 559.82*math.Cos(2*lat*Radian) + 1.175*math.Cos(4*lat*Radian)
		if trueM := (north - lat) * degreeM; math.Abs(trueM-100*scale) > 0.01 {
			t.Errorf("about %v, 100 m north is truly %.3f m, but the scale is %f", origin, trueM, scale)
		}
	}
}

func TestIntersectingAnEstimateWithItselfLearnsNothing(t *testing.T) {
	e := Estimate{Cov: Blocks{PP: Ellipse(Heading(1), 900, 16), VV: Ellipse(Heading(2), 4, 1)}}
	e.Predict(5, Round(0.1))
	other := e
	other.Position = Vector{X: 10}
	both := Combine(&e, 0.3, &other, 0.7)
	probe := Motion{Vector{1, 2}, Vector{3, -4}}
	if math.Abs(both.Cov.Form(probe)/e.Cov.Form(probe)-1) > 1e-9 || both.Position.Minus(Vector{X: 7}).Length() > 1e-9 {
		t.Errorf("%+v became %+v", e, both)
	}
}

func TestTheGridFindsWhatASearchOfAllPointsFinds(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	anywhere := func() Vector { return Vector{random.NormFloat64(), random.NormFloat64()}.Times(3000) }
	var grid Grid
	for range 20 {
		grid.Reset(10 + 100*random.Float64())
		centre, reach := anywhere(), Vector{4000 * random.Float64(), 4000 * random.Float64()}
		var want []int
		for i := range 500 {
			p := anywhere()
			if grid.Add(p); math.Abs(p.X-centre.X) <= reach.X && math.Abs(p.Y-centre.Y) <= reach.Y {
				want = append(want, i)
			}
		}
		if got := slices.Sorted(grid.Within(centre, reach)); !slices.Equal(got, want) {
			t.Fatalf("found %v, want %v", got, want)
		}
	}
}
