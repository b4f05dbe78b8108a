package desk

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/scope"
)

// newDesk is that of a node which has just started.
func (n *stageNode) newDesk() *Desk {
	d := New(n, func() *coast.Layout { return n.layout })
	d.SyncDirectory = func(context.Context) error { return nil }
	for index, s := range n.sectors {
		if _, lacks := n.lacking(s); !lacks && len(n.state.Entries) > 0 {
			d.rounds.copied[index] = n.state.Entries[len(n.state.Entries)-1].Act.ID
		}
	}
	return d
}

// sight gathers the facts at a new desk.
func (n *stageNode) sight(of api.Scope) (*Desk, *scope.Sight) {
	n.Helper()
	d := n.newDesk()
	facts, err := d.gatherFacts()
	if err != nil {
		n.Fatal(err)
	}
	return d, facts.Sight(of)
}

func readWith(d *Desk, sight *scope.Sight, path string) (status int, got reply) {
	recorder, request := httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, path, nil)
	routesOf(d).ServeHTTP(recorder, request.WithContext(scope.With(request.Context(), func() *scope.Sight { return sight })))
	_ = json.Unmarshal(recorder.Body.Bytes(), &got)
	return recorder.Code, got
}

func (n *stageNode) readScoped(of api.Scope, path string) (status int, got reply) {
	n.Helper()
	d, sight := n.sight(of)
	return readWith(d, sight, path)
}

var hidingOwn = api.Scope{Hide: []api.Class{api.Own}}

// A-1004
func TestACallWithoutAnMMSIReachesAScope(t *testing.T) {
	t.Parallel()
	n := newStageNode(t, 2, emptySea)
	n.run(2)
	n.hear("west", 0, api.Call{Kind: api.TextCall, Text: "MAYDAY", Lat: api.Some(50.45), Lon: api.Some(-0.4)})
	for _, of := range []api.Scope{{}, hidingOwn} {
		if _, got := n.readScoped(of, "/v1/alerts"); len(got.Alerts) != 1 || got.Alerts[0].Lat != 50.45 {
			t.Errorf("%+v gets %+v", of, got.Alerts)
		}
	}
}

// A-1007: the sector that has the first call never hears of the second, so only their words tell the two apart.
func TestAScopeGetsANewCallAsANewAlert(t *testing.T) {
	t.Parallel()
	n := newStageNode(t, 1, emptySea)
	n.run(2)
	call := api.Call{Kind: api.DSCCall, MMSI: 235990003, Text: "flooding", Lat: api.Some(50.45), Lon: api.Some(0.0)}
	n.must("POST /v1/alerts/"+n.hear("west", 0, call)[0].ID+"/acknowledge", "")
	n.run(5)
	call.Text = "abandoning ship"
	n.hear("east", 0, call)
	for _, path := range []string{"/v1/alerts", "/v1/alerts?from_ms=1"} {
		want := n.must("GET "+path, "").Alerts
		_, got := n.readScoped(api.Scope{}, path)
		isNew := func(a api.Alert) bool { return a.Acknowledged == nil }
		if len(got.Alerts) != len(want) || !slices.ContainsFunc(got.Alerts, isNew) {
			t.Errorf("%s gives %+v, of %+v", path, got.Alerts, want)
		}
	}
}

const patrolMMSI = 232000001

// trackOf returns the live track that has a label among its sources.
func (n *stageNode) trackOf(index int, label string) api.Track {
	n.Helper()
	for _, track := range n.cuts[index][n.nowMs()].LiveTracks() {
		if slices.ContainsFunc(track.Sources, func(s api.Source) bool { return s.Label == label }) {
			return track
		}
	}
	n.Fatalf("no track has the label %s", label)
	return api.Track{}
}

func westernReports(reports *[]api.Report) func(string, int) []api.Report {
	return func(site string, _ int) []api.Report {
		if site == "west" {
			return slices.Clone(*reports)
		}
		return nil
	}
}

// A-1006
func TestAListedVesselsIDStaysHiddenOnceTheWatchHasForgottenIt(t *testing.T) {
	t.Parallel()
	reports := []api.Report{stillShip("p", patrolMMSI, 50.5, -0.5)}
	n := newStageNode(t, 2, westernReports(&reports))
	n.run(20)
	n.must("PUT /v1/lists/fleet", `{"mmsi": [232000001], "identity": "own"}`)
	id := n.trackOf(0, "p").ID
	reports = nil
	n.run(200)
	cut := n.cuts[0][n.nowMs()]
	memory, _ := cut.Watch()
	forgetful := *memory
	forgetful.Vessels, forgetful.Lost = nil, nil
	classed, _ := findClassed(cut, &forgetful)
	if !(&scope.Facts{Classed: classed}).Sight(hidingOwn).Hides("", 0, id) {
		t.Errorf("%s is not among %+v", id, classed)
	}
	n.must("DELETE /v1/lists/fleet", "")
	if _, sight := n.sight(hidingOwn); sight.Hides("", 0, id) {
		t.Errorf("%s is still hidden without the list", id)
	}
}

// A-1010
func TestAMergeUnhidesNoListedVessel(t *testing.T) {
	t.Parallel()
	reports := []api.Report{stillShip("ship", 235000001, 50.5, -0.5), stillShip("p", patrolMMSI, 50.502, -0.5)}
	n := newStageNode(t, 2, westernReports(&reports))
	n.run(20)
	n.must("PUT /v1/lists/fleet", `{"mmsi": [232000001], "identity": "own"}`)
	ship, patrol, beforeMs := n.trackOf(0, "ship").ID, n.trackOf(0, "p").ID, n.nowMs()
	n.run(60)
	merge := n.must("POST /v1/tracks/merge", `{"tracks": [{"id": "`+ship+`"}, {"id": "`+patrol+`"}]}`)
	n.run(90)
	if _, sight := n.sight(hidingOwn); !sight.Hides("", 0, patrol) || sight.At(n.nowMs()).Shows(new(n.trackOf(0, "p"))) {
		t.Error("the merged track is shown")
	}
	mergedMs := n.nowMs()
	n.must("POST /v1/acts/"+merge.ID+"/undo", "")
	n.run(90)
	_, sight := n.sight(hidingOwn)
	if !sight.At(n.nowMs()).Shows(new(n.trackOf(0, "ship"))) || sight.At(beforeMs).Hides("", 0, ship) || !sight.At(mergedMs).Hides("", 0, ship) {
		t.Error("the ship must be hidden for the time of the merge, and no other")
	}
}

// A-1013
func TestAClassThatWasMergedIntoAShipLearnsItsMMSI(t *testing.T) {
	t.Parallel()
	reports := []api.Report{stillShip("p", patrolMMSI, 50.5, -0.5)}
	n := newStageNode(t, 2, westernReports(&reports))
	n.run(20)
	manual := n.must("POST /v1/tracks", `{"lat": 50.5, "lon": -0.5, "sigma_m": 500}`).ID
	n.must("PUT /v1/tracks/"+manual+"/class", `{"identity": "own"}`)
	n.must("POST /v1/tracks/merge", `{"tracks": [{"id": "`+manual+`"}, {"id": "`+n.trackOf(0, "p").ID+`"}]}`)
	n.run(30)
	if _, sight := n.sight(hidingOwn); !sight.Hides("", patrolMMSI) {
		t.Error("its MMSI is not hidden")
	}
}

// A-1005
func TestWhileASectorIsSilentAScopeGetsNoPastAndKeepsWhatThatSaid(t *testing.T) {
	t.Parallel()
	n := newStageNode(t, 1, shipsAtBothSites(1))
	n.run(20)
	n.must("PUT /v1/lists/fleet", `{"mmsi": [235000001], "identity": "own"}`)
	n.run(100)
	past := fmt.Sprint("/v1/trail?mmsi=235000000&from_ms=", stageStartMs)
	d, sight := n.sight(hidingOwn)
	if status, got := readWith(d, sight, past); status != http.StatusOK {
		t.Fatalf("with every sector up: %d %s", status, got.Error)
	}
	east := n.layout.SectorAt(50.5, 0.5)
	id := n.trackOf(east, "0").ID
	n.down = map[int]bool{east: true}
	facts, _ := d.gatherFacts()
	if !facts.Sight(hidingOwn).Hides("", 0, id) {
		t.Error("what the silent sector had said is forgotten")
	}
	for path, want := range map[string]int{
		past: http.StatusServiceUnavailable, fmt.Sprint("/v1/alerts?at_ms=", stageStartMs+30_000): http.StatusServiceUnavailable,
		"/v1/alerts": http.StatusOK, "/v1/alerts?from_ms=1": http.StatusOK, fmt.Sprint("/v1/trail?mmsi=235000000&from_ms=", n.nowMs()-30_000): http.StatusOK,
	} {
		if status, got := n.readScoped(hidingOwn, path); status != want {
			t.Errorf("%s: %d %s, want %d", path, status, got.Error, want)
		}
	}
	if status, _ := n.readScoped(api.Scope{}, past); status != http.StatusOK {
		t.Errorf("a scope that hides no class gets %d", status)
	}
}

// A-2388
func TestANodeThatNoScopeHasAskedHasASilentSectorsLastWord(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		n := newStageNode(t, 1, shipsAtBothSites(1))
		n.run(20)
		n.must("PUT /v1/lists/fleet", `{"mmsi": [235000001], "identity": "own"}`)
		n.run(20)
		d, east := n.newDesk(), n.layout.SectorAt(50.5, 0.5)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute+time.Second)
		defer cancel()
		d.FollowHidden(ctx, func() bool { return true })
		id := n.trackOf(east, "0").ID
		n.down = map[int]bool{east: true}
		if facts, err := d.gatherFacts(); err != nil || !facts.Sight(hidingOwn).Hides("", 0, id) {
			t.Errorf("%s is not among %+v: %v", id, facts.Classed, err)
		}
	})
}
