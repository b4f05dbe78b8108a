package tracking

import (
	"cmp"
	"math"

	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/geo"
	"coastpic/internal/tracking/nearby"
)

// A tracker that has hung sends old news under new times. Its tracks stand still, or are carried straight on. Relays pass them on
// beside their own sound ones, so each track is judged for itself: it is widened at first, and left out once it is stale.

// idleness notices a track that is only reckoned on, though its ellipse does not grow. A ship that holds its course does not
// do that, since each echo's noise moves its track. But a track that has never been noisy gives nothing to go by.
type idleness struct {
	corrections int32 // that it has shown, up to noisyFrom
	forMs       int32 // since the last
}

const noisyFrom = 5

// note takes in a report, which has moved by some step beyond its velocity.
func (i *idleness) note(from, to *Reading, stepM [2]float64, gapMs int32) {
	const roundingM2, ofClaim, ofWay = 0.1 * 0.1, 0.1 * 0.1, 0.01 * 0.01 // the last is for another model of the Earth
	seconds := float64(gapMs) / 1000
	slackM2 := roundingM2 + float64(ofClaim*min(100, to.claimedM2())) + float64(ofWay*to.speed2()*seconds*seconds)
	switch moved := (gaussian.Vector{E: stepM[0], N: stepM[1]}).LengthM2() > slackM2; {
	case moved:
		i.corrections, i.forMs = min(i.corrections+1, noisyFrom), 0
	case to.changeMps(from) > roundingMps || to.isStill():
		i.forMs = 0
	case i.corrections == noisyFrom && to.claimedM2() <= 1.001*from.claimedM2():
		i.forMs = min(i.forMs+gapMs, math.MaxInt32/2)
	}
}

// idleness returns that of a site's new strand, which is no better than the rest.
func (m *motion) idleness() idleness {
	if m.idleMs == 0 {
		return idleness{}
	}
	return idleness{noisyFrom, m.idleMs}
}

// pauseMs is the longest that a sound tracker goes without news of a vessel under way, and yet says nothing of that.
func (r *Reading) pauseMs() int32 {
	const lookMs = 6000
	if r.MMSI != 0 {
		return movingBroadcastMs
	}
	return lookMs
}

func (t *strand) isIdle() bool { return t.idleness.forMs > t.report.pauseMs() }

// idleTracks counts those of one scan, and keeps the time of the last to have had news.
type idleTracks struct {
	count   int
	leastMs int32
}

func (i *idleTracks) add(t *strand) {
	if t.isIdle() {
		i.count, i.leastMs = i.count+1, min(cmp.Or(i.leastMs, math.MaxInt32), t.idleness.forMs)
	}
}

// forMs returns for how long most of so many tracks have been idle.
func (i *idleTracks) forMs(of int) int32 {
	if 2*i.count <= of {
		return 0
	}
	return i.leastMs
}

// widenForIdling adds the turns that an idle strand may have been carried through. In the end its vessel may be going any way.
func (t *strand) widenForIdling(cov *gaussian.Matrix) {
	const turnPerS, anyWay = 0.05, 1.5 // in speeds
	if t.isIdle() {
		seconds := float64(t.idleness.forMs) / 1000
		turn := min(anyWay, turnPerS*seconds)
		speed2 := float64(t.report.speed2() * turn * turn)
		cov.AddRound(float64(speed2*seconds*seconds), speed2)
	}
}

// widenForSticking adds the way that a strand should have gone while it was stuck.
func (t *strand) widenForSticking(cov *gaussian.Matrix) {
	const turning = 0.1
	if stuckS := float64(t.slip.stuckMs) / 1000; stuckS > 0 {
		way := gaussian.Vector{E: stuckS * t.report.Ve, N: stuckS * t.report.Vn}
		cov.AddOuter(1, &way)
		cov.AddRound(float64(turning*way.LengthM2()), 0)
	}
}

// treadsWater reports whether a strand has kept one velocity for some time, and made little of that way. A relay moves a stuck
// track on by its age, so the copy need not be in just one place.
func (t *strand) treadsWater(forMs int32) bool {
	const lost = 0.6
	backM2PerS := -float64(float64(t.slip.sumM[0])*t.report.Ve) - float64(float64(t.slip.sumM[1])*t.report.Vn)
	slippingS := min(slipS, float64(forMs)/2000)
	return t.slip.stuckMs >= forMs || t.slip.steadyMs >= forMs && backM2PerS > lost*slippingS*t.report.speed2()
}

// A strand that has said nothing new for this long is of no use.
const staleMs = 120_000

func (t *strand) hasGoneStale() bool {
	return t.idleness.forMs > staleMs || !t.report.isStill() && t.treadsWater(staleMs)
}

// isStale reports whether a strand's report says nothing about its own time.
func (t *strand) isStale() bool { return t.timeMs <= t.staleUntilMs }

// markCopiesOfHung finds the strands that only repeat those of a hung site. They may be new, and so have no past to show it.
func (l siteList) markCopiesOfHung(now *moment) {
	const reachM, mostTried = 200, 16
	hung, index := l.hungStrands(now)
	for number := 0; number < len(l) && len(hung) > 0; number++ {
		for k := 0; k < len(l[number].strands) && !l[number].motion.frozen; k++ {
			t := &l[number].strands[k]
			if t.isStale() || t.slip.hasMoved() && !t.treadsWater(secondMs) {
				continue
			}
			point, tried := now.pointOf(t.report, 0, 0), 0
			for h := range index.Within(&point, geo.ScaleAt(t.report.Lat), reachM, reachM) {
				if tried++; tried > mostTried {
					break
				}
				t.markIfCopyOf(hung[h])
			}
		}
	}
}

// hungStrands returns the strands of the hung sites that should be moving, and an index of their places.
func (l siteList) hungStrands(now *moment) (hung []*strand, index nearby.Index) {
	const driftMps = 0.5
	for number := range l {
		for k := 0; k < len(l[number].strands) && l[number].motion.frozen; k++ {
			if t := &l[number].strands[k]; t.report.speed2() > driftMps*driftMps {
				point := now.pointOf(t.report, 0, 0)
				index.Add(&point, int32(len(hung)))
				hung = append(hung, t)
			}
		}
	}
	index.Sort()
	return hung, index
}

// markIfCopyOf makes a strand as old as a hung one with just its velocity. A sound receiver has the same fix until the next is sent.
func (t *strand) markIfCopyOf(hung *strand) {
	switch {
	case t.report.changeMps(hung.report) > roundingMps:
	case t.report.MMSI == 0 || hung.slip.stuckMs > hung.report.pauseMs():
		t.staleUntilMs = t.timeMs
	default:
		t.slip.stuckMs = max(t.slip.stuckMs, hung.slip.stuckMs)
	}
}
