package desk

import (
	"testing"

	"coastpic/api"
	"coastpic/internal/known"
	"coastpic/internal/scope"
)

func TestAVesselThatIsListedAfterTheWatchHasForgottenItHasItsDarkPastHidden(t *testing.T) {
	t.Parallel()
	known.Bug(t, "A-2385")
	reports := []api.Report{stillShip("p", patrolMMSI, 50.5, -0.5)}
	n := newStageNode(t, 2, westernReports(&reports))
	n.run(20)
	id := n.trackOf(0, "p").ID
	reports = nil
	n.run(200)
	memory, _ := n.cuts[0][n.nowMs()].Watch()
	forgetful := *memory
	forgetful.Vessels, forgetful.Lost = nil, nil
	n.must("PUT /v1/lists/fleet", `{"mmsi": [232000001], "identity": "own"}`)
	n.run(2)
	classed, _ := findClassed(n.cuts[0][n.nowMs()], &forgetful)
	if sight := (&scope.Facts{Classed: classed}).Sight(hidingOwn); !sight.Hides("", 0, id) && sight.Knows(stageStartMs) == nil {
		t.Errorf("the past of %s is shown wherever it had no MMSI", id)
	}
}

func TestANodeThatHasNotHeardASilentSectorShowsNoIDThatOnlyThatKnew(t *testing.T) {
	t.Parallel()
	known.Bug(t, "A-2386")
	n := newStageNode(t, 1, shipsAtBothSites(1))
	n.run(20)
	n.must("PUT /v1/lists/fleet", `{"mmsi": [235000001], "identity": "own"}`)
	n.run(20)
	east := n.layout.SectorAt(50.5, 0.5)
	id := n.trackOf(east, "0").ID
	n.down = map[int]bool{east: true}
	if _, sight := n.sight(hidingOwn); !sight.Hides("", 0, id) && sight.Knows(n.nowMs()) == nil {
		t.Errorf("%s would be shown in another sector's last minute", id)
	}
}
