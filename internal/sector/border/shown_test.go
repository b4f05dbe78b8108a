package border

import (
	"testing"

	"coastpic/api"
	"coastpic/internal/coast"
)

// History stores tracks in order of id, and must give back the picture that was served.
func TestTracksThatTakeANeighboursIDAreStillInOrder(t *testing.T) {
	side := &Side{layout: &coast.Layout{Sectors: make([]coast.Sector, 2)}}
	var r Register
	r.Lapsed = map[string]string{"A": "Z", "B": "Y"}
	if shown := r.Shown(side, Doubt{}, r.TimeMs, []api.Track{{ID: "A"}, {ID: "B"}}); shown[0].ID != "Y" || shown[1].ID != "Z" {
		t.Errorf("they are shown as %s and %s", shown[0].ID, shown[1].ID)
	}
}
