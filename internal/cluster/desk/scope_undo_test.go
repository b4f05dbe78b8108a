package desk

import (
	"testing"

	"coastpic/api"
)

// besideAPatrol has a listed patrol boat, and a dark yacht 200 m from it.
func besideAPatrol(t *testing.T) (n *stageNode, patrol, yacht string) {
	t.Helper()
	reports := []api.Report{stillShip("p", patrolMMSI, 50.5, -0.5), stillShip("y", 0, 50.502, -0.5)}
	n = newStageNode(t, 2, westernReports(&reports))
	n.run(20)
	n.must("PUT /v1/lists/fleet", `{"mmsi": [232000001], "identity": "own"}`)
	return n, n.trackOf(0, "p").ID, n.trackOf(0, "y").ID
}

func (n *stageNode) mergeAndUndo(first, second string) {
	n.Helper()
	merge := n.must("POST /v1/tracks/merge", `{"tracks": [{"id": "`+first+`"}, {"id": "`+second+`"}]}`)
	n.run(20)
	n.must("POST /v1/acts/"+merge.ID+"/undo", "")
	n.run(30)
}

// A-2383
func TestACasualtyReturnsToAScopeOnceItsMergeWithAHiddenVesselIsUndone(t *testing.T) {
	t.Parallel()
	n, patrol, _ := besideAPatrol(t)
	manual := n.must("POST /v1/tracks", `{"lat": 50.499, "lon": -0.5, "sigma_m": 500, "distress": true}`).ID
	n.run(5)
	n.mergeAndUndo(manual, patrol)
	if _, got := n.readScoped(hidingOwn, "/v1/alerts?kind=distress"); len(got.Alerts) != 1 {
		t.Errorf("the calls are %+v", got.Alerts)
	}
	if _, sight := n.sight(hidingOwn); sight.At(n.nowMs()).Hides("", 0, manual) {
		t.Error("the manual track is hidden")
	}
}

// A-2383: the two may have changed places, so the track stays hidden. But that is a guess, which withholds no call.
func TestATrackThatHasComeOutOfAHiddenVesselCanCallForHelp(t *testing.T) {
	t.Parallel()
	n, patrol, yacht := besideAPatrol(t)
	n.mergeAndUndo(patrol, yacht)
	_, sight := n.sight(hidingOwn)
	if sight.HidesAlert(&api.Alert{Kind: api.AlertDistress, Tracks: []string{yacht}}) {
		t.Error("the yacht's call is withheld")
	}
	if !sight.HidesAlert(&api.Alert{Kind: api.AlertDistress, Tracks: []string{patrol}}) || !sight.At(n.nowMs()).Hides("", 0, yacht) {
		t.Error("the patrol boat's call, or the track that may be it, is shown")
	}
}
