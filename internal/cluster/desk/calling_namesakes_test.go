package desk

import (
	"slices"
	"strings"
	"testing"

	"coastpic/api"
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
	if got := namesakesCalling(t, 1).calls(); slices.ContainsFunc(got, liesEast) || !strings.Contains(got[0].AtLatest().Reason, "50.2200, 0.5000") {
		t.Errorf("the alerts are %q", gist(got))
	}
}

func TestAFarNamesakeGetsAnAlertOnceItMayBeTheCaller(t *testing.T) {
	for _, site := range []string{"west", "east"} {
		h := namesakesCalling(t, 1)
		h.acknowledgeAll(h.calls())
		repeat := api.Call{Kind: api.DSCCall, MMSI: h.ships[1].MMSI, Text: "sinking"}
		if site == "west" {
			repeat.Lat, repeat.Lon = api.Some(h.ships[1].Lat), api.Some(h.ships[1].Lon)
		}
		h.hear(site, 0, repeat)
		h.run(3)
		if got := h.calls(); !slices.ContainsFunc(got, func(a api.Alert) bool { return liesEast(a) && a.Acknowledged == nil && a.EndedMs == 0 }) {
			t.Errorf("once %s has heard %+v, the alerts are %q", site, repeat, gist(got))
		}
	}
}
