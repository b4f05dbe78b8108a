package ais

import (
	"math"
	"slices"

	"coastpic/api"
	"coastpic/internal/formats/fix"
	"coastpic/internal/tracking/gaussian"
)

// AIS states only the second of the minute, so a message that has just come need not hold a new position. This file tells the old ones.

// The values of a message's second that say that its position is not a new fix. 61 is for one that was typed in.
const noSecond, byDeadReckoning, receiverDead = 60, 62, 63

const (
	// A relay may be this late with a message.
	longestLagMs = 600_000
	// A vessel whose positioning has failed is reckoned on for this long, while its transponder is heard. Its sigma is then a kilometre or more.
	longestWithoutFixMs = 600_000
	// A transponder that has had no fix since it was first heard is taken to have had its last this long before.
	unknownAgeMs = 60_000
)

// mark is what stays the same in each copy of a message.
type mark struct {
	lat, lon float64
	second   uint32
	status   uint8
}

type heardMark struct {
	mark
	sentMs int64
}

func (p *position) mark() mark { return mark{p.lat, p.lon, p.second, p.status.Value} }

// measured is false for a position that was typed in or reckoned, or is the last of a dead receiver. An aid states its charted one so.
func (p *position) measured() bool { return p.second <= noSecond || p.aid }

// remember keeps the marks of a vessel under way. One at rest may truly send the same message again.
func (h *holder) remember(p *position, sentMs int64) {
	const mostMarks = longestLagMs / 2000 // no transponder sends more often
	for len(h.marks) >= mostMarks || len(h.marks) > 0 && sentMs-h.marks[0].sentMs > longestLagMs {
		h.marks = h.marks[1:]
	}
	if p.speed >= stillSpeed && p.measured() && !p.longRange {
		h.marks = append(h.marks, heardMark{p.mark(), sentMs})
	}
}

// hasPassed reports whether a position is one of the holder's earlier ones: a copy, or else in its wake and on its course.
func (h *holder) hasPassed(p *position, sentMs int64) bool {
	const leastSpeed, leastAsternM, wakeSpread, sameCourseDegrees = 1, 50, 0.2, 30
	if h.mistimed {
		return false
	}
	own := p.mark()
	if slices.ContainsFunc(h.marks, func(m heardMark) bool { return m.mark == own && sentMs-m.sentMs <= longestLagMs }) {
		return true
	}
	newest := &h.position
	underWay := min(newest.speed, p.speed) >= leastSpeed && math.Abs(math.Remainder(newest.course-p.course, 360)) <= sameCourseDegrees
	if !underWay || p.flies || sentMs-h.sentMs > newest.holdMs() || max(newest.sigmaM(), p.sigmaM()) == roughSigmaM {
		return false
	}
	eastM, northM := fix.Offset(&api.State{Lat: p.lat, Lon: p.lon}, &api.State{Lat: newest.lat, Lon: newest.lon})
	east, north := fix.Toward(newest.course, 1)
	asternM, asideM := eastM*east+northM*north, math.Abs(eastM*north-northM*east)
	return asternM >= leastAsternM && asternM <= newest.speed*longestLagMs/2000 && asideM <= leastAsternM+wakeSpread*asternM
}

// knowsBetter reports whether a message in the short form for satellites says less than the newest fix, reckoned on.
func (h *holder) knowsBetter(p *position, sentMs int64) bool {
	if !p.longRange || h.sentMs == 0 || h.mistimed || CallsForHelp(p.status) && p.status != h.position.status {
		return false
	}
	f := h.fix()
	cov := f.Reckon(sentMs).Cov
	return sentMs-f.TimeMs < f.HoldMs && cov[gaussian.EE]+cov[gaussian.NN] < 2*roughSigmaM*roughSigmaM
}

// isStuckAt reports whether a transponder with no fix repeats its last position, though its vessel may not be there any more.
func (h *holder) isStuckAt(p *position) bool {
	staysPut := p.still() && (p.second != receiverDead || p.berthed()) || math.IsNaN(p.speed) && p.berthed()
	return !p.measured() && !staysPut && !h.mistimed && p.lat == h.position.lat && p.lon == h.position.lon
}

// seenMs is when a measured position was. A relay may have held it up, so its second is then believed however long ago that was.
func (p *position) seenMs(sentMs int64) int64 {
	const minuteMs, aheadMs = 60_000, 5000
	timeMs, _ := p.time(sentMs)
	if p.relayed && p.second < noSecond {
		return min(timeMs, fix.Nearest(int64(p.second)*1000, minuteMs, sentMs+aheadMs-minuteMs/2))
	}
	return timeMs
}
