package desk

import (
	"context"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"

	"coastpic/api"
	"coastpic/internal/cluster/replica"
	"coastpic/internal/coast"
	"coastpic/internal/sector"
)

// upgradedFirst is a node whose peers still run a release that knows no marks.
type upgradedFirst struct{ *stageNode }

func (upgradedFirst) Watched(context.Context, int, bool) (*sector.Cut, error) {
	return nil, replica.ErrNotCurrent
}

func (upgradedFirst) AskPeer(context.Context, *http.Request, int, string) (*http.Response, error) {
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader(`{"NowMs": 1800000000000}`))}, nil
}

func TestNoListIsConfirmedWhileASectorsRulesWouldDropIt(t *testing.T) {
	n := newStageNode(t, 2, shipsAtBothSites(1))
	n.handler = routesOf(New(upgradedFirst{n}, func() *coast.Layout { return n.layout }))
	if status, got := n.ask("PUT /v1/lists/fleet", `{"mmsi": [235000000], "identity": "own"}`); status != http.StatusServiceUnavailable || !n.state.Empty() {
		t.Errorf("the answer is %d %s", status, got.Error)
	}
}

func TestTwoManualTracksInDistressAtOnePlaceHaveAnAlertEach(t *testing.T) {
	n := newStageNode(t, 2, emptySea)
	n.run(2)
	for earlier, name := range []string{"boat", "raft"} {
		n.must("POST /v1/tracks", `{"lat": 50.45, "lon": -0.13, "sigma_m": 500, "distress": true, "name": "`+name+`"}`)
		n.run(3)
		all := n.must("GET /v1/alerts", "").Alerts
		fresh := slices.IndexFunc(all, func(a api.Alert) bool { return a.Acknowledged == nil && strings.Contains(a.Reason, name) })
		if len(all) != earlier+1 || fresh < 0 {
			t.Fatalf("with the %s, the alerts are %+v", name, all)
		}
		n.must("POST /v1/alerts/"+all[fresh].ID+"/acknowledge", "")
	}
}
