package audit

import (
	"math"

	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/geo"
	"coastpic/internal/tracking/portable"
)

// Distortion is a site's Offsets, followed by two that registration does not know: the share by which it stretches
// its ranges, and the metres by which it moves everything east and north.
type Distortion [6]float64

const (
	stretch = clock + 1 + iota
	eastward
	northward
)

// A distortion is seldom over twice this large.
var usualDistortion = Distortion{bearing: geo.RadiansPerDegree, distance: 200, clock: 4, stretch: 0.015, eastward: 250, northward: 250}

// isPlausible reports whether a sensor could be so far out. A hung tracker's vessels fall ever further behind, as if by its clock.
func (d *Distortion) isPlausible() bool {
	const most = 3
	for k, usual := range usualDistortion {
		if math.Abs(d[k]) > most*usual {
			return false
		}
	}
	return true
}

// isTranslation reports whether it only moves everything alike, which no offsets of bearing and range can mend.
func (d *Distortion) isTranslation() bool { return d[bearing] == 0 && d[eastward] != 0 }

// A shape lists the parts of a distortion that one kind of fault has.
type shape []int

var (
	lateness, translation = shape{clock}, shape{eastward, northward}
	// The last is tried only from where the best of the others has led.
	radarShapes = [...]shape{lateness, {bearing}, {distance}, {stretch}, {bearing, distance}, translation, {bearing, distance, clock, stretch, eastward, northward}}
	// A camera only guesses at ranges, and a receiver measures nothing but the time, though it may convert from the wrong datum.
	cameraShapes, receiverShapes = []shape{lateness, {bearing}, translation}, []shape{lateness, translation}
	// One ship's two ends would pass for twins at any lateness.
	twinShapes = []shape{{bearing}, {distance}, {stretch}, {bearing, distance}}
)

// rarity is the log odds against a shape, beside one of a single part.
func (s shape) rarity() float64 { return float64(len(s) - 1) }

// basis is the error that one unit of each part of a distortion puts into a predicted report.
type basis [len(Distortion{})]gaussian.Vector

func basisAt(p *gaussian.Point, mast Mast, scale geo.Scale) basis {
	e := effectsAt(p, mast, scale)
	return basis{e[bearing], e[distance], e[clock], {E: -e[bearing].N, N: e[bearing].E}, {E: 1}, {N: 1}}
}

func (b *basis) of(d *Distortion) (sum gaussian.Vector) {
	for k := range b {
		sum = sum.Plus(d[k], b[k])
	}
	return sum
}

// regression is a least-squares fit of one shape, in units of the usual distortion, which is also its prior.
type regression struct {
	shape
	a [len(Distortion{})]Distortion
	b Distortion
}

func (r *regression) add(at *basis, offset gaussian.Vector, precision gaussian.Plane, weight float64) {
	for row, i := range r.shape {
		unit := weight * usualDistortion[i]
		x, y := precision.Times(unit*at[i].E, unit*at[i].N)
		r.b[row] += float64(x*offset.E) + float64(y*offset.N)
		for column, j := range r.shape {
			r.a[row][column] += float64(usualDistortion[j] * (float64(x*at[j].E) + float64(y*at[j].N)))
		}
	}
}

// solve returns the fit, and the logarithm of Occam's factor: how unlikely a fault of this shape was to come out just so.
// It eliminates in place, and so uses the regression up.
func (r *regression) solve() (fit Distortion, logOccam float64) {
	n, det := len(r.shape), 1.0
	for k := range n {
		r.a[k][k]++
	}
	for k := range n {
		det *= r.a[k][k]
		for row := range n {
			if row == k {
				continue
			}
			factor := r.a[row][k] / r.a[k][k]
			r.b[row] -= float64(factor * r.b[k])
			for column := range n {
				r.a[row][column] -= float64(factor * r.a[k][column])
			}
		}
	}
	squared := 0.0
	for k, part := range r.shape {
		x := r.b[k] / r.a[k][k]
		fit[part], squared = x*usualDistortion[part], squared+float64(x*x)
	}
	if !(det >= 1 && det+squared < math.MaxFloat64) { // a report's absurd covariance has swamped the arithmetic
		return Distortion{}, 0
	}
	return fit, -(portable.Log(det) + squared) / 2
}
