package gaussian

import "coastpic/internal/tracking/geo"

// Point is the mean of a state. Lon is measured from a meridian of the caller's choice, far from
// where it wraps, so that longitudes can simply be subtracted.
type Point struct{ Lat, Lon, Ve, Vn float64 }

// Speed2 is the square of p's speed.
func (p *Point) Speed2() float64 { return float64(p.Ve*p.Ve) + float64(p.Vn*p.Vn) }

// From returns p − origin, where degrees have the given length.
func (p *Point) From(origin *Point, scale geo.Scale) Vector {
	return Vector{float64((p.Lon - origin.Lon) * scale.EastM), float64((p.Lat - origin.Lat) * scale.NorthM), p.Ve - origin.Ve, p.Vn - origin.Vn}
}

// Move adds d to p.
func (p *Point) Move(d Vector, scale geo.Scale) {
	p.Lon += d.E / scale.EastM
	p.Lat += d.N / scale.NorthM
	p.Ve += d.U
	p.Vn += d.V
}

// Advance moves p along its course.
func (p *Point) Advance(seconds float64, scale geo.Scale) {
	p.Move(Vector{E: p.Ve * seconds, N: p.Vn * seconds}, scale)
}

// Acceleration is the power spectral density of white acceleration, east and north, in m²/s³.
type Acceleration struct{ EE, EN, NN float64 }

// Predict carries a covariance forward under nearly constant velocity: P ← FPF' + Q, with
// F = [I tI; 0 I] and Q = [t³/3 t²/2; t²/2 t] ⊗ q (Bar-Shalom, Li and Kirubarajan 2001, §6.2.2).
func (m *Matrix) Predict(seconds float64, q Acceleration) {
	t := seconds
	half, third := t*t/2, t*t*t/3
	m[EE] += float64(t*(float64(2*m[EU])+float64(t*m[UU]))) + float64(third*q.EE)
	m[EN] += float64(t*(m[EV]+m[NU]+float64(t*m[UV]))) + float64(third*q.EN)
	m[NN] += float64(t*(float64(2*m[NV])+float64(t*m[VV]))) + float64(third*q.NN)
	m[EU] += float64(t*m[UU]) + float64(half*q.EE)
	m[EV] += float64(t*m[UV]) + float64(half*q.EN)
	m[NU] += float64(t*m[UV]) + float64(half*q.EN)
	m[NV] += float64(t*m[VV]) + float64(half*q.NN)
	m[UU] += float64(t * q.EE)
	m[UV] += float64(t * q.EN)
	m[VV] += float64(t * q.NN)
}
