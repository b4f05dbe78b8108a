package sector_test

import (
	"fmt"
	"strings"
	"testing"

	"coastpic/api"
	"coastpic/internal/sector"
)

// withQuarantine returns listeners of which the second is quarantined.
func withQuarantine() *listeners {
	l := newListeners(1)
	l.apply(0, l.nowMs(), sector.Record{Act: &api.Act{ID: "bar", Kind: api.Quarantine, SiteID: "b"}})
	l.run(2)
	return l
}

func TestSafetyTextsWithNoMMSIAreToldApartByTheirPlaces(t *testing.T) {
	l := newListeners(1)
	for _, place := range []string{"e=-16000", "e=16000", "e=-16000"} {
		l.hear(0, callFrom(place, api.SafetyText, 0, "ALL HANDS IN LIFERAFT"))
	}
	if len(l.open()) != 2 {
		t.Errorf("the alerts are %s", asJSON(l.alerts()))
	}
}

func TestAQuarantinedSiteCancelsNoCallThatASoundOneHears(t *testing.T) {
	for _, order := range [][]int{{0, 1}, {1, 0}} {
		l := withQuarantine()
		calls := []api.Call{{Kind: api.DSCCall, MMSI: 235000001, Text: "sinking", HeardMs: l.nowMs() - 1000}, {Kind: api.CancelCall, MMSI: 235000001}}
		for _, site := range order {
			l.hear(site, calls[site])
		}
		if open := l.open(); len(open) != 1 || !hasOpenEmergency(open, "sinking") || strings.Contains(open[0].AtLatest().Reason, "cancel") {
			t.Errorf("in the order %v, the open alerts are %s", order, asJSON(open))
		}
	}
}

func TestAShipThatOnlyAQuarantinedSiteHearsAgroundIsRaised(t *testing.T) {
	for site := range 2 {
		l := withQuarantine()
		l.post(site, api.Scan{Tracks: parseReports(l.second, "1,e=9000,mmsi=235000001,status=6")})
		if l.run(3); len(l.open()) != 1 {
			t.Errorf("through site %d, the alerts are %s", site, asJSON(l.alerts()))
		}
	}
}

func TestACallThatIsRenewedAfterItsSitesClockLeapsBackIsRaised(t *testing.T) {
	for _, leapMs := range []int64{0, 60_000} {
		l, call := newListeners(1), callFrom("e=9000", api.DSCCall, 235000001, "sinking")
		l.hear(0, call)
		l.hearAnew(t, 0, api.Call{Kind: api.CancelCall, MMSI: call.MMSI})
		call.HeardMs = l.nowMs() - leapMs
		l.hearAnew(t, 0, call)
	}
}

func TestAQuarantinedSitesStatusesAreRaisedOnceHoweverManyThereAre(t *testing.T) {
	l, ships := withQuarantine(), []string(nil)
	for k := range 40 {
		ships = append(ships, fmt.Sprintf("%d,e=9000,n=%d,mmsi=%d,status=6", k, 200*k, 235000001+k))
	}
	for second := range 40 {
		l.post(1, api.Scan{Tracks: parseReports(l.second, ships...)})
		if l.run(1); second == 30 {
			l.restart(0)
		}
	}
	if all, open := len(l.alerts()), len(l.open()); all != 40+1 || open != 16+1 {
		t.Errorf("there are %d alerts, of which %d are open", all, open)
	}
	for _, tile := range l.live(0).Tiles {
		if len(tile.Tracks()) > 0 {
			t.Errorf("the picture has %s", asJSON(tile.Tracks()))
		}
	}
}

func TestAQuarantinedSitesStatusTakesThePlaceOfNoneThatASoundOneHeard(t *testing.T) {
	l := withQuarantine()
	l.post(0, api.Scan{Tracks: parseReports(l.second, "1,e=9000,mmsi=235000001,status=14")})
	for range 40 {
		l.run(1)
		l.post(0, api.Scan{})
		l.post(1, api.Scan{Tracks: parseReports(l.second, "1,e=9500,mmsi=235000001,status=6")})
	}
	if open := l.open(); len(open) != 1 || !strings.Contains(open[0].AtLatest().Reason, "in distress") {
		t.Errorf("the open alerts are %s", asJSON(open))
	}
}

func TestARenewedCallFromASlowClockIsRaisedThoughItOvertakesTheCancellation(t *testing.T) {
	l, call := newListeners(1), callFrom("e=9000", api.DSCCall, 235000001, "sinking")
	l.hear(0, call)
	cancellation := api.Call{Kind: api.CancelCall, MMSI: call.MMSI, HeardMs: l.nowMs()}
	l.run(5)
	call.HeardMs = l.nowMs() - 60_000
	l.hear(1, call)
	l.hearAnew(t, 0, cancellation)
}

func TestAMessageWithNoPositionGoesToTheNamesakeThatItsSiteCanHear(t *testing.T) {
	for _, ship := range []string{"", "1,e=-58000,mmsi=235000001"} {
		for _, kind := range []string{api.CancelCall, api.TextCall} {
			l, east := newListeners(1), callFrom("e=30000", api.DSCCall, 235000001, "fire")
			l.ship = ship
			l.run(5)
			l.hear(0, callFrom("e=-58000", api.DSCCall, east.MMSI, "fire"), east)
			l.hear(1, api.Call{Kind: kind, MMSI: east.MMSI, Text: "NEWS"})
			told := l.openWith("NEWS")
			if len(l.open()) != 2 || len(told) != 1 || told[0].AtLatest().Lon != east.Lon.Value {
				t.Errorf("after a %s, with the ship %q, the open alerts are %s", kind, ship, asJSON(l.open()))
			}
		}
	}
}

func TestASafetyTextKeepsItsPlaceThoughAnotherSiteOrANamesakeRepeatsIt(t *testing.T) {
	l, text := newListeners(1), callFrom("e=-30000", api.SafetyText, 235000001, "ENGINE DEAD")
	bare := api.Call{Kind: text.Kind, MMSI: text.MMSI, Text: text.Text}
	l.hear(1, bare)
	l.hear(0, text)
	l.hear(1, bare)
	for range 2 {
		l.hear(1, callFrom("e=30000", text.Kind, text.MMSI, text.Text))
	}
	if all := l.alerts(); len(all) != 2 || all[0].AtLatest().Lon != text.Lon.Value || !all[0].AtLatest().Located {
		t.Errorf("the alerts are %s", asJSON(all))
	}
}

func TestTwoSectorsAlertsOfOneSafetyTextHaveTwoIDs(t *testing.T) {
	l, text := newListeners(2), callFrom("e=-9000", api.SafetyText, 235000001, "ENGINE DEAD")
	l.post(0, api.Scan{Calls: []api.Call{text}})
	l.hear(1, api.Call{Kind: text.Kind, MMSI: text.MMSI, Text: text.Text})
	if all := l.alerts(); len(all) != 2 || all[0].ID == all[1].ID {
		t.Errorf("the alerts are %s", asJSON(all))
	}
}

func TestACallIsRaisedAfterACancellationFromASlowClock(t *testing.T) {
	l, call := newListeners(1), callFrom("e=9000", api.DSCCall, 235000001, "sinking")
	l.hear(0, call)
	l.run(3)
	l.hearAnew(t, 1, api.Call{Kind: api.CancelCall, MMSI: call.MMSI, HeardMs: l.nowMs() - 45_000})
	l.run(12)
	l.hearAnew(t, 0, call)
}

func TestAFarNamesakeWithNoPositionRaisesItsOwnAlert(t *testing.T) {
	l, west := newListeners(1), callFrom("e=-58000", api.DSCCall, 235000001, "fire")
	l.hear(0, west)
	if l.hear(1, api.Call{Kind: west.Kind, MMSI: west.MMSI, Text: west.Text}); len(l.open()) != 2 {
		t.Errorf("the open alerts are %s", asJSON(l.open()))
	}
}

func TestASoundSitesStatusIsRaisedOnceThoughAQuarantinedOneGaveItFirst(t *testing.T) {
	for _, sectors := range []int{1, 2} {
		for _, place := range []string{"e=-5000", "e=-100", "e=5000"} {
			l, ship := newListeners(sectors), "1,mmsi=235000001,"+place
			for index := range sectors {
				l.apply(index, l.nowMs(), sector.Record{Act: &api.Act{ID: "bar", Kind: api.Quarantine, SiteID: "b"}})
			}
			l.run(2)
			for raised, statuses := range [][2]string{{"0", "0"}, {"0", "6"}, {"6", "6"}} {
				for range 15 {
					for site, status := range statuses {
						l.post(site, api.Scan{Tracks: parseReports(l.second, ship+",status="+status)})
					}
					l.run(1)
				}
				if len(l.alerts()) != raised || len(l.open()) != min(raised, 1) {
					t.Errorf("in %d sectors, at %s, the statuses %v give %s", sectors, place, statuses, asJSON(l.alerts()))
				}
			}
		}
	}
}

func TestASlowSitesCopiesOfARepeatedCallEachRaiseItAnewAfterItsCancellation(t *testing.T) {
	l, call := newListeners(1), callFrom("e=9000", api.DSCCall, 235000001, "sinking")
	messages := []api.Call{call, call, {Kind: api.CancelCall, MMSI: call.MMSI}}
	for i := range messages {
		messages[i].HeardMs = l.nowMs()
		l.hear(0, messages[i])
		l.run(1)
	}
	l.hearAnew(t, 1, messages[0])
	l.hearAnew(t, 1, messages[1])
	if l.hear(1, messages[2]); len(l.alerts()) != 4 {
		t.Errorf("the alerts are %s", asJSON(l.alerts()))
	}
}

func TestARepeatFromASitesBacklogRaisesTheCallAnewAfterItsOwnCancellation(t *testing.T) {
	l, call := newListeners(1), callFrom("e=9000", api.DSCCall, 235000001, "sinking")
	l.hear(0, call)
	repeat := api.Scan{Site: "a", TimeMs: l.nowMs(), Calls: []api.Call{call}}
	l.run(3)
	l.hearAnew(t, 0, api.Call{Kind: api.CancelCall, MMSI: call.MMSI})
	l.apply(0, l.nowMs(), sector.Record{Scan: &repeat})
	if l.run(2); len(l.alerts()) != 3 || len(l.openWith("sinking", callStands)) != 1 {
		t.Errorf("the alerts are %s", asJSON(l.alerts()))
	}
}

func TestOneSitesBacklogLeavesACallStandingWhateverItsDates(t *testing.T) {
	l, call := newListeners(1), callFrom("e=9000", api.DSCCall, 235000001, "sinking")
	l.hear(0, call)
	l.run(20)
	call.HeardMs = l.nowMs() - 15_000
	l.hearAnew(t, 0, api.Call{Kind: api.CancelCall, MMSI: call.MMSI, HeardMs: call.HeardMs + 5000})
	l.hearAnew(t, 0, call)
}

func TestASoundSitesStatusIsRaisedThoughASiteWasQuarantinedForGivingIt(t *testing.T) {
	checkSoundStatusAfterQuarantine(t, 75, false)
}

func TestASoundSitesStatusIsRaisedSoonAfterASiteWasQuarantinedForGivingIt(t *testing.T) {
	checkSoundStatusAfterQuarantine(t, 20, true)
}

// Unless it is told, the first site's sector does not learn of the quarantine.
func checkSoundStatusAfterQuarantine(t *testing.T, afterS int, told bool) {
	for _, sectors := range []int{1, 2} {
		l := newListeners(sectors)
		report := func(seconds int, statuses ...string) {
			for range seconds {
				for site, status := range statuses {
					l.post(site, api.Scan{Tracks: parseReports(l.second, "1,e=-5000,mmsi=235000001,status="+status)})
				}
				l.run(1)
			}
		}
		report(6, "0")
		report(5, "0", "6")
		for index := range sectors {
			l.apply(index, l.nowMs(), sector.Record{Act: &api.Act{ID: "bar", Kind: api.Quarantine, SiteID: "b"}})
		}
		if told {
			l.tellStandings()
		}
		report(afterS, "0", "6")
		before := len(l.alerts())
		if report(10, "6", "6"); len(l.alerts()) != before+1 || len(l.open()) != 1 {
			t.Errorf("in %d sectors, %d alerts became %s", sectors, before, asJSON(l.alerts()))
		}
	}
}
