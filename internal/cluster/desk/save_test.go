package desk

import (
	"encoding/json"
	"fmt"
	"math"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/sector"
)

// Two operators change one zone at once. The second's request runs between the first's writes to the two sectors, and may be refused.
func TestTwoChangesOfOneZoneLeaveEverySectorWithTheOneThatIsListed(t *testing.T) {
	t.Parallel()
	const (
		overTheShip = `{"name": "over", "polygon": [[0.2, 50.3], [0.4, 50.3], [0.4, 50.5], [0.2, 50.5]]}`
		clearOfIt   = `{"name": "clear", "polygon": [[0.6, 50.3], [0.8, 50.3], [0.8, 50.5], [0.6, 50.5]]}`
	)
	n := newStageNode(t, 1, shipsAtBothSites(1))
	n.run(20)
	n.meanwhile = func() { n.ask("PUT /v1/zones/range", overTheShip) }
	n.ask("PUT /v1/zones/range", clearOfIt)
	n.run(60)
	open := 0
	for _, alert := range n.must("GET /v1/alerts?kind=zone", "").Alerts {
		if alert.EndedMs == 0 {
			open++
		}
	}
	if zones := n.must("GET /v1/zones", "").Zones; len(zones) != 1 || (zones[0].Name == "over") != (open == 1) {
		t.Errorf("a ship has lain still for a minute, it has %d open alerts, and the zones are %+v", open, zones)
	}
}

func (n *stageNode) trackIn(index, k int) string { return n.cuts[index][n.nowMs()].LiveTracks()[k].ID }

func (n *stageNode) wantStatus(want int, line, body string) {
	n.Helper()
	if status, got := n.ask(line, body); status != want {
		n.Errorf("%s: %d %s, want %d", line, status, got.Error, want)
	}
}

func TestARetryGetsTheFirstAnswerAndAnotherRequestWithItsKeyIsRefused(t *testing.T) {
	t.Parallel()
	n := newStageNode(t, 1, shipsAtBothSites(3))
	n.run(20)
	note := "PUT /v1/tracks/" + n.trackIn(0, 1) + "/note"
	requests := [][2]string{
		{"PUT /v1/zones/all", everywhere},
		{"DELETE /v1/zones/all", ""},
		{note, `{"text": "first"}`},
		{note, `{"text": "second"}`},
		{"POST /v1/tracks/merge", fmt.Sprintf(`{"tracks": [{"id": %q}, {"id": %q}]}`, n.trackIn(0, 0), n.trackIn(0, 1))},
		{"POST /v1/acts/key-3/undo", ""},
	}
	var answers []reply
	for k, request := range requests {
		n.key = fmt.Sprint("key-", k)
		answers = append(answers, n.must(request[0], request[1]))
	}
	for k, request := range slices.Backward(requests) {
		n.key = fmt.Sprint("key-", k)
		if again := n.must(request[0], request[1]); again.Drawn != answers[k].Drawn || again.Text != answers[k].Text {
			t.Errorf("%s was answered %+v, and then %+v", request[0], answers[k], again)
		}
		n.wantStatus(http.StatusConflict, note, `{"text": "third"}`)
	}
	zones, notes, acts := n.must("GET /v1/zones", "").Zones, n.must("GET /v1/notes", "").Notes, n.must("GET /v1/acts", "").Acts
	if len(zones) > 0 || len(notes) != 1 || notes[0].Text != "first" || len(acts) != len(requests) {
		t.Errorf("the zones are %+v, the notes %+v and the acts %+v", zones, notes, acts)
	}
}

func TestWritesThatASectorMissedReachItInTheirOrder(t *testing.T) {
	t.Parallel()
	n := newStageNode(t, 1, shipsAtBothSites(1))
	n.run(20)
	note := "PUT /v1/tracks/" + n.trackIn(0, 0) + "/note"
	n.must("PUT /v1/zones/gone", everywhere)
	n.refusing = 2
	for _, request := range [][2]string{{"PUT /v1/zones/new", everywhere}, {"PUT /v1/zones/changed", everywhere}, {"DELETE /v1/zones/gone", ""}, {note, `{"text": "old"}`}} {
		n.must(request[0], request[1])
	}
	n.must("PUT /v1/zones/changed", `{"polygon": [[0.6, 50.3], [0.8, 50.3], [0.8, 50.5]]}`)
	n.must(note, `{"text": "new"}`)
	if n.run(5); len(n.must("GET /v1/zones", "").MissingSectors) == 0 {
		t.Error("the sectors have different zones, and the list does not say so")
	}
	n.refusing = 0
	newest, _ := n.lacking(n.sectors[1])
	var standing [2]string
	for range 2 {
		for index := range standing {
			if _, err := n.Copy(t.Context(), index, newest); err != nil {
				t.Fatal(err)
			}
			n.run(5)
			memory, _ := n.cuts[index][n.nowMs()].Watch()
			standing[index] = fmt.Sprint(len(memory.Acts()))
			for _, zone := range memory.Zones(math.MaxInt64) {
				standing[index] += fmt.Sprint(" ", zone.ID, len(zone.Polygon))
			}
			for _, note := range memory.Notes(math.MaxInt64) {
				standing[index] += " " + note.Text
			}
		}
	}
	if want := "7 changed3 new4 new"; standing != [2]string{want, want} || len(n.must("GET /v1/zones", "").MissingSectors) > 0 {
		t.Errorf("the sectors have %q, want %q", standing, want)
	}
}

// The desk chooses its sectors just before one divides, and logs the act just after.
func TestAnActThatMeetsADivisionIsSavedInTheNewHalf(t *testing.T) { acknowledgeAtADivision(t, false) }

func TestAnActIsSavedInANewHalfThatTheStepsHaveYetToReach(t *testing.T) {
	acknowledgeAtADivision(t, true)
}

func acknowledgeAtADivision(t *testing.T, heardOf bool) {
	t.Parallel()
	n := newStageNode(t, 0, shipsAtBothSites(1))
	n.run(20)
	n.must("PUT /v1/zones/all", everywhere)
	eastern := n.must("GET /v1/alerts?bbox=0,50,1,51", "").Alerts[0]
	n.sectors[0].Apply(n.nowMs()+600, sector.Record{Act: &api.Act{ID: "divide", Kind: api.Divide, Sector: "s1"}})
	if d, _ := n.sectors[0].NextDivision(); heardOf {
		n.layout = n.layout.Divided(d)
	}
	n.beforehand = func() { n.run(15) }
	n.must("POST /v1/alerts/"+eastern.ID+"/acknowledge", "")
	if now := n.must("GET /v1/alerts?bbox=0,50,1,51", "").Alerts; len(n.sectors) != 2 || len(now) != 1 || now[0].Acknowledged == nil {
		t.Errorf("the acknowledgement was confirmed, and the alerts are %+v", now)
	}
}

func TestANoteNeedsOnlyItsVesselsSectorAndReachesTheOtherLater(t *testing.T) {
	t.Parallel()
	n := newTwoSectors(t)
	n.peerDown = true
	n.request(http.StatusServiceUnavailable, "PUT /v1/tracks/"+n.trackID(1, 0)+"/note", `{"text": "unseen"}`)
	n.request(http.StatusOK, "PUT /v1/tracks/"+n.trackID(0, 0)+"/note", `{"text": "seen"}`)
	n.peerDown = false
	n.request(http.StatusOK, "PUT /v1/zones/all", everywhere)
	if east, _ := n.cuts[1][n.nowMs].Watch(); len(east.Notes(math.MaxInt64)) != 1 {
		t.Errorf("the east has the acts %+v", east.Acts())
	}
}

// The second's request runs after the first has been saved, and before any sector shows it.
func TestOfTwoChangesOfOneVersionOnlyTheFirstIsSaved(t *testing.T) {
	t.Parallel()
	n := newStageNode(t, 1, shipsAtBothSites(1))
	n.run(20)
	n.ifMatch = `"none"`
	for line, body := range map[string]string{"PUT /v1/zones/all": everywhere, "PUT /v1/tracks/" + n.trackIn(0, 0) + "/note": `{"text": "seen"}`} {
		n.beforehand = func() { n.wantStatus(http.StatusPreconditionFailed, line, body) }
		n.must(line, body)
	}
	n.ifMatch = n.must("GET /v1/zones", "").Zones[0].Drawn.Act
	n.must("DELETE /v1/zones/all", "")
	if acts := n.must("GET /v1/acts", "").Acts; len(acts) != 3 {
		t.Errorf("the acts are %+v", acts)
	}
}

func TestAnUndoThatWouldPassTheBoundOnZonesIsRefused(t *testing.T) {
	t.Parallel()
	n := newStageNode(t, 0, shipsAtBothSites(0))
	n.run(2)
	for k := range coast.MostZones {
		n.must(fmt.Sprint("PUT /v1/zones/", k), everywhere)
	}
	n.key = "removal"
	n.must("DELETE /v1/zones/0", "")
	n.key = ""
	n.must("PUT /v1/zones/last", everywhere)
	n.wantStatus(http.StatusBadRequest, "POST /v1/acts/removal/undo", "")
}

func TestZonesThatTogetherCostTooMuchAreRefused(t *testing.T) {
	t.Parallel()
	var comb, shore [][2]float64
	for k := range 1998 {
		slant, along := 0.4*float64(k%2), 2*math.Pi*float64(k)/1998
		comb = append(comb, [2]float64{1e-5*float64(k) + slant, 50.5 + slant})
		shore = append(shore, [2]float64{0.4 * math.Cos(along) * (1 + 0.1*math.Sin(40*along)), 50.5 + 0.3*math.Sin(along)*(1+0.1*math.Sin(40*along))})
	}
	comb = append(comb, [2]float64{0.5, 50.4})
	zones := slices.Repeat([]api.Zone{{Polygon: shore}}, coast.MostZones)
	if err := coast.CheckRoom(nil, zones); err != nil {
		t.Errorf("%d winding shores: %v", len(zones), err)
	}
	n := newStageNode(t, 0, shipsAtBothSites(0))
	n.run(2)
	body, _ := json.Marshal(map[string]any{"polygon": comb})
	for k := range 5 {
		if status, got := n.ask(fmt.Sprint("PUT /v1/zones/", k), string(body)); status != http.StatusOK {
			if k == 0 || !strings.Contains(got.Error, "too intricate") {
				t.Errorf("comb %d: %s", k, got.Error)
			}
			return
		}
	}
	t.Error("five slanting combs were accepted")
}

func TestAZoneIsRemovedThoughAWatchDoesNotAnswer(t *testing.T) {
	t.Parallel()
	n := newTwoSectors(t)
	n.request(http.StatusOK, "PUT /v1/zones/all", everywhere)
	n.peerDown = true
	n.request(http.StatusOK, "DELETE /v1/zones/all", "")
	n.peerDown = false
	if zones := n.request(http.StatusOK, "GET /v1/zones", "").Zones; len(zones) > 0 {
		t.Errorf("the zones are %+v", zones)
	}
}

// The eastern sector loses its majority between the desk's question and its write.
func TestAZoneThatIsListedIsInForce(t *testing.T) {
	t.Parallel()
	n := newStageNode(t, 1, shipsAtBothSites(1))
	n.run(20)
	n.refusing = 2
	if status, _ := n.ask("PUT /v1/zones/range", `{"polygon": [[0.2, 50.3], [0.4, 50.3], [0.4, 50.5], [0.2, 50.5]]}`); status != http.StatusOK {
		t.Fatalf("the write got %d", status)
	}
	n.refusing = 0
	n.run(60)
	zones, acts, list := n.must("GET /v1/zones", ""), n.must("GET /v1/acts", ""), n.must("GET /v1/alerts", "")
	if len(zones.Zones) > 0 && len(zones.MissingSectors) == 0 && len(list.Alerts) == 0 {
		t.Errorf("%d zone and %d act are listed with no sector missing, a ship has lain in the zone for a minute, and there is no alert", len(zones.Zones), len(acts.Acts))
	}
}

// The first try is logged between a second and its cut, which then has its receipt but not the act.
func TestARetryThatMeetsItsFirstTryIsNotRefused(t *testing.T) {
	t.Parallel()
	n := newStageNode(t, 0, shipsAtBothSites(1))
	n.run(20)
	n.key = "key"
	first := api.Act{ID: n.key, Kind: api.RemoveZone, Request: Digest(httptest.NewRequest(http.MethodPut, "/v1/zones/all", nil), []byte(everywhere))}
	first.Zone = &api.Zone{ID: "all"}
	n.sectors[0].Apply(n.nowMs()+1050, sector.Record{Act: &first})
	n.run(1)
	n.wantStatus(http.StatusServiceUnavailable, "PUT /v1/zones/all", everywhere)
	n.wantStatus(http.StatusConflict, "PUT /v1/zones/other", everywhere)
}

func TestAReplayPassesOverASectorThatWasDown(t *testing.T) {
	t.Parallel()
	n := newStageNode(t, 1, shipsAtBothSites(1))
	n.run(20)
	note := "PUT /v1/tracks/" + n.trackIn(0, 0) + "/note"
	n.must("PUT /v1/zones/gone", everywhere)
	n.must(note, `{"text": "old"}`)
	n.refusing = 2
	n.must("DELETE /v1/zones/gone", "")
	n.must(note, `{"text": "new"}`)
	at := fmt.Sprint("?at_ms=", n.nowMs())
	n.run(10)
	n.refusing = 0
	newest, _ := n.lacking(n.sectors[1])
	if _, err := n.Copy(t.Context(), 1, newest); err != nil {
		t.Fatal(err)
	}
	n.run(5)
	if zones, notes := n.must("GET /v1/zones"+at, "").Zones, n.must("GET /v1/notes"+at, "").Notes; len(zones) > 0 || len(notes) != 1 || notes[0].Text != "new" {
		t.Errorf("the replay has the zones %+v and the notes %+v", zones, notes)
	}
}
