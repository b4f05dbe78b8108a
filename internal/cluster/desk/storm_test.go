package desk

import (
	"cmp"
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"testing"

	"coastpic/api"
	"coastpic/internal/alerts"
	"coastpic/internal/coast"
	"coastpic/internal/tracking/geo"
)

var (
	stormFirstSeed = flag.Uint64("storm-seed", 1, "the first seed of the storms")
	stormSeeds     = flag.Uint64("storm-seeds", 2, "how many storms to try")
)

// Sites send calls for help, and an operator writes, while sectors go down, fall behind, restart, skip, divide, are upgraded and are restored.
// After each squall, every accepted call has its alert, and every confirmed act that nobody has undone is in force in every sector.
func TestCallsAndActsOutlastAStorm(t *testing.T) {
	t.Parallel()
	for seed := *stormFirstSeed; seed < *stormFirstSeed+*stormSeeds; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			newStormWatch(t, seed).weather()
		})
	}
}

// In the first, two sectors show one vessel, and both its ids must give its note. In the others an acknowledgement meets copies of its call.
func TestStormsThatHaveFoundFaults(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{16, 37, 41} {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			newStormWatch(t, seed).weather()
		})
	}
}

// A storm with a vessel that crosses a border every few seconds.
// Revision 0 never has an id twice, nor a vessel twice without the flag border, and it soon has every vessel.
func TestEachVesselIsShownOnceThroughAStorm(t *testing.T) {
	t.Parallel()
	for seed := *stormFirstSeed; seed < *stormFirstSeed+*stormSeeds; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			w := newStormWatch(t, seed)
			w.catchesUp, w.pictures = true, map[int64]map[int][]api.Track{}
			w.scans = func() []*api.Scan { return w.withFerries(w.look()) }
			w.weather()
		})
	}
}

func (w *stormWatch) weather() {
	w.run(20)
	for squall := 0; squall < 5 && !w.Failed(); squall++ {
		w.weatherSquall()
		w.checkCalls()
		w.checkAcknowledgements()
		w.checkZones()
		w.checkNotes()
		w.checkRulings()
		w.checkPictures()
	}
	if w.Failed() {
		w.Log(strings.Join(w.story, "\n"))
	}
}

// stormWatch is the sea and the operator of a storm, and what they are owed.
type stormWatch struct {
	*storm
	calls  []*call
	deeds  []*deed // confirmed, oldest first
	writes int
}

// convoy is a row of vessels that sail east or west together, 1 km from one another. They are known by their labels:
// a ship with an MMSI, a dark one, a dark one whose two radars can be split, and two dark ones 300 m apart that can be merged.
type convoy struct{ eastM, eastMps float64 }

// Two cross the first border, and two lie near those that divisions make.
var convoys = []convoy{{-700, 4}, {1500, -6}, {-14_800, 3}, {14_700, -2}}

var stormVessels = map[string]float64{"ship": 0, "dark": 1000, "twice": 2000, "ahead": 3000, "astern": 3300} // metres north

// call is a beacon, which one receiver hears for a few seconds.
type call struct {
	report   api.Report
	site     string
	lateMs   int64
	toSend   int
	accepted span
	// troubled means that a receipt for it may have been held up, so that two sectors may raise it.
	troubled bool
}

// deed is a confirmed act: it gives a value to a zone, a note, a ruling or an alert.
type deed struct {
	act, subject, value string
	undone              bool
}

func newStormWatch(t *testing.T, seed uint64) *stormWatch {
	w := &stormWatch{storm: newStorm(t, seed)}
	w.scans, w.accepted = w.look, w.noteAccepted
	return w
}

func stormReport(label string, mmsi uint32, eastM, northM, eastMps float64) api.Report {
	scale := geo.ScaleAt(stormLat)
	report := stillShip(label, mmsi, stormLat+northM/scale.NorthM, stormLon+eastM/scale.EastM)
	report.Ve = eastMps
	return report
}

// look has the two middle radars and one receiver see every convoy.
func (w *stormWatch) look() (scans []*api.Scan) {
	for _, site := range w.layout.Coast.Sites {
		scan := &api.Scan{Site: site.ID, TimeMs: w.clockMs}
		for k, c := range convoys {
			for _, name := range slices.Sorted(maps.Keys(stormVessels)) {
				report := stormReport(fmt.Sprint(name, k), 0, c.eastM+c.eastMps*w.seconds(), stormVessels[name]+4500*float64(k)-9000, c.eastMps)
				if site.ID == fmt.Sprint(coast.AIS, k) && name == "ship" {
					report.MMSI = uint32(235_000_000 + k)
				}
				if report.MMSI != 0 || site.ID == "radar1" || site.ID == "radar2" {
					scan.Tracks = append(scan.Tracks, report)
				}
			}
		}
		scans = append(scans, scan)
	}
	return append(scans, w.listen()...)
}

func (w *stormWatch) listen() (scans []*api.Scan) {
	if n := len(w.calls); w.raging && w.IntN(2) == 0 {
		eastM := []float64{0, -14_300, 14_300}[w.IntN(3)] + []float64{50, 600, 5000}[w.IntN(3)]*(2*w.Float64()-1)
		report := stormReport(fmt.Sprint("beacon", n), uint32(972_000_000+n), eastM, -10_000-40*float64(n), 0)
		report.Status = api.Some[uint8](14)
		w.calls = append(w.calls, &call{report: report, site: fmt.Sprint(coast.AIS, w.IntN(4)), lateMs: 1 + int64(n) + 1000*w.Int64N(2)*w.Int64N(9), toSend: 1 + w.IntN(2)*w.IntN(6)})
	}
	for _, c := range w.calls {
		if c.toSend > 0 {
			c.toSend--
			scans = append(scans, &api.Scan{Site: c.site, TimeMs: w.clockMs - c.lateMs, Tracks: []api.Report{c.report}})
		}
		c.troubled = c.troubled || w.clockMs <= w.troubledMs+2000 && w.clockMs <= c.accepted.toMs+2000
	}
	return scans
}

func (w *stormWatch) noteAccepted(report *api.Report) {
	if alerts.IsCall(report) {
		c := w.calls[report.MMSI-972_000_000]
		c.accepted, c.troubled = span{cmp.Or(c.accepted.fromMs, w.clockMs), w.clockMs}, c.troubled || w.clockMs <= w.troubledMs+2000
	}
}

// weatherSquall ends in a calm that is long enough for every sector to be up, and for the pictures to settle.
func (w *stormWatch) weatherSquall() {
	w.raging = true
	for untilMs := w.clockMs + 40_000; w.clockMs < untilMs && !w.Failed(); w.step() {
		w.operate()
	}
	w.raging = false
	w.run(60)
}

// trackOf returns the track that some sector shows with a radar's label.
func (w *stormWatch) trackOf(site, label string) (track api.Track) {
	for _, m := range w.members {
		for _, t := range m.live.LiveTracks() {
			if slices.ContainsFunc(t.Sources, func(s api.Source) bool { return s.Site == site && s.Label == label }) {
				track = t
			}
		}
	}
	return track
}

func (w *stormWatch) operate() {
	k, text := w.IntN(len(convoys)), fmt.Sprint("text", w.writes)
	switch zone := fmt.Sprint("zone", w.IntN(3)); w.IntN(8) {
	case 0:
		w.write("PUT /v1/zones/"+zone, `{"name": "`+text+`", "entry": "none", "polygon": [[-1.5, 49.9], [-0.5, 49.9], [-1, 50.1]]}`, zone, text)
	case 1:
		w.write("DELETE /v1/zones/"+zone, "", zone, "")
	case 2, 3:
		label := fmt.Sprint([]string{"ship", "dark"}[w.IntN(2)], k)
		text = []string{"", label + " " + text}[min(1, w.IntN(4))]
		w.write("PUT /v1/tracks/"+cmp.Or(w.trackOf("radar1", label).ID, "none")+"/note", `{"text": "`+text+`"}`, label, text)
	case 4:
		w.rule(k, [2]api.ReportID{{Site: "radar1", Label: fmt.Sprint("twice", k)}, {Site: "radar2", Label: fmt.Sprint("twice", k)}})
	case 5:
		w.rule(k, [2]api.ReportID{{Site: "radar1", Label: fmt.Sprint("ahead", k)}, {Site: "radar1", Label: fmt.Sprint("astern", k)}})
	case 6:
		if listed := w.memoryOf(w.IntN(len(w.members))).Alerts(alerts.Now); len(listed) > 0 {
			if alert := listed[w.IntN(len(listed))]; alert.Acknowledged == nil {
				w.write("POST /v1/alerts/"+alert.ID+"/acknowledge", "", "alert "+alert.ID, fmt.Sprint(alert.RaisedMs))
			}
		}
	case 7:
		if len(w.deeds) > 0 {
			undone := w.deeds[len(w.deeds)-1-w.IntN(min(len(w.deeds), 8))]
			undone.undone = w.write("POST /v1/acts/"+undone.act+"/undo", "", "", "") || undone.undone
		}
	}
}

// rule splits the track of two radars' labels, or merges those of two vessels, if both radars hold them as expected.
func (w *stormWatch) rule(k int, labels [2]api.ReportID) {
	a, b := w.trackOf(labels[0].Site, labels[0].Label), w.trackOf(labels[1].Site, labels[1].Label)
	switch split := labels[0].Label == labels[1].Label; {
	case len(a.Sources) != 2 || len(b.Sources) != 2:
	case split && a.ID == b.ID:
		labels[1].TimeMs = a.Sources[slices.IndexFunc(a.Sources, func(s api.Source) bool { return s.Site == labels[1].Site })].TimeMs
		part, _ := json.Marshal(labels[1:])
		w.write("POST /v1/tracks/"+a.ID+"/split", `{"reports": `+string(part)+`}`, fmt.Sprint("split", k), "ruled")
	case !split && a.ID != b.ID:
		w.write("POST /v1/tracks/merge", `{"tracks": [{"id": "`+a.ID+`"}, {"id": "`+b.ID+`"}]}`, fmt.Sprint("merge", k), "ruled")
	}
}

// write sends a request until it is confirmed or refused. Or it gives up, and waits to see whether any sector has the act.
func (w *stormWatch) write(line, body, subject, value string) (saved bool) {
	w.writes++
	w.key = fmt.Sprint("key", w.writes)
	status, got := w.ask(line, body)
	for patient := w.IntN(4) > 0; status == http.StatusServiceUnavailable && patient; status, got = w.ask(line, body) {
		w.run(1)
	}
	w.tell("%s: %s %s (%s): %d %s", w.key, line, body, subject, status, got.Error)
	if saved = status == http.StatusOK; !saved {
		saved = w.isSavedAfterAll(status)
	}
	if saved && subject != "" {
		w.deeds = append(w.deeds, &deed{act: w.key, subject: subject, value: value})
	}
	return saved
}

func (w *stormWatch) isSavedAfterAll(status int) (saved bool) {
	if status == http.StatusServiceUnavailable {
		w.raging = false
		w.run(30)
		w.raging = true
	}
	for index := range w.members {
		_, listed := w.memoryOf(index).Act(w.key)
		saved = saved || listed
	}
	if saved && status != http.StatusServiceUnavailable && !strings.Contains(w.story[len(w.story)-1], "acknowledge") {
		w.Errorf("%s was refused with %d, and is saved", w.key, status)
	}
	return saved
}

// standing gives the newest value of each subject of some kind, leaving out what was undone or removed.
func (w *stormWatch) standing(prefix string) map[string]string {
	values := map[string]string{}
	for _, d := range w.deeds {
		if !d.undone && strings.HasPrefix(d.subject, prefix) {
			values[d.subject] = d.value
		}
	}
	maps.DeleteFunc(values, func(_, value string) bool { return value == "" })
	return values
}

func (w *stormWatch) allAlerts() []api.Alert {
	return w.must(fmt.Sprint("GET /v1/alerts?from_ms=", stageStartMs), "").Alerts
}

func (w *stormWatch) checkCalls() {
	all := w.allAlerts()
	for _, c := range w.calls {
		own := slices.DeleteFunc(slices.Clone(all), func(a api.Alert) bool {
			return a.Kind != api.AlertDistress || !strings.Contains(a.Reason, fmt.Sprint(c.report.MMSI))
		})
		if least := min(1, int(c.accepted.toMs)); len(own) < least || len(own) > least && !c.troubled {
			w.Errorf("at %v s, the call of %s to %s, accepted from %d to %d s at %.4f, has the alerts %+v",
				w.seconds(), c.report.Label, c.site, (c.accepted.fromMs-stageStartMs)/1000, (c.accepted.toMs-stageStartMs)/1000, c.report.Lon, own)
		}
	}
}

func (w *stormWatch) checkAcknowledgements() {
	owed := w.standing("alert ")
	for _, alert := range w.allAlerts() {
		if _, acknowledged := owed["alert "+alert.ID]; acknowledged != (alert.Acknowledged != nil) {
			w.Errorf("at %v s, alert %s has the acknowledgement %+v", w.seconds(), alert.ID, alert.Acknowledged)
		}
		for _, id := range alert.Folded { // a call that was acknowledged under two of its ids is listed under one
			if _, twice := owed["alert "+alert.ID]; twice && w.isAcknowledgedAtHome(id) {
				delete(owed, "alert "+id)
			}
		}
		delete(owed, "alert "+alert.ID)
	}
	for alert, raisedMs := range owed {
		// An alert that came after a backup's snapshot may be raised again under another id.
		if !slices.ContainsFunc(w.forgotten, func(s span) bool { return fmt.Sprint(s.fromMs) <= raisedMs && raisedMs <= fmt.Sprint(s.toMs) }) {
			w.Errorf("at %v s, %s was acknowledged and is gone", w.seconds(), alert)
		}
	}
}

// isAcknowledgedAtHome reports whether a sector that has an alert has its acknowledgement too.
func (w *stormWatch) isAcknowledgedAtHome(id string) bool {
	for index := range w.members {
		if slices.ContainsFunc(w.memoryOf(index).Alerts(alerts.Now), func(a api.Alert) bool { return a.ID == id && a.Acknowledged != nil }) {
			return true
		}
	}
	return false
}

func (w *stormWatch) checkZones() {
	for index := range w.members {
		zones := map[string]string{}
		for _, zone := range w.memoryOf(index).Zones(alerts.Now) {
			zones[zone.ID] = zone.Name
		}
		if want := w.standing("zone"); !maps.Equal(zones, want) {
			w.Errorf("at %v s, sector %d has the zones %v, want %v", w.seconds(), index, zones, want)
		}
	}
}

func (w *stormWatch) checkNotes() {
	for k := range convoys {
		for name := range stormVessels {
			label := fmt.Sprint(name, k)
			_, got := w.ask("GET /v1/tracks/"+w.trackOf("radar1", label).ID+"/note", "")
			want := w.standing(label)[label]
			if got.Text != want {
				w.Errorf("at %v s, %s has the note %q, want %q", w.seconds(), label, got.Text, want)
			}
		}
	}
}

func (w *stormWatch) checkRulings() {
	for k := range convoys {
		split := w.trackOf("radar1", fmt.Sprint("twice", k)).ID != w.trackOf("radar2", fmt.Sprint("twice", k)).ID
		merged := w.trackOf("radar1", fmt.Sprint("ahead", k)).ID == w.trackOf("radar1", fmt.Sprint("astern", k)).ID
		for ruling, holds := range map[string]bool{fmt.Sprint("split", k): split, fmt.Sprint("merge", k): merged} {
			if want := len(w.standing(ruling)) > 0; holds != want {
				w.Errorf("at %v s, whether %s holds is %v", w.seconds(), ruling, holds)
			}
		}
	}
}
