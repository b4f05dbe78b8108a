package site

import (
	"bytes"
	"fmt"
	"io"
	"slices"
	"testing"
	"time"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/formats/ivef"
	"coastpic/internal/known"
	"coastpic/internal/offline"
	"coastpic/internal/sector"
)

// This is the one table of calls for help: each kind, by each input, at each age, to the list of alerts and to a neighbour's.
// E-1017, E-1100, E-1101, E-1006, K-1013 and P-1111 are cells of it.

// watchkeeper is a coast with one site of its own, whose agent is worked by hand, and that writes IVEF for a neighbour.
type watchkeeper struct {
	*ivefCoast
	own    *agent
	raised []api.Alert
	ended  int
}

func newWatchkeeper(format Format) *watchkeeper {
	w, at := &watchkeeper{ivefCoast: newIVEFCoast(1), own: agentOf(format)}, placeAt(0, 0, 0, 0)
	layout := coast.NewLayout(coast.Coast{Bounds: coast.Bounds{West: -2, South: 50, East: 0, North: 51}, Sites: []coast.Site{
		{ID: "own", Kind: coast.AIS, Lat: at.Lat, Lon: at.Lon, RangeM: 30_000}, {ID: "neighbour", Kind: coast.AIS, Lat: at.Lat, Lon: at.Lon, RangeM: 30_000},
	}})
	w.run = offline.New(layout, offline.Options{Workers: 1, OnPicture: w.show, OnAlert: func(a api.Alert, _ *sector.Cut) error {
		if a.Kind == api.AlertDistress && a.EndedMs == 0 {
			w.raised = append(w.raised, a)
		} else if a.Kind == api.AlertDistress {
			w.ended++
		}
		return nil
	}})
	return w
}

func scanOf(a *agent, site string, timeMs int64) api.Scan {
	return api.Scan{Site: site, TimeMs: timeMs, Tracks: append(a.plot.reports(timeMs), a.lateReports(timeMs)...), Calls: a.distress.take(timeMs)}
}

func (w *watchkeeper) feed(t *testing.T, arrival api.Arrival) {
	t.Helper()
	if _, err := w.run.Feed(&arrival); err != nil {
		t.Fatal(err)
	}
}

// read takes in what another coast has written, for one second.
func (w *watchkeeper) read(t *testing.T, other *watchkeeper, nowMs int64) {
	t.Helper()
	for _, message := range other.sent {
		w.agent.hearLive(message, nowMs, true)
	}
	other.sent = nil
	w.feed(t, api.Arrival{ReceivedMs: nowMs + 30, Scan: scanOf(w.agent, "neighbour", nowMs)})
}

// broadcaster is who may be calling.
type broadcaster struct {
	mmsi   uint32
	status api.Optional[uint8]
	calls  bool
}

// input gives the lines that tell of a broadcaster as it was at fixMs, or else the report of a site that has no agent.
type input struct {
	format Format
	lines  func(b broadcaster, fixMs int64) []string
	report func(*api.Report)
}

func foreignIVEF(sourceType int) func(broadcaster, int64) []string {
	return func(b broadcaster, fixMs int64) []string {
		status := ""
		if b.status.Given {
			status = fmt.Sprintf(`<NavStatus Value="%d"/>`, b.status.Value)
		}
		return []string{fmt.Sprintf(`<ObjectData><TrackData Id="7" SOG="0" COG="0" UpdateTime="%s" TrackStatus="1"><Pos Lat="50.5" Long="-1"/>%s</TrackData>`+
			`<VesselData SourceType="%d"><Identifier MMSI="%d"/></VesselData></ObjectData>`, time.UnixMilli(fixMs).UTC().Format(time.RFC3339), status, sourceType, b.mmsi)}
	}
}

func inputs() map[string]input {
	sentence := func(b broadcaster, fixMs int64) []string {
		if !b.status.Given {
			return nil
		}
		return []string{string(broadcastOf(b.mmsi, placeAt(0, 0, 0, 0), b.status.Value, fixMs, fixMs))}
	}
	row := func(b broadcaster, fixMs int64) []string {
		if b.mmsi == 0 { // a table knows a vessel by nothing else
			return nil
		}
		status := ""
		if b.status.Given {
			status = fmt.Sprint(b.status.Value)
		}
		return rowsOf(fixMs, fmt.Sprintf("0 %d,50.5,-1,0,0,%s,", b.mmsi, status))
	}
	another := func() Format { return IVEF(ivef.Login{}, 100, 1.5) }
	return map[string]input{
		"a report":          {format: readAIS(), report: func(*api.Report) {}},
		"an unsound report": {format: readAIS(), report: func(r *api.Report) { r.Cov = [10]float64{} }},
		"beyond the bounds": {format: readAIS(), report: func(r *api.Report) { r.Lat = 51.1 }},
		"NMEA":              {format: readAIS(), lines: sentence},
		"a table":           {format: readAIS(), lines: row},
		"IVEF":              {format: another(), lines: foreignIVEF(1)},
		"IVEF, fused":       {format: another(), lines: foreignIVEF(4)},
		"IVEF, from a list": {format: another(), lines: foreignIVEF(2)},
	}
}

// age is how old a position is when its site gets it, and how long the site's scans then take to arrive.
type age struct{ fixMs, linkMs int64 }

var ages = map[string]age{
	"in time": {}, "20 min old": {fixMs: 1_200_000}, "19 h old": {fixMs: 19 * 3_600_000},
	"after an outage": {linkMs: 200_000}, "by a fast clock": {linkMs: -30_000},
}

// play has a site say something in each of 40 seconds. It returns its coast and the neighbour, and whether the first showed a track.
func play(t *testing.T, format Format, linkMs int64, say func(a *agent, nowMs int64) []api.Report) (ours, theirs *watchkeeper, shown bool) {
	t.Helper()
	ours, theirs = newWatchkeeper(format), newWatchkeeper(format)
	for second := range int64(40) {
		nowMs := placesBeganMs + 86_400_000 + 1000*second
		reports := say(ours.own, nowMs-linkMs)
		scan := scanOf(ours.own, "own", nowMs-linkMs)
		scan.Tracks = append(scan.Tracks, reports...)
		ours.feed(t, api.Arrival{ReceivedMs: nowMs + 20, Scan: scan})
		ours.read(t, theirs, nowMs)
		theirs.read(t, ours, nowMs)
	}
	return ours, theirs, ours.lastShownMs != 0
}

func wantCalls(t *testing.T, where string, w *watchkeeper, calls bool) {
	t.Helper()
	if calls && (len(w.raised) != 1 || w.raised[0].Rank != api.Emergency) || !calls && len(w.raised) > 0 {
		t.Errorf("%s raised %+v", where, w.raised)
	}
}

func TestWhateverBroadcastAsksForHelpRaisesOneAlert(t *testing.T) {
	t.Parallel()
	for who, b := range map[string]broadcaster{
		"an active beacon":        {970_010_001, api.Some[uint8](14), true},
		"a beacon with no status": {mmsi: 972_010_001, calls: true},
		"a beacon under test":     {970_010_001, api.Some[uint8](15), false},
		"a ship aground":          {235_000_001, api.Some[uint8](6), true},
		"a ship in distress":      {235_000_001, api.Some[uint8](14), true},
		"a ship at anchor":        {235_000_001, api.Some[uint8](1), false},
		"nameless, aground":       {0, api.Some[uint8](6), true},
		"nameless, in distress":   {0, api.Some[uint8](14), true},
	} {
		for when, age := range ages {
			for how, in := range inputs() {
				if in.lines != nil && in.lines(b, placesBeganMs) == nil {
					continue
				}
				t.Run(who+", "+how+", "+when, func(t *testing.T) {
					ours, theirs, shown := play(t, in.format, age.linkMs, func(a *agent, nowMs int64) []api.Report { return in.say(a, b, nowMs, age.fixMs) })
					wantCalls(t, "the coast", ours, b.calls)
					wantCalls(t, "its neighbour", theirs, b.calls && shown)
				})
			}
		}
	}
}

func (in input) say(a *agent, b broadcaster, nowMs, ageMs int64) []api.Report {
	if in.lines != nil {
		for _, line := range in.lines(b, nowMs-ageMs) {
			a.hearLive([]byte(line), nowMs, true)
		}
		return nil
	}
	report := api.Report{Label: "1", State: placeAt(0, 0, 0, 0), Existence: 0.99, MMSI: b.mmsi, Status: b.status}
	if in.report(&report); ageMs > 0 {
		report.FixMs = nowMs - ageMs
	}
	return []api.Report{report}
}

func TestWhateverMessageAsksForHelpRaisesOneAlert(t *testing.T) {
	t.Parallel()
	for what, line := range map[string]string{
		"DSC":                  summed("$CDDSC,12,2350000010,12,05,00,1503000100,8888,,,S,"),
		"DSC with no position": summed("$CDDSC,12,2350000010,12,05,00,9999999999,8888,,,S,"),
		"a text":               summed("!AIVDM,1,1,,A," + safetyText(14, 235_000_001, "MAYDAY") + ",0"),
		"a text with no MMSI":  summed("!AIVDM,1,1,,A," + safetyText(14, 0, "MAYDAY") + ",0"),
	} {
		for when, age := range ages {
			for _, tracked := range []bool{false, true} {
				t.Run(fmt.Sprint(what, ", ", when, ", tracked: ", tracked), func(t *testing.T) {
					said := 0
					ours, theirs, _ := play(t, readAIS(), age.linkMs, func(a *agent, nowMs int64) []api.Report {
						if tracked {
							a.hearLive(broadcastOf(235_000_001, placeAt(0, 0, 0, 0), 1, nowMs, nowMs), nowMs, true)
						}
						if said++; said == 10 {
							a.hearLive(stampedAt(nowMs-age.fixMs, []byte(line)), nowMs, true)
						}
						return nil
					})
					wantCalls(t, "the coast", ours, true)
					wantCalls(t, "its neighbour", theirs, len(ours.raised) > 0 && len(ours.raised[0].Tracks) > 0)
				})
			}
		}
	}
}

func TestAnOperatorsDistressReachesTheNeighbourAsACallAndNoTrack(t *testing.T) {
	ours, theirs := newWatchkeeper(readAIS()), newWatchkeeper(readAIS())
	for second := range int64(60) {
		nowMs := placesBeganMs + 1000*second
		if ours.read(t, theirs, nowMs); second == 5 {
			entered := api.Operation{Manual: &api.ManualTrack{Lat: 50.5, Lon: -1, SigmaM: 500, Distress: true}}
			ours.feed(t, api.Arrival{ReceivedMs: nowMs + 50, Act: &api.Act{ID: "1", Kind: api.PutTrack, Operation: entered}})
		}
		theirs.read(t, ours, nowMs)
	}
	wantCalls(t, "the coast", ours, true)
	if wantCalls(t, "its neighbour", theirs, true); theirs.lastShownMs != 0 {
		t.Error("the neighbour has made a track of an operator's word")
	}
}

// E-1010. Two coasts must also let a call end, though each returns the other's tracks.
func TestAShipThatHasLeftTheNeighboursCoverCallsItUntilSheRefloats(t *testing.T) {
	for name, theyHearUntilS := range map[string]int64{"she has left its cover": 0, "both hear her": 1000} {
		ours, theirs := newWatchkeeper(readAIS()), newWatchkeeper(readAIS())
		const endS, heldS = 450, 190 // a receiver's last word of a ship at rest stands for three minutes
		for second := range int64(endS) {
			nowMs, status := placesBeganMs+1000*second, uint8(0)
			if 60 <= second && second < 150 {
				status = 6
			}
			ship := placeAt(4*float64(second), 0, 4, 0)
			if second < 10 && theyHearUntilS == 0 {
				heard := api.Report{Label: "1", State: ship, Existence: 0.99, MMSI: 235_000_001, Status: api.Some(status)}
				ours.feed(t, api.Arrival{ReceivedMs: nowMs + 10, Scan: api.Scan{Site: "neighbour", TimeMs: nowMs - 1, Tracks: []api.Report{heard}}})
			}
			if 60 <= second { // she stops as she strikes
				ship = placeAt(240, 0, 0, 0)
			}
			for _, w := range []*watchkeeper{ours, theirs} {
				if w == ours || second < theyHearUntilS {
					w.own.hearLive(broadcastOf(235_000_001, ship, status, nowMs, nowMs), nowMs, true)
				}
				w.feed(t, api.Arrival{ReceivedMs: nowMs + 20, Scan: scanOf(w.own, "own", nowMs)})
			}
			ours.read(t, theirs, nowMs)
			theirs.read(t, ours, nowMs)
		}
		for _, w := range []*watchkeeper{ours, theirs} {
			wantCalls(t, name+": a coast", w, true)
			for second := int64(150 + heldS); second < endS-2; second++ {
				if slices.ContainsFunc(w.shown[placesBeganMs+1000*second], func(t api.Track) bool { return api.AsksForHelp(t.MMSI, t.Status) }) {
					t.Fatalf("%s: she still calls at second %d", name, second)
				}
			}
		}
	}
}

// G-1006.
func TestARecordingWithNoTimesIsRefusedBeforeItsCallsAreSent(t *testing.T) {
	recording := slices.Concat(broadcastOf(235_000_001, placeAt(0, 0, 0, 0), 5, placesBeganMs, 0), broadcastOf(970_010_001, placeAt(0, 0, 0, 0), 14, placesBeganMs, 0))
	p := &player{agent: agentOf(readAIS()), startMs: placesBeganMs}
	p.scan = func(timeMs int64, _ bool) { t.Errorf("it sends %+v", p.distress.take(timeMs)) }
	if p.run(t.Context(), io.NopCloser(bytes.NewReader(recording))) == nil {
		t.Error("it ends well")
	}
}

// E-2302. A radar passes on the MMSI of a beacon under test, and not its status.
func TestALateReportWithNoStatusRaisesNoBeaconThatIsShownUnderTest(t *testing.T) {
	w := newWatchkeeper(readAIS())
	for second := range int64(30) {
		nowMs, beacon := placesBeganMs+1000*second, api.Report{Label: "1", State: placeAt(0, 0, 0, 0), Existence: 0.99, MMSI: 970_010_001}
		if second > 20 {
			w.feed(t, api.Arrival{ReceivedMs: nowMs, Scan: api.Scan{Site: "neighbour", TimeMs: nowMs - 15_000, Tracks: []api.Report{beacon}}})
		}
		beacon.Status = api.Some[uint8](15)
		w.feed(t, api.Arrival{ReceivedMs: nowMs + 20, Scan: api.Scan{Site: "own", TimeMs: nowMs, Tracks: []api.Report{beacon}}})
	}
	wantCalls(t, "the coast", w, false)
}

// E-2303.
func TestARefusedAgroundIsNoEmergencyWhileItsShipIsUnderWay(t *testing.T) {
	for name, tc := range map[string]struct {
		northM float64
		linkMs int64
		stops  bool
		want   []api.Rank
	}{
		"late":                  {linkMs: 200_000, want: []api.Rank{api.Caution}},
		"late, and stops":       {linkMs: 200_000, stops: true, want: []api.Rank{api.Caution, api.Emergency}},
		"beyond the bounds":     {northM: 90_000},
		"beyond them, it stops": {northM: 90_000, stops: true, want: []api.Rank{api.Emergency}},
	} {
		said := 0
		ours, _, _ := play(t, readAIS(), tc.linkMs, func(*agent, int64) []api.Report {
			ship := api.Report{Label: "1", State: placeAt(0, tc.northM, 6, 0), Existence: 0.99, MMSI: 235_000_001, Status: api.Some[uint8](6)}
			if said++; said > 4 {
				return nil
			} else if tc.stops && said == 4 {
				ship.Ve = 0
			}
			return []api.Report{ship}
		})
		if !slices.EqualFunc(ours.raised, tc.want, func(a api.Alert, rank api.Rank) bool { return a.Rank == rank }) {
			t.Errorf("%s: it raised %+v", name, ours.raised)
		}
	}
}

// E-2305.
func TestARowThatAsksForHelpNeedsNoPosition(t *testing.T) {
	for row, calls := range map[string]bool{
		"235000001,,,0,0,6,": true, "235000001,91,181,0,0,6,": true, "235000001,north,-1,0,0,14,": true, "972000001,,,,,,": true,
		"235000001,,,0,0,1,": false, "235000001,91,181,0,0,0,": false, "970000001,91,181,0,0,15,": false,
	} {
		ours, _, shown := play(t, readAIS(), 0, func(a *agent, nowMs int64) []api.Report {
			for _, line := range rowsOf(nowMs, "0 "+row) {
				a.hearLive([]byte(line), nowMs, true)
			}
			return nil
		})
		if wantCalls(t, row, ours, calls); shown || len(ours.raised) > 0 && !ours.raised[0].Located.No {
			t.Errorf("%s is given a place", row)
		}
	}
}

// E-2301 and E-2306. Our radio alone hears a MAYDAY, once. It must cross, come back as no new call, and end.
func TestAMaydayCrossesOnceWhoeverHoldsItsShip(t *testing.T) {
	t.Parallel()
	const mmsi, calledS, endS = 235_000_001, 30, 1500
	always, never := func(int64) bool { return true }, func(int64) bool { return false }
	seldom := func(second int64) bool { return second%180 < 3 }
	for name, tc := range map[string]struct {
		ours, theirs func(second int64) bool
		ageMs        int64
	}{
		"both":               {ours: always, theirs: always},
		"only we":            {ours: always, theirs: never},
		"only they":          {ours: never, theirs: always},
		"both, seldom":       {ours: seldom, theirs: seldom},
		"both, by satellite": {ours: seldom, theirs: seldom, ageMs: 1_200_000},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ours, theirs := newWatchkeeper(readAIS()), newWatchkeeper(readAIS())
			for second := range int64(endS) {
				nowMs := placesBeganMs + 86_400_000 + 1000*second
				for w, hears := range map[*watchkeeper]bool{ours: tc.ours(second), theirs: tc.theirs(second)} {
					scan := api.Scan{Site: "own", TimeMs: nowMs}
					if hears {
						scan.Tracks = []api.Report{{Label: "1", State: placeAt(0, 0, 0, 0), Existence: 0.99, MMSI: mmsi, Status: api.Some[uint8](1)}}
						if tc.ageMs > 0 {
							scan.Tracks[0].FixMs = nowMs - tc.ageMs
						}
					}
					if w == ours && second == calledS {
						scan.Calls = []api.Call{{Kind: api.DSCCall, MMSI: mmsi, Lat: api.Some(50.5), Lon: api.Some(-1.0)}}
					}
					w.feed(t, api.Arrival{ReceivedMs: nowMs + 20, Scan: scan})
				}
				ours.read(t, theirs, nowMs)
				if theirs.read(t, ours, nowMs); second == calledS+10 {
					wantCalls(t, "within 10 s the neighbour", theirs, true)
				}
			}
			for who, w := range map[string]*watchkeeper{"the coast": ours, "its neighbour": theirs} {
				wantCalls(t, who, w, true)
				if last := w.shown[placesBeganMs+86_400_000+1000*(endS-3)]; w.ended != len(w.raised) || slices.ContainsFunc(last, func(t api.Track) bool { return t.Flags&api.Distress != 0 }) {
					t.Errorf("in the end %s has ended %d alerts, and shows %+v", who, w.ended, last)
				}
			}
		})
	}
}

func TestALossOfCommandDuringAnOutageIsRaised(t *testing.T) {
	known.Bug(t, "E-2307")
	said := 0
	ours, _, _ := play(t, readAIS(), 200_000, func(*agent, int64) []api.Report {
		ship := api.Report{Label: "1", State: placeAt(0, 0, 0, 0), Existence: 0.99, MMSI: 235_000_001, Status: api.Some[uint8](0)}
		if said++; said > 20 {
			ship.Status.Value = 2
		}
		return []api.Report{ship}
	})
	if len(ours.raised) != 1 || ours.raised[0].Rank != api.Warning {
		t.Errorf("it raised %+v", ours.raised)
	}
}

func TestACallWithNoTrackReachesTheNeighbour(t *testing.T) {
	known.Bug(t, "E-2308")
	_, theirs, _ := play(t, readAIS(), 0, func(a *agent, nowMs int64) []api.Report {
		a.hearLive([]byte(summed("$CDDSC,12,2350000010,12,05,00,1503000100,8888,,,S,")), nowMs, true)
		return nil
	})
	wantCalls(t, "the neighbour", theirs, true)
}

func TestAProvidersWrongOrDistantAgroundIsNoEmergency(t *testing.T) {
	known.Bug(t, "E-2311")
	for _, row := range []string{"235000001,1.2,103.8,0,0,6,", "235000001,50.5,-1,12,90,6,"} {
		ours, _, _ := play(t, readAIS(), 0, func(a *agent, nowMs int64) []api.Report {
			for _, line := range rowsOf(nowMs-1_200_000, "0 "+row) {
				a.hearLive([]byte(line), nowMs, true)
			}
			return nil
		})
		if slices.ContainsFunc(ours.raised, func(a api.Alert) bool { return a.Rank == api.Emergency }) {
			t.Errorf("%s raised %+v", row, ours.raised)
		}
	}
}
