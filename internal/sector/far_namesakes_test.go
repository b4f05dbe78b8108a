package sector_test

import (
	"fmt"
	"slices"
	"testing"

	"coastpic/api"
)

// The first site can hear that place, and the second cannot.
const farWest = "e=-58000"

// lacksCancellation tells an alert that does not list one among its caller's own calls.
func lacksCancellation(a api.Alert) bool {
	return !slices.ContainsFunc(a.AtLatest().Calls, func(c api.HeardCall) bool { return c.Kind == api.CancelCall })
}

func TestANamesakeOutOfEarshotHasItsOwnAlertAndCancelsNoOther(t *testing.T) {
	const mmsi = 972000001
	for _, sectors := range []int{1, 2} {
		for _, tracked := range []bool{false, true} {
			for _, first := range []int{0, 1} {
				l, name := newListeners(sectors), fmt.Sprintf("in %d sectors, tracked: %v, with site %d first", sectors, tracked, first)
				for turn := range 6 {
					for range 8 {
						if tracked && turn >= first {
							l.post(0, api.Scan{Tracks: parseReports(l.second, fmt.Sprintf("1,%s,mmsi=%d,status=14", farWest, mmsi))})
						}
						l.run(1)
					}
					if (turn+first)%2 == 1 {
						l.hear(1, api.Call{Kind: api.BeaconCall, MMSI: mmsi})
					} else if !tracked {
						l.hear(0, callFrom(farWest, api.BeaconCall, mmsi, ""))
					}
				}
				if len(l.alerts()) != 2 || len(l.open()) != 2 {
					t.Errorf("%s, the alerts are %s", name, asJSON(l.alerts()))
				}
				l.hear(1, api.Call{Kind: api.CancelCall, MMSI: mmsi})
				cancelled := slices.DeleteFunc(l.open(), lacksCancellation)
				if len(l.openWith("is active", callStands)) != 2 || len(l.open()) != 2 || len(cancelled) != 1 || cancelled[0].AtLatest().Located {
					t.Errorf("%s, a cancellation leaves %s", name, asJSON(l.open()))
				}
			}
		}
	}
}

func TestACallIsRaisedAgainAfterACancellationThatCarriedOutOfEarshot(t *testing.T) {
	for _, sectors := range []int{1, 2} {
		l, call := newListeners(sectors), callFrom(farWest, api.DSCCall, 235000001, "fire")
		l.hear(0, call)
		l.hear(1, api.Call{Kind: api.CancelCall, MMSI: call.MMSI})
		calledMs := l.nowMs()
		l.hear(0, call)
		if !slices.ContainsFunc(l.open(), func(a api.Alert) bool { return a.Rank == api.Emergency && a.RaisedMs >= calledMs }) {
			t.Errorf("in %d sectors, the alerts are %s", sectors, asJSON(l.alerts()))
		}
	}
}

func TestASiteThatHasHeardACallerFromAfarBringsItsCancellationToItsAlert(t *testing.T) {
	for _, sectors := range []int{1, 2} {
		l, call := newListeners(sectors), callFrom(farWest, api.DSCCall, 235000001, "fire")
		l.hear(1, call)
		l.hear(0, call)
		l.hearAnew(t, 1, api.Call{Kind: api.CancelCall, MMSI: call.MMSI})
		if all := l.alerts(); len(all) != 2 || slices.ContainsFunc(l.open(), lacksCancellation) {
			t.Errorf("in %d sectors, the alerts are %s", sectors, asJSON(all))
		}
	}
}

func TestASafetyTextFromOutOfEarshotHasItsOwnAlert(t *testing.T) {
	for _, ship := range []string{"", "1,mmsi=235000001," + farWest} {
		l, text := newListeners(1), callFrom(farWest, api.SafetyText, 235000001, "ENGINE DEAD")
		l.ship = ship
		l.run(5)
		for range 2 {
			l.hear(0, text)
			l.hear(1, api.Call{Kind: text.Kind, MMSI: text.MMSI, Text: text.Text})
		}
		if len(l.alerts()) != 2 {
			t.Errorf("with the ship %q, the alerts are %s", ship, asJSON(l.alerts()))
		}
	}
}
