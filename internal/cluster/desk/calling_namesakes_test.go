package desk

import (
	"slices"
	"testing"

	"coastpic/api"
	"coastpic/internal/known"
)

// namesakesCalling has some western ships that have called without a position. Each has a namesake in the eastern sector.
func namesakesCalling(t *testing.T, ships int) *hearing {
	h := newHearing(t, 2)
	for k := range ships {
		h.launch(-0.5, "west")
		h.launch(0.5, "east")
		h.ships[2*k+1].MMSI = h.ships[2*k].MMSI
	}
	h.run(8)
	for k := range ships {
		h.hear("west", 0, api.Call{Kind: api.DSCCall, MMSI: h.ships[2*k].MMSI, Text: "sinking"})
	}
	h.run(3)
	return h
}

func liesEast(a api.Alert) bool { return a.AtLatest().Lon > 0 }

func TestANamesakeInAnotherSectorHidesNoCaller(t *testing.T) {
	const ships = 8
	h := namesakesCalling(t, ships)
	h.acknowledgeAll(slices.DeleteFunc(h.calls(), func(a api.Alert) bool { return !liesEast(a) }))
	if waiting := slices.DeleteFunc(h.calls(), func(a api.Alert) bool { return liesEast(a) || a.Acknowledged != nil }); len(waiting) != ships {
		t.Errorf("of %d callers, these wait: %q", ships, gist(waiting))
	}
}

func TestACallersFarNamesakeGetsNoAlert(t *testing.T) {
	known.Bug(t, "W-260")
	if got := namesakesCalling(t, 1).calls(); slices.ContainsFunc(got, liesEast) {
		t.Errorf("the alerts are %q", gist(got))
	}
}
