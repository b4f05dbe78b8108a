package tracking

import (
	"math"

	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/scene"
)

// No vessel can leap, so a broadcast that does is false either before or after, and no radar is needed to tell. Nothing says which,
// so its ellipse reaches both places: until it leaps back, or radars have long seen the vessel at the new one.

// A broadcast has plainly leapt once its impossible moves add up to this.
const leapM = 100

// leap is the sum of the moves of a broadcast that no honest fix makes.
type leap struct {
	wayM    [2]float32 // east and north
	afterMs int64      // the time of the last fix before the first of them
}

func (l *leap) isPlain() bool { return length2(l.wayM) > leapM*leapM }

func (l *leap) back() gaussian.Vector {
	return gaussian.Vector{E: -float64(l.wayM[0]), N: -float64(l.wayM[1])}
}

// noteLeap adds a step to a broadcast's leap, if that step leaves its slip beyond all bounds.
func (t *strand) noteLeap(to *Reading, step [2]float64, seconds float64) {
	const sigmas = 2
	const usualGapS, weaving = 3, 0.1 // in a longer gap, a vessel may stray by this share of its run
	if to.MMSI == 0 || to.MMSI != t.report.MMSI {
		t.leap = leap{}
		return
	}
	boundM := t.slip.boundM(to) + float64(weaving*max(0, seconds-usualGapS)*math.Sqrt(to.speed2()))
	if !(length2(t.slip.sumM) > sigmas*sigmas*boundM*boundM) {
		return
	}
	if !t.leap.isPlain() {
		t.leap.afterMs = t.measuredMs()
	}
	t.leap.wayM = [2]float32{t.leap.wayM[0] + float32(step[0]), t.leap.wayM[1] + float32(step[1])}
}

// followLeap brings a vessel's leap up to date, and returns the way back to where its broadcast would be without it. The receivers that
// heard the vessel before the leap vote on it. Those that came later know nothing, so they take it up, and can then see it undone.
func (v *vessel) followLeap(g *scene.Group, s *scene.Scene, sites siteList) (back gaussian.Vector, leapt bool) {
	settled := v.sightings > 0 && v.bondMMSI == g.MMSI && v.firmness == mostBond && v.echo == none
	if settled || g.MMSI == 0 || g.MMSI != g.Known {
		v.leap = leap{}
	}
	for source := range s.Voices(g) {
		if t := sites.strandOf(source); settled {
			t.leap = leap{}
		} else if source.Broadcast && t.leap.isPlain() && !v.leap.isPlain() {
			v.leap = t.leap
		}
	}
	if !v.leap.isPlain() {
		return back, false
	}
	votes := 0
	for source := range s.Voices(g) {
		if !source.Broadcast {
			continue
		}
		t := sites.strandOf(source)
		if t.leap == (leap{}) && t.sinceMs > v.leap.afterMs {
			t.leap = v.leap
		}
		if votes--; t.leap.isPlain() {
			v.leap.wayM, votes = t.leap.wayM, votes+2
		}
	}
	if votes < 0 {
		v.leap = leap{}
	}
	back = v.leap.back()
	return back, votes >= 0 && back.LengthM2() < doubtedWithinM*doubtedWithinM
}
