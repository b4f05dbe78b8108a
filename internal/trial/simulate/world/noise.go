package world

import (
	"math"

	"coastpic/internal/trial/simulate/chance"
	"coastpic/internal/trial/simulate/plane"
)

// noise is a smooth random field between 0 and 1, with features about 1 apart.
func noise(seed uint64, x, y float64) float64 {
	west, south := math.Floor(x), math.Floor(y)
	corner := func(east, north int64) float64 {
		return chance.Fraction(chance.Mix(chance.Mix(seed, uint64(int64(west)+east)), uint64(int64(south)+north)))
	}
	blend := func(a, b, fraction float64) float64 { return a + (b-a)*ease(fraction) }
	return blend(blend(corner(0, 0), corner(1, 0), x-west), blend(corner(0, 1), corner(1, 1), x-west), y-south)
}

// raggedness is a field between 0 and 1 with detail at every scale, as a shore has.
func raggedness(seed uint64, p plane.Vector) float64 {
	const octaves, widestM, fading = 6, 4500, 0.58
	// Each octave is turned as well as shrunk, to hide the lattice.
	finer := plane.Matrix{XX: 1.6, XY: 1.2, YX: -1.2, YY: 1.6}
	sum, total, weight := 0.0, 0.0, 1.0
	p = p.Times(1.0 / widestM)
	for octave := range uint64(octaves) {
		p = finer.Apply(p)
		sum += weight * noise(chance.Mix(seed, octave), p.X/2, p.Y/2)
		total += weight
		weight *= fading
	}
	level := ease(ease(sum / total))
	return level * level
}

// ease goes from 0 to 1 as its argument does, starting and stopping gently.
func ease(fraction float64) float64 { return fraction * fraction * (3 - 2*fraction) }
