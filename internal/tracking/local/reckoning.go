package local

import (
	"math"

	"coastpic/internal/coast"
	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/geo"
	"coastpic/internal/tracking/scan"
)

// A radar's tracker that loses a turning craft carries its track straight on, for half a minute at worst, as sure as ever
// that it exists. Its ellipse grows as if nothing had happened, though the turn is why the echoes stopped.

// isReckonedTo reports whether a report is only the local track's last one carried on: the same velocity, and a wider ellipse.
// Few sites say when they last measured a track, and this tells without.
func (t *Track) isReckonedTo(r *scan.Reading, gapMs int64, site *coast.Site) bool {
	before := t.Report
	changeMps, growth := r.ChangeMps(before), (r.Cov[gaussian.EE]+r.Cov[gaussian.NN])/(before.Cov[gaussian.EE]+before.Cov[gaussian.NN])
	if changeMps <= scan.RoundingMps {
		return growth > 1 && !isNextLookAfter(r, before) && (!onlyRecedes(r, before, growth, gapMs, site) || t.hasLostItsNoise(r, gapMs))
	}
	// A radar in a loop takes its own reckoning back from the others, which stirs the velocity a little. But the ellipse goes on growing,
	// as no measured one does; or it narrows with next to no correction, though an echo corrects a track by about as much as it sharpens it.
	const stirred, plainGrowth, uncorrected = 0.1, 1.05, 0.001
	variance := r.Cov[gaussian.UU] + r.Cov[gaussian.VV]
	sharpening, change2 := before.Cov[gaussian.UU]+before.Cov[gaussian.VV]-variance, changeMps*changeMps
	grows := growth > plainGrowth && sharpening < 0 && change2 < stirred*variance
	return r.MMSI == 0 && (grows || change2 < uncorrected*sharpening)
}

// isNextLookAfter reports whether a site that predicts its tracks between looks says that it has looked again, and the covariance bears
// that out: a prediction only ever ties position more closely to velocity. The ellipse may still grow, by the range of a whole turn.
func isNextLookAfter(r *scan.Reading, before *scan.Reading) bool {
	return before.SeenMs != 0 && (r.SeenMs == 0 || r.SeenMs > before.SeenMs) && r.GrowthM2() < before.GrowthM2()
}

// onlyRecedes reports whether an echo's ellipse has grown just as it does when a steady ship leaves a radar that rounds its speed
// and course. Reckoning widens it faster, or ties its position more closely to its velocity.
func onlyRecedes(r *scan.Reading, before *scan.Reading, growth float64, gapMs int64, site *coast.Site) bool {
	const mostPerS, rounding = 0.02, 1e-4
	const power = 2.5 // a variance grows as the square of the range, and this leaves some room
	perS := min(mostPerS, power*math.Sqrt(r.Speed2())/rangeM(r, site))
	if site.Moving { // the range grows though the target lies still
		perS = mostPerS
	}
	return r.MMSI == 0 && growth-1 < perS*float64(gapMs)/1000 && r.Correlation() < before.Correlation()+rounding
}

// rangeM returns how far a report is from a site, or the least range at which a sensor's errors still grow with that.
func rangeM(r *scan.Reading, site *coast.Site) float64 {
	const nearestM = 1000
	if site.Moving {
		return nearestM
	}
	scale := geo.ScaleAt(r.Lat)
	sight := gaussian.Vector{E: geo.WrapLon(r.Lon-site.Lon) * scale.EastM, N: (r.Lat - site.Lat) * scale.NorthM}
	return max(nearestM, math.Sqrt(sight.LengthM2()))
}

// mayBeMeasured reports whether a report that looks reckoned may rest on a new echo all the same: its ellipse has grown by less than
// a prediction or a longer range would make it, and it does not lie exactly on the line. Rounding can fake every other sign of reckoning, but
// neither of these. A prediction grows ever more slowly, so a track that has long coasted needs a plainer sign.
func (t *Track) mayBeMeasured(r *scan.Reading, seconds float64, step [2]float64, site *coast.Site) bool {
	const power = 5 // a camera's variance grows as the fourth power of the range, and this leaves some room
	before := t.Report
	grownM2 := r.ClaimedM2() - before.ClaimedM2()
	if !(grownM2 > 0) || before.GrowthM2() > 0 && grownM2 >= seconds*before.GrowthM2() { // if it states a covariance of position with velocity
		return false
	}
	_, sigmaMps := r.Sigmas()
	mostM2 := power * seconds * before.ClaimedM2() * (math.Sqrt(r.Speed2()) + sigmaMps) / rangeM(r, site)
	onTheLine := !r.LiesAt(before) && gaussian.Vector{E: step[0], N: step[1]}.LengthM2() <= fineRoundingM*fineRoundingM+wayErrorM2(r, seconds)
	return grownM2 < mostM2 && !onTheLine && t.CoastedMs() <= scan.CoastMs
}

// noteSigns takes in the signs of an echo in a report: a new velocity, or a jolt off the line through its last two places by more
// than their rounding. If every look has shown one, a report with none is no look. It reports whether a jolt alone proves a filter's echo.
func (t *Track) noteSigns(r *scan.Reading, timeMs int64, site *coast.Site) bool {
	const roundedM = 3 // what five decimals can make, in whatever plane they were counted
	seconds := float64(timeMs-t.TimeMs) / 1000
	step := stepFrom(r, t.Report, seconds)
	jolted := t.Claims.joltOf(step, seconds).LengthM2() > roundedM*roundedM+wayErrorM2(r, seconds)
	steered, sharpened := r.ChangeMps(t.Report) > scan.RoundingMps, r.ClaimedM2() < t.Report.ClaimedM2()
	telling := jolted || steered
	switch {
	case !telling && sharpened, telling && !sharpened && t.UpdatedMs < t.TimeMs: // this look, or the last, showed neither
		t.tellingLooks = 0
	case telling:
		t.tellingLooks = min(t.tellingLooks+1, alwaysTelling)
	}
	if !telling && t.tellingLooks == alwaysTelling || !t.mayBeMeasured(r, seconds, step, site) {
		return false
	}
	t.perhapsMeasuredMs = timeMs
	return jolted && !steered && r.MMSI == 0 && r.GrowthM2() > 0
}

const alwaysTelling = 15

// hasLostItsNoise reports whether a local track that echoes used to move about now lies just where its velocity takes it.
func (t *Track) hasLostItsNoise(r *scan.Reading, gapMs int64) bool {
	seconds := float64(gapMs) / 1000
	step := stepFrom(r, t.Report, seconds)
	return t.Idleness.Corrections >= noisyFrom-1 && gaussian.Vector{E: step[0], N: step[1]}.LengthM2() <= reckoningM2(r, t.Report, seconds)
}

// reckoningM2 returns the squared step that a track can make though it is only carried on, by rounding and by wayErrorM2.
func reckoningM2(r *scan.Reading, from *scan.Reading, seconds float64) float64 {
	return min(roundingM2(from), roundingM2(r)) + wayErrorM2(r, seconds)
}

// wayErrorM2 returns the squared step that another model of the Earth can make of some seconds' way.
func wayErrorM2(r *scan.Reading, seconds float64) float64 {
	const ofWay = 0.01 * 0.01
	return float64(ofWay * r.Speed2() * seconds * seconds)
}

// isSharpenedFrom reports whether a filter has taken in an echo since an earlier report. A deaf loop's correction may be less than rounding.
func isSharpenedFrom(r *scan.Reading, before *scan.Reading) bool {
	const plainly = 0.99
	return isFilteredFrom(r, before, plainly)
}

// isFilteredFrom reports whether a filter has changed a report's velocity at all, and claims under some share of the earlier variance.
func isFilteredFrom(r *scan.Reading, before *scan.Reading, share float64) bool {
	return r.GrowthM2() > 0 && r.ChangeMps(before) > 0 && r.ClaimedM2() < share*before.ClaimedM2()
}

// updatedAfter returns the local track's UpdatedMs once it has taken a report. One echo after a long gap may be clutter,
// so it makes up for only part of the gap.
func (t *Track) updatedAfter(report *scan.Reading, timeMs int64, isDeaf, reckoned bool) int64 {
	const usualGapMs, steady = 5000, 1.01
	switch {
	case t.Report == nil, isDeaf && isFilteredFrom(report, t.Report, steady): // no echo moves a deaf site's tracks
		return timeMs
	case reckoned:
		return t.UpdatedMs
	case report.MMSI != 0: // a fix is never clutter
		return timeMs
	}
	return timeMs - max(0, t.TimeMs-t.MeasuredMs()-usualGapMs)*4/5
}

// MeasuredMs is when the local track's vessel was last measured, as far as can be told.
func (t *Track) MeasuredMs() int64 { return min(t.SeenMs(), t.UpdatedMs) }

// CoastedMs is for how long a local track's site had plainly gone without news that was due, at its last report. Only that counts against
// its vessel's existence. To seem reckoned only widens it. A track with an MMSI may be a broadcast, whatever kind of site sends it.
// One that is labelled as hearsay is one.
func (t *Track) CoastedMs() int32 {
	newsMs := min(t.SeenMs(), max(t.UpdatedMs, t.perhapsMeasuredMs))
	if t.Report.Sender() != 0 || t.Report.ViaAIS {
		newsMs += PatienceMs(t.Report.BroadcastGapMs())
	}
	return max(0, scan.Span(newsMs, t.TimeMs))
}

// UnseenTurn returns the variances of position and of speed that a turn may have added since the local track was last measured.
// Fast craft are small, and turn hardest.
func (t *Track) UnseenTurn(timeMs int64, broadcast bool) (positionM2, speed2 float64) {
	const fastMps, fastTurn, widestTurn = 20, 0.2, 1.5 // turns are in radians, and radians a second
	const lagMs = 1000                                 // by which a radar's tracker follows such a turn
	speed2 = t.Report.Speed2()
	// A turn goes unseen on a slow link as it does between two looks. And a fix is as old whether or not its receiver has reckoned it on.
	reportedMs := max(min(timeMs, t.TimeMs), timeMs-scan.SecondMs)
	if broadcast {
		reportedMs = timeMs
	}
	fastness, unmeasuredMs := min(1, speed2/(fastMps*fastMps)), float64(max(0, reportedMs-t.MeasuredMs()))
	if broadcast { // a ship's transponder sends more often in a turn, so its silence is news
		fastness *= fastness * fastness
	} else {
		unmeasuredMs += float64(lagMs * fastness * fastness)
	}
	seconds := unmeasuredMs / 1000
	turn := min(widestTurn, fastTurn*fastness*seconds)
	speed2 *= turn * turn
	seconds = float64(seconds/2) + float64(timeMs-reportedMs)/1000 // for which the error of speed has lasted, on the whole
	return speed2 * seconds * seconds, speed2
}

// carriedOn returns the variances of position and of speed that any turn may have added to an overconfident site's track since its
// velocity last changed. A loop hands an abandoned track round with no wider an ellipse, so nothing else gives that away.
func (t *Track) carriedOn(timeMs int64) (positionM2, speed2 float64) {
	const turnPerS, longestMs = 0.3, 60_000 // in radians
	seconds := float64(min(max(0, timeMs-t.TimeMs)+int64(t.Slip.steadyMs), longestMs)) / 1000
	turn := min(1, turnPerS*seconds)
	speed2 = float64(t.Report.Speed2() * turn * turn)
	return float64(speed2 * seconds * seconds), speed2
}

// WidenForTurnBetweenFixes adds a hard turn to an old fix. A ship's transponder would have sent again within seconds. A boat's does not,
// and a message may be lost, so a long silence is no news. A receiver that reckons the fix on answers for it somewhat longer.
func (t *Track) WidenForTurnBetweenFixes(cov *gaussian.Matrix, timeMs int64) {
	const newsMs, reckonedMs = 8000, 15_000
	blindMs := max(timeMs-t.TimeMs-newsMs, timeMs-t.MeasuredMs()-reckonedMs)
	if blindMs <= 0 || t.Report.IsStill() {
		return
	}
	addTurn(t.Report, cov, float64(blindMs)/1000, float64(timeMs-t.MeasuredMs())/1000)
}

// addTurn adds a turn that may have gone on for some of the seconds since a report's vessel was measured.
func addTurn(r *scan.Reading, cov *gaussian.Matrix, turningS, sinceS float64) {
	const turnPerS, widestTurn = 0.035, 0.8 // in radians: a sigma that reaches a turn of 4 degrees a second
	turn, halfS := min(widestTurn, turnPerS*turningS), sinceS/2
	ve, vn := turn*r.Ve, turn*r.Vn
	heldBack := 0.37 + float64(0.55*turn) // a slight turn mostly moves it sideways
	for _, way := range [...]gaussian.Vector{{E: vn, N: -ve}, {E: heldBack * ve, N: heldBack * vn}} {
		cov.AddOuter(halfS*halfS, &way)
		cov.AddOuter(1, &gaussian.Vector{U: way.E, V: way.N})
	}
}
