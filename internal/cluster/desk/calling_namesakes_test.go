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
	t.Parallel()
	const ships = 8
	h := namesakesCalling(t, ships)
	h.acknowledgeAll(slices.DeleteFunc(h.calls(), func(a api.Alert) bool { return !liesEast(a) }))
	if waiting := slices.DeleteFunc(h.calls(), func(a api.Alert) bool { return liesEast(a) || a.Acknowledged != nil }); len(waiting) != ships {
		t.Errorf("of %d callers, these wait: %q", ships, gist(waiting))
	}
}

func TestACallersFarNamesakeGetsNoAlert(t *testing.T) {
	t.Parallel()
	if got := namesakesCalling(t, 1).calls(); slices.ContainsFunc(got, liesEast) || !strings.Contains(got[0].AtLatest().Reason, "50.2200, 0.5000") {
		t.Errorf("the alerts are %q", gist(got))
	}
}

func TestAFarNamesakeGetsAnAlertOnceItMayBeTheCaller(t *testing.T) {
	t.Parallel()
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

func TestANamesakeHidesNoCallerWhoseTrackComesLateOrGoes(t *testing.T) {
	t.Parallel()
	for _, namesakeLon := range []float64{0.1, 0.5} {
		h := newHearing(t, 2)
		h.launch(namesakeLon, "east")
		h.launch(-0.5)
		h.ships[1].MMSI = h.ships[0].MMSI
		h.run(8)
		h.hear("west", 0, api.Call{Kind: api.DSCCall, MMSI: h.ships[0].MMSI})
		for _, h.hearers[1] = range [][]string{{"west"}, nil} {
			h.run(200)
			if got := h.calls(); !slices.ContainsFunc(got, func(a api.Alert) bool { return !liesEast(a) && a.AtLatest().Located }) {
				t.Errorf("with a namesake at %v, and the caller heard by %v, the alerts are %+v", namesakeLon, h.hearers[1], got)
			}
		}
	}
}

func TestACallerThatCrossesABorderHasOneAlertWhereItWasLastSeen(t *testing.T) {
	t.Parallel()
	for _, located := range []bool{false, true} {
		h, call := newHearing(t, 2), api.Call{Kind: api.DSCCall, MMSI: 235000001}
		h.launch(-0.03, "west", "east")
		h.ships[0].Ve = 20
		if h.run(20); located {
			call.Lat, call.Lon = api.Some(h.ship(0).Lat), api.Some(h.ship(0).Lon)
		}
		h.acknowledgeAll(h.hear("west", 0, call))
		h.run(360)
		sunkLon := h.ship(0).Lon
		for _, seconds := range []int{0, 200} {
			h.hearers[0] = nil
			h.run(seconds)
			if got := h.calls(); len(got) != 1 || got[0].Acknowledged == nil || got[0].AtLatest().Lon < sunkLon-0.002 {
				t.Errorf("located: %v. %d s after it sank at %.3f, the alerts are %q, the first at %.3f", located, seconds, sunkLon, gist(got), got[0].AtLatest().Lon)
			}
		}
	}
}
