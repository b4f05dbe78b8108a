package audit

import (
	"math"

	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/geo"
)

// Offsets are what a site adds to its bearings (radians, clockwise), ranges (metres) and times (seconds).
type Offsets [3]float64

// The places of the offsets.
const (
	bearing = iota
	distance
	clock
)

// Mast is the place that bearings and ranges are measured from.
type Mast struct{ Lat, Lon float64 }

// Correction is what is done to a site's reports before they are used.
type Correction struct {
	Inflation float64    // the factor on its covariances; 0 for none
	Floor     [2]float64 // variances of position and of speed that are added to an inflated covariance
	Offsets   Offsets
	Unknown   Offsets // the variances of what the offsets leave
	// Mast is its own, or that of the site whose feed it repeats.
	Mast Mast
}

func (c *Correction) registered() bool { return c.Offsets != Offsets{} }

// Apply corrects a predicted report, and returns how far that moved it, east and north.
// The covariance only ever gains, so it stays above the floor that the report itself sets.
func (c *Correction) Apply(p *gaussian.Point, cov *gaussian.Matrix, scale geo.Scale) (shiftM [2]float64) {
	if c.Inflation > 0 {
		cov.Scale(c.Inflation)
		cov.AddRound(c.Floor[0], c.Floor[1])
	}
	if !c.registered() {
		return shiftM
	}
	effects := effectsAt(p, c.Mast, scale)
	added := effects.of(&c.Offsets)
	var shift gaussian.Vector
	shift.AddScaled(-1, &added)
	p.Move(&shift, scale)

	// A report whose clock was off is carried over that time too, at a speed that is not quite known.
	carried := 2 * c.Offsets[clock] * c.Offsets[clock]
	cov[gaussian.EE] += float64(carried * cov[gaussian.UU])
	cov[gaussian.EN] += float64(carried * cov[gaussian.UV])
	cov[gaussian.NN] += float64(carried * cov[gaussian.VV])
	for k := range effects {
		cov.AddOuter(c.Unknown[k], &effects[k])
	}
	return [2]float64{shift[0], shift[1]}
}

// effects is the error that one unit of each offset puts into a predicted report.
type effects [3]gaussian.Vector

func effectsAt(p *gaussian.Point, mast Mast, scale geo.Scale) effects {
	sight := p.From(&gaussian.Point{Lat: mast.Lat, Lon: mast.Lon}, scale)
	east, north := sight[0], sight[1]
	rangeM := max(1, math.Sqrt(float64(east*east)+float64(north*north)))
	return effects{
		bearing:  {north, -east, p.Vn, -p.Ve},
		distance: {east / rangeM, north / rangeM},
		clock:    {-p.Ve, -p.Vn},
	}
}

func (e *effects) of(offsets *Offsets) gaussian.Vector {
	var sum gaussian.Vector
	for k := range e {
		sum.AddScaled(offsets[k], &e[k])
	}
	return sum
}
