package desk

import (
	"slices"
	"strings"
	"testing"

	"coastpic/api"
)

func TestTwoManualTracksInDistressAtOnePlaceHaveAnAlertEach(t *testing.T) {
	t.Parallel()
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
