package desk

import (
	"context"
	"encoding/json"
	"net/http/httptest"
	"slices"
	"testing"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/scope"
)

// sight gathers the facts as a node does that has just started.
func (n *stageNode) sight(of api.Scope) (*Desk, *scope.Sight) {
	n.Helper()
	d := New(n, func() *coast.Layout { return n.layout })
	d.SyncDirectory = func(context.Context) error { return nil }
	for index, s := range n.sectors {
		if _, lacks := n.lacking(s); !lacks && len(n.state.Entries) > 0 {
			d.rounds.copied[index] = n.state.Entries[len(n.state.Entries)-1].Act.ID
		}
	}
	facts, err := d.gatherFacts()
	if err != nil {
		n.Fatal(err)
	}
	return d, facts.Sight(of)
}

func readWith(d *Desk, sight *scope.Sight, path string) (status int, got reply) {
	recorder, request := httptest.NewRecorder(), httptest.NewRequest("GET", path, nil)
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
