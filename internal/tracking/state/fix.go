package state

import (
	"math"

	"coastpic/internal/tracking/codec"
	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/geo"
	"coastpic/internal/tracking/portable"
)

// Fix is a vessel's consensus at the time of its newest report.
type Fix struct {
	TimeMs           int64
	Lat, Lon, Ve, Vn float64
	// The variances are along each axis.
	VarianceM2, SpeedVariance float64
}

func (f *Fix) code(c *codec.Codec) {
	codec.Integers(c, &f.TimeMs)
	c.Floats(&f.Lat, &f.Lon, &f.Ve, &f.Vn, &f.VarianceM2, &f.SpeedVariance)
}

// Speed returns the fix's speed, in metres a second.
func (f *Fix) Speed() float64 { return math.Sqrt(float64(f.Ve*f.Ve) + float64(f.Vn*f.Vn)) }

// WayTo returns the way to a later fix from where the vessel was after it had held its course for some time.
func (f *Fix) WayTo(then *Fix, seconds float64) gaussian.Vector {
	scale := geo.ScaleAt(f.Lat)
	return gaussian.Vector{
		E: float64(geo.WrapLon(then.Lon-f.Lon)*scale.EastM) - float64(f.Ve*seconds), U: then.Ve - f.Ve,
		N: float64((then.Lat-f.Lat)*scale.NorthM) - float64(f.Vn*seconds), V: then.Vn - f.Vn,
	}
}

// OddsByMotion returns how much likelier a later fix is of the vessel than of a newcomer. A vessel under way has a white
// acceleration of one of three strengths, and one that lay still has most likely stayed.
func (f *Fix) OddsByMotion(then *Fix, seconds float64) float64 {
	const (
		hullM2, swingM2PerS, leastSpeed2, stillSpeed2 = 10 * 10, 1, 0.01, 0.05
		leastSpeed, changeS, mostStay                 = 0.5, 120, 0.9
		newcomersPerM2, newcomerSpeed2, leastNewcomer = 1e-6, 6 * 6, 1e-12
	)
	noiseM2 := hullM2 + float64((f.VarianceM2+then.VarianceM2)/2) // about half of the sites' errors last, and so cancel
	before, after := f.SpeedVariance+leastSpeed2, then.SpeedVariance+leastSpeed2
	sailed, speed, underWay := f.WayTo(then, seconds), f.Speed(), 0.0
	for _, c := range conducts {
		change := c.change * (leastSpeed + speed)
		change2 := change * change * seconds / changeS
		position, both := noiseM2+float64((before+change2/3)*seconds*seconds), (before+float64(change2/2))*seconds
		underWay += float64(c.share * density(sailed, position, both, before+after+change2))
	}
	stayed, stay := f.WayTo(then, 0), float64(mostStay*portable.Exp(-speed*speed/(2*(before+stillSpeed2))))
	stayed.U, stayed.V = then.Ve, then.Vn
	own := float64((1-stay)*underWay) + float64(stay*density(stayed, noiseM2+float64(swingM2PerS*seconds), 0, after+stillSpeed2))

	atSpeed := func(variance float64) float64 {
		return portable.Exp(-then.Speed()*then.Speed()/(2*variance)) / (2 * math.Pi * variance)
	}
	newcomer := float64(newcomersPerM2 / 2 * (atSpeed(after+stillSpeed2) + atSpeed(after+newcomerSpeed2))) // half of them lie still
	return own / (newcomer + leastNewcomer)
}

// Vessels hold their courses, alter them, or turn about. Each change is that of the velocity in two minutes, as a share of the speed.
var conducts = [...]struct{ share, change float64 }{{0.45, 0.05}, {0.35, 0.25}, {0.2, 1}}

// density is that of a Gaussian whose two axes are alike, with some variances of position and velocity, and a covariance of both.
func density(d gaussian.Vector, position, both, velocity float64) float64 {
	determinant := float64(position*velocity) - float64(both*both)
	along, speed2 := float64(d.E*d.U)+float64(d.N*d.V), float64(d.U*d.U)+float64(d.V*d.V)
	distance := float64(velocity*d.LengthM2()) - float64(2*both*along) + float64(position*speed2)
	return portable.Exp(-distance/(2*determinant)) / (4 * math.Pi * math.Pi * determinant)
}
