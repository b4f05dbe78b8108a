package tracking

import (
	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/scene"
)

// Process noise covers turns on average, and no hard one. After that an old fix, a slow site's track and a tracker that has lost
// the craft all run straight on, as sure as ever. They would take the weight, or leave and be shown as a second vessel.
// But the vessel's newest measurements show the turn.

// latest is the velocity that a vessel's newest measurements give.
type latest struct {
	ve, vn, variance float64
	fromMs           int64 // it rests on what has been measured since then
}

func (c *latest) speed2() float64 { return gaussian.Vector{E: c.ve, N: c.vn}.LengthM2() }

func latestOf(g *scene.Group, s *scene.Scene, nowMs int64) latest {
	const freshMs = 1500
	newestMs := int32(dormantMs)
	for source := range s.Voices(g) {
		newestMs = min(newestMs, source.SeenAgoMs)
	}
	var east, north, info, worth float64
	for source := range s.Voices(g) {
		if source.SeenAgoMs-newestMs <= freshMs {
			say := 2 * float64(source.Worth) / (source.Cov[gaussian.UU] + source.Cov[gaussian.VV])
			east, north, info, worth = east+float64(say*source.Ve), north+float64(say*source.Vn), info+say, worth+float64(source.Worth)
		}
	}
	if info == 0 {
		return latest{}
	}
	return latest{east / info, north / info, min(1, worth) / info, nowMs - int64(newestMs) - freshMs}
}

// widen adds to a strand's estimate the turn that its vessel has made since the strand last measured it, as the white
// acceleration that would make such a turn. It adds no more than a vessel of its speed can have turned.
func (c *latest) widen(e *estimate, t *strand, timeMs int64) {
	const usualSurprise, hardestTurn, aboutTurn = 5, 0.3, 2 // turns are in speeds, and speeds a second
	const anyWay = 0.4                                      // the turn may not be over
	if t.measuredMs() >= min(c.fromMs, timeMs) {
		return
	}
	east, north, seconds := e.Ve-c.ve, e.Vn-c.vn, float64(timeMs-t.measuredMs())/1000
	surprise := e.cov.Speed().Plus(1, gaussian.Round(c.variance)).Distance(east, north)
	if !(surprise > usualSurprise) {
		return
	}
	change2, turn := float64(east*east)+float64(north*north), min(aboutTurn, hardestTurn*seconds)
	share := (1 - usualSurprise/surprise) * min(1, turn*turn*e.Speed2()/change2)
	var added gaussian.Matrix
	added.Predict(seconds, gaussian.Acceleration(gaussian.Round(anyWay*change2).Plus(1, gaussian.Outer(east, north))))
	e.cov.AddScaled(share/seconds, &added)
}

// widenForWeaving adds to an estimate of some age the turns that a vessel which weaves goes on making. Its newest velocity is then
// far from its mean one, and the white acceleration that would take it so far in the time that the mean spans is added.
func (v *vessel) widenForWeaving(e *estimate, ageMs int64) {
	if ageMs <= 0 {
		return
	}
	if weaving := v.weaving(); weaving.EE > 0 {
		var added gaussian.Matrix
		added.Predict(float64(ageMs)/1000, weaving)
		e.cov.AddScaled(1, &added)
	}
}

// weaving returns that acceleration.
func (v *vessel) weaving() gaussian.Acceleration {
	const noise, spanS = 4, 16
	excess := v.swing().LengthM2() - float64(noise*v.latest.variance)
	if v.precision == 0 || v.latest.variance == 0 || !(excess > 0) {
		return gaussian.Acceleration{}
	}
	return gaussian.Acceleration(gaussian.Round(excess / spanS))
}

// lagInTurns returns how far the radars' trackers may all trail a very fast craft that weaves, since its turns are harder than they allow for.
func (v *vessel) lagInTurns() gaussian.Plane {
	const fastMps, lagS = 20, 10
	if v.precision == 0 || v.latest.variance == 0 {
		return gaussian.Plane{}
	}
	// A tracker cuts the corners, and so understates the speed in a turn.
	fastness := min(1, (v.latest.speed2()+v.swing().LengthM2())/(fastMps*fastMps))
	return gaussian.Round(fastness * fastness * fastness * lagS * lagS * v.swing().LengthM2())
}

// swing is how far a vessel's newest velocity is from its mean one.
func (v *vessel) swing() gaussian.Vector {
	return gaussian.Vector{E: v.latest.ve - v.meanVe, N: v.latest.vn - v.meanVn}
}
