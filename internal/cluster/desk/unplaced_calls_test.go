package desk

import (
	"testing"

	"coastpic/api"
)

// E-1012.
func TestABoxListsACallWithoutAPositionThoughItsMMSIIsOnATrackElsewhere(t *testing.T) {
	t.Parallel()
	h := newHearing(t, 1)
	h.launch(0.5, "east")
	h.run(5)
	if got := h.hear("west", 0, api.Call{Kind: api.TextCall, MMSI: h.ship(0).MMSI, Text: "MAYDAY"}); len(got) != 1 || len(got[0].Tracks) == 0 {
		t.Fatalf("the alerts are %+v", got)
	}
	if got := h.must("GET /v1/alerts?kind=distress&bbox=-0.6,50.4,-0.4,50.6", "").Alerts; len(got) != 1 {
		t.Errorf("the box of the site that heard it has %+v", got)
	}
}
