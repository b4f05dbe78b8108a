package sector_test

import (
	"strings"
	"testing"

	"coastpic/api"
	"coastpic/internal/sector"
)

func TestACancellationFromASlowClockIsShownAndMakesOneCallNews(t *testing.T) {
	for _, sectors := range []int{1, 2} {
		for _, ship := range []string{"", "1,e=9000,mmsi=235000001"} {
			for site, behindMs := range []int64{0, 45_000} {
				l, call := newListeners(sectors), callFrom("e=9000", api.DSCCall, 235000001, "sinking")
				l.ship = ship
				l.run(5)
				l.hear(0, call)
				for round := range 2 {
					l.run(3)
					l.hear(1, api.Call{Kind: api.CancelCall, MMSI: call.MMSI, HeardMs: l.nowMs() - 45_000})
					if reason := l.open()[0].AtLatest().Reason; !strings.Contains(reason, "A cancellation") || strings.Contains(reason, "cancelled") {
						t.Errorf("in %d sectors, the alert says %q", sectors, reason)
					}
					l.apply(0, l.nowMs(), sector.Record{Act: &api.Act{ID: strings.Repeat("skip", 1+round), Kind: api.Skip}})
					l.run(3)
					l.restart(sectors - 1)
					for range 2 {
						call.HeardMs = l.nowMs() - behindMs
						l.hear(site, call)
					}
					if len(l.alerts()) != 2+round || len(l.open()) != 1 || strings.Contains(l.open()[0].AtLatest().Reason, "cancel") {
						t.Errorf("in %d sectors, through site %d, with the ship %q, round %d leaves %s", sectors, site, ship, round, asJSON(l.alerts()))
					}
				}
			}
		}
	}
}

func TestALateCopyOfACancellationMakesNoRepeatNews(t *testing.T) {
	for _, sectors := range []int{1, 2} {
		l, call := newListeners(sectors), callFrom("e=9000", api.DSCCall, 235000001, "sinking")
		l.hear(0, call)
		cancellation := api.Call{Kind: api.CancelCall, MMSI: call.MMSI, HeardMs: l.nowMs()}
		l.hear(0, cancellation)
		l.hear(0, call)
		cancellation.HeardMs += 300
		l.hear(1, cancellation)
		if l.hear(0, call); len(l.alerts()) != 2 {
			t.Errorf("in %d sectors, the alerts are %s", sectors, asJSON(l.alerts()))
		}
	}
}

func TestACallIsRaisedAfterASlowerClockHasCancelledOneThatWasInDoubt(t *testing.T) {
	l, call := newListeners(1), callFrom("e=9000", api.DSCCall, 235000001, "sinking")
	hear := func(site int, call api.Call, behindMs int64) {
		call.HeardMs = l.nowMs() - behindMs
		l.hear(site, call)
	}
	cancellation := api.Call{Kind: api.CancelCall, MMSI: call.MMSI}
	hear(0, call, 0)
	hear(0, cancellation, 0)
	hear(0, call, 60_000)
	hear(1, cancellation, 120_000)
	if hear(0, call, 60_000); len(l.alerts()) != 3 {
		t.Errorf("the alerts are %s", asJSON(l.alerts()))
	}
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
