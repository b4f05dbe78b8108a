package site

import (
	"bytes"
	"cmp"
	"maps"
	"math"
	"slices"
	"strings"

	"coastpic/api"
	"coastpic/internal/formats/ais"
	"coastpic/internal/formats/dsc"
	"coastpic/internal/formats/nmea"
)

// A beacon sends each message eight times, and many receivers hear it. A repeat that is not sent anew is passed on this often.
const callAgainMs = 10_000

// Copies of one transmission come within this time.
const oneTransmissionMs = 2000

// To have been heard so much later than the last is news.
const muchNewerMs = 60_000

// A vessel at rest sends its position this often.
const positionsKeptMs = 180_000

// distressWatch hears the calls for help in a feed of NMEA, whatever the feed's format is said to be. They take no part in the plot,
// so no test of a fix's age or position can hide one.
type distressWatch struct {
	ais      ais.Listener
	dsc      dsc.Listener
	waiting  []api.Call
	last     map[caller]passedCall
	ownClock bool  // the feed's times are not believed
	behind   bool  // the last frame had waited
	age      int64 // the time of the last scan, in units of positionsKeptMs
}

type caller struct {
	kind string
	mmsi uint32
}

// passedCall is a caller's last call.
type passedCall struct {
	api.Call
	scanMs int64 // 0 while it waits
	place  int   // among those that wait
}

// hear returns the call in a line. Its time is the feed's, or else 0. If the feed's times are not believed, a late call is still new,
// since its stamp may only be wrong. Its position is as old as lateBy says.
func (w *distressWatch) hear(line []byte, arrivedMs int64, lateBy func(s *nmea.Sentence, stampMs, nowMs int64) int64) (call api.Call, found bool) {
	s, err := nmea.Parse(line)
	if err != nil { // the sentence may be sound, whatever a relay or a logger has put before it
		s, _ = nmea.Parse(line[max(0, bytes.LastIndexAny(line, "!$")):])
	}
	statedMs := w.ais.HeardMs(&s)
	var lateMs int64
	if w.ownClock {
		lateMs, statedMs = lateBy(&s, statedMs, arrivedMs), 0
	}
	call, found = w.ais.Hear(&s, cmp.Or(statedMs, arrivedMs-lateMs))
	if call.HeardMs != 0 {
		call.HeardMs += lateMs
	}
	if call.Kind == "" {
		call, found = w.dsc.Hear(&s, cmp.Or(statedMs, arrivedMs))
	}
	if call.Located() {
		call.PositionAgeMs = max(call.PositionAgeMs, lateMs)
	}
	call.HeardMs = cmp.Or(call.HeardMs, statedMs)
	return call, found
}

// keepTime forgets the positions of a backlog once that is over, since they were taken for new.
func (w *distressWatch) keepTime(prompt, ownClock bool) {
	if prompt && w.behind {
		w.ais.ForgetPositions()
	}
	w.behind, w.ownClock = !prompt, ownClock
}

// add keeps a call for the next scan, unless it only repeats the last. One that says all that a waiting one does takes its place.
func (w *distressWatch) add(call api.Call) (news bool) {
	who := caller{call.Kind, call.MMSI}
	if call.Kind == api.SafetyText { // it may be the first part of a call
		who.kind = api.TextCall
	}
	if call.Kind == api.CancelCall { // so that a call after it is no repeat
		maps.DeleteFunc(w.last, func(other caller, _ passedCall) bool { return other.mmsi == who.mmsi && other != who })
	} else if !call.IsStatus() {
		delete(w.last, caller{api.CancelCall, call.MMSI})
	}
	last, known := w.last[who]
	switch {
	case known && last.scanMs == 0 && saysAllOf(&call, &last.Call) && call.HeardMs >= last.HeardMs:
		w.waiting[last.place], w.last[who] = call, passedCall{Call: call, place: last.place}
		return false
	case last.Kind == api.SafetyText && call.Kind == api.TextCall:
	case known && call.HeardMs > last.HeardMs+muchNewerMs:
	case known && saysAllOf(&last.Call, &call) && (call.Kind == api.BeaconCall || call.Lat == last.Lat && call.Lon == last.Lon):
		if !isSentAnew(&call, &last.Call) {
			return false
		}
		last.HeardMs = call.HeardMs
		if call.Located() {
			last.PositionAgeMs = call.PositionAgeMs
		}
		call = last.Call // which may say more
	case w.last == nil:
		w.last = map[caller]passedCall{}
	}
	w.last[who], w.waiting = passedCall{Call: call, place: len(w.waiting)}, append(w.waiting, call)
	return true
}

// isSentAnew reports whether a repeat is a transmission of its own, which may follow a cancellation that only another site has heard.
// It must not be held back, or it would pass what other sites hear next. A beacon or a status repeats itself soon enough.
func isSentAnew(repeat, last *api.Call) bool {
	return repeat.Kind != api.BeaconCall && !repeat.IsStatus() && last.Kind != api.SafetyText && repeat.HeardMs > last.HeardMs+oneTransmissionMs
}

// saysAllOf compares two calls that give one MMSI. If they lie apart, they may be of two callers.
func saysAllOf(call, other *api.Call) bool {
	const nearDegrees = 1.0 / 60 // DSC's step
	near := call.Located() && max(math.Abs(call.Lat.Value-other.Lat.Value), math.Abs(call.Lon.Value-other.Lon.Value)) < nearDegrees
	// Only AIS's texts come in parts. A relay by DSC begins with the words of the vessel's own call, and is another call.
	sameWords := call.Text == other.Text || call.Kind != api.DSCCall && strings.HasPrefix(call.Text, other.Text)
	return sameWords && (near || !other.Located())
}

// take returns the calls for the scan of some time.
func (w *distressWatch) take(timeMs int64) (calls []api.Call) {
	for who, last := range w.last {
		last.scanMs = cmp.Or(last.scanMs, timeMs)
		w.last[who] = last
	}
	maps.DeleteFunc(w.last, func(_ caller, last passedCall) bool { return timeMs < last.scanMs || timeMs >= last.scanMs+callAgainMs })
	if age := timeMs / positionsKeptMs; age != w.age {
		w.age = age
		w.ais.Forget()
	}
	calls, w.waiting = w.waiting, nil
	clipTimes(calls, timeMs)
	return calls
}

// clipTimes puts no call after its scan. A call and its cancellation keep their order, for the operator who reads their times.
func clipTimes(calls []api.Call, timeMs int64) {
	type following struct {
		*api.Call
		heardMs int64 // before it was clipped
	}
	next := map[uint32]following{}
	for i := range slices.Backward(calls) {
		call, heardMs := &calls[i], cmp.Or(calls[i].HeardMs, timeMs)
		call.HeardMs = min(heardMs, timeMs)
		if after, found := next[call.MMSI]; found && after.heardMs >= heardMs {
			if call.HeardMs = min(call.HeardMs, after.HeardMs); (call.Kind == api.CancelCall) != (after.Kind == api.CancelCall) {
				call.HeardMs = min(call.HeardMs, after.HeardMs-1)
			}
		}
		next[call.MMSI] = following{call, heardMs}
	}
}

// hearCall returns the call in a frame. No list has every word for distress, so any other safety text is passed on as such.
func (a *agent) hearCall(frame []byte, arrivedMs int64) (api.Call, bool) {
	call, found := a.distress.hear(frame, arrivedMs, a.callLateMs)
	if !found && call.Kind == api.TextCall && call.Text != "" {
		call.Kind, found = api.SafetyText, true
	}
	return call, found
}

func (a *agent) noteCall(call api.Call) {
	switch {
	case !a.distress.add(call):
	case call.Kind == api.SafetyText:
		a.tally.otherTexts.note("a safety text is passed on", "mmsi", call.MMSI, "text", call.Text)
	default:
		a.tally.calls.note("a call for help is passed on", "kind", call.Kind, "mmsi", call.MMSI, "text", call.Text)
	}
}

// scanCalls stores the calls in a part of the scan that has nothing else, so that it is small, and can go first however late it is.
func (a *agent) scanCalls(timeMs int64) {
	for calls := range slices.Chunk(a.distress.take(timeMs), api.MaxCalls) {
		a.store(&api.Scan{TimeMs: timeMs, Calls: calls})
	}
}
