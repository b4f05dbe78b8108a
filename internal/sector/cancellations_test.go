package sector_test

import (
	"strings"
	"testing"

	"coastpic/api"
	"coastpic/internal/sector"
)

// callStands is what an alert says of a cancellation.
const callStands = "the call stands: ask the caller"

// hearAnew is hear, for a message that must take the place of the one open alert with an emergency whose call stands.
func (l *listeners) hearAnew(t *testing.T, site int, message api.Call) {
	t.Helper()
	had, heardMs := len(l.alerts()), l.nowMs()
	l.hear(site, message)
	open := l.openWith("calls for help", callStands)
	if len(l.alerts()) != had+1 || len(l.open()) != 1 || len(open) != 1 || open[0].Rank != api.Emergency || open[0].RaisedMs < heardMs {
		t.Errorf("in %d sectors, after a %s through site %d, %d alerts became %s", len(l.sectors), message.Kind, site, had, asJSON(l.alerts()))
	}
}

func TestACancellationFromASlowClockIsShownAndMakesEachCallNews(t *testing.T) {
	for _, sectors := range []int{1, 2} {
		for _, ship := range []string{"", "1,e=9000,mmsi=235000001"} {
			for site, behindMs := range []int64{0, 45_000} {
				l, call := newListeners(sectors), callFrom("e=9000", api.DSCCall, 235000001, "sinking")
				l.ship = ship
				l.run(5)
				l.hear(0, call)
				for round := range 2 {
					l.run(3)
					l.hearAnew(t, 1, api.Call{Kind: api.CancelCall, MMSI: call.MMSI, HeardMs: l.nowMs() - 45_000})
					l.apply(0, l.nowMs(), sector.Record{Act: &api.Act{ID: strings.Repeat("skip", 1+round), Kind: api.Skip}})
					l.run(3)
					l.restart(sectors - 1)
					for range 2 {
						call.HeardMs = l.nowMs() - behindMs
						l.hearAnew(t, site, call)
					}
				}
			}
		}
	}
}

// The second sector raises its first alert for the copy, and a list cannot tell that from a renewed call.
func TestAnotherSitesCopyOfACancellationRaisesNothingInASectorThatHasTheAlert(t *testing.T) {
	for _, sectors := range []int{1, 2} {
		l, call := newListeners(sectors), callFrom("e=9000", api.DSCCall, 235000001, "sinking")
		l.hear(0, call)
		cancellation := api.Call{Kind: api.CancelCall, MMSI: call.MMSI, HeardMs: l.nowMs()}
		l.hearAnew(t, 0, cancellation)
		l.hearAnew(t, 0, call)
		cancellation.HeardMs += 300
		if l.hear(1, cancellation); len(l.alerts()) != 2+sectors || len(l.openWith("sinking", callStands)) != 1 {
			t.Errorf("in %d sectors, the alerts are %s", sectors, asJSON(l.alerts()))
		}
		if memory, _ := l.live(0).Watch(); len(memory.LatestAlerts()) != 3 || len(l.open()) != 1 || l.open()[0].Rank != api.Emergency {
			t.Errorf("of %d sectors, the first has %s, and the list %s", sectors, asJSON(memory.LatestAlerts()), asJSON(l.open()))
		}
		l.hearAnew(t, 0, call)
	}
}

func TestARepeatIsNoNewsOnceACancellationHasLapsed(t *testing.T) {
	l, call := newListeners(1), callFrom("e=9000", api.DSCCall, 235000001, "sinking")
	l.hear(0, call)
	l.hearAnew(t, 0, api.Call{Kind: api.CancelCall, MMSI: call.MMSI})
	l.run(400)
	l.hearAnew(t, 0, call)
	l.run(210)
	if l.hear(0, call); len(l.alerts()) != 3 || len(l.open()) != 1 || len(l.openWith(callStands)) != 0 {
		t.Errorf("the alerts are %s", asJSON(l.alerts()))
	}
}

func TestACallIsRaisedAfterASlowerClockHasCancelledOneThatWasInDoubt(t *testing.T) {
	l, call := newListeners(1), callFrom("e=9000", api.DSCCall, 235000001, "sinking")
	hear := func(site int, call api.Call, behindMs int64) {
		call.HeardMs = l.nowMs() - behindMs
		l.hearAnew(t, site, call)
	}
	cancellation := api.Call{Kind: api.CancelCall, MMSI: call.MMSI}
	l.hear(0, call)
	hear(0, cancellation, 0)
	hear(0, call, 60_000)
	hear(1, cancellation, 120_000)
	hear(0, call, 60_000)
}

func TestACallIsRaisedAfterASlowClockHasDatedACancellationBetweenTwoRepeats(t *testing.T) {
	l, call := newListeners(1), callFrom("e=9000", api.DSCCall, 235000001, "sinking")
	l.hear(0, call)
	l.run(20)
	l.hear(0, call)
	l.hear(1, api.Call{Kind: api.CancelCall, MMSI: call.MMSI, HeardMs: l.nowMs() - 10_000})
	calledMs := l.nowMs()
	if l.hear(0, call); len(l.open()) != 1 || l.open()[0].RaisedMs < calledMs {
		t.Errorf("the alerts are %s", asJSON(l.alerts()))
	}
}
