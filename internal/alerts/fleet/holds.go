package fleet

import (
	"slices"

	"coastpic/api"
	"coastpic/internal/alerts/plane"
	"coastpic/internal/identity"
)

// When a boat sinks in a crowd, its sites' trackers go on to clutter or a neighbour. Its id then lives on, ends in another track, or is
// called a piece of one. Each of those is a guess, and none may silence its loss. So whatever becomes of ids, a vessel that sensors held
// firmly is sought until they firmly hold one that can be it. journal/sinkings.md has the numbers.

// Hold is the last time that sensors held a vessel firmly: newly measured, surely real, and about as sharp as it has been.
type Hold struct {
	At       plane.Point
	Velocity plane.Vector
	SeenMs   int64
	Sighted  Witness
	Masts    int
	SigmaM   float64 // what is usual for it
	// It has been held without a break since it was at From, at SinceMs, and for HeldMs in all.
	From            plane.Point
	SinceMs, HeldMs int64
	Slipped         bool // the break since SeenMs has been dealt with
}

const (
	// A sigma of sharpM is firm for any vessel. One whose sigma is usually above vagueM is too vague to be missed.
	sharpM, vagueM = 40, 150
	// slipMs without a firm hold is a break.
	slipMs = 15_000
	// A vessel is sought once it has been held for the first time in all, and is found by a hold that has lasted for the second.
	heldForMs, regainedMs = 40_000, 8000
	// UnaccountedMs after its last firm hold, a vessel that has not been found raises a caution.
	UnaccountedMs = 100_000
	// FastMps is the speed of a craft that trackers lose in a turn.
	FastMps = 10
	// mostSlips are followed at once.
	mostSlips = 16_384
)

// observeHold takes a track that has a new measurement.
func (v *Vessel) observeHold(t *api.Track, said testimony) {
	const sure, times, usualOver = 0.9, 2, 20
	h, sigmaM := &v.Hold, plane.SigmaM(&t.State)
	isSharp := h.SeenMs == 0 || sigmaM <= max(sharpM, times*h.SigmaM)
	// A doubt widens a track that is as well seen as ever.
	isWellSeen := said.masts >= max(2, h.Masts-1) && t.Flags&api.Unconfirmed == 0
	if said.masts == 0 || t.Existence < sure || t.PartOf != "" || !isSharp && !isWellSeen {
		return
	}
	at := plane.PositionOf(&t.State)
	if gapMs := v.SeenMs - h.SeenMs; gapMs > slipMs {
		h.From, h.SinceMs = at, v.SeenMs
	} else {
		h.HeldMs += gapMs
	}
	if h.SeenMs == 0 || sigmaM < h.SigmaM/times {
		h.SigmaM = sigmaM
	} else if isSharp {
		h.SigmaM += (sigmaM - h.SigmaM) / usualOver
	}
	h.At, h.Velocity, h.SeenMs, h.Sighted, h.Masts, h.Slipped = at, plane.VelocityOf(&t.State), v.SeenMs, v.Sighted, v.Masts, false
}

// Slip is a vessel that was held firmly, and no longer is.
type Slip struct {
	ID, Name string
	MMSI     uint32
	Heard    bool // it was broadcasting that
	Receiver Witness
	Moored   bool
	Hold     Hold
	Raised   bool // its caution is, so only its return ends the search
}

// Expected is where it would be, had it held its course and speed.
func (s *Slip) Expected(timeMs int64) plane.Point {
	return s.Hold.At.Moved(s.Hold.Velocity.Times(plane.SecondsOf(timeMs - s.Hold.SeenMs)))
}

// noteSlip begins to seek a vessel, unless it was fleeting, one site's word, or another sector's.
func (f *Fleet) noteSlip(v *Vessel, sensors *Sensors) {
	h := &v.Hold
	isEstablished := h.HeldMs*int64(max(1, h.Masts-2)) >= heldForMs // no false echo is seen from many masts for long
	wasWatching := f.TimeMs-h.SeenMs <= OverdueMs                   // a slip is noted sooner, unless the sector itself was down
	if h.Slipped || !isEstablished || !wasWatching || h.SigmaM > vagueM || v.wasSeenAbroad() {
		return
	}
	s := Slip{ID: v.ID, Name: v.Name(), Moored: v.Moored, Hold: *h, Receiver: v.Heard}
	if v.IsNamed() {
		s.MMSI, s.Heard = v.MMSI, v.BroadcastMs >= h.SeenMs
	}
	switch {
	case !s.Heard && h.Masts < 2, !sensors.stillWatch(h.Sighted, h.At):
	case len(f.Slips) >= mostSlips:
		f.Forgotten++
	default:
		f.Slips = append(f.Slips, s)
	}
}

// noteVanished begins to seek the vessels whose ids have left the picture, but for those that an operator has merged into others.
func (f *Fleet) noteVanished(vanished []*Lost, events []identity.Event, sensors *Sensors) {
	merged := map[string]bool{}
	for _, e := range events {
		if e.Kind == identity.Joined && e.Ruled {
			merged[e.ID] = true
		}
	}
	for _, l := range vanished {
		if !merged[l.Vessel.ID] {
			f.noteSlip(&l.Vessel, sensors)
		}
		if v := &l.Vessel; v.wasSeenAbroad() {
			f.Slips = slices.DeleteFunc(f.Slips, func(s Slip) bool { return f.hasLeftAs(&s, v) })
		}
	}
}

// hasLeftAs reports whether a vessel that has slipped was held firmly again as one that has now left the sector's sight. This sector can
// never gather the rest of the proof that it is back, and the neighbour watches it from here on.
func (f *Fleet) hasLeftAs(s *Slip, v *Vessel) bool {
	return v.Hold.SinceMs > s.Hold.SeenMs && (f.Register.Present(s.ID) == v.ID || s.MMSI != 0 && v.MMSI == s.MMSI)
}

// followSlips notes the vessels that have slipped while they are shown, and forgets those that are found or have an everyday cause.
func (f *Fleet) followSlips(sensors *Sensors) {
	for _, i := range f.Awake() {
		if v := f.Vessels[i]; !v.Hold.Slipped && f.TimeMs-v.Hold.SeenMs > slipMs {
			f.noteSlip(v, sensors)
			v.Hold.Slipped = true
		}
	}
	type sight struct {
		at     plane.Point
		seenMs int64
	}
	noted := map[sight]bool{} // a vessel that has changed its id is noted under both
	f.Slips = slices.DeleteFunc(f.Slips, func(s Slip) bool {
		twice := noted[sight{s.Hold.At, s.Hold.SeenMs}]
		noted[sight{s.Hold.At, s.Hold.SeenMs}] = true
		isExcused := !s.Raised && (!sensors.stillWatch(s.Hold.Sighted, s.Expected(f.TimeMs)) || s.Heard && sensors.haveAllBroken(s.Receiver))
		wasAway := !s.Raised && f.TimeMs-s.Hold.SeenMs > UnaccountedMs+slipMs // the sector was, or the caution would have been raised
		return twice || isExcused || wasAway || f.isBackAbroad(&s) || f.TimeMs-s.Hold.SeenMs > SearchMs || f.find(&s)
	})
}

// isBackAbroad reports whether a neighbouring sector has had a vessel since it slipped.
func (f *Fleet) isBackAbroad(s *Slip) bool {
	l := f.LostByID()[f.Register.Present(s.ID)]
	if l == nil {
		return false
	}
	_, isHere := f.Place(f.Register.Present(l.ReturnedAs))
	return l.Vessel.AbroadMs > l.Vessel.SeenMs || l.ReturnedAs != "" && !isHere
}

// stillWatch reports whether the sites of a witness could hold a vessel at a place as firmly as they did: all, or at least two, have worked
// ever since, and one has the place well inside its range.
func (s *Sensors) stillWatch(w Witness, at plane.Point) bool {
	working, broken := 0, 0
	for _, site := range w.Sites() {
		switch {
		case site < 0:
		case s.hasBroken(site, w.TimeMs):
			broken++
		default:
			working++
		}
	}
	return (broken == 0 || working >= 2) && s.WouldStillHold(w, at)
}

func (s *Sensors) hasBroken(site int32, sinceMs int64) bool {
	return s.All[site].WorkingMs == 0 || s.All[site].WorkingMs > sinceMs || s.Sites[site].MayHaveHung
}

// haveAllBroken reports whether there is a witness, and each of its sites has had a break since.
func (s *Sensors) haveAllBroken(w Witness) bool {
	sites := w.Sites()
	return w.TimeMs != 0 && !slices.ContainsFunc(sites[:], func(site int32) bool { return site >= 0 && !s.hasBroken(site, w.TimeMs) })
}

// find reports whether some track can be a vessel that has slipped. That track is then sought in its turn, however young it is.
func (f *Fleet) find(s *Slip) bool {
	i, found := f.successorOf(s)
	if found {
		h := &f.Edit(i).Hold
		h.HeldMs = max(h.HeldMs, s.Hold.HeldMs)
	}
	return found
}

func (f *Fleet) successorOf(s *Slip) (place int, found bool) {
	const searchM = 400
	if i, shown := f.Place(f.Register.Present(s.ID)); shown && f.canBe(s, i, true) {
		return i, true
	}
	if i, shown := f.ByMMSI.Get(s.MMSI); shown {
		for _, j := range append(slices.Clip(f.Namesakes[s.MMSI]), i) {
			if f.canBe(s, j, true) {
				return j, true
			}
		}
	}
	if unheldMs := f.TimeMs - s.Hold.SeenMs; unheldMs > UnaccountedMs || s.Heard && unheldMs > OverdueMs { // by now any newcomer could have come from there
		return 0, false
	}
	runM := float64(s.Hold.Velocity.Length() * plane.SecondsOf(f.TimeMs-s.Hold.SeenMs))
	for i := range f.Grid.Near(s.Hold.At, searchM+runM) {
		if f.canBe(s, i, false) {
			return i, true
		}
	}
	return 0, false
}

// canBe reports whether a track is firmly held, and either was first held so where a vessel that has slipped could have got to, or has
// always been just where that is. An heir has its id or its MMSI, and so may have turned.
func (f *Fleet) canBe(s *Slip, i int, isHeir bool) bool {
	const slackM, driftMps, overlapMs = 60, 1.5, 20_000
	t, was, is := &f.Tracks[i], &s.Hold, &f.Vessels[i].Hold
	isNamesake := s.MMSI != 0 && t.MMSI == s.MMSI
	isOlder := is.SinceMs < was.SeenMs-overlapMs && is.SeenMs > was.SeenMs && t.ID != s.ID
	isHeld := is.SeenMs-max(is.SinceMs, was.SeenMs) >= regainedMs
	speedMps, itsSpeedMps := was.Velocity.Length(), is.Velocity.Length()
	areFast := min(speedMps, itsSpeedMps) >= FastMps
	switch {
	case s.Heard && plane.Broadcasts(t) && !isNamesake:
		return false
	case isHeld && is.SinceMs <= was.SeenMs && s.isJustAt(t, f.TimeMs):
		return true
	case s.Heard && (plane.Broadcasts(t) || !isNamesake || is.SinceMs <= was.SeenMs || is.SeenMs-is.SinceMs < heldForMs):
		// Unless it has long been held again, switched off, only its broadcast shows that it is afloat. Its last fix can pass for news for
		// the first time, and for the second on another's echo.
		const carriedOnMs, borrowedMs = 60_000, 120_000
		heardAfterMs := f.Vessels[i].SeenMs - was.SeenMs
		return plane.Broadcasts(t) && (heardAfterMs >= borrowedMs || heardAfterMs >= carriedOnMs && !isOlder)
	case !isHeld:
		return false
	case s.Heard: // its name may have gone to another's echo, so it must have been found on its course
		isHeir = false
	case isNamesake, t.ID == s.ID && is.SinceMs < was.SeenMs:
		return true
	case isOlder, !isHeir && !areFast && is.SigmaM > max(2*sharpM, 2*was.SigmaM): // so vague a track would fit anything
		return false
	}
	errorM := slackM + float64(2*(min(was.SigmaM, sharpM)+min(is.SigmaM, sharpM)))
	gapS := plane.SecondsOf(max(is.SinceMs-was.SeenMs, was.SeenMs-is.SinceMs))
	if isHeir || areFast {
		return was.At.DistanceM(is.From) <= errorM+float64((max(speedMps, itsSpeedMps)+driftMps)*gapS)
	}
	return s.Expected(is.SinceMs).DistanceM(is.From) <= errorM+float64(speedMps/2*gapS)
}

// isJustAt reports whether a track is where a vessel that has only just slipped should be, and moves as it did. They were then two tracks of one hull.
func (s *Slip) isJustAt(t *api.Track, timeMs int64) bool {
	const withinM, withinMps = 30, 2
	return timeMs-s.Hold.SeenMs <= OverdueMs && plane.OffHullM(t, s.Expected(timeMs)) <= withinM+min(s.Hold.SigmaM, sharpM) &&
		plane.VelocityOf(&t.State).Minus(s.Hold.Velocity).Length() <= withinMps
}
