package integrity

import (
	"cmp"
	"math"

	"coastpic/internal/coast"
	"coastpic/internal/tracking/gaussian"
)

// offsets are a site's three steady errors. A radar's or a camera's are of bearing (degrees), range (metres) and clock (seconds).
// A receiver measures neither bearing nor range, so its first two are a shift east and north (metres).
type offsets [3]float64

// A site whose entry in the coast file gives no tolerance is taken to be out by no more than these. A wrong datum often shifts a fix by over 100 m.
const defaultBearingDeg, defaultRangeM, defaultPositionM, defaultClockS = 1.5, 250, 150, 5

// toleranceOf returns the variances of a site's offsets while nothing has checked them. A tolerance is three sigmas.
func toleranceOf(site *coast.Site) offsets {
	t := &site.Tolerance
	most := offsets{cmp.Or(t.BearingDeg, defaultBearingDeg), cmp.Or(t.RangeM, defaultRangeM), cmp.Or(t.ClockS, defaultClockS)}
	if site.Kind == coast.AIS {
		most[0] = cmp.Or(t.PositionM, defaultPositionM)
		most[1] = most[0]
	} else if site.Moving { // the same, by as much as a wrong bearing makes at its full range
		most[0] = most[1] + float64(most[0]*math.Pi/180*site.RangeM)
		most[1] = most[0]
	}
	for k, x := range most {
		most[k] = x * x / 9
	}
	return most
}

func (o *offsets) dot(other *offsets) float64 {
	return float64(o[0]*other[0]) + float64(o[1]*other[1]) + float64(o[2]*other[2])
}

func (o *offsets) add(k float64, other *offsets) {
	for i := range o {
		o[i] += float64(k * other[i])
	}
}

// Alignment is what shared vessels have shown of one site's offsets, as the state of an information filter. The zero value knows nothing.
//
// Each site is estimated as if its witnesses were sound. That is the case that a bound must cover: if they are not, this site is.
type Alignment struct {
	Information [3]offsets
	Pull        offsets
	// Paired and Parted are fading counts of its tracks that have a witness, and of those that lie beside one which lacks the site.
	Paired, Parted float64
	// Lately is what the last seconds' comparisons alone say of each offset, over what its tolerance does.
	Lately offsets
}

// hasLapsed reports whether a fault may have begun unseen. That is no random walk: it can take up the whole tolerance at once.
// A buoy beside the mast checks the range, but neither the bearing nor the clock.
func (a *Alignment) hasLapsed(offset int) bool { return a.Lately[offset] < 1 }

// Lately fades from its most to a lapse in about this time.
const mostLately, latelyS = math.E, 10

// Review takes in those counts for one look. Association pairs only tracks that agree, so a site that is far out is compared only where it
// happens to lie on a neighbour, and seems sound. The comparisons therefore count only while few of its tracks are parted from their peers.
func (a *Alignment) Review(paired, parted int) {
	const keep, mostParted = 0.8, 0.5
	a.Paired, a.Parted = float64(keep*a.Paired)+float64(paired), float64(keep*a.Parted)+float64(parted)
	if a.Parted > mostParted*a.Paired {
		a.Information, a.Pull = [3]offsets{}, offsets{}
	}
}

// Age lets a site's offsets drift for some seconds, as a random walk that spans its tolerance in two hours.
func (a *Alignment) Age(seconds float64, site *coast.Site) {
	const driftS = 7200
	tolerance, drift := toleranceOf(site), offsets{}
	drift.add(seconds/driftS, &tolerance)
	a.blur(&drift)
	a.Lately.add(-min(1, seconds/latelyS), &a.Lately)
}

// Hold lets no offset lapse that had not in an earlier alignment. It is for seconds in which something else would show a new fault.
func (a *Alignment) Hold(earlier *Alignment) {
	for k := range a.Lately {
		if !earlier.hasLapsed(k) {
			a.Lately[k] = max(a.Lately[k], 1)
		}
	}
}

// blur adds noise of some variances to the offsets: Y ← (Y⁻¹ + Q)⁻¹, one offset at a time, which holds for a singular Y too.
func (a *Alignment) blur(variances *offsets) {
	for k, variance := range variances {
		column := a.Information[k]
		gain := variance / (1 + float64(variance*column[k]))
		a.Pull.add(-gain*a.Pull[k], &column)
		for i := range column {
			a.Information[i].add(-gain*column[i], &column)
		}
	}
}

// Compare takes in the way from a witness's sighting to the site's own, which counts as some share of an independent sample.
func (a *Alignment) Compare(site *Site, own, witness *Sighting, share float64) {
	east, north := site.effectsOn(own)
	precision := gaussian.Plane{}.Plus(share, own.Cov.Plus(1, witness.Cov).Plus(1, gaussian.Round(1)).Inverse())
	for k := range east {
		e, n := precision.Times(east[k], north[k])
		a.Pull[k] += float64(e*(own.E-witness.E)) + float64(n*(own.N-witness.N))
		a.Information[k].add(e, &east)
		a.Information[k].add(n, &north)
		a.Lately[k] = min(mostLately, a.Lately[k]+float64(site.tolerance[k]*precision.Quadratic(east[k], north[k])))
	}
}

// estimate returns the mean and the covariance of the offsets, from a prior of some variances T: T·y′ and T − T·Y′·T, where ′ is blurred by T.
func (a Alignment) estimate(prior offsets) (mean offsets, cov [3]offsets) {
	a.blur(&prior)
	for i := range prior {
		mean[i], cov[i][i] = prior[i]*a.Pull[i], prior[i]
		for j := range prior {
			cov[i][j] -= float64(prior[i] * a.Information[i][j] * prior[j])
		}
	}
	return mean, cov
}

// effectsOn returns how far one unit of each of a site's offsets moves a sighting.
func (s *Site) effectsOn(seen *Sighting) (east, north offsets) {
	if s.shifts {
		return offsets{1, 0, -seen.Place.Ve}, offsets{0, 1, -seen.Place.Vn}
	}
	const radians = math.Pi / 180
	sight := seen.Place.From(&s.mast, seen.Scale)
	rangeM := max(1, math.Sqrt(sight.LengthM2()))
	return offsets{radians * sight.N, sight.E / rangeM, -seen.Place.Ve}, offsets{-radians * sight.E, sight.N / rangeM, -seen.Place.Vn}
}

// ToleranceAt returns the covariance of what the site's offsets would put into a sighting, if nothing had checked them.
func (s *Site) ToleranceAt(seen *Sighting) (cov gaussian.Plane) {
	east, north := s.effectsOn(seen)
	for k, variance := range s.tolerance {
		cov = cov.Plus(variance, gaussian.Outer(east[k], north[k]))
	}
	return cov
}

// errorOf returns the mean and the covariance of what a site's offsets put into a sighting.
func (s *Site) errorOf(seen *Sighting) (eastM, northM float64, cov gaussian.Plane) {
	east, north := s.effectsOn(seen)
	var byEast, byNorth offsets
	for k := range s.cov {
		byEast[k], byNorth[k] = s.cov[k].dot(&east), s.cov[k].dot(&north)
	}
	return east.dot(&s.mean), north.dot(&s.mean), gaussian.Plane{EE: east.dot(&byEast), EN: east.dot(&byNorth), NN: north.dot(&byNorth)}
}
