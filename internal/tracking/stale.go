package tracking

import (
	"cmp"
	"iter"
	"math"

	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/geo"
	"coastpic/internal/tracking/nearby"
)

// A tracker that has hung sends old news under new times. Its tracks stand still, or are carried straight on. Relays pass them on
// beside their own sound ones, so each track is judged for itself: it is widened, and left out once it has long stood still.
// One that is carried on stays in the picture, since a ship may really be there.

// idleness notices a track that is only reckoned on, though its ellipse does not grow. A ship that holds its course does not
// do that, since each echo's noise moves its track. But a track that has never been noisy gives nothing to go by.
type idleness struct {
	corrections int32 // that it has shown, up to noisyFrom
	forMs       int32 // since the last
}

const noisyFrom = 5

// note takes in a report, which has moved by some step beyond its velocity, after an earlier step at some rate. The last proof of noise is a step that
// takes back the one before: a filter that settles, and a scripted track that is moved aside, keep one direction.
func (i *idleness) note(from, to *Reading, stepM [2]float64, lastMps [2]float32, gapMs int32) {
	const ofClaim = 0.1 * 0.1
	const plainly = 4 // so that rounding which may pass for idleness is no noise
	seconds := float64(gapMs) / 1000
	slackM2 := to.reckoningM2(from, seconds) + float64(ofClaim*min(100, to.claimedM2()))
	backM2 := -seconds * (float64(stepM[0]*float64(lastMps[0])) + float64(stepM[1]*float64(lastMps[1])))
	switch moved := (gaussian.Vector{E: stepM[0], N: stepM[1]}).LengthM2() > slackM2; {
	case backM2 > plainly*slackM2, moved && to.isFreshFixAfter(from, lastMps):
		i.corrections, i.forMs = min(i.corrections+1, noisyFrom), 0
	case moved:
		i.corrections, i.forMs = max(i.corrections, min(i.corrections+1, noisyFrom-1)), 0
	case to.changeMps(from) > roundingMps || to.isStill():
		i.forMs = 0
	case i.corrections == noisyFrom && to.claimedM2() <= 1.001*from.claimedM2():
		i.forMs = min(i.forMs+gapMs, math.MaxInt32/2)
	}
}

// isFreshFixAfter reports whether a broadcast replaces one that its receiver had reckoned on, last at some rate beyond its velocity.
// Its steps are then too far apart for one to take back another.
func (r *Reading) isFreshFixAfter(old *Reading, lastMps [2]float32) bool {
	return r.MMSI != 0 && r.claimedM2() < old.claimedM2() && length2(lastMps) < old.roundingM2()
}

// Any position may have been rounded by this much.
const fineRoundingM = 0.1

// roundingM2 returns the squared step that the rounding of positions like a report's can make. Five decimals are common, and coarse.
func (r *Reading) roundingM2() float64 {
	const coarseM, parts = 1.2, 1e5
	if r.Lat == rounded(r.Lat, parts) && r.Lon == rounded(r.Lon, parts) {
		return coarseM * coarseM
	}
	return fineRoundingM * fineRoundingM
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
// Until then it may be only between two looks or fixes, and is given the age that its ellipse does not show.
func (t *strand) widenForIdling(cov *gaussian.Matrix) {
	const turnPerS, anyWay = 0.05, 1.5 // in speeds
	seconds := float64(t.idleness.forMs) / 1000
	if t.isIdle() {
		turn := min(anyWay, turnPerS*seconds)
		speed2 := float64(t.report.speed2() * turn * turn)
		cov.AddRound(float64(speed2*seconds*seconds), speed2)
	} else if t.idleness.forMs > secondMs {
		_, sigmaMps := t.report.sigmas()
		cov.AddRound(float64(seconds*seconds*sigmaMps*sigmaMps), 0)
		t.report.addTurn(cov, seconds, seconds)
	}
}

// widenForSticking adds the way that a strand should have gone while it was stuck, at a velocity that was never exact.
// A slow one may well stay in one place, unless its whole site does.
func (t *strand) widenForSticking(cov *gaussian.Matrix, site *site) {
	const turning, turnPerS = 0.15, 0.02
	stuckS := float64(t.slip.stuckMs) / 1000
	switch {
	case site.hasNeverMoved():
		stuckS = max(stuckS, float64(t.slip.steadyMs)/1000)
	case t.slip.lostS <= 0 || !t.goesNowhere():
	case t.slip.swayed: // something still measures its place, so only its speed is false
		cov.AddOuter(1, &gaussian.Vector{U: t.report.Ve, V: t.report.Vn})
	default:
		stuckS = t.slip.allLostS()
	}
	if t.timeMs <= t.blendedUntilMs {
		stuckS = max(stuckS, float64(t.blendedForMs)/1000)
	}
	if stuckS > 0 && (site.origin.tracker || t.slip.hasMoved()) {
		_, sigmaMps := t.report.sigmas()
		if t.slip.stuckMs > 0 && t.report.isAtRest() {
			sigmaMps = max(sigmaMps, creepMps)
		}
		turn := min(1, turnPerS*stuckS)
		way := gaussian.Vector{E: stuckS * t.report.Ve, N: stuckS * t.report.Vn}
		cov.AddOuter(1, &way)
		cov.AddRound(float64(turning*way.LengthM2())+float64(stuckS*stuckS*sigmaMps*sigmaMps), float64(turn*turn*t.report.speed2()))
	}
}

// hasAlwaysHung reports whether a tracker's vessels under way have stood still since its first scan. With no sign of life anywhere
// on the coast, they are all that the operators have, so they are still shown.
func (s *site) hasAlwaysHung() bool { return s.hasNeverMoved() && s.motion.stuck >= firstLook }

// hasNeverMoved is hasAlwaysHung, from the first sign of it.
func (s *site) hasNeverMoved() bool {
	return s.origin.tracker && !s.motion.hasMoved && s.motion.stuck > 0
}

// treadsWater reports whether a strand has kept its velocity, and lately made little of that way. A relay moves a stuck
// track on by its age, so the copy need not be in just one place.
func (t *strand) treadsWater() bool {
	const lostS = 0.3
	backM2PerS := -float64(float64(t.slip.sumM[0])*t.report.Ve) - float64(float64(t.slip.sumM[1])*t.report.Vn)
	return t.slip.stuckMs >= secondMs || t.slip.steadyMs >= secondMs && backM2PerS > lostS*t.report.speed2()
}

// A strand that has said nothing new for this long is of no use.
const staleMs = 120_000

// hasGoneStale reports whether a strand has long been under way, and yet has not changed at all.
func (t *strand) hasGoneStale() bool {
	return !t.report.isStill() && min(t.slip.stuckMs, t.slip.steadyMs) >= staleMs
}

// goesNowhere reports whether a strand keeps its velocity and makes little of that way, by more than its own errors can explain.
// So does a relay's copy of a hung track. But so does a ship at anchor that states the current's speed, which must be shown.
func (t *strand) goesNowhere() bool {
	const lost, sigmas = 0.6, 6
	lostS := t.slip.allLostS()
	return 1000*lostS > lost*float64(t.slip.steadyMs) && lostS*lostS*t.report.speed2() > sigmas*sigmas*t.report.claimedM2()
}

// isStale reports whether a strand's report says nothing about its own time.
func (t *strand) isStale() bool { return t.timeMs <= t.staleUntilMs }

// markCopiesOfHung finds the strands that only repeat those of a hung site. They may be new, and so have no past to show it.
func (l siteList) markCopiesOfHung(now *moment) {
	hung := l.hungStrands(now)
	for number := range l {
		s, passesOn := &l[number], false
		for k := 0; k < len(s.strands) && len(hung.strands) > 0 && !s.motion.frozen; k++ {
			t := &s.strands[k]
			if !t.isStale() && (!t.slip.hasMoved() || t.treadsWater() || t.liesUnchanged()) {
				if original := hung.originalOf(t, now); original != nil {
					t.stir()
					t.markAsCopyOf(original, s.passesOnHung)
				}
			}
			passesOn = passesOn || t.isStale()
		}
		if s.passesOnHung = passesOn; passesOn {
			s.markBlends(&hung, now)
		}
	}
}

// markBlends finds a relay's strands that may be partly made of a hung one. When a vessel passes the place of that, and moves alike,
// the relay fuses the two. The copy then goes missing, and the vessel's track is held back.
func (s *site) markBlends(hung *hungStrands, now *moment) {
	const reachM, alikeMps = 200, 3
	copied := map[*strand]bool{}
	for k := range s.strands {
		if t := &s.strands[k]; t.isStale() && t.timeMs > s.newestMs-secondMs {
			if original := hung.originalOf(t, now); original != nil {
				copied[original] = true
			}
		}
	}
	for k := range s.strands {
		if t := &s.strands[k]; !t.isStale() {
			for original := range hung.near(t, reachM, now) {
				if !copied[original] && t.report.changeMps(original.report) < alikeMps && t.mayHaveMet(original, now) {
					t.stir()
					t.blendedUntilMs, t.blendedForMs = t.timeMs, max(t.blendedForMs, original.slip.stuckMs)
				}
			}
		}
	}
}

// mayHaveMet reports whether a strand lies where a relay has a hung one, which it moves on by the few seconds that passing it on takes.
func (t *strand) mayHaveMet(hung *strand, now *moment) bool {
	const onS, gate = 4, 16
	own, other := now.pointOf(t.report, 0, 0), now.pointOf(hung.report, 0, onS*secondMs)
	d := own.From(&other, geo.ScaleAt(t.report.Lat))
	spread := (*gaussian.Matrix)(&t.report.Cov).Position().Plus(onS*onS/4, gaussian.Outer(other.Ve, other.Vn))
	return spread.Distance(d.E, d.N) < gate
}

// hungStrands are those of the hung sites, with an index of their places.
type hungStrands struct {
	strands []*strand
	index   nearby.Index
}

// near yields those that lie within some reach of a strand.
func (h *hungStrands) near(t *strand, reachM float64, now *moment) iter.Seq[*strand] {
	return func(yield func(*strand) bool) {
		point := now.pointOf(t.report, 0, 0)
		for at := range h.index.Within(&point, geo.ScaleAt(t.report.Lat), reachM, reachM) {
			if !yield(h.strands[at]) {
				return
			}
		}
	}
}

// originalOf returns the nearest of those whose velocity a strand repeats, or nil. A relay whose bearings are off turns a copy
// about its mast, which keeps the speed, and moves it aside by the turn times its range.
func (h *hungStrands) originalOf(t *strand, now *moment) (nearest *strand) {
	const carriedM, furthestM, rangeM, widestTurn = 200, 1000, 40_000, 0.05 // the last in radians
	point, scale, speedMps, leastM := now.pointOf(t.report, 0, 0), geo.ScaleAt(t.report.Lat), math.Sqrt(t.report.speed2()), math.Inf(1)
	for original := range h.near(t, furthestM, now) {
		if math.Abs(math.Sqrt(original.report.speed2())-speedMps) > roundingMps {
			continue
		}
		other, turn := now.pointOf(original.report, 0, 0), max(0, t.report.changeMps(original.report)-roundingMps)/max(speedMps, roundingMps)
		if apartM := math.Sqrt(other.From(&point, scale).LengthM2()); turn <= widestTurn && apartM < min(leastM, carriedM+float64(turn*rangeM)) {
			nearest, leastM = original, apartM
		}
	}
	return nearest
}

func (l siteList) hungStrands(now *moment) (hung hungStrands) {
	for number := range l {
		for k := 0; k < len(l[number].strands) && l[number].motion.frozen; k++ {
			t := &l[number].strands[k]
			if t.livesOn {
				continue
			}
			point := now.pointOf(t.report, 0, 0)
			hung.index.Add(&point, int32(len(hung.strands)))
			hung.strands = append(hung.strands, t)
		}
	}
	hung.index.Sort()
	return hung
}

// A vessel that is slower than this may be at rest, and one at rest may creep away at about this speed.
const creepMps = 0.5

func (r *Reading) isAtRest() bool { return r.speed2() <= creepMps*creepMps }

// liesUnchanged reports whether a strand is at rest, and has had no news for longer than a radar takes to look.
func (t *strand) liesUnchanged() bool { return t.report.isAtRest() && t.slip.steadyMs > coastMs }

// markAsCopyOf makes a strand as old as a hung one with just its velocity. A sound receiver has the same fix until the next is sent.
// Every vessel at rest may have that velocity, so there it must claim as much too, and is only widened. But an echo's velocity
// has noise, which a site that passes on hung tracks does not repeat by chance.
func (t *strand) markAsCopyOf(hung *strand, passesOnHung bool) {
	switch {
	case passesOnHung && t.liesUnchanged() && t.report.MMSI == 0 && t.report.speed2() > roundingMps*roundingMps:
		t.staleUntilMs = t.timeMs
	case hung.report.isAtRest():
		if t.liesUnchanged() && math.Abs(t.report.claimedM2()/hung.report.claimedM2()-1) < 0.1 {
			t.slip.stuckMs = t.slip.steadyMs
		}
	case t.report.MMSI == 0 || hung.slip.stuckMs > hung.report.pauseMs():
		t.staleUntilMs = t.timeMs
	case hung.report.isStill(): // too slow to have counted as stuck, or to owe a new fix
		t.slip.stuckMs = hung.slip.steadyMs
	default:
		t.slip.stuckMs = max(t.slip.stuckMs, hung.slip.stuckMs)
	}
}
