package ais

import (
	"cmp"
	"math"
	"slices"

	"coastpic/api"
	"coastpic/internal/formats/nmea"
)

// Listener finds the calls for help in a feed. It asks less of a message than a [Reader] does: a call needs no position and no time.
type Listener struct {
	assembler nmea.Assembler
	nextMs    int64                     // from a $PGHP, for the message that follows it
	senders   register                  // a text has no position, and its sender may have no track
	drifts    [2]map[uint32][]driftMark // where each beacon has been, oldest first
}

// Forget drops the beacons that have not been heard since it was last called.
func (l *Listener) Forget() { l.drifts = [2]map[uint32][]driftMark{nil, l.drifts[0]} }

// ForgetPositions has no text be lent any that has been heard so far.
func (l *Listener) ForgetPositions() { l.senders.vessels = nil }

func (l *Listener) read(message bits, heardMs int64) (api.Call, bool) {
	call, found := message.call()
	switch {
	case call.MMSI == 0:
	case call.Located():
		p, _ := message.position()
		if l.notePosition(message, &p, heardMs); found && p.isGuess() { // it may be all that tells of the call, but must overrule nothing
			call.HeardMs = max(0, heardMs-longestLagMs)
		} else if found {
			if l.keepFromGoingBack(&call, &p, heardMs); p.relayed {
				call.HeardMs = max(0, min(heardMs, p.seenMs(heardMs)))
			}
		}
	case call.Kind == api.TextCall:
		l.locate(&call, heardMs)
	}
	return call, found
}

// driftMark is a beacon's position, and when it was first heard there.
type driftMark struct {
	mark
	heardMs int64
}

// keepFromGoingBack is for a relay's late copy of a beacon's position. That is still a call, but from where the beacon has drifted since.
func (l *Listener) keepFromGoingBack(call *api.Call, p *position, heardMs int64) {
	const mostMarks, farthestDriftM = 100, 1500
	if l.drifts[0] == nil {
		l.drifts[0] = map[uint32][]driftMark{}
	}
	drift := l.drifts[0][call.MMSI]
	if drift == nil {
		drift = l.drifts[1][call.MMSI]
	}
	if p.second >= noSecond || !slices.ContainsFunc(drift, func(m driftMark) bool { return m.mark == p.mark() }) {
		drift = append(drift[max(0, len(drift)-mostMarks):], driftMark{p.mark(), heardMs})
		slices.SortStableFunc(drift, func(a, b driftMark) int { return cmp.Compare(a.heardMs, b.heardMs) })
	} else if last := drift[len(drift)-1]; last.heardMs <= heardMs && math.Hypot(last.offset(p)) < farthestDriftM { // or it may be a namesake
		call.Lat, call.Lon = api.Some(last.lat), api.Some(last.lon)
	}
	l.drifts[0][call.MMSI] = drift
}

// notePosition passes over a position that is stamped as older than its sender's newest.
func (l *Listener) notePosition(message bits, p *position, heardMs int64) {
	if !slices.ContainsFunc(l.senders.holdersOf(message.sender()), func(h holder) bool { return h.sentMs > heardMs && h.couldReach(p, heardMs) }) {
		l.senders.hear(message.sender(), message, heardMs)
	}
}

// locate gives a text its sender's position, reckoned on. The cluster takes that for stated, so it must be recent, and surely the sender's.
func (l *Listener) locate(call *api.Call, heardMs int64) {
	heard := slices.DeleteFunc(slices.Clone(l.senders.holdersOf(call.MMSI)), func(h holder) bool { return heardMs-h.sentMs >= longestLagMs })
	if len(heard) != 1 {
		return
	}
	if h := &heard[0]; max(heardMs-h.sentMs, h.sentMs-heardMs) <= h.position.holdMs() {
		f := h.fix()
		at := f.Reckon(f.TimeMs + heardMs - h.sentMs)
		call.Lat, call.Lon = api.Some(at.Lat), api.Some(at.Lon)
	}
}

// HeardMs returns the time at which a network says that it received a sentence, or 0. Call it once for each sentence of the feed.
func (l *Listener) HeardMs(s *nmea.Sentence) int64 {
	announcedMs := l.nextMs
	if l.nextMs = 0; isGatehouseTime(s) {
		l.nextMs, _ = gatehouseMs(s) // a wrong time must not hide a call
	}
	stampedMs, _ := s.ReceivedMs()
	return cmp.Or(stampedMs, announcedMs)
}

// Hear returns the call in a sentence. It has a time only if it may be much older than heardMs.
// The first part of a long text is read at once, since the rest may never come.
func (l *Listener) Hear(s *nmea.Sentence, heardMs int64) (call api.Call, found bool) {
	if s.Type != "VDM" && s.Type != "VDO" {
		return call, false
	}
	if message, _, err := l.assembler.Add(s, 0); message != nil && err == nil {
		return l.read(bits{*message}, heardMs)
	}
	if part, err := unarmour(s.Field(4), 0); err == nil && s.Field(1) == "1" {
		return l.read(part, heardMs)
	}
	return call, false
}
