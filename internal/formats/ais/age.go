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
	sentMs, lastMs int64 // when it was first and last heard
	speed, ve, vn  float64
	copied         bool // a copy of it has been passed over
}

func (p *position) mark() mark { return mark{p.lat, p.lon, p.second, p.status.Value} }

// measured is false for a position that was typed in or reckoned, or is the last of a dead receiver. An aid states its charted one so.
func (p *position) measured() bool { return p.second <= noSecond || p.aid }

// isGuess reports whether another system has reckoned a position on, perhaps from our own.
func (p *position) isGuess() bool { return p.relayed && p.second == byDeadReckoning && !p.aid }

// offset is how far east and north of a mark a position lies.
func (m *mark) offset(p *position) (eastM, northM float64) {
	return fix.Offset(&api.State{Lat: m.lat, Lon: m.lon}, &api.State{Lat: p.lat, Lon: p.lon})
}

func (h *holder) remember(p *position, sentMs int64) {
	const mostMarks = longestLagMs / 2000 // no transponder sends more often
	const sameSecondAgainMs = 55_000
	h.marks = slices.DeleteFunc(h.marks[max(0, len(h.marks)+1-mostMarks):], func(m heardMark) bool { return sentMs-m.lastMs > longestLagMs })
	if earlier := h.earlier(p, sentMs); earlier != nil {
		h.copied = h.copied || sentMs-earlier.lastMs < sameSecondAgainMs
		earlier.lastMs = max(earlier.lastMs, sentMs)
	} else if p.measured() && !p.longRange {
		heard := heardMark{mark: p.mark(), sentMs: sentMs, lastMs: sentMs, speed: p.speed}
		heard.ve, heard.vn = fix.Toward(p.course, p.speed)
		h.marks = append(h.marks, heard)
	}
}

// earlier returns the mark of the same message, or nil.
func (h *holder) earlier(p *position, sentMs int64) *heardMark {
	own := p.mark()
	if i := slices.IndexFunc(h.marks, func(m heardMark) bool { return m.mark == own && sentMs-m.lastMs <= longestLagMs }); i >= 0 {
		return &h.marks[i]
	}
	return nil
}

// Within this distance two positions may be of one place.
const elsewhereM = 50

// hasPassed reports whether a position is one of the holder's earlier ones: a copy, or a message that only a slow relay has heard.
// The newest fix alone shows no wake, since it may be a bad one.
func (h *holder) hasPassed(p *position, sentMs int64) bool {
	if h.mistimed {
		return false
	}
	if h.earlier(p, sentMs) != nil {
		return p.speed >= stillSpeed || h.sailsByItsWake() && h.wake.newest().speed() > slowestWake || h.hasLeft(p, sentMs)
	}
	if len(h.marks) == 0 || !h.holdsAt(sentMs) {
		return false
	}
	newest, previous := h.position.mark(), &h.marks[max(0, len(h.marks)-2)].mark
	switch {
	case !h.isInWake(p):
		return false
	case p.second < noSecond && newest.second < noSecond && newest.second != previous.second:
		return h.wasThereThen(p)
	}
	return h.asternM(p, previous) > 0
}

func (h *holder) holdsAt(timeMs int64) bool { return timeMs-h.sentMs <= h.position.holdMs() }

// hasLeft is for a repeated message of a vessel at rest, which may truly send the same again. If its newest fix says otherwise, either
// that is a bad one, or this is a copy. A copy comes at the wrong second, unless it is whole minutes late. Bad fixes leap, and a vessel sails.
func (h *holder) hasLeft(p *position, sentMs int64) bool {
	newest := h.position.mark()
	elsewhere := newest.isElsewhere(p)
	if h.isUntimely(p, sentMs) {
		return elsewhere || h.position.speed >= stillSpeed
	}
	return elsewhere && h.holdsAt(sentMs) && h.hasSailedFrom(p)
}

func (m *mark) isElsewhere(p *position) bool { return math.Hypot(m.offset(p)) > elsewhereM }

// isUntimely reports whether a message's second fits neither our clock, nor its transponder's as the newest fix shows that.
func (h *holder) isUntimely(p *position, sentMs int64) bool {
	const sameDelayS = 5
	clockRuns := slices.ContainsFunc(h.marks, func(m heardMark) bool { return m.second != p.second })
	if !clockRuns || max(p.second, h.position.second) >= noSecond {
		return false
	}
	delayS, newestDelayS := float64(sentMs)/1000-float64(p.second), float64(h.sentMs)/1000-float64(h.position.second)
	return min(math.Abs(math.Remainder(delayS, 60)), math.Abs(math.Remainder(delayS-newestDelayS, 60))) > sameDelayS
}

// hasSailedFrom reports whether the first fix since the holder was last at a place states a speed that could have brought it from there.
func (h *holder) hasSailedFrom(p *position) bool {
	var thereMs int64
	var next *heardMark
	for i := range h.marks {
		if m := &h.marks[i]; !m.isElsewhere(p) {
			thereMs, next = max(thereMs, m.lastMs), nil
		} else if next == nil {
			next = m
		}
	}
	// One bad fix is likelier than a late copy, if the feed gives no copies, or has given that fix's at once.
	if next == nil || next == &h.marks[len(h.marks)-1] && (!h.copied || next.copied) {
		return false
	}
	sinceMs := max(0, next.sentMs-thereMs) + h.position.holdMs()/2 // what was last heard from there may have been a copy
	return next.speed >= stillSpeed && math.Hypot(next.offset(p)) <= elsewhereM+1.5*next.speed*float64(sinceMs)/1000
}

func (h *holder) asternM(p *position, of *mark) float64 {
	eastM, northM := of.offset(p)
	east, north := fix.Toward(h.position.course, 1)
	return -eastM*east - northM*north
}

// isInWake reports whether a position lies behind the holder, and is on its course.
func (h *holder) isInWake(p *position) bool {
	const leastSpeed, wakeSpread, sameCourseDegrees = 1, 0.2, 30
	newest, of := &h.position, new(h.position.mark())
	underWay := min(newest.speed, p.speed) >= leastSpeed && math.Abs(math.Remainder(newest.course-p.course, 360)) <= sameCourseDegrees
	if !underWay || p.flies || max(newest.sigmaM(), p.sigmaM()) == roughSigmaM {
		return false
	}
	asternM, awayM := h.asternM(p, of), math.Hypot(of.offset(p))
	return asternM >= elsewhereM && asternM <= newest.speed*longestLagMs/2000 && awayM <= math.Hypot(asternM, elsewhereM+wakeSpread*asternM)
}

// wasThereThen reports whether the holder may have been at a position in its wake at the second that this states, in some minute.
// It may if that was before it was first heard, or while it was not.
func (h *holder) wasThereThen(p *position) bool {
	const sameM, reckoningError, gapMs = 30, 0.1, 45_000
	for i := 1; i < len(h.marks); i++ {
		if from, to := &h.marks[i-1], &h.marks[i]; to.sentMs-from.sentMs > gapMs && h.asternM(p, &from.mark) <= 0 && h.asternM(p, &to.mark) > 0 {
			return true
		}
	}
	return h.asternM(p, &h.marks[0].mark) > 0 && h.sentMs-h.marks[0].sentMs < longestLagMs/2 || slices.ContainsFunc(h.marks, func(m heardMark) bool {
		afterS := math.Remainder(float64(p.second)-float64(m.second), 60)
		eastM, northM := m.offset(p)
		offM := math.Hypot(eastM-m.ve*afterS, northM-m.vn*afterS)
		return m.sentMs+int64(afterS*1000) < h.sentMs && offM <= sameM+reckoningError*math.Abs(afterS)*p.speed
	})
}

// knowsBetter reports whether a message in the short form for satellites says less than the newest fix, reckoned on.
func (h *holder) knowsBetter(p *position, sentMs int64) bool {
	if !p.longRange || h.sentMs == 0 || h.mistimed || h.isInDistress(p.status) && p.status != h.position.status {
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

// keepOn takes the status of a message that has no new position, and reckons on from the last.
func (h *holder) keepOn(status api.Optional[uint8], sentMs int64) {
	h.position.status, h.stuckMs = status, max(h.stuckMs, sentMs-h.sentMs)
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
