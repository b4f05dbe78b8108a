package alerts

import (
	"cmp"
	"strconv"
	"sync"

	"coastpic/api"
)

// The fusion may lose a call for help: it shows one status for a vessel, and only the newest. So the watch is given every
// accepted report that calls, and the tracks only add to those. Whichever way a call comes, it goes to its caller's one alert.

// beacons names the devices whose MMSIs begin with these digits (ITU-R M.585).
var beacons = map[uint32]string{
	970: "A search and rescue transmitter (AIS-SART)",
	972: "A man overboard beacon",
	974: "An emergency beacon (EPIRB)",
}

func isBeacon(mmsi uint32) bool { return mmsi/10_000_000 == 97 && beacons[mmsi/1_000_000] != "" }

// IsCall reports whether a report asks for help.
func IsCall(r *api.Report) bool { return asksForHelp(r.MMSI, r.Status) }

func asksForHelp(mmsi uint32, status api.Optional[uint8]) bool {
	if isBeacon(mmsi) {
		return status != api.Some[uint8](statusBeaconTest)
	}
	return status.Given && (status.Value == statusAground || status.Value == statusBeaconActive)
}

// Caller is who calls for help, and from where. A call that is read off a track has no label, and some have no MMSI.
type Caller struct {
	MMSI  uint32  `json:"mmsi,omitempty"`
	Site  string  `json:"site,omitempty"`
	Label string  `json:"label,omitempty"`
	Lat   float64 `json:"lat"`
	Lon   float64 `json:"lon"`
}

// Call is an accepted report that asks for help.
type Call struct {
	Caller
	Status api.Optional[uint8] `json:"status,omitzero"`
	TimeMs int64               `json:"time_ms"`
}

func (c Caller) at() point { return point{c.Lat, c.Lon} }

// voice is a caller, wherever it is.
func (c Caller) voice() Caller { return Caller{MMSI: c.MMSI, Site: c.Site, Label: c.Label} }

// NewestCalls returns the last of each voice's calls, which raises all that the rest would.
func NewestCalls(calls []Call) (newest []Call) {
	places := make(map[Caller]int, len(calls))
	for _, call := range calls {
		if place, known := places[call.voice()]; known {
			newest[place] = call
		} else {
			places[call.voice()], newest = len(newest), append(newest, call)
		}
	}
	return newest
}

// detectDistress asks for no proof: one report is enough, however doubtful its track, and no zone mutes it.
func detectDistress(s *scene) {
	d := newDistress(s)
	for _, call := range s.calls {
		if s.sensors.isReceiver(call.Site) {
			d.heedReport(call)
		}
	}
	for _, call := range s.calls {
		if !s.sensors.isReceiver(call.Site) && !d.isMisplaced(call) {
			d.heedReport(call)
		}
	}
	for i := range s.tracks {
		d.heedTrack(i)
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
	rank := api.Emergency
	switch {
	case asksForHelp(t.MMSI, t.Status), t.Flags&api.Distress != 0:
	case hasStatus(t, statusNotUnderCommand) && v.WasUnderCommand: // ships that drift while they wait for a berth say so for days
		rank = api.Warning
	default:
		return
	}
	// A call belongs to the sector in whose waters it lies, and a track changes hands a little beyond the border.
	shown, within := !v.Foreign, d.within(t.Lat, t.Lon)
	caller := Caller{MMSI: t.MMSI, Lat: t.Lat, Lon: t.Lon}
	_, open := d.find(caller, t.ID)
	if raises := shown && (within || rank == api.Warning); raises || open && (shown || within) {
		d.heed(caller, i, onlySite(t), rank, t.Status)
	}
}

func (d *distress) heedReport(call Call) {
	i, shown := d.labelled()[siteLabel{call.Site, call.Label}]
	if !shown || call.at().distanceM(d.position(i)) > oneCallerM { // its label may have gone to another vessel since
		i, shown = d.byMMSI[call.MMSI]
		shown = shown && call.at().distanceM(d.position(i)) <= oneCallerM
	}
	switch {
	case !shown:
		i = noTrack
	case !call.Status.Given && hasStatus(&d.tracks[i], statusBeaconTest):
		return // a radar passes on the MMSI of a beacon under test, and not its status
	}
	d.heed(call.Caller, i, call.Site, api.Emergency, call.Status)
}

// isMisplaced reports whether a radar or a camera has put the MMSI of a known caller on some other track, as they now and then do.
func (d *distress) isMisplaced(call Call) bool {
	_, open := d.find(call.Caller, "")
	return !open && call.MMSI != 0 && len(d.byNumber[call.MMSI]) > 0
}

const noTrack = -1

// heed holds a caller's condition. The site is the one on whose word alone it rests, if any.
func (d *distress) heed(caller Caller, track int, site string, rank api.Rank, status api.Optional[uint8]) {
	alert, id := api.Alert{Rank: rank, Lat: caller.Lat, Lon: caller.Lon}, ""
	if track != noTrack {
		t := &d.tracks[track]
		alert.Tracks, alert.Lat, alert.Lon, id = []string{t.ID}, t.Lat, t.Lon, t.ID
	}
	about := subject{Kind: api.AlertDistress, Tracks: [2]string{id}, Place: formatMMSI(caller.MMSI) + " " + caller.Site + " " + caller.Label}
	place, open := d.find(caller, id)
	if open {
		about = d.conditions.all[place].Subject
		d.conditions.worsen(about, rank, 0)
	} else if d.conditions.begun(about) { // its track has leapt away
		about.Place += " " + strconv.FormatInt(d.timeMs, 10)
	}
	held := d.conditions.hold(about, site, 0, func() api.Alert {
		alert.Reason = describeCall(caller.MMSI, status, d.nameOf(caller, track))
		return alert
	})
	if held == nil {
		return
	}
	if caller.Label == "" {
		caller.Site, caller.Label = held.Caller.Site, held.Caller.Label
	}
	caller.MMSI = cmp.Or(caller.MMSI, held.Caller.MMSI)
	if held.Caller = caller; !open {
		d.index(d.conditions.places[about])
	}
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
		if c.Caller.at().distanceM(caller.at()) <= reachM {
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
func newest(places []int) []int {
	const most = 64
	return places[max(0, len(places)-most):]
}

// nameOf goes by the call where its track is another vessel's, as that of a ship's boat may be.
func (d *distress) nameOf(caller Caller, track int) string {
	switch {
	case track != noTrack && (caller.MMSI == 0 || caller.MMSI == d.vessels[track].MMSI):
		return d.vessels[track].name()
	case caller.MMSI != 0:
		return "MMSI " + formatMMSI(caller.MMSI)
	}
	return "A vessel that " + caller.Site + " reports"
}

func describeCall(mmsi uint32, status api.Optional[uint8], name string) string {
	switch {
	case isBeacon(mmsi):
		return beacons[mmsi/1_000_000] + " is active, MMSI " + formatMMSI(mmsi) + "."
	case status == api.Some[uint8](statusAground):
		return name + " broadcasts that it is aground."
	case status == api.Some[uint8](statusNotUnderCommand):
		return name + " broadcasts that it is no longer under command."
	}
	return name + " broadcasts that it is in distress."
}
