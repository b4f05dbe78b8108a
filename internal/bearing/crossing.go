package bearing

import (
	"math"

	"coastpic/api"
	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/geo"
)

const (
	// Bearings that are further apart than this are of different calls.
	togetherMs = 10_000
	// The caller may have sailed about this far between two that are not.
	sailedM = 50
	// A line that crosses more than this many says nothing of where its caller is.
	mostCrossings = 8
)

func (l *line) isWith(other *line) bool {
	return l.Site != other.Site && max(l.TimeMs-other.TimeMs, other.TimeMs-l.TimeMs) <= togetherMs
}

// cross returns where two lines meet, if they do so ahead of both sites, within their reach, and squarely enough for an ellipse to hold.
//
// Each is information of rank one, nn′/s², where n is its normal and s its sigma there. Finders may share an error, such as a
// reflection's or a chart's, so this is their covariance intersection, with weights of ½: P = 2 J⁻¹ diag(s²) J⁻ᵀ, where J has the normals.
func cross(a, b *line) (c api.Crossing, found bool) {
	const passes, leastSigmas = 4, 3
	at := gaussian.Point{Lat: a.Lat, Lon: a.Lon}
	var byA, byB gaussian.Vector // the columns of J⁻¹: how far the crossing moves if one line moves a metre to its right
	for range passes {
		normalA, normalB := a.normalAt(&at), b.normalAt(&at)
		sine := float64(normalA.E*normalB.N) - float64(normalA.N*normalB.E)
		if !(square(sine) > square(leastSigmas)*(square(a.sigma)+square(b.sigma))) {
			return c, false
		}
		byA, byB = gaussian.Vector{E: normalB.N / sine, N: -normalB.E / sine}, gaussian.Vector{E: -normalA.N / sine, N: normalA.E / sine}
		_, offA := a.offset(at.Lat, at.Lon)
		_, offB := b.offset(at.Lat, at.Lon)
		step := gaussian.Vector{}.Plus(-offA, byA).Plus(-offB, byB)
		if at.Move(step, geo.ScaleAt(at.Lat)); !(step.LengthM2() < square(2*a.RangeM) && math.Abs(at.Lat) < 90) {
			return c, false
		}
	}
	alongA, offA := a.offset(at.Lat, at.Lon)
	alongB, offB := b.offset(at.Lat, at.Lon)
	if !(min(alongA, alongB) > 0 && alongA <= a.RangeM && alongB <= b.RangeM && square(offA)+square(offB) < 1) {
		return c, false
	}
	// The caller may be further from each site than the crossing is, by two sigmas of the other line, and the wedge is wider there.
	furtherA, furtherB := 2*math.Sqrt(b.acrossM2(alongB)*byB.LengthM2()), 2*math.Sqrt(a.acrossM2(alongA)*byA.LengthM2())
	varianceA := a.acrossM2(alongA) + square(a.sigma*furtherA) + sailedM*sailedM
	varianceB := b.acrossM2(alongB) + square(b.sigma*furtherB) + sailedM*sailedM
	cov := gaussian.Plane{}.Plus(2*varianceA, gaussian.Outer(byA.E, byA.N)).Plus(2*varianceB, gaussian.Outer(byB.E, byB.N))
	const places = 1e7
	c.Lat, c.Lon = math.Round(at.Lat*places)/places, math.Round(geo.WrapLon(at.Lon)*places)/places
	c.Cov = [3]float64{math.Ceil(cov.EE) + 1, math.Round(cov.EN) + 0, math.Ceil(cov.NN) + 1} // so that rounding only widens
	return c, true
}

// normalAt returns the gradient of the way to the line's right.
func (l *line) normalAt(p *gaussian.Point) gaussian.Vector {
	scale := geo.ScaleAt(p.Lat)
	_, here := l.offset(p.Lat, p.Lon)
	_, east := l.offset(p.Lat, p.Lon+1/scale.EastM)
	_, north := l.offset(p.Lat+1/scale.NorthM, p.Lon)
	return gaussian.Vector{E: east - here, N: north - here}
}

// fitsOfBoth returns the tracks that are near two lines, each by the worse of its fits.
func fitsOfBoth(a, b []fit) (both []fit) {
	for len(a) > 0 && len(b) > 0 {
		switch {
		case a[0].id < b[0].id:
			a = a[1:]
		case a[0].id > b[0].id:
			b = b[1:]
		default:
			both, a, b = append(both, fit{a[0].id, max(a[0].sigmas, b[0].sigmas)}), a[1:], b[1:]
		}
	}
	return both
}
