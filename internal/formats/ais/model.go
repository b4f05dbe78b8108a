package ais

import (
	"math"

	"coastpic/api"
	"coastpic/internal/formats/fix"
	"coastpic/internal/formats/nmea"
)

// AIS states no uncertainty beyond one bit, so this model supplies it. docs/site-agent.md explains it.
const (
	existence = 0.99

	accurateSigmaM, ordinarySigmaM = 10, 15
	// A position that was typed in or reckoned, or that came in the short form meant for satellites.
	roughSigmaM = 150

	speedSigma, longRangeSpeedSigma = 0.3, 0.6 // m/s
	courseSigmaDegrees              = 3
	// Below this the speed and course are mostly the receiver's noise.
	stillSpeed      = 0.5 * nmea.MetresPerSecondPerKnot
	stillSpeedSigma = 0.2
)

// fix applies the model to a position that was received at sentMs.
func (p *position) fix(sentMs int64, h *hull) fix.Fix {
	timeMs, timeSigmaS := p.time(sentMs)
	f := fix.Fix{TimeMs: timeMs, SentMs: sentMs, HoldMs: p.holdMs(), Still: p.speed < stillSpeed}
	f.Lat, f.Lon, f.Existence = p.lat, p.lon, existence
	switch {
	case p.longRange:
		f.SetMotion(p.speed, p.course, longRangeSpeedSigma, courseSigmaDegrees)
	case f.Still:
		f.AddVelocityError(0, stillSpeedSigma, stillSpeedSigma)
	default:
		f.SetMotion(p.speed, p.course, speedSigma, courseSigmaDegrees)
	}
	f.AddPositionError(0, p.sigmaM(), p.sigmaM())
	f.AddTimeError(timeSigmaS)
	p.coverHull(&f, h)
	if particulars := h.Particulars; particulars != (api.Particulars{}) {
		f.Particulars = &particulars
	}
	return f
}

func (p *position) sigmaM() float64 {
	switch {
	case p.longRange || p.second > 60:
		return roughSigmaM
	case p.accurate:
		return accurateSigmaM
	}
	return ordinarySigmaM
}

// time decides when a fix was taken. The second that it states is believed if the message came
// promptly after it. Otherwise either the transponder's clock is wrong or the message was held up,
// and nothing tells which: the time of reception is used, with an error that reaches to the other.
func (p *position) time(sentMs int64) (timeMs int64, sigmaS float64) {
	const promptFromMs, promptUntilMs, usualDelayMs, unstatedSigmaS = -1500, 5000, 1000, 5
	if p.second >= 60 {
		return sentMs - usualDelayMs, unstatedSigmaS
	}
	statedMs := fix.Nearest(int64(p.second)*1000, 60_000, sentMs)
	delayMs := sentMs - statedMs
	if delayMs >= promptFromMs && delayMs <= promptUntilMs {
		return statedMs, 1
	}
	return sentMs - usualDelayMs, math.Abs(float64(delayMs)) / 1000
}

// coverHull widens the error to reach the middle of the vessel, which is where a radar sees it.
// On a large ship that is over 100 m from the antenna.
func (p *position) coverHull(f *fix.Fix, h *hull) {
	if math.IsNaN(p.heading) {
		anywhereM := math.Hypot(h.forwardM, h.starboardM) / math.Sqrt2
		f.AddPositionError(0, anywhereM, anywhereM)
		return
	}
	f.AddPositionError(p.heading, h.forwardM, h.starboardM)
}

// holdMs is how long a vessel is reckoned on. Under way a transponder sends every 10 s at the slowest,
// or every 30 s in class B, but messages collide, and networks thin them out. A slow vessel sends
// every three minutes, and the cluster keeps it for two more intervals by itself.
func (p *position) holdMs() int64 {
	const slowMs, classBMs, classAMs = 180_000, 90_000, 60_000
	knots := p.speed / nmea.MetresPerSecondPerKnot
	switch {
	case p.longRange, p.classB && knots <= 2, p.berthed && knots <= 3, p.speed < stillSpeed:
		return slowMs
	case p.classB:
		return classBMs
	}
	return classAMs
}
