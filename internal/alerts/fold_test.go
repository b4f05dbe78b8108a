package alerts

import (
	"testing"

	"github.com/google/go-cmp/cmp"

	"coastpic/api"
	"coastpic/internal/alerts/calls"
	"coastpic/internal/alerts/plane"
)

func TestAnAlertThatAnotherHasEndedStaysAsItWasListed(t *testing.T) {
	beacon := func(id string, raisedMs, afterMs int64, at plane.Point) api.Alert {
		return api.Alert{
			ID: id, Kind: api.AlertDistress, Rank: api.Emergency, RaisedMs: raisedMs, AfterMs: afterMs, Lat: at.Lat, Lon: at.Lon,
			Tracks: []string{"A"}, Caller: &api.Caller{Kind: api.BeaconCall, MMSI: 972000001}, Statuses: []string{api.BeaconCall},
		}
	}
	endedAt := origin.Moved(plane.Vector{East: 0, North: 10})
	first, next := beacon("first", startMs, 0, origin), beacon("next", startMs+17_000, startMs+13_000, endedAt)
	listed := calls.Folded([]api.Alert{first, next})[0]
	if listed.EndedMs != next.RaisedMs || calls.LatestPlace(&listed) != endedAt {
		t.Fatalf("it ends at %d, as %+v", listed.EndedMs, listed.AtLatest())
	}

	first.Latest = new(first.AtLatest()) // its own sector follows the beacon on
	first.Latest.Lat = origin.Moved(plane.Vector{East: 0, North: 60}).Lat
	if difference := cmp.Diff(listed, calls.Folded([]api.Alert{first, next})[0]); difference != "" {
		t.Error(difference)
	}
}
