package world

import (
	"math"

	"coastpic/internal/trial/simulate/chance"
	"coastpic/internal/trial/simulate/plane"
	"coastpic/internal/trial/truth"
)

// riding is the helm of a hull at anchor. It lies to the tide, as its neighbours do, and sheers about.
type riding struct {
	anchor                       plane.Vector
	radiusM                      float64 // from the anchor to the hull's centre
	tide                         float64 // the heading at time 0
	sheer, sheerRate, sheerPhase float64
	heading                      float64
}

func (w *World) dropAnchor(v *Vessel, at plane.Vector, random chance.Stream) {
	v.Strata |= truth.Anchored
	v.helm = &riding{
		anchor: at, radiusM: 15 + 0.9*v.Hull.LengthM,
		tide:  chance.New(w.seed, "tide", 0).Direction().Bearing() + 8*plane.Radian*random.NormFloat64(),
		sheer: random.Between(3, 10) * plane.Radian, sheerRate: 2 * math.Pi / random.Between(400, 900), sheerPhase: random.Between(0, 2*math.Pi),
	}
}

func (r *riding) steer(nowMs int64) (motion plane.Motion, moored, exists bool) {
	const tideRate = 2 * math.Pi / 44_700
	nowS := float64(nowMs) / 1000
	sin, cos := math.Sincos(r.sheerRate*nowS + r.sheerPhase)
	r.heading = r.tide + tideRate*nowS + r.sheer*sin
	astern := plane.Heading(r.heading).Times(-r.radiusM)
	return plane.Motion{Position: r.anchor.Plus(astern), Velocity: astern.Right().Times(tideRate + r.sheer*r.sheerRate*cos)}, true, true
}

func (r *riding) bearing() (radians float64, known bool) { return r.heading, true }

// fillAnchorage anchors some ships, or some yachts, in three rows along the south of the fairway.
func (w *World) fillAnchorage(vessels int, c class, spacingM float64, random chance.Stream) {
	const rows = 3
	lengthM := min(spacingM*float64(vessels)/rows, w.Sea.lengthM)
	west := (w.Sea.lengthM-lengthM)*random.Float64() - w.Sea.lengthM/2
	for i := range vessels {
		at := w.Sea.fairway(west+spacingM*float64(i/rows), 1).Plus(plane.Vector{Y: spacingM*float64(i%rows) - 200})
		own := w.nextStream()
		w.dropAnchor(w.add(nil, c, w.darkShare, own), at.Plus(own.Scatter(spacingM/10)), own)
	}
}
