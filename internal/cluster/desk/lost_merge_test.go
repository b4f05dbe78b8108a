package desk

import (
	"fmt"
	"net/http"
	"testing"

	"coastpic/api"
)

func TestAMergeWithALostTrackHidesNoVesselThatGetsItsLabel(t *testing.T) {
	t.Parallel()
	n := newStageNode(t, 0, func(site string, second int) []api.Report {
		first := stillShip("a", 0, 50.5, -0.5)
		switch {
		case site != "west":
			return nil
		case second <= 20:
			return []api.Report{first, stillShip("b", 0, 50.502, -0.5)}
		case second <= 70:
			return []api.Report{first}
		}
		return []api.Report{first, stillShip("b", 0, 50.54, -0.5)}
	})
	n.run(20)
	sides := map[string]string{}
	for _, track := range n.cuts[0][n.nowMs()].LiveTracks() {
		label := track.Sources[0].Label
		sides[label] = fmt.Sprintf(`{"id": %q, "reports": [{"site": "west", "label": %q, "time_ms": %d}]}`, track.ID, label, n.nowMs())
	}
	n.run(40)
	status, _ := n.ask("POST /v1/tracks/merge", fmt.Sprintf(`{"tracks": [%s, %s]}`, sides["a"], sides["b"]))
	n.run(100)
	if shown := len(n.cuts[0][n.nowMs()].LiveTracks()); shown != 2 || status != http.StatusBadRequest {
		t.Errorf("the merge gets %d, and two boats 4 km apart then have %d tracks", status, shown)
	}
}
