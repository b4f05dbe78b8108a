package local

import (
	"cmp"
	"math"

	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/portable"
	"coastpic/internal/tracking/scan"
)

// A tracker that has hung sends old news under new times. Its tracks stand still, or are carried straight on. Relays pass them on
// beside their own sound ones, so each track is judged for itself: it is widened, and left out once it has long stood still.
// One that is carried on stays in the picture, since a ship may really be there.

// Idleness notices a track that is only reckoned on, though its ellipse does not grow. A ship that holds its course does not
// do that, since each echo's noise moves its track. But a track that has never been noisy gives nothing to go by.
type Idleness struct {
	Corrections int32 // that it has shown, up to noisyFrom
	forMs       int32 // since the last
}

const noisyFrom = 5

// note takes in a report, which has moved by some step beyond its velocity, after an earlier step at some rate. The last proof of noise is a step that
// takes back the one before: a filter that settles, and a scripted track that is moved aside, keep one direction.
func (i *Idleness) note(from, to *scan.Reading, stepM [2]float64, lastMps [2]float32, gapMs int32) {
	const ofClaim = 0.1 * 0.1
	const plainly = 4 // so that rounding which may pass for idleness is no noise
	seconds := float64(gapMs) / 1000
	slackM2 := reckoningM2(to, from, seconds) + float64(ofClaim*min(100, to.ClaimedM2()))
	backM2 := -seconds * (float64(stepM[0]*float64(lastMps[0])) + float64(stepM[1]*float64(lastMps[1])))
	switch moved := (gaussian.Vector{E: stepM[0], N: stepM[1]}).LengthM2() > slackM2; {
	case backM2 > plainly*slackM2, moved && isFreshFixAfter(to, from, lastMps):
		i.Corrections, i.forMs = min(i.Corrections+1, noisyFrom), 0
	case moved:
		i.Corrections, i.forMs = max(i.Corrections, min(i.Corrections+1, noisyFrom-1)), 0
	case to.ChangeMps(from) > scan.RoundingMps || to.IsStill():
		i.forMs = 0
	case i.Corrections == noisyFrom && to.ClaimedM2() <= 1.001*from.ClaimedM2():
		i.forMs = min(i.forMs+gapMs, math.MaxInt32/2)
	}
}

// isFreshFixAfter reports whether a broadcast replaces one that its receiver had reckoned on, last at some rate beyond its velocity.
// Its steps are then too far apart for one to take back another.
func isFreshFixAfter(r *scan.Reading, old *scan.Reading, lastMps [2]float32) bool {
	return r.MMSI != 0 && r.ClaimedM2() < old.ClaimedM2() && gaussian.Length2(lastMps) < roundingM2(old)
}

// Any position may have been rounded by this much.
const fineRoundingM = 0.1

// roundingM2 returns the squared step that the rounding of positions like a report's can make. Five decimals are common, and coarse.
func roundingM2(r *scan.Reading) float64 {
	const coarseM, parts = 1.2, 1e5
	if r.Lat == portable.Rounded(r.Lat, parts) && r.Lon == portable.Rounded(r.Lon, parts) {
		return coarseM * coarseM
	}
	return fineRoundingM * fineRoundingM
}

// Idleness returns that of a site's new local track, which is no better than the rest.
func (m *Motion) Idleness() Idleness {
	if m.IdleMs == 0 {
		return Idleness{}
	}
	return Idleness{noisyFrom, m.IdleMs}
}

// pauseMs is the longest that a sound tracker goes without news of a vessel under way, and yet says nothing of that.
func pauseMs(r *scan.Reading) int32 {
	const lookMs = 6000
	if r.MMSI != 0 {
		return scan.MovingBroadcastMs
	}
	return lookMs
}

func (t *Track) isIdle() bool { return t.Idleness.forMs > pauseMs(t.Report) }

// idleTracks counts those of one scan, and keeps the time of the last to have had news.
type idleTracks struct {
	count   int
	leastMs int32
}

func (i *idleTracks) add(t *Track) {
	if t.isIdle() {
		i.count, i.leastMs = i.count+1, min(cmp.Or(i.leastMs, math.MaxInt32), t.Idleness.forMs)
	}
}

// forMs returns for how long most of so many tracks have been idle.
func (i *idleTracks) forMs(of int) int32 {
	if 2*i.count <= of {
		return 0
	}
	return i.leastMs
}

// WidenForIdling adds the turns that an idle local track may have been carried through. In the end its vessel may be going any way.
// Until then it may be only between two looks or fixes, and is given the age that its ellipse does not show.
func (t *Track) WidenForIdling(cov *gaussian.Matrix) {
	const turnPerS, anyWay = 0.05, 1.5 // in speeds
	seconds := float64(t.Idleness.forMs) / 1000
	if t.isIdle() {
		turn := min(anyWay, turnPerS*seconds)
		speed2 := float64(t.Report.Speed2() * turn * turn)
		cov.AddRound(float64(speed2*seconds*seconds), speed2)
	} else if t.Idleness.forMs > scan.SecondMs {
		_, sigmaMps := t.Report.Sigmas()
		cov.AddRound(float64(seconds*seconds*sigmaMps*sigmaMps), 0)
		addTurn(t.Report, cov, seconds, seconds)
	}
}

// WidenForSticking adds the way that a local track should have gone while it was stuck, at a velocity that was never exact.
// A slow one may well stay in one place, unless its whole site does.
func (t *Track) WidenForSticking(cov *gaussian.Matrix, site *Site) {
	const turning, turnPerS = 0.15, 0.02
	stuckS := float64(t.Slip.StuckMs) / 1000
	switch {
	case site.hasNeverMoved():
		stuckS = max(stuckS, float64(t.Slip.steadyMs)/1000)
	case t.Slip.lostS <= 0 || !t.goesNowhere():
	case t.Slip.swayed: // something still measures its place, so only its speed is false
		cov.AddOuter(1, &gaussian.Vector{U: t.Report.Ve, V: t.Report.Vn})
	default:
		stuckS = t.Slip.allLostS()
	}
	if t.TimeMs <= t.BlendedUntilMs {
		stuckS = max(stuckS, float64(t.BlendedForMs)/1000)
	}
	if stuckS > 0 && (site.Origin.Tracker || t.Slip.HasMoved()) {
		_, sigmaMps := t.Report.Sigmas()
		if t.Slip.StuckMs > 0 && t.Report.IsAtRest() {
			sigmaMps = max(sigmaMps, scan.CreepMps)
		}
		turn := min(1, turnPerS*stuckS)
		way := gaussian.Vector{E: stuckS * t.Report.Ve, N: stuckS * t.Report.Vn}
		cov.AddOuter(1, &way)
		cov.AddRound(float64(turning*way.LengthM2())+float64(stuckS*stuckS*sigmaMps*sigmaMps), float64(turn*turn*t.Report.Speed2()))
	}
}

// HasAlwaysHung reports whether a tracker's vessels under way have stood still since its first scan. With no sign of life anywhere
// on the coast, they are all that the operators have, so they are still shown.
func (s *Site) HasAlwaysHung() bool { return s.hasNeverMoved() && s.Motion.Stuck >= firstLook }

// hasNeverMoved is HasAlwaysHung, from the first sign of it.
func (s *Site) hasNeverMoved() bool {
	return s.Origin.Tracker && !s.Motion.HasMoved && s.Motion.Stuck > 0
}

// TreadsWater reports whether a local track has kept its velocity, and lately made little of that way. A relay moves a stuck
// track on by its age, so the copy need not be in just one place.
func (t *Track) TreadsWater() bool {
	const lostS = 0.3
	backM2PerS := -float64(float64(t.Slip.SumM[0])*t.Report.Ve) - float64(float64(t.Slip.SumM[1])*t.Report.Vn)
	return t.Slip.StuckMs >= scan.SecondMs || t.Slip.steadyMs >= scan.SecondMs && backM2PerS > lostS*t.Report.Speed2()
}

// StaleMs is how long a local track may say nothing new before it is of no use.
const StaleMs = 120_000

// HasGoneStale reports whether a local track has long been under way, and yet has not changed at all.
func (t *Track) HasGoneStale() bool {
	return !t.Report.IsStill() && min(t.Slip.StuckMs, t.Slip.steadyMs) >= StaleMs
}

// goesNowhere reports whether a local track keeps its velocity and makes little of that way, by more than its own errors can explain.
// So does a relay's copy of a hung track. But so does a ship at anchor that states the current's speed, which must be shown.
func (t *Track) goesNowhere() bool {
	const lost, sigmas = 0.6, 6
	lostS := t.Slip.allLostS()
	return 1000*lostS > lost*float64(t.Slip.steadyMs) && lostS*lostS*t.Report.Speed2() > sigmas*sigmas*t.Report.ClaimedM2()
}

// IsStale reports whether a local track's report says nothing about its own time.
func (t *Track) IsStale() bool { return t.TimeMs <= t.StaleUntilMs }

// LiesUnchanged reports whether a local track is at rest, and has had no news for longer than a radar takes to look.
func (t *Track) LiesUnchanged() bool { return t.Report.IsAtRest() && t.Slip.steadyMs > scan.CoastMs }

// MarkAsCopyOf makes a local track as old as a hung one with just its velocity. A sound receiver has the same fix until the next is sent.
// Every vessel at rest may have that velocity, so there it must claim as much too, and is only widened. But an echo's velocity
// has noise, which a site that passes on hung tracks does not repeat by chance.
func (t *Track) MarkAsCopyOf(hung *Track, passesOnHung bool) {
	switch {
	case passesOnHung && t.LiesUnchanged() && t.Report.MMSI == 0 && t.Report.Speed2() > scan.RoundingMps*scan.RoundingMps:
		t.StaleUntilMs = t.TimeMs
	case hung.Report.IsAtRest():
		if t.LiesUnchanged() && math.Abs(t.Report.ClaimedM2()/hung.Report.ClaimedM2()-1) < 0.1 {
			t.Slip.StuckMs = t.Slip.steadyMs
		}
	case t.Report.MMSI == 0 || hung.Slip.StuckMs > pauseMs(hung.Report):
		t.StaleUntilMs = t.TimeMs
	case hung.Report.IsStill(): // too slow to have counted as stuck, or to owe a new fix
		t.Slip.StuckMs = hung.Slip.steadyMs
	default:
		t.Slip.StuckMs = max(t.Slip.StuckMs, hung.Slip.StuckMs)
	}
}
