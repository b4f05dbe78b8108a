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
	// An aircraft can turn by 30 degrees, or gain 20 knots, between two messages.
	flyingSpeedSigma, flyingCourseSigmaDegrees = 5, 15
	// Below this the speed and course are mostly the receiver's noise.
	stillSpeed      = 0.5 * nmea.MetresPerSecondPerKnot
	stillSpeedSigma = 0.2
	// The process noise of a vessel that lies still but may leave at any moment, and of one that is resting.
	stillM2PerS3, restingM2PerS3 = 3e-4, 1e-5
)

func (p *position) still() bool { return p.speed < stillSpeed && !p.flies }

// sendsSeldom reports whether the rules let the transponder wait three minutes.
func (p *position) sendsSeldom() bool {
	knots := p.speed / nmea.MetresPerSecondPerKnot
	if p.classB || p.aid {
		return knots <= 2
	}
	return p.berthed() && knots <= 3
}

// fix applies the model to the newest position, which is the antenna's: the cluster allows for the hull.
func (h *holder) fix() fix.Fix {
	p := &h.position
	timeMs, timeSigmaS := p.time(h.sentMs)
	f := fix.Fix{TimeMs: timeMs, SentMs: h.sentMs, HoldMs: min(p.holdMs()+h.stuckMs, longestWithoutFixMs), UnseenMs: max(0, timeMs-h.seenMs)}
	f.Lat, f.Lon, f.Existence, f.Status = p.lat, p.lon, existence, p.status
	if !math.IsNaN(p.heading) {
		f.HeadingDeg = api.Some(p.heading)
	}
	switch {
	case h.sailsByItsWake():
		h.wake.newest().setMotion(&f)
	case p.flies:
		f.SetMotion(p.speed, p.course, flyingSpeedSigma, flyingCourseSigmaDegrees)
	case p.longRange:
		f.SetMotion(p.speed, p.course, longRangeSpeedSigma, courseSigmaDegrees)
	case h.drift > 0:
		f.WanderM2PerS3 = restingM2PerS3
		f.AddVelocityError(0, h.drift, h.drift)
	case p.still():
		f.WanderM2PerS3 = stillM2PerS3
		f.AddVelocityError(0, stillSpeedSigma, stillSpeedSigma)
	default:
		f.SetMotion(p.speed, p.course, speedSigma, courseSigmaDegrees)
	}
	f.AddPositionError(0, p.sigmaM(), p.sigmaM())
	p.stated.Widen(&f)
	f.AddTimeError(timeSigmaS)
	return f
}

func (p *position) sigmaM() float64 {
	switch {
	case p.longRange || !p.measured():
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
	if p.second >= noSecond {
		return sentMs - usualDelayMs, unstatedSigmaS
	}
	statedMs := fix.Nearest(int64(p.second)*1000, 60_000, sentMs)
	delayMs := sentMs - statedMs
	if delayMs >= promptFromMs && delayMs <= promptUntilMs {
		return statedMs, 1
	}
	return sentMs - usualDelayMs, math.Abs(float64(delayMs)) / 1000
}

// holdMs is how long a vessel is reckoned on. Under way a transponder sends every 10 s at the slowest,
// or every 30 s in class B, but messages collide, and networks thin them out. A slow vessel sends
// every three minutes, and the cluster keeps it for two more intervals by itself. A beacon sends once a minute, from among the waves.
func (p *position) holdMs() int64 {
	const slowMs, classBMs, classAMs, flyingMs = 180_000, 90_000, 60_000, 35_000
	switch {
	case p.longRange, p.thinned, p.beacon, p.sendsSeldom(), p.still():
		return slowMs
	case p.flies:
		return flyingMs
	case p.classB:
		return classBMs
	}
	return classAMs
}
