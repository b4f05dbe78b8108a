package detect

import (
	"fmt"
	"slices"
	"sync"

	"coastpic/api"
	"coastpic/internal/alerts/calls"
	"coastpic/internal/alerts/conditions"
	"coastpic/internal/alerts/fleet"
	"coastpic/internal/alerts/plane"
)

// The fusion may lose a call for help: it shows one status for a vessel, and only the newest. So the watch is given every
// accepted report that calls, and the tracks only add to those. Whichever way a call comes, it goes to its caller's one alert.

// detectDistress asks for no proof: one report is enough, however doubtful its track, and no zone mutes it.
func detectDistress(s *scene) {
	d := newDistress(s)
	s.calls = notAfter(s.calls, s.TimeMs)
	for _, call := range s.calls {
		if call.Kind == api.SafetyText {
			d.heedSafetyText(call)
		} else if s.isFirstHand(call) {
			d.heedReport(call)
		}
	}
	for _, call := range s.calls {
		if !s.isFirstHand(call) && !d.isMisplaced(call) {
			d.heedReport(call)
		}
	}
	for _, i := range s.concerned[mayCall] {
		d.heedTrack(i)
	}
	for place := range s.conditions.All {
		if c := &s.conditions.All[place]; c.IsCallers() {
			d.show(place)
		} else if c.IsSafetyText() {
			c.AwaitRepeat(s.TimeMs)
		}
	}
	s.flood = s.flood.with(d.surplus, s.TimeMs)
}

// notAfter returns calls with none from the future, which would be the newest for ever. Each caller's messages keep their order.
func notAfter(calls []calls.Call, nowMs int64) []calls.Call {
	ahead := map[uint32][]int64{}
	for _, call := range calls {
		if call.TimeMs >= nowMs && call.Kind != "" {
			ahead[call.MMSI] = append(ahead[call.MMSI], call.TimeMs)
		}
	}
	for mmsi, times := range ahead {
		slices.Sort(times)
		ahead[mmsi] = slices.Compact(times)
	}
	calls = slices.Clone(calls)
	for i, call := range calls {
		calls[i].TimeMs = min(call.TimeMs, nowMs)
		if rank, found := slices.BinarySearch(ahead[call.MMSI], call.TimeMs); found && call.Kind != "" {
			calls[i].TimeMs -= int64(len(ahead[call.MMSI]) - 1 - rank)
		}
	}
	return calls
}

func (s *scene) isFirstHand(call calls.Call) bool {
	return call.Kind != "" || s.sensors.IsReceiver(call.Site)
}

// distress finds the open alert of each caller. Its maps give places among the conditions.
type distress struct {
	*scene
	byVoice  map[calls.Caller]int
	byTrack  map[string][]int
	byNumber map[uint32][]int
	byManual map[string]int
	heard    map[int]hearing // the callers that this step has heard
	surplus  map[uint64]bool // what it adds to the flood
	// labelled gives the track that has each calling label.
	labelled func() map[siteLabel]int
	// mergedInto gives the track of each merged MMSI.
	mergedInto func() map[uint32]int
}

// hearing is how a step last heard a caller: on which track, and on which site's word alone.
type hearing struct {
	track int
	site  string
}

type siteLabel struct{ site, label string }

func newDistress(s *scene) *distress {
	d := &distress{scene: s, byVoice: map[calls.Caller]int{}, byTrack: map[string][]int{}, byNumber: map[uint32][]int{}, heard: map[int]hearing{}}
	d.byManual, d.surplus = map[string]int{}, map[uint64]bool{}
	for place := range s.conditions.All {
		if c := &s.conditions.All[place]; c.IsCallers() {
			c.AdoptCalls(s.TimeMs)
			c.DropLapsed(s.TimeMs)
			d.discredit(c)
			d.index(place)
		}
	}
	d.labelled, d.mergedInto = sync.OnceValue(s.callingTracks), sync.OnceValue(s.mergedTracks)
	return d
}

// discredit marks a condition's calls that no sound site bears out any longer. It follows DropLapsed, which leaves it a set of its own.
func (d *distress) discredit(c *conditions.Condition) {
	isExcluded := func(from calls.CallSource) bool { return d.sensors.IsExcluded(from.Site) }
	for i := range c.Calls {
		s := &c.Calls[i]
		vouches := func(from calls.CallSource) bool { return !isExcluded(from) && d.TimeMs-from.CameMs <= s.LastsMs() }
		if !s.Discredited && !s.Quarantined && !s.IsCancellation() && slices.ContainsFunc(s.Sources, isExcluded) && !slices.ContainsFunc(s.Sources, vouches) {
			s.Discredited, c.CeasedMs[calls.Gravity(s.ImpliedKind())] = true, d.TimeMs
		}
	}
}

func (d *distress) index(place int) {
	c := &d.conditions.All[place]
	d.byVoice[c.Caller.Voice()] = place
	d.byTrack[c.Subject.Tracks[0]] = append(d.byTrack[c.Subject.Tracks[0]], place)
	d.byNumber[c.Caller.MMSI] = append(d.byNumber[c.Caller.MMSI], place)
	for _, id := range c.Entered {
		d.byManual[id] = place
	}
}

func (s *scene) callingTracks() map[siteLabel]int {
	calling, tracks := map[siteLabel]bool{}, map[siteLabel]int{}
	for _, call := range s.calls {
		calling[siteLabel{call.Site, call.Label}] = true
	}
	for i := range s.Tracks {
		for _, source := range s.Tracks[i].Sources {
			if label := (siteLabel{source.Site, source.Label}); calling[label] {
				tracks[label] = i
			}
		}
	}
	return tracks
}

func (s *scene) mergedTracks() map[uint32]int {
	tracks := map[uint32]int{}
	for i := 0; i < len(s.Tracks) && len(s.merged) > 0; i++ {
		for _, source := range s.Tracks[i].Sources {
			if mmsi := s.merged.MMSIOf(source); mmsi != 0 {
				tracks[mmsi] = i
			}
		}
	}
	return tracks
}

func (s *scene) showsACall(i int) bool {
	t := &s.Tracks[i]
	return calls.AsksForHelp(t.MMSI, t.Status) || t.Flags&api.Distress != 0 || plane.HasStatus(t, plane.StatusNotUnderCommand)
}

// heedTrack keeps an alert open between a caller's reports. A track does not say whose word its status is, so it warns of no loss of command.
func (d *distress) heedTrack(i int) {
	t, v := &d.Tracks[i], d.Vessels[i]
	call := calls.Call{Caller: calls.Caller{MMSI: t.MMSI, Lat: t.Lat, Lon: t.Lon}, TimeMs: d.TimeMs, Status: t.Status}
	switch {
	case calls.AsksForHelp(t.MMSI, t.Status):
	case t.Flags&api.Distress != 0: // by another of its sources than the one whose status it shows
		call.Status = api.Optional[uint8]{}
	case plane.HasStatus(t, plane.StatusNotUnderCommand) && v.WasUnderCommand:
	default:
		return
	}
	// A call belongs to the sector in whose waters it lies, and a track changes hands a little beyond the border.
	shown, within := !v.Foreign, d.within(t.Lat, t.Lon)
	_, open := d.find(call, i)
	if raises := shown && within && call.ImpliedKind() != api.AdriftCall; raises || open && (shown || within) {
		d.heed(call, i, fleet.OnlySite(t))
	}
}

func (d *distress) heedReport(call calls.Call) {
	i := d.trackOf(call)
	if i != noTrack && call.IsBareBeacon() && plane.HasStatus(&d.Tracks[i], plane.StatusBeaconTest) {
		return // a radar passes on the MMSI of a beacon under test, and not its status
	}
	if i != noTrack && !d.bearsOut(call, d.position(i)) {
		if _, likelier := d.findInReach(call); likelier {
			i = noTrack
		}
	}
	if call.ImpliedKind() != api.AdriftCall || d.hasLostCommand(call, i) {
		d.heed(call, i, call.Site)
	}
}

// hasLostCommand passes over a ship that has never said anything else: those that drift while they wait for a berth say so for days.
func (d *distress) hasLostCommand(call calls.Call, track int) bool {
	if call.Kind != "" { // it has no position either, and so may never have a track
		return track == noTrack || d.Vessels[track].Foreign || d.Vessels[track].WasUnderCommand
	}
	return track != noTrack && !d.Vessels[track].Foreign && d.Vessels[track].WasUnderCommand
}

// trackOf finds a caller by its label, which may have gone to another vessel since, or by its MMSI.
func (d *distress) trackOf(call calls.Call) int {
	isNear := func(i int) bool { return call.At().DistanceM(d.position(i)) <= calls.OneCallerM }
	if call.Label != "" {
		if i, shown := d.labelled()[siteLabel{call.Site, call.Label}]; shown && isNear(i) {
			return i
		}
	}
	i, shown := d.ByMMSI.Get(call.MMSI)
	if merged, isMerged := d.mergedInto()[call.MMSI]; isMerged && shown && merged != i && call.Unlocated {
		return noTrack // it may be either's
	} else if isMerged && (!shown || call.At().DistanceM(d.position(merged)) < call.At().DistanceM(d.position(i))) {
		i, shown = merged, true
	}
	if shown && (isNear(i) || call.Kind != "" && d.mayHaveSent(i, call)) {
		return i
	}
	return noTrack
}

// mayHaveSent allows for a message's position, which may be missing, or old, or in whole minutes as a DSC call's is.
func (d *distress) mayHaveSent(i int, call calls.Call) bool {
	if call.Unlocated {
		return len(d.Namesakes[call.MMSI]) == 0 && !d.isAnothersTrack(i, call)
	}
	beyondM := call.At().DistanceM(d.position(i)) - calls.RoughM - float64(d.Glances[i].Speed*plane.SecondsOf(d.TimeMs-call.TimeMs))
	if beyondM <= 0 {
		return true
	}
	// A position that is stated to be old says little of where its caller is. The site's reach must then bear the track out.
	return beyondM <= float64(plane.FastestMps*plane.SecondsOf(call.PositionAgeMs)) && len(d.Namesakes[call.MMSI]) == 0 && d.canHear(call.Site, d.position(i))
}

// placed gives a message the position of its caller's track, if there is one, and the time at which its position was true.
func (d *distress) placed(call calls.Call, track int) calls.Call {
	if track != noTrack && call.Kind != "" {
		call.Lat, call.Lon, call.Unlocated, call.TimeMs = d.Tracks[track].Lat, d.Tracks[track].Lon, false, d.TimeMs
	} else {
		call.TimeMs = call.FixedMs()
	}
	call.PositionAgeMs = 0
	return call
}

// isMisplaced reports whether a radar or a camera has put the MMSI of a known caller on some other track, as they now and then do.
func (d *distress) isMisplaced(call calls.Call) bool {
	_, open := d.find(call, noTrack)
	isSound := func(place int) bool {
		c := &d.conditions.All[place]
		return !c.Calls.AreQuarantined() && !c.Caller.Unlocated
	}
	return !open && call.MMSI != 0 && slices.ContainsFunc(calls.Newest(d.byNumber[call.MMSI]), isSound)
}

const noTrack = -1

func (d *distress) idOf(track int) string {
	if track == noTrack {
		return ""
	}
	return d.Tracks[track].ID
}

// rankOf takes "aground" for a status that is set wrong if the vessel has never said anything else, and has been under way.
func (d *distress) rankOf(call calls.Call, track int) api.Rank {
	stale := call.UnderWay
	if track != noTrack {
		stale = !d.Vessels[track].WasAfloat && (stale || d.Vessels[track].UnderWayMs != 0)
	}
	switch kind := call.ImpliedKind(); {
	case kind == api.AdriftCall:
		return api.Warning
	case kind == api.AgroundCall && stale, kind == api.CancelCall:
		return api.Caution
	}
	return api.Emergency
}

// mostStanding bounds one caller's set. A call leaves a full set only once an alert has it, which stays listed until it is acknowledged.
const mostStanding = 12

// heed adds a call to its caller's condition. The site is the one on whose word alone it rests, if any.
func (d *distress) heed(call calls.Call, track int, site string) {
	fix, id := d.placed(call, track), d.idOf(track)
	place, open := d.find(call, track)
	if !open {
		about := conditions.Subject{Kind: api.AlertDistress, Tracks: [2]string{id}, Place: calls.FormatMMSI(call.MMSI) + " " + call.Site + " " + call.Label}
		if call.Mailed { // or its alert could have the id of the other sector's
			about.Place += " by mail"
		}
		if d.conditions.Begun(about) { // its track has leapt away, or it is another without a name
			about.Place += fmt.Sprint(" ", d.TimeMs, len(d.conditions.All))
		}
		switch {
		case call.Quarantined:
			full := d.conditions.Shares[conditions.Share{Kind: api.AlertDistress, Site: site}] >= conditions.MostQuarantined
			if full && !d.admitsSurplus(call, track) {
				return
			}
			d.conditions.Add(conditions.Condition{Subject: about, SinceMs: d.TimeMs, Site: site, Surplus: full})
		case d.isOwedRoom(call, track, site):
			d.conditions.Add(conditions.Condition{Subject: about, SinceMs: d.TimeMs, Site: site})
		case d.conditions.Begin(about, site, fix.At):
		case d.admitsSurplus(call, track):
			d.conditions.Add(conditions.Condition{Subject: about, SinceMs: d.TimeMs, Site: site, Surplus: true})
		default:
			return
		}
		place = d.conditions.Places[about]
		d.conditions.All[place].Caller, d.conditions.All[place].FixMs = fix.Caller, fix.TimeMs
		d.conditions.All[place].AfterMs = d.partedAfterMs(call)
		d.index(place)
	}
	c := &d.conditions.All[place]
	if !call.Quarantined {
		if d.conditions.Promote(c, site); c.Calls.AreQuarantined() {
			c.Caller, c.FixMs = fix.Caller, fix.TimeMs
		}
	}
	if !call.Quarantined || c.Calls.AreQuarantined() { // a quarantined site moves no caller that a sound one has heard
		c.Locate(fix)
	}
	d.followManual(place, track)
	c.HeardNear = c.HeardNear || track != noTrack && d.bearsOut(call, d.position(track))
	c.HeldMs, d.heard[place] = d.TimeMs, hearing{track, site}
	wasCancelled := c.Calls.AreCancelled()
	c.Take(call, d.TimeMs)
	d.shareCancellation(c, call, wasCancelled)
	if d.confirm(c, call); len(c.Calls) > mostStanding {
		if !slices.ContainsFunc(c.Calls[1:], calls.StandingCall.IsSpare) {
			d.show(place)
		}
		c.Calls = c.Calls.WithoutLeast()
	}
}

// confirm makes news of the discredited calls that a sound site has just repeated. It follows take, which leaves a set of its own.
func (d *distress) confirm(c *conditions.Condition, call calls.Call) {
	if call.Site == "" || call.Quarantined || d.sensors.IsExcluded(call.Site) {
		return
	}
	for i := range c.Calls {
		if s := &c.Calls[i]; s.Discredited && !s.Quarantined && s.Says(call) {
			s.Discredited, s.Untold, s.Sources = false, true, []calls.CallSource{{Site: call.Site, CameMs: d.TimeMs}}
			if s.Kind != "" && call.Kind != "" {
				s.RenewBy(call)
			}
		}
	}
}

// isOwedRoom reports whether a message is of a vessel that has been in the picture. A flood of made-up callers must not end its alert.
func (d *distress) isOwedRoom(call calls.Call, track int, site string) bool {
	return call.Kind != "" && track != noTrack && d.TimeMs-d.Vessels[track].BornMs >= fleet.EstablishedMs &&
		d.conditions.Shares[conditions.Share{Kind: api.AlertDistress, Site: site}] < 2*conditions.MostConditions
}

// show makes a caller's alert say what its calls do. A call that no alert has had raises a new one, since the open one may be acknowledged.
func (d *distress) show(place int) {
	c := &d.conditions.All[place]
	heard, isHeard := d.heard[place]
	if !isHeard {
		if !c.Calls.AwaitRepeat(d.TimeMs) {
			return
		}
		last := calls.Call{Caller: c.Caller, TimeMs: c.FixMs, Kind: api.TextCall}
		heard = hearing{d.trackOf(last), c.Site}
		c.Locate(d.placed(last, heard.track))
	}
	isOwn := heard.track != noTrack && !d.Vessels[heard.track].Foreign || slices.ContainsFunc(c.Calls, func(s calls.StandingCall) bool { return !s.Mailed })
	c.DateNews()
	if c.HeldMs = d.TimeMs; c.Alert == nil && !isOwn {
		c.Calls = c.Calls.Told() // by the sectors that accepted them
		return
	}
	alert := d.describe(c, heard.track)
	if c.Alert != nil && c.Alert.Caller == nil { // the first release raised it, and kept no calls
		c.Alert, c.Calls = new(*c.Alert), c.Calls.Told()
		c.Alert.Caller = alert.Caller
	}
	if c.Alert != nil && (alert.Rank < c.Alert.Rank || slices.ContainsFunc(c.Calls, d.isNewsAt(c.Alert.Rank, heard.track))) {
		d.conditions.Renew(c)
	}
	if c.Calls = c.Calls.Told(); heard.track == noTrack && c.Alert != nil && calls.HadATrack(c.Alert) {
		alert.Latest = new(alert.AtLatest())
		alert.Latest.SeenMs = c.FixMs
	}
	d.conditions.Hold(c.Subject, heard.site, 0, func() api.Alert { return alert })
}

// isNewsAt tells the calls that are worth a new alert of some rank.
func (d *distress) isNewsAt(rank api.Rank, track int) func(calls.StandingCall) bool {
	return func(s calls.StandingCall) bool { return s.IsNew() && d.rankOf(s.Call, track) <= rank }
}

// find returns the place of a caller's condition: by its label, by its track, by its MMSI and position, or by an operator's word.
func (d *distress) find(heard calls.Call, i int) (place int, open bool) {
	call, track := d.placed(heard, i), d.idOf(i)
	if place, open = d.byVoice[call.Voice()]; open && call.Label != "" {
		return place, true
	}
	if place, open = d.findOnTrack(track, call, heard); open {
		return place, true
	}
	if place, open = d.findInReach(call); open {
		return place, true
	}
	if place, open = d.findByNumber(track, call, heard); open {
		return place, true
	}
	return d.findByManual(i)
}

// findOnTrack gives a message without a position first to a caller that its site has heard, as findInReach does.
func (d *distress) findOnTrack(track string, call, heard calls.Call) (found int, open bool) {
	for _, place := range calls.Newest(d.byTrack[track]) {
		c := &d.conditions.All[place]
		near := c.Caller.At() == plane.Point{} || d.isNear(c, call) // the first version kept no place
		switch known := c.Caller.MMSI; {
		case track == "", !near, known != call.MMSI && min(known, call.MMSI) != 0, d.isOutOfEarshot(c, heard):
		case !heard.Unlocated, slices.ContainsFunc(c.Calls, func(s calls.StandingCall) bool { return s.CameFrom(heard.Site) }):
			return place, true
		case !open:
			found, open = place, true
		}
	}
	return found, open
}

// findInReach gives a message without a position to a caller with its MMSI that its site can hear, and first to one that it has heard.
func (d *distress) findInReach(call calls.Call) (found int, open bool) {
	if !call.Unlocated || call.MMSI == 0 {
		return 0, false
	}
	for _, place := range calls.Newest(d.byNumber[call.MMSI]) {
		switch c := &d.conditions.All[place]; {
		case c.Caller.Unlocated, c.Calls.AreQuarantined(), !d.bearsOut(call, c.Caller.At()), d.isOutOfEarshot(c, call):
		case slices.ContainsFunc(c.Calls, func(s calls.StandingCall) bool { return s.Site == call.Site }):
			return place, true
		case !open:
			found, open = place, true
		}
	}
	return found, open
}

// findByNumber gives a sound site's call to a caller that only quarantined sites have heard, only if no other fits.
func (d *distress) findByNumber(track string, call, heard calls.Call) (doubted int, open bool) {
	for _, place := range calls.Newest(d.byNumber[call.MMSI]) {
		c := &d.conditions.All[place]
		fits := call.MMSI == 0 && c.IsNamelessCallerOf(call) || call.MMSI != 0 && (call.Unlocated || c.Caller.Unlocated || d.isNear(c, call))
		fits = fits && !d.isOutOfEarshot(c, heard) && !enteredApart(track, c.Subject.Tracks[0])
		if fits && (call.Quarantined || !c.Calls.AreQuarantined()) {
			return place, true
		}
		if fits && !open {
			doubted, open = place, true
		}
	}
	return doubted, open
}

// isNear reports whether a call can be of a condition's caller. An alert stays where it was raised, so one further off needs its own.
func (d *distress) isNear(c *conditions.Condition, call calls.Call) bool {
	const driftMps = 5
	reachM := float64(calls.OneCallerM)
	if call.IsWorded() || slices.ContainsFunc(c.Calls, calls.StandingCall.IsWorded) {
		reachM = calls.RoughM
	}
	if c.FixMs != 0 {
		reachM += float64(driftMps * plane.SecondsOf(min(max(call.TimeMs-c.FixMs, c.FixMs-call.TimeMs), calls.CallLastsMs)))
	}
	return c.Caller.At().DistanceM(call.At()) <= reachM+float64(plane.FastestMps*plane.SecondsOf(d.TimeMs-c.HeldMs))
}
