package alerts

import (
	"cmp"
	"fmt"
	"slices"
	"sync"

	"coastpic/api"
	"coastpic/internal/marks"
)

// The fusion may lose a call for help: it shows one status for a vessel, and only the newest. So the watch is given every
// accepted report that calls, and the tracks only add to those. Whichever way a call comes, it goes to its caller's one alert.

// detectDistress asks for no proof: one report is enough, however doubtful its track, and no zone mutes it.
func detectDistress(s *scene) {
	d := newDistress(s)
	for _, call := range s.calls {
		if s.isFirstHand(call) {
			d.heedReport(call)
		}
	}
	for _, call := range s.calls {
		if !s.isFirstHand(call) && !d.isMisplaced(call) {
			d.heedReport(call)
		}
	}
	for i := range s.tracks {
		d.heedTrack(i)
	}
	d.awaitRepeats()
}

func (s *scene) isFirstHand(call Call) bool {
	return call.Kind != "" || s.sensors.isReceiver(call.Site)
}

// awaitRepeats keeps open the alerts of scans' calls.
func (d *distress) awaitRepeats() {
	for place := range d.conditions.all {
		c := &d.conditions.all[place]
		if c.HeldMs == d.timeMs || !c.awaitsRepeat(d.timeMs) {
			continue
		}
		call := c.Message
		call.Caller = c.Caller
		track := d.trackOf(call)
		call = d.placed(call, track)
		c.HeldMs, c.Caller = d.timeMs, call.Caller
		c.follow(d.describe(call, track, api.Emergency))
	}
}

// distress finds the open alert of each caller. Its maps give places among the conditions.
type distress struct {
	*scene
	byVoice  map[Caller]int
	byTrack  map[string][]int
	byNumber map[uint32][]int
	// labelled gives the track that has each calling label.
	labelled func() map[siteLabel]int
}

type siteLabel struct{ site, label string }

func newDistress(s *scene) *distress {
	d := &distress{scene: s, byVoice: map[Caller]int{}, byTrack: map[string][]int{}, byNumber: map[uint32][]int{}}
	for place := range s.conditions.all {
		if s.conditions.all[place].Subject.Kind == api.AlertDistress {
			d.index(place)
		}
	}
	d.labelled = sync.OnceValue(s.callingTracks)
	return d
}

func (d *distress) index(place int) {
	c := &d.conditions.all[place]
	d.byVoice[c.Caller.voice()] = place
	d.byTrack[c.Subject.Tracks[0]] = append(d.byTrack[c.Subject.Tracks[0]], place)
	d.byNumber[c.Caller.MMSI] = append(d.byNumber[c.Caller.MMSI], place)
}

func (s *scene) callingTracks() map[siteLabel]int {
	calling, tracks := map[siteLabel]bool{}, map[siteLabel]int{}
	for _, call := range s.calls {
		calling[siteLabel{call.Site, call.Label}] = true
	}
	for i := range s.tracks {
		for _, source := range s.tracks[i].Sources {
			if label := (siteLabel{source.Site, source.Label}); calling[label] {
				tracks[label] = i
			}
		}
	}
	return tracks
}

// heedTrack keeps an alert open between a caller's reports. It also raises the warning that only a vessel's past can tell.
func (d *distress) heedTrack(i int) {
	t, v := &d.tracks[i], &d.vessels[i]
	call := Call{Caller: Caller{MMSI: t.MMSI, Lat: t.Lat, Lon: t.Lon}, TimeMs: d.timeMs, Status: t.Status}
	switch {
	case asksForHelp(t.MMSI, t.Status):
	case t.Flags&api.Distress != 0: // by another of its sources than the one whose status it shows
		call.Status = api.Optional[uint8]{}
	case hasStatus(t, statusNotUnderCommand) && v.WasUnderCommand: // ships that drift while they wait for a berth say so for days
	default:
		return
	}
	// A call belongs to the sector in whose waters it lies, and a track changes hands a little beyond the border.
	shown, within := !v.Foreign, d.within(t.Lat, t.Lon)
	_, open := d.find(call.Caller, t.ID)
	if raises := shown && (within || call.kind() == api.AdriftCall); raises || open && (shown || within) {
		d.heed(call, i, onlySite(t))
	}
}

func (d *distress) heedReport(call Call) {
	i := d.trackOf(call)
	if i != noTrack && call.Kind == "" && !call.Status.Given && hasStatus(&d.tracks[i], statusBeaconTest) {
		return // a radar passes on the MMSI of a beacon under test, and not its status
	}
	d.heed(d.placed(call, i), i, call.Site)
}

// trackOf finds a caller by its label, which may have gone to another vessel since, or by its MMSI.
func (d *distress) trackOf(call Call) int {
	isNear := func(i int) bool { return call.at().distanceM(d.position(i)) <= oneCallerM }
	if call.Label != "" {
		if i, shown := d.labelled()[siteLabel{call.Site, call.Label}]; shown && isNear(i) {
			return i
		}
	}
	if i, shown := d.byMMSI[call.MMSI]; shown && (isNear(i) || call.Kind != "" && d.mayHaveSent(i, call)) {
		return i
	}
	return noTrack
}

// mayHaveSent allows for a message's position, which may be missing, or old, or in whole minutes as a DSC call's is.
func (d *distress) mayHaveSent(i int, call Call) bool {
	const roughM = 3000
	if call.Unlocated {
		return len(d.namesakes[call.MMSI]) == 0
	}
	return call.at().distanceM(d.position(i)) <= roughM+float64(d.speeds[i]*secondsOf(d.timeMs-call.TimeMs))
}

// placed gives a message the position of its caller's track, if there is one.
func (d *distress) placed(call Call, track int) Call {
	if track != noTrack && call.Kind != "" {
		call.Lat, call.Lon, call.Unlocated = d.tracks[track].Lat, d.tracks[track].Lon, false
	}
	return call
}

// isMisplaced reports whether a radar or a camera has put the MMSI of a known caller on some other track, as they now and then do.
func (d *distress) isMisplaced(call Call) bool {
	_, open := d.find(call.Caller, "")
	return !open && call.MMSI != 0 && len(d.byNumber[call.MMSI]) > 0
}

const noTrack = -1

// rankOf takes "aground" for a status that is set wrong if the vessel has never said anything else, and has been under way.
func (d *distress) rankOf(call Call, track int) api.Rank {
	stale := call.UnderWay
	if track != noTrack {
		stale = !d.vessels[track].WasAfloat && (stale || d.vessels[track].UnderWayMs != 0)
	}
	switch kind := call.kind(); {
	case kind == api.AdriftCall:
		return api.Warning
	case kind == api.AgroundCall && stale:
		return api.Caution
	}
	return api.Emergency
}

func (d *distress) describe(call Call, track int, rank api.Rank) api.Alert {
	alert := api.Alert{Rank: rank, Lat: call.Lat, Lon: call.Lon, Located: api.Answer{No: call.Unlocated}}
	alert.Caller = &api.Caller{Kind: call.kind(), MMSI: call.MMSI, Text: call.Text}
	alert.Reason = call.words(d.nameOf(call, track), rank, d.timeMs)
	if track != noTrack {
		t := &d.tracks[track]
		if alert.Lat, alert.Lon = t.Lat, t.Lon; !d.vessels[track].Private {
			alert.Tracks = []string{t.ID}
		}
		if call.Kind == "" && !asksForHelp(call.MMSI, call.Status) && marks.HasManual(t) {
			alert.Caller.Kind, alert.Reason = api.ManualCall, "An operator has entered that "+d.nameOf(call, track)+" is in distress."
		}
	}
	return alert
}

// mostTexts bounds the alerts of a caller that keeps changing its words. Its open alert still shows the latest.
const mostTexts = 8

// isNews reports whether a call needs an alert beside its caller's open one: it is graver, or has new words. A beacon has only one thing to say.
func (c *condition) isNews(call Call, rank api.Rank) bool {
	switch {
	case rank != c.Alert.Rank:
		return rank < c.Alert.Rank
	case call.kind() != api.BeaconCall && call.Text != "" && !slices.Contains(c.Texts, call.Text):
		return len(c.Texts) < mostTexts
	}
	stated := call.Status.Given || call.Kind != ""
	return stated && c.Alert.Caller != nil && gravity(call.kind()) > gravity(c.Alert.Caller.Kind)
}

// heed holds a caller's condition. The site is the one on whose word alone it rests, if any.
func (d *distress) heed(call Call, track int, site string) {
	caller, rank, id := call.Caller, d.rankOf(call, track), ""
	if track != noTrack {
		id = d.tracks[track].ID
	}
	about := subject{Kind: api.AlertDistress, Tracks: [2]string{id}, Place: formatMMSI(caller.MMSI) + " " + caller.Site + " " + caller.Label}
	place, open := d.find(caller, id)
	shown := call
	if open {
		c := &d.conditions.all[place]
		if caller.Unlocated { // its last position is better than none
			caller, shown.Caller = c.Caller, c.Caller
		}
		switch about = c.Subject; {
		case c.isNews(call, rank):
			d.conditions.renew(c)
		case call.Kind == "" && c.awaitsRepeat(d.timeMs): // a status does not unsay a message
			shown.Kind, shown.Text, shown.TimeMs = c.Message.Kind, c.Message.Text, c.Message.TimeMs
		default:
			d.conditions.worsen(about, rank, 0)
		}
	} else if d.conditions.begun(about) { // its track has leapt away, or it is another without a name
		about.Place += fmt.Sprint(" ", d.timeMs, caller.at())
	}
	held := d.conditions.hold(about, site, 0, func() api.Alert { return d.describe(shown, track, rank) })
	if held == nil {
		return
	}
	held.remember(call, d.timeMs)
	if caller.Label == "" && !caller.Unlocated {
		caller.Site, caller.Label = cmp.Or(held.Caller.Site, caller.Site), held.Caller.Label
	}
	caller.MMSI = cmp.Or(caller.MMSI, held.Caller.MMSI)
	if held.Caller = caller; !open {
		d.index(d.conditions.places[about])
	}
}

func (c *condition) remember(call Call, timeMs int64) {
	if call.Kind != "" {
		c.Message, c.MessageMs = call, timeMs
	}
	if call.Text != "" && len(c.Texts) < mostTexts && !slices.Contains(c.Texts, call.Text) {
		c.Texts = append(slices.Clip(c.Texts), call.Text)
	}
	if c.Alert.Caller == nil { // an earlier release raised it
		c.Alert = new(*c.Alert)
		c.Alert.Caller = &api.Caller{Kind: call.kind(), MMSI: call.MMSI}
	}
}

// awaitsRepeat reports whether a message still stands. A radio repeats one every four minutes or so, and one repeat may be lost.
func (c *condition) awaitsRepeat(timeMs int64) bool {
	const repeatedWithinMs = 540_000
	return c.Message.Kind != "" && timeMs-c.MessageMs <= repeatedWithinMs
}

// Calls that give one MMSI are of one caller within the first distance, and calls that give none within the second.
const oneCallerM, oneNamelessCallerM = 1000, 100

// find returns the place of a caller's condition: by its label, by its track, or by its MMSI and position.
func (d *distress) find(caller Caller, track string) (place int, open bool) {
	if place, open = d.byVoice[caller.voice()]; open && caller.Label != "" {
		return place, true
	}
	for _, place := range newest(d.byTrack[track]) {
		c := &d.conditions.all[place]
		near := c.Caller.at() == point{} || c.Caller.at().distanceM(caller.at()) <= d.reachM(c) // the first version kept no place
		if known := c.Caller.MMSI; track != "" && near && (known == caller.MMSI || min(known, caller.MMSI) == 0) {
			return place, true
		}
	}
	for _, place := range newest(d.byNumber[caller.MMSI]) {
		c := &d.conditions.all[place]
		reachM := d.reachM(c)
		if caller.MMSI == 0 {
			reachM = oneNamelessCallerM
		}
		anywhere := caller.MMSI != 0 && (caller.Unlocated || c.Caller.Unlocated)
		if (anywhere || c.Caller.at().distanceM(caller.at()) <= reachM) && !enteredApart(track, c.Subject.Tracks[0]) {
			return place, true
		}
	}
	return 0, false
}

// reachM is how far off a condition's caller may be by now. An alert stays where it was raised, so one further off needs its own.
func (d *distress) reachM(c *condition) float64 {
	return oneCallerM + float64(fastestMps*secondsOf(d.timeMs-c.HeldMs))
}

// newest bounds a search among callers that a flood has made alike. To miss one only raises a second alert.
func newest[T any](places []T) []T {
	const most = 64
	return places[max(0, len(places)-most):]
}

// nameOf goes by the call where its track is another vessel's, as that of a ship's boat may be. An answer by radio needs the MMSI.
func (d *distress) nameOf(call Call, track int) string {
	number := "MMSI " + formatMMSI(call.MMSI)
	switch {
	case call.MMSI == 0 && track == noTrack:
		return "A vessel that " + call.Site + " reports"
	case call.MMSI == 0:
		return d.vessels[track].name()
	case track != noTrack && call.MMSI == d.vessels[track].MMSI && d.vessels[track].name() != number:
		return d.vessels[track].name() + " (" + number + ")"
	}
	return number
}
