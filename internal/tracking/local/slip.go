package local

import (
	"math"

	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/geo"
	"coastpic/internal/tracking/scan"
)

// A vessel moves by the integral of its velocity, however it manoeuvres. What a track moves beyond that is its slip. It is made of
// the track's own errors alone, so the stated sigmas bound it. That check needs no witness and no process noise, and so it holds
// where the audit is blind: in a loop whose members vouch for each other, on a quiet coast, and outside radar cover.

// A slip fades over the first time, and is smoothed over the second, since honest errors may be new with each report.
const slipS, smoothS = 10, 3

// slip is how far a local track has lately moved beyond what its velocities say. Pairs are east and north.
type slip struct {
	SumM, smoothM [2]float32
	// These are the sigmas of its earlier positions, and of the runs between them, summed as the slip is. Both are 0 until it has moved.
	startM, runM float32
	steadyMs     int32   // for how long its velocity has not changed
	StuckMs      int32   // for how long it has been under way and in one place
	lostS        float32 // of the way that it should have made while its velocity was steady
	swayed       bool    // it has since moved across its course, which no change in an old report's age can make it do
}

func (s *slip) allLostS() float64 { return float64(s.lostS) + float64(s.StuckMs)/1000 }

// stepFrom returns how far east and north a report has moved from an earlier one, beyond what their velocities say.
func stepFrom(r *scan.Reading, from *scan.Reading, seconds float64) [2]float64 {
	scale := geo.ScaleAt(r.Lat)
	return [2]float64{
		float64(geo.WrapLon(r.Lon-from.Lon)*scale.EastM) - float64(seconds*(from.Ve+r.Ve)/2),
		float64((r.Lat-from.Lat)*scale.NorthM) - float64(seconds*(from.Vn+r.Vn)/2),
	}
}

// slipTo takes a local track's slip on to its next report.
func (t *Track) slipTo(to *scan.Reading, timeMs int64) {
	const steadyMps = 0.02
	s, from := &t.Slip, t.Report
	if s.steadyMs = scan.Span(t.TimeMs-int64(s.steadyMs), timeMs); to.ChangeMps(from) > steadyMps {
		s.steadyMs, s.lostS, s.swayed = 0, 0, false
	}
	gapMs := scan.Span(t.TimeMs-int64(s.StuckMs), timeMs)
	if s.StuckMs = 0; to.IsStuckAt(from) {
		s.StuckMs = gapMs
		return
	}
	seconds := float64(gapMs) / 1000
	step := stepFrom(to, from, seconds)
	pastS := min(slipS, float64(timeMs-int64(gapMs)-t.SinceMs)/1000) // so that a young local track's first error counts no more than the next
	keep, gain := max(0, pastS)/(max(0, pastS)+seconds), seconds/(smoothS+seconds)
	change := gaussian.Vector{U: to.Ve - from.Ve, V: to.Vn - from.Vn}
	change.E, change.N = step[0]+float64(seconds*change.U/2), step[1]+float64(seconds*change.V/2)
	t.response.note(from, to, change, seconds)
	for k := range step {
		sum := float64(keep*float64(s.SumM[k])) + step[k]
		s.SumM[k], s.smoothM[k] = float32(sum), float32(float64(s.smoothM[k])+float64(gain*(sum-float64(s.smoothM[k]))))
	}
	if s.steadyMs > 0 && !to.IsStill() {
		s.lostS -= float32((float64(step[0]*to.Ve) + float64(step[1]*to.Vn)) / to.Speed2())
		across := float64(step[0]*to.Vn) - float64(step[1]*to.Ve)
		s.swayed = s.swayed || across*across > to.Speed2()*roundingM2(to)
	}
	t.Idleness.note(from, to, step, t.Claims.lastMps, gapMs)
	t.Claims.noteCorrection(from, to, step, seconds, keep)
	t.Claims.noteClaim(to, seconds, timeMs-t.SinceMs)
	t.noteStiffness(to, seconds)
	startM, fromMps := from.Sigmas()
	if s.HasMoved() {
		startM += float64(keep * (float64(s.startM) - startM))
	}
	_, toMps := to.Sigmas()
	turnMps := math.Sqrt(gaussian.Vector{E: to.Ve - from.Ve, N: to.Vn - from.Vn}.LengthM2() / 2) // it may have turned at any time between
	s.startM, s.runM = float32(startM), float32(float64(keep*float64(s.runM))+float64(seconds*(fromMps+toMps+turnMps)/2))
	t.noteLeap(to, step, seconds)
}

func (s *slip) HasMoved() bool { return s.startM > 0 }

// boundM returns the largest sigma that a slip can have under any correlation, if its reports are honest.
func (s *slip) boundM(newest *scan.Reading) float64 {
	sigmaM, _ := newest.Sigmas()
	return sigmaM + float64(s.startM) + float64(s.runM)
}

// way returns the slip, and about the variance that it has if its reports are honest and their errors are new each time.
func (s *slip) way(newest *scan.Reading) (way gaussian.Vector, varianceM2 float64) {
	boundM := s.boundM(newest)
	return gaussian.Vector{E: float64(s.SumM[0]), N: float64(s.SumM[1])}, boundM * boundM / 4
}

// honestM2 returns about the largest variance that a smoothed slip has, if its reports are honest. That is far below the bound.
func (s *slip) honestM2(newest *scan.Reading, filtering float64) float64 {
	// A Kalman filter's slip is the sum of its corrections, whose variance is slipS times the covariance of position and speed. That is
	// at most ρ/8 of the squared bound, where their correlation ρ settles at 1/√2; and smoothing takes some off.
	const ofBound = 1 / math.Sqrt2 / 8 * slipS / (slipS + smoothS)
	// Errors that wander on their own give this much of the variance of position at worst, and of the run's if they last half a minute.
	// A filter's errors of speed do not last, and it gives itself away by stating that they go with those of position.
	const ofPosition, ofRun, filteredFrom = 0.4, 0.7, 0.3
	sigmaM, sigmaMps := newest.Sigmas()
	startM, runM, boundM := float64((sigmaM+float64(s.startM))/2), float64(s.runM), s.boundM(newest)
	correlation := (newest.Cov[gaussian.EU] + newest.Cov[gaussian.NV]) / (2 * sigmaM * sigmaMps)
	unfiltered := 1 - max(filtering, min(1, correlation/filteredFrom))
	return max(ofBound*boundM*boundM, float64(ofPosition*startM*startM)+float64(unfiltered*ofRun*runM*runM))
}

// ratio returns the variance of the slip over the largest honest one.
func (s *slip) ratio(newest *scan.Reading, filtering float64) float64 {
	return gaussian.Length2(s.smoothM) / 2 / s.honestM2(newest, filtering)
}

// Slippage is a site's slips, pooled over its tracks and some seconds. The sharpest count most, since they take the weights.
type Slippage struct {
	weight, ratio, varianceM2 float64 // the last two are weighted sums
	samples                   float64 // as many of equal weight would tell as much
	// FloorM2 is added to the site's covariances. It fades slowly, since a fault that has stopped may begin again.
	FloorM2 float64
	// Distrust is how surely, from 0 to 1, it has been overconfident. It outlasts the floor, since a loop slips only while vessels turn.
	Distrust float64
	// clearS counts the seconds in which it has slipped so much that the operators are told.
	clearS int32
	Scans  int32 // that have been pooled, up to ProvenInScans
}

// ProvenInScans is how long slow errors take to show: a few times slipS.
const ProvenInScans = 4 * slipS

// isCheckable reports whether a local track has just been reported, and its slip can be held against its site.
func (s *Site) isCheckable(t *Track) bool {
	if t.TimeMs < s.NewestMs-scan.SecondMs || !t.Slip.HasMoved() || t.Leap.IsPlain() {
		return false
	}
	stuck, moored := t.Slip.StuckMs > 0 || t.IsStale() && !t.isIdle(), t.Report.IsStill() && t.Report.MMSI != 0
	return !stuck && !moored
}

// CheckSlips brings a site's slippage up to date with the tracks that it has just reported.
func (s *Site) CheckSlips() {
	var now slipsOfScan
	var claimed claimsOfScan
	var idle idleTracks
	var sluggish Sluggishness
	stride, filtering := len(s.Tracks)/EnoughToPool+1, s.Surprise.Filtering()
	for k := range s.Tracks {
		if t := &s.Tracks[k]; s.isCheckable(t) {
			now.add(slipOfTrack(t, filtering))
			claimed.add(t, s.Origin.Scripted)
			if idle.add(t); k%stride == 0 {
				sluggish.addTrack(t)
			}
		}
	}
	s.Sluggishness.add(sluggish)
	if claimed.tracks > 0 {
		s.Motion.IdleMs = idle.forMs(claimed.tracks)
	}
	if claimed.speaksForSite() && now.squares > 0 {
		samples := now.weight * now.weight / now.squares
		s.Slippage.add(Slippage{weight: now.weight, ratio: now.ratio, varianceM2: now.varianceM2, samples: samples}, &claimed)
	}
}

// slipsOfScan has the sums of a slippage for one scan, and that of the squared weights.
type slipsOfScan struct{ weight, ratio, varianceM2, squares float64 }

func (p *slipsOfScan) add(more slipsOfScan) {
	*p = slipsOfScan{p.weight + more.weight, p.ratio + more.ratio, p.varianceM2 + more.varianceM2, p.squares + more.squares}
}

func slipOfTrack(t *Track, filtering float64) slipsOfScan {
	const mostRatio, mostVariance = 30, 10 // in honest slips and in squared bounds, since a track may have changed vessels
	const leastBoundM2 = 16                // so that no one track has all the weight
	boundM := t.Slip.boundM(t.Report)
	boundM2 := float64(boundM * boundM)
	ratio, weight := t.Slip.ratio(t.Report, filtering), 1/max(boundM2, leastBoundM2)
	if !(ratio >= 0 && weight > 0) { // numbers too large for their type
		return slipsOfScan{}
	}
	varianceM2 := min(gaussian.Length2(t.Slip.SumM)/2, mostVariance*boundM2)
	return slipsOfScan{weight, float64(weight * min(ratio, mostRatio)), float64(weight * varianceM2), float64(weight * weight)}
}

// add pools one scan's slips, and sets the floor. That grows by degrees with the excess, so that a false alarm costs little.
func (p *Slippage) add(now Slippage, claimed *claimsOfScan) {
	const pooled, leastKept, manyTracks, settledScans = 200, 0.8, 12, 5
	const clearExcess, fading = 1.3, 0.97
	const forgiving, forgiven = 0.997, 0.1
	const widestM2 = 100 * 100 // as for an inflation, since the floor takes part in association
	keep := max(leastKept, 1-now.samples/pooled)
	p.samples, p.weight = float64(keep*p.samples)+now.samples, float64(keep*p.weight)+now.weight
	p.ratio, p.varianceM2 = float64(keep*p.ratio)+now.ratio, float64(keep*p.varianceM2)+now.varianceM2

	sigmas := 2.0 // that are allowed for chance
	if p.Scans < ProvenInScans {
		sigmas = 1 // a new site gets less benefit of the doubt
	}
	excess := p.ratio / p.weight / (1 + sigmas/math.Sqrt(max(now.samples, p.samples/slipS))) // a track's slips are alike for slipS
	shrunkM2, deafM2 := claimed.shrunk.floorM2(claimed.tracks), claimed.deaf.floorM2(claimed.tracks)
	needed := max(p.neededM2(excess), shrunkM2, deafM2)
	if now.samples >= manyTracks && p.Scans >= settledScans && excess <= clearExcess { // the pool lags a fault's start, so a large scan counts alone if it is far beyond chance
		needed = max(needed, now.neededM2(now.ratio/now.weight/(1+2*sigmas/math.Sqrt(now.samples))))
	}
	if p.Distrust *= forgiving; p.IsSuspect() || shrunkM2 > 0 {
		p.Distrust = 1
	} else if p.Distrust < forgiven {
		p.Distrust = 0
	}
	if p.FloorM2 = max(fading*p.FloorM2, min(needed, widestM2)); p.FloorM2 < 1 {
		p.FloorM2 = 0
	}
	p.clearS, p.Scans = Count(p.clearS, excess > clearExcess || deafM2 > 0, 2*suspectAfterS), min(p.Scans+1, ProvenInScans)
}

// Count counts up while something holds, and down faster when it does not.
func Count(before int32, holds bool, most int32) int32 {
	if holds {
		return min(before+1, most)
	}
	return max(before-3, 0)
}

// neededM2 returns the floor that some slips ask for, given how far they exceed honest ones.
func (p *Slippage) neededM2(excess float64) float64 {
	const fullExcess, margin = 1.5, 6 // an error that changes slowly slips little
	return min(1, (excess-1)/(fullExcess-1)) * margin * p.varianceM2 / p.weight
}

// IsInDoubt reports whether a site that is no filter slips nearly as much as lasting errors of speed would make it. A lag looks the same at first.
// So is one that blends, and follows its echoes more slowly than it states.
func (s *Site) IsInDoubt() bool {
	const nearly, slow = 0.4, 1.5
	return s.Surprise.Filtering() == 0 && s.Slippage.ratio > nearly*s.Slippage.weight || s.Responses.slowness > slow && s.Surprise.blending() > 0.5
}

const suspectAfterS = 5

// IsSuspect reports whether the site has slipped for long enough for the operators to be told.
func (p *Slippage) IsSuspect() bool { return p.clearS >= suspectAfterS }

// SlipsFlagrantly reports whether a filter slips too much for witnesses to clear it. A loop's members can swing so far apart that they seem unrelated.
func (s *Site) SlipsFlagrantly() bool {
	const excess = 2.5
	return s.Slippage.ratio > excess*s.Slippage.weight && s.Surprise.Filtering() > 0.5
}

// SlipFloor is the variance of position that is added to a site's reports for its slips.
type SlipFloor float64

// Widen adds the floor to the covariance of a report of some age.
func (f SlipFloor) Widen(cov *gaussian.Matrix, ageS float64) {
	if f == 0 {
		return
	}
	var floor gaussian.Matrix
	floor.AddRound(float64(f), float64(f)/(scan.SlippedInS*scan.SlippedInS))
	floor.Predict(ageS, gaussian.Acceleration{})
	cov.AddScaled(1, &floor)
}

// WidenForSlipping adds what one floor cannot cover, since a loop is far more wrong about some vessels than about others: the local track's
// own slip, and the turns that it may have been carried through. A floor that is small beside the local track's claim adds little.
func (t *Track) WidenForSlipping(cov *gaussian.Matrix, floor SlipFloor, timeMs int64, scripted bool) {
	const margin = 8
	share := min(1, float64(floor)/t.Report.ClaimedM2())
	var added gaussian.Matrix
	added.AddRound(max(0, t.shrunkM2()-float64(floor)), 0)
	if !scripted {
		added.AddRound(t.carriedOn(timeMs))
	}
	if gaussian.Length2(t.Slip.SumM) < JumpM*JumpM {
		east, north := float64(t.Slip.SumM[0]), float64(t.Slip.SumM[1])
		added.AddOuter(margin, &gaussian.Vector{E: east, N: north})
		added.AddOuter(margin, &gaussian.Vector{U: east / scan.SlippedInS, V: north / scan.SlippedInS})
	}
	cov.AddScaled(share*share, &added)
}

// SlipOf is an audit.Move: that of the last ten seconds or so.
func (s *Site) SlipOf(t *Track) (gaussian.Vector, float64) {
	if s.isCheckable(t) {
		return t.Slip.way(t.Report)
	}
	return gaussian.Vector{}, 0
}

// StepOf is an audit.Move: that of a local track's last report.
func (s *Site) StepOf(t *Track) (gaussian.Vector, float64) {
	if !t.Report.IsStill() && t.TimeMs-t.SinceMs > SettledMs && s.isCheckable(t) {
		return t.lastStep()
	}
	return gaussian.Vector{}, 0
}
