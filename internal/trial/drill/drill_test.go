package drill

import (
	"math"
	"slices"
	"strconv"
	"testing"

	"coastpic/api"
	"coastpic/internal/trial/truth"
)

const (
	startMs   = 1_000_000
	durationS = 600
	degreeM   = 111_250
)

func at(second int) int64 { return startMs + 1000*int64(second) }

// vessel lies some metres east and north of 0°, 0°. Its MMSI is its id and 100.
func vessel(id int32, eastM, northM, ve float64) truth.Vessel {
	return truth.Vessel{ID: id, Lon: eastM / degreeM, Lat: northM / degreeM, Ve: ve, MMSI: 100 + uint32(id)}
}

func twoApart(int) []truth.Vessel { return []truth.Vessel{vessel(0, 0, 0, 0), vessel(1, 0, 5000, 0)} }

// planted is an alert that is open between two seconds, or from the first on, about some vessels' tracks.
type planted struct {
	kind          api.AlertKind
	fromS, untilS int
	vessels       []int32
}

func raise(kind api.AlertKind, fromS int, vessels ...int32) planted {
	return planted{kind: kind, fromS: fromS, vessels: vessels}
}

func (p planted) until(second int) planted {
	p.untilS = second
	return p
}

// play is a run whose truth and alerts are written by hand. One radar reports each vessel, under its id.
type play struct {
	vessels   func(second int) []truth.Vessel
	incidents []truth.Incident
	zones     []api.Zone
	arrivals  []api.Arrival
	unseen    bool // the radar reports nothing
}

func (p play) judge(alerts ...planted) Result {
	j := NewJudge(truth.Run{StartMs: at(0), EndMs: at(durationS), Incidents: p.incidents}, p.zones)
	for i := range p.arrivals {
		j.Arrival(&p.arrivals[i])
	}
	for second := 1; second <= durationS; second++ {
		vessels, scan := p.vessels(second), truth.Scan{Site: "radar"}
		var tracks []api.Track
		for _, v := range vessels {
			id := strconv.Itoa(int(v.ID))
			tracks = append(tracks, api.Track{ID: id, Sources: []api.Source{{Site: "radar", Label: id}}})
			if !p.unseen {
				scan.Origins = append(scan.Origins, truth.Origin{Label: id, Vessel: v.ID})
			}
		}
		j.Truth(truth.Second{TimeMs: at(second), Vessels: vessels, Scans: []truth.Scan{scan}})
		for i, planted := range alerts {
			if second == planted.fromS || second == planted.untilS {
				j.Alert(planted.asOf(second, i), tracks)
			}
		}
	}
	return j.Result()
}

func (p planted) asOf(second, number int) api.Alert {
	a := api.Alert{ID: strconv.Itoa(number), Kind: p.kind, RaisedMs: at(p.fromS), Zone: "square"}
	for _, v := range p.vessels {
		a.Tracks = append(a.Tracks, strconv.Itoa(int(v)))
	}
	if second == p.untilS {
		a.EndedMs = at(second)
	}
	return a
}

func expect(t *testing.T, name string, r Result, row Row, met, owed int) {
	t.Helper()
	if r.Met[row] != met || r.Owed[row] != owed {
		t.Errorf("%s: %q reads %d of %d, want %d of %d", name, row, r.Met[row], r.Owed[row], met, owed)
	}
}

func TestOnlyTheRightAlertInTimeIsCredited(t *testing.T) {
	incident := func(kind truth.IncidentKind) play {
		return play{vessels: twoApart, incidents: []truth.Incident{{Kind: kind, Vessels: []int32{0}, AtMs: at(100)}}}
	}
	beacon := incident(truth.Beacon)
	beacon.arrivals = []api.Arrival{call(100, 111), call(110, 115), call(120, 121)} // the first is refused as late
	spoofer := play{vessels: func(second int) []truth.Vessel { return spoofing(second, 151) }}

	for _, c := range []struct {
		row       Row
		play      play
		kind      api.AlertKind
		dueS, byS int
	}{
		{Distress, beacon, api.AlertDistress, 100, 117},
		{Entries, entering, api.AlertZone, 100, 110},
		{SwitchOffs, incident(truth.SwitchOff), api.AlertAISOff, 100, 280},
		{Sinkings, incident(truth.Sinking), api.AlertLost, 100, 280},
		{Draggings, incident(truth.Dragging), api.AlertAnchor, 100, durationS},
		{Spoofers, spoofer, api.AlertSpoof, 100, durationS},
	} {
		expect(t, "just in time", c.play.judge(raise(c.kind, c.byS, 0)), c.row, 1, 1)
		expect(t, "no alert", c.play.judge(), c.row, 0, 1)
		expect(t, "a second late", c.play.judge(raise(c.kind, c.byS+1, 0)), c.row, 0, 1)
		expect(t, "over before it was due", c.play.judge(raise(c.kind, 10, 0).until(c.dueS)), c.row, 0, 1)
		expect(t, "another vessel", c.play.judge(raise(c.kind, c.byS, 1)), c.row, 0, 1)
		expect(t, "another kind", c.play.judge(raise(api.AlertBlind, c.byS, 0)), c.row, 0, 1)
	}
}

// call is vessel 0's report of an active beacon.
func call(sentS, receivedS int) api.Arrival {
	report := api.Report{MMSI: 100}
	report.Status.Value = 14
	return api.Arrival{ReceivedMs: at(receivedS), Scan: api.Scan{TimeMs: at(sentS), Tracks: []api.Report{report}}}
}

// spoofing has vessel 0 lie about its place from second 100 on.
func spoofing(second int, byM float64) []truth.Vessel {
	vessels := twoApart(second)
	if second >= 100 {
		vessels[0].Strata, vessels[0].SpoofedM = truth.Spoofing, byM
	}
	return vessels
}

// entering has vessel 0 come into a zone at second 100, in which vessel 1 has lain all along.
var entering = play{
	zones: []api.Zone{{ID: "square", Polygon: [][2]float64{{0, -1}, {1, -1}, {1, 1}, {0, 1}}}},
	vessels: func(second int) []truth.Vessel {
		return []truth.Vessel{vessel(0, 5*(float64(second)-99.5), 0, 5), vessel(1, 100, 5000, 0)}
	},
}

func TestAnEntryNeedsAnAlertOfItsOwnZone(t *testing.T) {
	elsewhere := entering
	elsewhere.zones = []api.Zone{{ID: "other", Polygon: entering.zones[0].Polygon}}
	expect(t, "another zone", elsewhere.judge(raise(api.AlertZone, 101, 0)), Entries, 0, 1)
}

// passing has vessel 0 pass vessel 1 at second 200.
func passing(apartM, ve0, ve1 float64) play {
	return play{vessels: func(second int) []truth.Vessel {
		sinceS := float64(second - 200)
		return []truth.Vessel{vessel(0, ve0*sinceS, 0, ve0), vessel(1, ve1*sinceS, apartM, ve1), vessel(2, 0, 5000, 0)}
	}}
}

func TestAClosePassNeedsAnAlertAboutBothHalfAMinuteAhead(t *testing.T) {
	for _, c := range []struct {
		name  string
		alert planted
		met   int
	}{
		{"30 s ahead", raise(api.AlertCollision, 170, 0, 1), 1},
		{"29 s ahead", raise(api.AlertCollision, 171, 0, 1), 0},
		{"over a minute before", raise(api.AlertCollision, 100, 0, 1).until(140), 0},
		{"one of them and a third", raise(api.AlertCollision, 170, 0, 2), 0},
	} {
		r := passing(49, 5, -5).judge(c.alert)
		expect(t, c.name, r, ClosePasses, c.met, 1)
		expect(t, c.name, r, MovingPasses, c.met, 1)
	}
}

func TestWhatIsAPass(t *testing.T) {
	unseen := passing(49, 5, -5)
	unseen.unseen = true
	for _, c := range []struct {
		name                string
		play                play
		near, close, moving int
	}{
		{"of a stopped vessel", passing(49, 5, 0), 1, 1, 0},
		{"at 51 m", passing(51, 5, -5), 1, 0, 0},
		{"at 101 m", passing(101, 5, -5), 0, 0, 0},
		{"in company", passing(49, 5, 4.5), 0, 0, 0},
		{"that no site reports", unseen, 0, 0, 0},
	} {
		r := c.play.judge()
		expect(t, c.name, r, ClosePasses, 0, c.close)
		expect(t, c.name, r, MovingPasses, 0, c.moving)
		if r.NearPasses != c.near {
			t.Errorf("%s: %d passes within 100 m, want %d", c.name, r.NearPasses, c.near)
		}
	}
}

func TestEveryCollisionAlertIsCountedOnceAndNoneIsNeedless(t *testing.T) {
	r := passing(80, 5, -5).judge(raise(api.AlertCollision, 150, 0, 1).until(160), raise(api.AlertCollision, 170, 0, 1),
		raise(api.AlertCollision, 300, 0, 2), raise(api.AlertZone, 300, 2))
	if r.CollisionAlerts != 3 || len(r.Needless) != 0 {
		t.Errorf("%d collision alerts and the needless %s, want 3 and none", r.CollisionAlerts, ByKind(r.Needless))
	}
}

func TestWhatIsNeedless(t *testing.T) {
	switchOff := play{vessels: twoApart, incidents: []truth.Incident{{Kind: truth.SwitchOff, Vessels: []int32{0}, AtMs: at(100)}}}
	spoofer := play{vessels: func(second int) []truth.Vessel { return spoofing(second, 100) }}
	for _, c := range []struct {
		name     string
		play     play
		alert    planted
		needless int
	}{
		{"a true one, though late", switchOff, raise(api.AlertAISOff, 400, 0), 0},
		{"before its cause", switchOff, raise(api.AlertAISOff, 99, 0), 1},
		{"of another vessel", switchOff, raise(api.AlertAISOff, 120, 1), 1},
		{"of another kind", switchOff, raise(api.AlertSpoof, 120, 0).until(130), 1},
		{"of no vessel", switchOff, raise(api.AlertBlind, 120), 1},
		{"of a spoofer", spoofer, raise(api.AlertAISOff, 120, 0), 0},
		{"of one that spoofs only later", spoofer, raise(api.AlertSpoof, 99, 0), 1},
		{"of a spoofer's neighbour", spoofer, raise(api.AlertSpoof, 120, 1), 1},
	} {
		if got := len(c.play.judge(c.alert).Needless); got != c.needless {
			t.Errorf("an alert %s: %d needless, want %d", c.name, got, c.needless)
		}
	}
}

func TestRunsAddUpToARateForTenMinutesAndFiveHundredVessels(t *testing.T) {
	var all Result
	all.Add(entering.judge(raise(api.AlertZone, 101, 0), raise(api.AlertLost, 50, 1)))
	all.Add(entering.judge())
	expect(t, "two runs", all, Entries, 1, 2)
	if got := all.NeedlessRate(); math.Abs(got-125) > 1e-9 {
		t.Errorf("one needless alert in 20 minutes of 2 vessels reads %v, want 125", got)
	}
}

func TestARecordingIsAllowedOneAlertInTenMinutesOrMoreIfItIsCrowded(t *testing.T) {
	allowed := []float64{Tally{Vessels: 90, Minutes: 20}.Allowed(), Tally{Vessels: 1500, Minutes: 20}.Allowed()}
	if !slices.Equal(allowed, []float64{2, 6}) {
		t.Errorf("allowed %v, want 2 and 6", allowed)
	}
}

func TestAPassIsMeasuredBetweenHulls(t *testing.T) {
	overtaking := play{vessels: func(second int) []truth.Vessel { // they touch in second 200, and their centres meet in 300
		ships := []truth.Vessel{vessel(0, 8*float64(second), 0, 8), vessel(1, 899+5*float64(second), 0, 5)}
		for i := range ships {
			ships[i].Hull = truth.Hull{LengthM: 300, BeamM: 40, HeadingDeg: 90}
		}
		return ships
	}}
	expect(t, "30 s before they touch", overtaking.judge(raise(api.AlertCollision, 170, 0, 1)), ClosePasses, 1, 1)
	expect(t, "45 s before their centres meet", overtaking.judge(raise(api.AlertCollision, 255, 0, 1)), ClosePasses, 0, 1)
}

func TestACollisionAlertOfVesselsThatNeverComeNearIsCounted(t *testing.T) {
	r := passing(80, 5, -5).judge(raise(api.AlertCollision, 170, 0, 1), raise(api.AlertCollision, 170, 0, 2), raise(api.AlertCollision, 400, 0, 1))
	if len(r.WidePasses) != 2 {
		t.Errorf("the alerts of wide passes are %v, want the last two", r.WidePasses)
	}
}
