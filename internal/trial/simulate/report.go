package simulate

import (
	"math"

	"coastpic/api"
	"coastpic/internal/trial/simulate/plane"
	"coastpic/internal/trial/simulate/tracker"
)

// report puts a track on the Earth, rounded as wire formats round unless exact is set.
func report(t *tracker.Track, chart plane.Chart, exact bool) api.Report {
	lat, lon, scale := chart.Place(t.Position)
	velocity, c := t.Velocity.Times(scale), t.Cov.Times(scale*scale)
	existence := t.Existence
	if !exact {
		lat, lon, existence = decimals(lat, 1e7), decimals(lon, 1e7), decimals(existence, 1e3)
		velocity, c = plane.Vector{X: decimals(velocity.X, 1e3), Y: decimals(velocity.Y, 1e3)}, roundCov(c)
	}
	return api.Report{
		State: api.State{Lat: lat, Lon: lon, Ve: velocity.X, Vn: velocity.Y, Cov: [10]float64{
			c.PP.XX, c.PP.XY, c.PV.XX, c.PV.XY, c.PP.YY, c.PV.YX, c.PV.YY, c.VV.XX, c.VV.XY, c.VV.YY,
		}},
		Existence: existence, MMSI: t.MMSI, Particulars: t.Particulars, HeadingDeg: t.HeadingDeg, Status: t.Status,
	}
}

// decimals rounds to a whole number of parts in a power of ten. Adding 0 turns −0 into 0.
func decimals(value, parts float64) float64 { return math.RoundToEven(value*parts)/parts + 0 }

// roundCov keeps four digits. Variances go up and covariances towards zero, as rounding to the
// nearest could narrow a thin ellipse by much. The rare one that is still spoilt goes unrounded.
func roundCov(c plane.Blocks) plane.Blocks {
	up := func(value float64) float64 { parts := fourDigits(value); return math.Ceil(value*parts) / parts }
	in := func(value float64) float64 { parts := fourDigits(value); return math.Trunc(value*parts)/parts + 0 }
	symmetric := func(m plane.Matrix) plane.Matrix {
		xy := in(m.XY)
		return plane.Matrix{XX: up(m.XX), XY: xy, YX: xy, YY: up(m.YY)}
	}
	rounded := plane.Blocks{
		PP: symmetric(c.PP), VV: symmetric(c.VV),
		PV: plane.Matrix{XX: in(c.PV.XX), XY: in(c.PV.XY), YX: in(c.PV.YX), YY: in(c.PV.YY)},
	}
	if !rounded.PositiveDefinite() {
		return c
	}
	return rounded
}

// fourDigits returns the power of ten that leaves a value four digits before the point. It keeps
// whole numbers whole, and nothing below a thousand millionth.
func fourDigits(value float64) float64 {
	parts := 1.0
	for value = math.Abs(value); value*parts < 1000 && parts < 1e9; {
		parts *= 10
	}
	return parts
}
