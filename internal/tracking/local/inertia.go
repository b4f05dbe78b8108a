package local

import (
	"math"

	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/portable"
	"coastpic/internal/tracking/scan"
)

// A loop that multiplies grows so sure of itself that it hardly listens to its sensors. An echo moves its track by only the claimed
// variance over the sensor's own. So the track can lag a turn by hundreds of metres, and yet hardly slip. Three things give that away.
//   - Its claims shrink, on vessels that it has long been following. No sensor gets better by itself.
//   - It is smoother than its covariance says. A filter's variance comes down by just the variance of its corrections, and the loop's comes down without any.
//   - It claims less than a metre, and yet does not leap to each echo, as it must to stay that near a vessel.
//
// The same rule then gives the error back: it is the rate of slip times the track's inertia, the time that it takes to follow its sensor.

// claims is what a local track has lately claimed, and how far its corrections bore that out.
type claims struct {
	SharpestM2 float32    // about the least variance of position
	lastMps    [2]float32 // the last correction, over the time that it spanned
	lastS      float32    // that time
	// gain is the variance of a second's corrections, over the claimed one. It is measured on their differences, so that a lag adds nothing.
	gain        float32
	StiffM2     float32 // the most that its stiffness has lately been, since a lag outlasts the claim that made it
	Steering    float32 // nears 1 if its velocity is corrected the way that its place is, as by any filter, and -1 if their errors are apart
	Filtered    bool    // it had a filter's covariance when its velocity last changed
	unchangedMs int32   // for how long nothing at all has been done to its velocity
}

// joltOf returns by how much a step of some seconds differs from one at the last rate.
func (c *claims) joltOf(stepM [2]float64, seconds float64) gaussian.Vector {
	return gaussian.Vector{E: stepM[0] - float64(seconds*float64(c.lastMps[0])), N: stepM[1] - float64(seconds*float64(c.lastMps[1]))}
}

// noteCorrection takes in what a report has moved beyond its velocity in some seconds. The earlier ones keep some share of the gain.
func (c *claims) noteCorrection(from, to *scan.Reading, stepM [2]float64, seconds, keep float64) {
	const roundingM2, mostGain = 0.05 * 0.05, 8
	change := c.joltOf(stepM, seconds)
	gain := min(mostGain, (float64(change.LengthM2()/4)-roundingM2)/to.ClaimedM2()/seconds)
	if !(gain > 0) {
		gain = 0
	}
	if c.unchangedMs = int32(min(reckonedMs, float64(c.unchangedMs)+float64(1000*seconds))); to.ChangeMps(from) > scan.RoundingMps || isSharpenedFrom(to, from) {
		c.unchangedMs, c.Filtered = 0, to.Filtering() > 0
	}
	if to.ChangeMps(from) > scan.RoundingMps {
		const looks = 20
		approach(&c.Steering, float64(2*cosine(gaussian.Vector{E: stepM[0], N: stepM[1]}, gaussian.Vector{E: to.Ve - from.Ve, N: to.Vn - from.Vn}))-1, 1.0/looks)
	}
	c.gain = float32(gain + float64(keep*(float64(c.gain)-gain)))
	c.lastMps, c.lastS = [2]float32{float32(stepM[0] / seconds), float32(stepM[1] / seconds)}, float32(seconds)
}

// lastStep returns a local track's last correction, and about the largest variance that its others have had.
func (t *Track) lastStep() (way gaussian.Vector, varianceM2 float64) {
	const lookS, leastM2 = 2, 4 // a tracker may save up its corrections between looks
	c := &t.Claims
	seconds := float64(c.lastS)
	way = gaussian.Vector{E: seconds * float64(c.lastMps[0]), N: seconds * float64(c.lastMps[1])}
	return way, leastM2 + float64(lookS*max(t.Report.GrowthM2()/2, float64(c.gain)*t.Report.ClaimedM2()/2))
}

// noteClaim lets the sharpest claim follow a report's. It falls at once while a tracker may still be settling, and after that only slowly.
// A filter that expects no manoeuvre never settles: its variance falls with the number of its echoes. A loop's falls far faster.
func (c *claims) noteClaim(to *scan.Reading, seconds float64, ageMs int64) {
	const settlesMs, risesInS, fallsInS = 20_000, 100, 200
	beforeM2, nowM2 := float64(c.SharpestM2), to.ClaimedM2()
	if beforeM2 > 0 {
		nowM2 = min(nowM2, beforeM2*(1+seconds/risesInS))
	}
	if averaging := nowM2*(1+1500*seconds/float64(ageMs)) >= beforeM2; ageMs > settlesMs && !averaging {
		nowM2 = max(nowM2, beforeM2/(1+seconds/fallsInS))
	}
	c.SharpestM2 = float32(min(nowM2, math.MaxFloat32))
}

// shrunkM2 returns by how much a local track's claim has fallen below its sharpest, if that is more than an honest one's usually does.
func (t *Track) shrunkM2() float64 {
	const honestly = 1.5
	if claimedM2 := t.Report.ClaimedM2(); honestly*claimedM2 < float64(t.Claims.SharpestM2) {
		return float64(t.Claims.SharpestM2) - claimedM2
	}
	return 0
}

// inertiaS returns by how much a local track would be slower to follow a sensor of some sigma than one that claims another sigma.
func (t *Track) inertiaS(sensorM, honestM float64) float64 {
	const mostS = 1e6
	if claimedM2 := t.Report.ClaimedM2(); claimedM2 < honestM*honestM {
		return min(mostS, float64(sensorM*sensorM*(1/claimedM2-1/(honestM*honestM))))
	}
	return 0
}

// An ordinary radar's echo, a poor one's, and a satellite fix have these sigmas. Claims that are no sharper than a fix are never doubted for that.
const (
	ordinaryM = 25
	poorM     = 40
	FixM      = 3.9
)

const reckonedMs = 5000

// isUncorrected reports whether a local track's velocity has not changed at all for that long, or since it began.
func (t *Track) isUncorrected() bool {
	return int64(t.Claims.unchangedMs) >= min(reckonedMs, (t.TimeMs-t.SinceMs)/2)
}

// probation is the time in which a site is too new for its slips to have shown. A loop may have been at work long before.
type probation struct {
	scans float64 // that it has served
	sharp bool    // a good part of its tracks claim more than a satellite fix, where an honest radar does so only near its mast
}

const probationScans = 24

// Note takes in a scan. One that leaves the site in doubt counts for little.
func (p *probation) Note(tracks []Track, inDoubt bool) {
	const part, little = 4, 0.2
	if p.scans >= probationScans {
		return
	}
	sharp := 0
	for k := range tracks {
		if tracks[k].Report.ClaimedM2() < FixM*FixM {
			sharp++
		}
	}
	if p.sharp = part*sharp >= len(tracks); p.sharp && inDoubt {
		p.scans += little
	} else {
		p.scans++
	}
}

// ProbationOf returns how far, from 0 to 1, a local track is on probation. One report of one or two vessels is no sign of a loop.
func (s *Site) ProbationOf(t *Track) float64 {
	const several = 3
	if !s.Probation.sharp || t.isUncorrected() && (t.Slip.HasMoved() || len(s.Tracks) < several) {
		return 0
	}
	return portable.Ramp(s.Probation.scans, probationScans, probationScans/2)
}

// deafness returns how surely, from 0 to 1, a local track's corrections are too small for a filter with its covariance.
// One that has none at all is being reckoned on, which is another matter.
func (t *Track) deafness() float64 {
	const usualCorrelation, sharpestM = 0.7, 2.5
	if t.isUncorrected() {
		return 0
	}
	growth := t.Report.GrowthM2()
	if sigmaM, sigmaMps := t.Report.Sigmas(); sigmaM < sharpestM { // so sharp a track is a filter's, whether or not it says so
		growth = max(growth, 2*usualCorrelation*sigmaM*sigmaMps)
	}
	return portable.Ramp(float64(t.Claims.gain)*t.Report.ClaimedM2()/max(0, growth), 0.25, 0.12)
}

// stiffnessM2 returns the variance by which a filter lags an ordinary vessel, if its covariance allows for next to no manoeuvre. A loop
// counts each echo many times over, so its process noise shrinks with the rest. That shows in one report, before any turn has made a slip.
// A steady filter's variances P and V imply a noise of √(V³/2P). Under a far greater noise q it lags by qτ³/√8, where τ² = P/V.
func stiffnessM2(r *scan.Reading) float64 {
	const supple, stiff, ordinary = 0.003, 0.001, 0.025 // in m²/s³
	const longestS = 40
	speed2 := float64((r.Cov[gaussian.UU] + r.Cov[gaussian.VV]) / 2)
	if r.GrowthM2() <= 0 || speed2*speed2*speed2 >= 2*supple*supple*r.ClaimedM2() {
		return 0
	}
	sigmaM, sigmaMps := r.Sigmas()
	share := portable.Ramp(speed2*sigmaMps/sigmaM/math.Sqrt2, supple, stiff)
	followsInS := min(longestS, sigmaM/sigmaMps)
	return share * r.Filtering() * ordinary * followsInS * followsInS * followsInS / (2 * math.Sqrt2)
}

// noteStiffness takes in a report some seconds after the last. One that is only reckoned on is another matter.
func (t *Track) noteStiffness(to *scan.Reading, seconds float64) {
	const fadesInS = 10
	if t.Claims.StiffM2 > 0 {
		if t.Claims.StiffM2 /= float32(1 + float64(seconds/fadesInS)); t.Claims.StiffM2 < 1 {
			t.Claims.StiffM2 = 0
		}
	}
	if stiffM2 := stiffnessM2(to); stiffM2 > 0 && !t.isUncorrected() {
		t.Claims.StiffM2 = max(t.Claims.StiffM2, float32(stiffM2))
	}
}

// Suspicions is what is held against a local track from outside. Its shares are from 0 to 1.
type Suspicions struct {
	Distrust, Probation, Filtering, Multiplying float64 // of its site
	// Echoed means that another site claims about as much of its vessel, as all in a loop do. A cautious tracker is smooth too, but alone.
	Echoed bool
	// HasKin means that another site's track of its vessel has much the same errors, as in a loop. Honest filters err each on its own, however stiff.
	HasKin     bool
	Site       *Traits
	Sources    int // of its vessel
	YoungLagM2 float64
}

// deafInertiaS returns the inertia of a local track that is some share deaf.
func (t *Track) deafInertiaS(deafness float64, held Suspicions) float64 {
	const aloneM = 1.5
	inertiaS := t.inertiaS(ordinaryM, aloneM)
	if held.Echoed {
		inertiaS = max(t.inertiaS(poorM, aloneM), held.Multiplying*t.inertiaS(poorM, FixM))
	}
	return deafness * inertiaS
}

// unseenLagM2 returns the variance of the lag that a local track can have without any slip that shows.
func (t *Track) unseenLagM2(held Suspicions) float64 {
	const wanderM2PerS, unseenMps = 5, 0.008
	if t.Report.ClaimedM2() >= FixM*FixM {
		return 0
	}
	lagM := unseenMps * portable.Ramp(float64(t.Claims.gain), 3, 1) * t.inertiaS(ordinaryM, 1)
	return float64(lagM*lagM) + float64(wanderM2PerS*t.deafInertiaS(max(held.Probation, t.deafness()), held))
}

// OwnLagM2 returns the variance by which a local track may be behind its vessel.
func (t *Track) OwnLagM2(held Suspicions, witnessedLagM2 func() float64) float64 {
	const longestM = 3000
	const swinging = 3 // a loop that has been caught may swing ever wider about its vessel, and hardly drifts at the end of a swing
	lagM2, slowM2, swing := t.sharpLagM2(held), held.YoungLagM2, 1.0
	if caught := held.Site.Caught; held.Echoed || caught > 0.5 { // its members may have swung apart
		shownM2 := max(held.Site.Shaken, held.Filtering, held.Distrust, caught) * held.Site.lagM2(t)
		slowM2, swing = max(slowM2, shownM2, held.Site.faintLagM2(t, held.Sources)), 1+float64(swinging*caught)
	}
	if slowM2 > lagM2 && t.mayRestOnFixes(held) {
		slowM2 = min(slowM2, witnessedLagM2())
	}
	lagM2 = max(lagM2, slowM2) * swing
	if !(lagM2 < longestM*longestM) {
		return longestM * longestM
	}
	return lagM2
}

// mayRestOnFixes reports whether a broadcast would explain a local track's claim. A relay's copy of that is sharp and smooth, name or no name.
// So is a loop's track, but that leaves the broadcast when it lags.
func (t *Track) mayRestOnFixes(held Suspicions) bool {
	const sharpestM2 = 12
	return held.Distrust == 0 && t.Report.ClaimedM2() > sharpestM2
}

// sharpLagM2 returns the variance of the lag of a local track that claims much: the lag that cannot be seen, and the one that its slip shows.
// That counts as far as the local track is deaf; or, if it may be in a loop, as far as it or its site has slipped.
func (t *Track) sharpLagM2(held Suspicions) float64 {
	const plainSlip, honestSlip = 6, 2.5
	if t.Report.ClaimedM2() >= 4*FixM*FixM {
		return 0
	}
	stiffM2 := 0.0
	if held.Echoed && held.HasKin {
		stiffM2 = float64(t.Claims.StiffM2)
	}
	if t.Report.ClaimedM2() >= FixM*FixM && held.Distrust == 0 { // it has no inertia
		return stiffM2
	}
	inertiaS := t.deafInertiaS(t.deafness(), held)
	if held.Echoed && t.Slip.HasMoved() {
		own := t.deafInertiaS(portable.Ramp(t.Slip.ratio(t.Report, 0), honestSlip, plainSlip), held)
		inertiaS = max(inertiaS, own, held.Distrust*t.inertiaS(poorM, 2*FixM))
	}
	slips := inertiaS / max(1, min(slipS, float64(t.TimeMs-t.SinceMs)/2000))
	return t.unseenLagM2(held) + float64(slips*slips*gaussian.Length2(t.Slip.SumM)) + stiffM2
}

// claimsOfScan tallies what the tracks of one scan claim.
type claimsOfScan struct {
	tracks, sharp int
	shrunk, deaf  unearned
}

func (c *claimsOfScan) add(t *Track, scripted bool) {
	const plainLagM2 = 10 * 10
	if c.tracks++; t.Report.ClaimedM2() < FixM*FixM && t.Report.MMSI == 0 && !t.isUncorrected() {
		c.sharp++
	}
	c.shrunk.add(t.shrunkM2())
	if lagM2 := t.unseenLagM2(Suspicions{}); lagM2 > plainLagM2 && !scripted && t.TimeMs-t.SinceMs > slipS*scan.SecondMs {
		c.deaf.add(lagM2)
	}
}

// speaksForSite reports whether there are too many tracks for one odd vessel to explain. Two will do if both claim much.
func (c *claimsOfScan) speaksForSite() bool { return c.tracks >= 3 || c.sharp == 2 }

// unearned counts the tracks that claim what they have not earned. One may have a reason, but most of a site's have none.
type unearned struct{ tracks, precision float64 }

func (u *unearned) add(varianceM2 float64) {
	if varianceM2 > 0 {
		u.tracks, u.precision = u.tracks+1, u.precision+1/varianceM2
	}
}

// floorM2 returns the variance that they lack, if they are most of so many. The least counts most.
func (u *unearned) floorM2(of int) float64 {
	if u.tracks < 2 || 2*u.tracks <= float64(of) {
		return 0
	}
	return u.tracks / u.precision
}
