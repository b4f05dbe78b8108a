package api

import (
	"math"
	"math/bits"
)

// Fingerprint tells a repeat from a conflict. Whoever knows the secret can work out two reports with one fingerprint.
func (r *Report) Fingerprint(secret uint64) uint64 {
	c, k := &r.Cov, foldKey(secret<<1^golden)
	sum := k.fold(uint64(r.MMSI), r.Existence, 0) + k.fold(bitsOf(r.Lat), r.Lon, 1) + k.fold(bitsOf(r.Ve), r.Vn, 2) +
		k.fold(bitsOf(c[0]), c[1], 3) + k.fold(bitsOf(c[2]), c[3], 4) + k.fold(bitsOf(c[4]), c[5], 5) + k.fold(bitsOf(c[6]), c[7], 6) + k.fold(bitsOf(c[8]), c[9], 7)
	if r.HeadingDeg.Given {
		sum = k.fold(sum, r.HeadingDeg.Value, 13)
	}
	if r.Status.Given {
		sum = k.fold(sum, float64(r.Status.Value), 14)
	}
	if r.SeenMs != 0 {
		sum = k.fold(sum, float64(r.SeenMs), 15)
	}
	if r.FixMs != 0 {
		sum = k.fold(sum, float64(r.FixMs), 16)
	}
	if p := r.Particulars; p != nil && *p != (Particulars{}) {
		sum = p.foldInto(sum, k)
	}
	return k.fold(sum, 0, 12)
}

func (p *Particulars) foldInto(sum uint64, k foldKey) uint64 {
	for _, text := range [...]string{p.Name, p.CallSign, p.Destination} {
		for at := 0; at < len(text); at += 6 { // which a float64 holds exactly
			var number int64
			for i := at; i < min(at+6, len(text)); i++ {
				number = number<<8 | int64(text[i])
			}
			sum = k.fold(sum, float64(number), 10)
		}
		sum = k.fold(sum, float64(len(text)), 8)
	}
	for _, x := range [...]float64{
		float64(p.ShipType), float64(p.LengthM), float64(p.BeamM), float64(p.IMO), p.ToBowM, p.ToSternM, p.ToPortM, p.ToStarboardM, p.DraughtM,
	} {
		sum = k.fold(sum, x, 9)
	}
	return sum
}

const golden = 0x9e3779b97f4a7c15

// foldKey is odd, so that no two lanes have the same multiple of it.
type foldKey uint64

// fold mixes two values by the two halves of their product. Pairs in different lanes mix differently,
// and need not wait for each other. The factors are added too, since one that is 0 or all ones would hide the other.
func (k foldKey) fold(a uint64, b float64, lane uint64) uint64 {
	x, y := a^(2*lane+1)*uint64(k), bitsOf(b)^(2*lane+2)*uint64(k)
	high, low := bits.Mul64(x, y)
	return (high ^ low) + bits.RotateLeft64(x, 23) + bits.RotateLeft64(y, 41)
}

// bitsOf takes −0 and 0 for the same value.
func bitsOf(x float64) uint64 { return math.Float64bits(x + 0) }
