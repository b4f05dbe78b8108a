package gaussian

import "coastpic/internal/tracking/geo"

// Point is the mean of a state. Lon is measured from a meridian of the caller's choice, far from
// where it wraps, so that longitudes can simply be subtracted.
type Point struct{ Lat, Lon, Ve, Vn float64 }

// From returns p − origin, where degrees have the given length.
func (p *Point) From(origin *Point, scale geo.Scale) Vector {
	return Vector{float64((p.Lon - origin.Lon) * scale.EastM), float64((p.Lat - origin.Lat) * scale.NorthM), p.Ve - origin.Ve, p.Vn - origin.Vn}
}

// Move adds d to p.
func (p *Point) Move(d *Vector, scale geo.Scale) {
	p.Lon += d[0] / scale.EastM
	p.Lat += d[1] / scale.NorthM
	p.Ve += d[2]
	p.Vn += d[3]
}

// Advance moves p along its course.
func (p *Point) Advance(seconds float64, scale geo.Scale) {
	p.Move(&Vector{p.Ve * seconds, p.Vn * seconds}, scale)
}

// Acceleration is the power spectral density of white acceleration, east and north, in m²/s³.
type Acceleration struct{ EE, EN, NN float64 }

// Predict carries a covariance forward under nearly constant velocity: P ← FPF' + Q, with
// F = [I tI; 0 I] and Q = [t³/3 t²/2; t²/2 t] ⊗ q (Bar-Shalom, Li and Kirubarajan 2001, §6.2.2).
func (m *Matrix) Predict(seconds float64, q Acceleration) {
	t := seconds
	half, third := t*t/2, t*t*t/3
	m[EE] += t*(2*m[EU]+t*m[UU]) + third*q.EE
	m[EN] += t*(m[EV]+m[NU]+t*m[UV]) + third*q.EN
	m[NN] += t*(2*m[NV]+t*m[VV]) + third*q.NN
	m[EU] += t*m[UU] + half*q.EE
	m[EV] += t*m[UV] + half*q.EN
	m[NU] += t*m[UV] + half*q.EN
	m[NV] += t*m[VV] + half*q.NN
	m[UU] += t * q.EE
	m[UV] += t * q.EN
	m[VV] += t * q.NN
}
