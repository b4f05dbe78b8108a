package local

import (
	"math"

	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/scan"
)

// Leap is the sum of the moves of a broadcast that no honest fix makes.
type Leap struct {
	WayM    [2]float32 // east and north
	AfterMs int64      // the time of the last fix before the first of them
	// FromFirst says that it leapt from its very first fix. That is as likely a stray, and vouches for a place no better than silence would.
	FromFirst bool
}

// HasLapsed reports whether a leap from a first fix has since been outweighed by minutes of fixes that agree with each other.
// Any other leap stands, or a spoofer could wait it out.
func (l *Leap) HasLapsed(nowMs int64) bool {
	const outweighedMs = 300_000
	return l.FromFirst && nowMs-l.AfterMs > outweighedMs
}

// IsPlain reports whether the moves add up to more than LeapM.
func (l *Leap) IsPlain() bool { return gaussian.Length2(l.WayM) > LeapM*LeapM }

// Back returns the way to where the broadcast leapt from.
func (l *Leap) Back() gaussian.Vector {
	return gaussian.Vector{E: -float64(l.WayM[0]), N: -float64(l.WayM[1])}
}

// ReachM returns how far from the end of the way back the vessel may be, since a leap's first steps may have been within bounds.
func (l *Leap) ReachM() float64 {
	const uncounted = 0.25
	return LeapM + float64(uncounted*math.Sqrt(gaussian.Length2(l.WayM)))
}

// IsUndoneBy reports whether a step takes a broadcast back to about where it leapt from.
func (l *Leap) IsUndoneBy(step [2]float64) bool {
	left := Leap{WayM: [2]float32{l.WayM[0] + float32(step[0]), l.WayM[1] + float32(step[1])}}
	return l.IsPlain() && !left.IsPlain() && gaussian.Length2(left.WayM) < gaussian.Length2(l.WayM)/4
}

// LeapM is what a broadcast's impossible moves must add up to for it to have plainly leapt.
const LeapM = 100

// noteLeap adds a step to a broadcast's leap, if that step leaves its slip beyond all bounds.
func (t *Track) noteLeap(to *scan.Reading, step [2]float64, seconds float64) {
	const sigmas = 2
	const usualGapS, weaving = 3, 0.1 // in a longer gap, a vessel may stray by this share of its run
	if to.MMSI == 0 || to.MMSI != t.Report.MMSI {
		t.Leap, t.VisitedM = Leap{}, [2]float32{}
		return
	}
	if t.Leap.IsUndoneBy(step) { // the two steps nearly cancel in the slip, and what is left of them is no fault of the site's
		t.VisitedM = [2]float32{-float32(step[0]), -float32(step[1])}
		t.Leap.WayM, t.Slip.SumM, t.Slip.smoothM = [2]float32{}, [2]float32{}, [2]float32{}
		return
	}
	boundM := t.Slip.boundM(to) + float64(weaving*max(0, seconds-usualGapS)*math.Sqrt(to.Speed2()))
	if !(gaussian.Length2(t.Slip.SumM) > sigmas*sigmas*boundM*boundM) {
		return
	}
	if t.isTurnBetweenFixes(to, step) || t.isSailedBetweenFixes(step, seconds) {
		t.Slip.SumM, t.Slip.smoothM = [2]float32{}, [2]float32{}
		return
	}
	if !t.Leap.IsPlain() {
		t.Leap.AfterMs, t.Leap.FromFirst = t.MeasuredMs(), t.MeasuredMs() <= t.SinceMs
	}
	t.Leap.WayM = [2]float32{t.Leap.WayM[0] + float32(step[0]), t.Leap.WayM[1] + float32(step[1])}
}

// isTurnBetweenFixes reports whether a step only corrects an old fix that its receiver has reckoned on through a turn.
func (t *Track) isTurnBetweenFixes(to *scan.Reading, step [2]float64) bool {
	reckonedS := float64(min(t.TimeMs-t.MeasuredMs(), 2*scan.MovingBroadcastMs)) / 1000
	turn := gaussian.Vector{E: to.Ve - t.Report.Ve, N: to.Vn - t.Report.Vn}
	return gaussian.Vector{E: step[0], N: step[1]}.LengthM2() < reckonedS*reckonedS*turn.LengthM2()
}

// isSailedBetweenFixes reports whether a vessel could have idled a step's way since its last fix. A transponder whose status says
// moored sends every three minutes, even once its ship has cast off.
func (t *Track) isSailedBetweenFixes(step [2]float64, seconds float64) bool {
	reachM := IdlingMps * (seconds + float64(t.TimeMs-t.MeasuredMs()-2*scan.MovingBroadcastMs)/1000)
	return reachM > 0 && gaussian.Vector{E: step[0], N: step[1]}.LengthM2() < reachM*reachM
}

// LeapFrom gives a new local track the leap that it has made from the last one with its label: one too far, or too unlike, to be continued.
func (t *Track) LeapFrom(former Track) {
	former.CarryOver()
	former.Own()
	former.slipTo(t.Report, t.TimeMs)
	t.Leap, t.VisitedM = former.Leap, former.VisitedM
}
