package local

import "coastpic/internal/tracking/gaussian"

// Creep is how far a slow broadcast's echoes have moved from it. Pairs are east and north.
type Creep struct {
	WayM     [2]float32 // to the nearest of them
	FirstM   [2]float32 // as much of that as was plain when the fix was new, and so is a radar's misalignment
	Plainly  float32    // how surely, from 0 to 1, the rest is more than noise
	Compared bool       // it has had an echo since it was sent
	Passing  bool       // its echoes had then only just come from elsewhere, so they may be a passer-by
}

// Spread returns what puts the far end of the way just inside an ellipse. An echo that has stayed at the fix still fits that better.
func (c *Creep) Spread() gaussian.Plane {
	const misfit = 8
	return gaussian.Plane{}.Plus(float64(c.Plainly)/misfit, gaussian.Outer(float64(c.WayM[0]), float64(c.WayM[1])))
}

// IdlingMps is the most speed that a vessel makes while its transponder sends only every three minutes.
const IdlingMps = 2
