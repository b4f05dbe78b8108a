package local

import (
	"math"

	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/portable"
	"coastpic/internal/tracking/scan"
)

// The slip must allow for errors that last, and so lets a site understate about three times. But each new echo or fix is a sample too.
//   - Of any site, it lies no further from where its track was heading than two independent errors would put it.
//   - Of a Kalman filter, far more can be asked. Its corrections have just the variance by which they bring its covariance down
//     (Bar-Shalom, Li and Kirubarajan 2001, §5.4). It is known by moving a velocity by the stated multiple of what it moves the position.
//
// Either size, over what is expected, is a factor by which the site understates.

// surprise pools a site's corrections.
type surprise struct {
	All, filtered corrections
	// accord sums the cosines between the corrections of position and of velocity. Any filter's go together, whatever covariance it states.
	// So do those of a broadcast in a turn, which is left out.
	accord float64
	// aligned counts the corrections whose velocity goes just the way that the covariance says, by whatever amount.
	aligned float64
	// Factor is by how much the site is taken to understate, or 0. It fades slowly, as a floor does.
	Factor float64
}

// corrections are the summed sizes of some, in their tracks' own covariances.
type corrections struct{ Count, seen, expected float64 }

// PlainUnderstatement is the factor from which operators are told.
const PlainUnderstatement = 2.5

// Add takes in a local track's next report, which lies at d from where it was heading.
func (s *surprise) Add(from, to *scan.Reading, d gaussian.Vector, seconds float64) {
	const axes, unsettled = 2, 6
	if to.ChangeMps(from) <= scan.RoundingMps {
		return
	}
	before, after := gaussian.Matrix(from.Cov), (*gaussian.Matrix)(&to.Cov)
	before.Predict(seconds, from.Livelier(Manoeuvres(from, false)))
	counted := s.All.Count
	s.All.add(before.Position().Plus(1, after.Position()).Distance(d.E, d.N), axes)
	if size := math.Sqrt(d.LengthM2() * (gaussian.Vector{E: d.U, N: d.V}).LengthM2()); size > 0 && size < math.Inf(1) && s.All.Count > counted && to.MMSI == 0 {
		s.accord += (float64(d.E*d.U) + float64(d.N*d.V)) / size
	}
	if s.All.Count > counted && isAligned(d, after) {
		s.aligned++
	}
	precision := after.Position().Inverse()
	if expected := precision.TraceWith(before.Position()) - axes; expected > 0 && expected < unsettled && isKalmans(d, after) {
		s.filtered.add(precision.Quadratic(d.E, d.N), expected)
	}
}

// Manoeuvres is the process noise of a vessel. It can change speed a little whatever it is doing, and a turn pushes it
// sideways in proportion to its speed. A transponder at rest sends again as soon as it gets under way, so its silence is news.
func Manoeuvres(r *scan.Reading, broadcast bool) gaussian.Acceleration {
	const anyWay, atRest, sideways = 0.025, 1e-4, 0.003 // in m²/s³, twice, and in 1/s
	const restSpeed2 = 0.3 * 0.3
	if broadcast && r.Speed2() < restSpeed2 {
		return gaussian.Acceleration{EE: atRest, NN: atRest}
	}
	return gaussian.Acceleration{EE: anyWay + float64(sideways*r.Vn*r.Vn), EN: -sideways * r.Ve * r.Vn, NN: anyWay + float64(sideways*r.Ve*r.Ve)}
}

// isKalmans reports whether a correction of position has brought the one of velocity that a covariance says goes with it.
func isKalmans(d gaussian.Vector, cov *gaussian.Matrix) bool {
	const mismatch = 0.1
	return residualOf(d, cov).LengthM2() < mismatch*gaussian.Vector{E: d.U, N: d.V}.LengthM2()
}

func isAligned(d gaussian.Vector, cov *gaussian.Matrix) bool {
	const radians = 0.03
	residual := residualOf(d, cov)
	return math.Abs(float64(residual.E*d.V)-float64(residual.N*d.U)) < radians*gaussian.Vector{E: d.U, N: d.V}.LengthM2()
}

// blending returns how surely, from 0 to 1, a site's tracks may be made of several. One filter's corrections are aligned, and stay
// so in a copy that is carried on in time. A blend of two tracks moves position and velocity each its own way.
func (s *surprise) blending() float64 { return portable.Ramp(s.aligned/(s.All.Count+1), 0.75, 0.6) }

// residualOf returns, as east and north, what a correction does to the velocity beyond Pᵥₚ Pₚₚ⁻¹ times what it does to the position.
// A Kalman filter of positions leaves none, whatever its vessel does and however cautious it is.
func residualOf(d gaussian.Vector, cov *gaussian.Matrix) gaussian.Vector {
	east, north := cov.Position().Inverse().Times(d.E, d.N)
	return gaussian.Vector{
		E: d.U - float64(cov[gaussian.EU]*east) - float64(cov[gaussian.NU]*north),
		N: d.V - float64(cov[gaussian.EV]*east) - float64(cov[gaussian.NV]*north),
	}
}

// add counts a correction. An echo may be another vessel's, so a large one counts for less, and a wild one not at all. The slip sees those.
func (c *corrections) add(seen, expected float64) {
	const large, wild = 8, 50
	if seen < wild*expected {
		c.Count, c.seen, c.expected = c.Count+1, c.seen+min(seen, float64(large*expected)), c.expected+expected
	}
}

// factor returns by how much the corrections say that their site understates. It grows by degrees, so that a false alarm costs little.
func (c *corrections) factor() float64 {
	const honest, plain, sigmas, margin, fewest = 1.2, 1.5, 2, 1.3, 8
	ratio := c.seen / c.expected
	if share := portable.Ramp(ratio/(1+sigmas/math.Sqrt(c.Count)), honest, plain); share > 0 && c.Count >= fewest {
		return 1 + float64(share*(float64(margin*ratio)-1))
	}
	return 1
}

func (c *corrections) fade(keep float64) {
	c.Count, c.seen, c.expected = float64(keep*c.Count), float64(keep*c.seen), float64(keep*c.expected)
}

// isFilters reports whether the corrections are a Kalman filter's. A few of any site's seem so by chance.
func (s *surprise) isFilters() bool { return 2*s.filtered.Count > s.All.Count }

// Filtering returns how surely, from 0 to 1, a site's tracks are a filter's of any kind.
func (s *surprise) Filtering() float64 {
	const few = 10
	return portable.Ramp(s.accord/(s.All.Count+few), 0.5, 0.75)
}

// IsPlain reports whether the operators are told. A few corrections may be large by chance, and their factor outlasts them.
func (s *surprise) IsPlain() bool {
	const fewest = 50
	return s.All.Count >= fewest && s.measured() >= PlainUnderstatement
}

// measured returns the factor that the pooled corrections show.
func (s *surprise) measured() float64 {
	if !s.isFilters() {
		return s.All.factor()
	}
	return max(s.All.factor(), 1+float64((1-s.blending())*(s.filtered.factor()-1))) // a blend's covariance does not fall by its corrections
}

// Judge sets the factor after a scan, and lets the older corrections fade.
func (s *surprise) Judge() {
	const pooled, longest, fading, least = 300, 0.997, 0.99, 1.05
	if s.Factor = max(s.measured(), 1+float64(fading*(s.Factor-1))); s.Factor < least {
		s.Factor = 0
	}
	keep := min(longest, pooled/max(pooled, s.All.Count))
	s.accord, s.aligned = float64(keep*s.accord), float64(keep*s.aligned)
	s.All.fade(keep)
	s.filtered.fade(keep)
}
