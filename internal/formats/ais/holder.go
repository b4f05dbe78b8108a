package ais

import (
	"math"

	"coastpic/api"
	"coastpic/internal/formats/fix"
)

// holder is one transponder's newest position.
type holder struct {
	position position
	sentMs   int64
	// drift is the sigma of its speed, in m/s, if it is resting, and otherwise 0. A resting vessel lies still and
	// sends every three minutes. It would send sooner if it left, so its silence says that it has not.
	drift float64
}

// follow takes the next position. How far a resting vessel went since the last tells a berth from an anchor's swing.
func (h *holder) follow(p position, sentMs int64) {
	const sameMessageMs, restingGapMs = 2000, 150_000
	const leastDrift, unknownDrift = 0.04, 0.2
	gapMs, wasStill := sentMs-h.sentMs, h.sentMs != 0 && h.position.still()
	switch {
	case !p.still():
		h.drift = 0
	case wasStill && gapMs < sameMessageMs: // a second receiver has passed it on
	case wasStill && gapMs >= restingGapMs:
		h.drift = leastDrift + h.distanceM(&p)*1000/float64(gapMs)
	case h.sentMs == 0 && p.sendsSeldom(): // no gap is known yet
		h.drift = unknownDrift
	default:
		h.drift = 0
	}
	h.position, h.sentMs = p, sentMs
}

func (h *holder) couldReach(p *position, sentMs int64) bool {
	const fastest, slackM = 40, 2000 // m/s; the slack covers half a minute of doubt about the time
	return h.distanceM(p) < slackM+fastest*math.Abs(float64(sentMs-h.sentMs))/1000
}

func (h *holder) distanceM(to *position) float64 {
	return math.Hypot(fix.Offset(&api.State{Lat: h.position.lat, Lon: h.position.lon}, &api.State{Lat: to.lat, Lon: to.lon}))
}
