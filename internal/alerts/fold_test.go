package alerts

import (
	"testing"

	"github.com/google/go-cmp/cmp"

	"coastpic/api"
)

func TestAnAlertThatAnotherHasEndedStaysAsItWasListed(t *testing.T) {
	beacon := func(id string, raisedMs, afterMs int64, at point) api.Alert {
		return api.Alert{
			ID: id, Kind: api.AlertDistress, Rank: api.Emergency, RaisedMs: raisedMs, AfterMs: afterMs, Lat: at.Lat, Lon: at.Lon,
			Tracks: []string{"A"}, Caller: &api.Caller{Kind: api.BeaconCall, MMSI: 972000001}, Statuses: []string{api.BeaconCall},
		}
	}
	endedAt := origin.moved(vector{0, 10})
	first, next := beacon("first", startMs, 0, origin), beacon("next", startMs+17_000, startMs+13_000, endedAt)
	listed := Folded([]api.Alert{first, next})[0]
	if listed.EndedMs != next.RaisedMs || latestPlace(&listed) != endedAt {
		t.Fatalf("it ends at %d, as %+v", listed.EndedMs, listed.AtLatest())
	}

	first.Latest = new(first.AtLatest()) // its own sector follows the beacon on
	first.Latest.Lat = origin.moved(vector{0, 60}).Lat
	if difference := cmp.Diff(listed, Folded([]api.Alert{first, next})[0]); difference != "" {
		t.Error(difference)
	}
}
