package sector_test

import (
	"slices"
	"strings"
	"testing"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/sector"
)

// openWith returns the open alerts whose latest reason has all of some words.
func (l *listeners) openWith(words ...string) []api.Alert {
	return slices.DeleteFunc(l.open(), func(a api.Alert) bool {
		return slices.ContainsFunc(words, func(word string) bool { return !strings.Contains(a.AtLatest().Reason, word) })
	})
}

func TestASoundSiteConfirmsADiscreditedCallWhateverItsDate(t *testing.T) {
	for _, sectors := range []int{1, 2} {
		for _, laterMs := range []int64{-300, 0, 300} {
			l, call := newListeners(sectors), callFrom("e=3000", api.DSCCall, 235000001, "sinking")
			call.HeardMs = l.nowMs()
			l.hear(1, call)
			l.exclude(api.Quarantine)
			l.run(5)
			call.HeardMs += laterMs
			l.hear(0, call)
			if open := l.open(); len(l.alerts()) != 2 || len(open) != 1 || !slices.ContainsFunc(open[0].Calls, func(c api.HeardCall) bool { return c.Site == "a" }) {
				t.Errorf("in %d sectors, dated %d ms later, the alerts are %s", sectors, laterMs, asJSON(l.alerts()))
			}
		}
	}
}

func TestAFarNamesakesRepeatedCancellationRaisesOnlyItsOwnAlertEachTime(t *testing.T) {
	const mmsi = 972000001
	for _, sectors := range []int{1, 2} {
		l := newListeners(sectors)
		l.hear(1, callFrom("e=50000", api.BeaconCall, mmsi, ""))
		for range 8 {
			l.hear(0, callFrom(farWest, api.BeaconCall, mmsi, ""))
			l.hear(1, api.Call{Kind: api.CancelCall, MMSI: mmsi})
		}
		far := slices.DeleteFunc(l.alerts(), func(a api.Alert) bool { return a.Lon > -1.5 })
		if len(far) != 2 || len(l.alerts()) != 2+1+8 || len(l.open()) != 2 {
			t.Errorf("in %d sectors, there are %d alerts, with %d open and %d of the far beacon", sectors, len(l.alerts()), len(l.open()), len(far))
		}
	}
}

func TestEachCancellationThatCarriesOutOfEarshotMakesTheNextCallNews(t *testing.T) {
	for _, sectors := range []int{1, 2} {
		l, call := newListeners(sectors), callFrom(farWest, api.DSCCall, 235000001, "fire")
		l.hear(0, call)
		for range 3 {
			l.hear(1, api.Call{Kind: api.CancelCall, MMSI: call.MMSI})
			calledMs := l.nowMs()
			l.hear(0, call)
			if !slices.ContainsFunc(l.openWith("fire"), func(a api.Alert) bool { return a.RaisedMs >= calledMs }) {
				t.Errorf("in %d sectors, the alerts are %s", sectors, asJSON(l.alerts()))
			}
		}
	}
}

func TestOfTwoCallersOnATrackACancellationGoesToTheOneThatItsSiteHeard(t *testing.T) {
	const mmsi = 235000001
	for _, sectors := range []int{1, 2} {
		l := newListeners(sectors)
		l.ship = "1,mmsi=235000001," + farWest
		l.run(5)
		l.hear(1, api.Call{Kind: api.DSCCall, MMSI: mmsi, Text: "sinking"})
		l.hear(0, callFrom(farWest, api.DSCCall, mmsi, "fire"))
		l.hear(0, api.Call{Kind: api.CancelCall, MMSI: mmsi})
		sinking, fire := l.openWith("sinking"), l.openWith("fire", callStands)
		if len(l.open()) != 2 || len(sinking) != 1 || !lacksCancellation(sinking[0]) || len(fire) != 1 || lacksCancellation(fire[0]) {
			t.Errorf("in %d sectors, the alerts are %s", sectors, asJSON(l.open()))
		}
	}
}

func TestASoundSiteRaisesASafetyTextAnewThatAnExcludedOneHadRaised(t *testing.T) {
	l, text := newListeners(1), callFrom("e=3000", api.SafetyText, 235000001, "ALL HANDS IN LIFERAFT")
	l.hear(1, text)
	l.exclude(api.Quarantine)
	l.run(5)
	for range 3 {
		l.hear(0, text)
	}
	if len(l.alerts()) != 2 || len(l.open()) != 1 {
		t.Errorf("the alerts are %s", asJSON(l.alerts()))
	}
}

func TestARadarDoesNotVouchForALossOfCommand(t *testing.T) { loseCommandUnderARadar(t, 0) }

func TestARadarThatRegainsAShipDoesNotVouchForItsLossOfCommand(t *testing.T) {
	loseCommandUnderARadar(t, 25)
}

func TestEachCancellationRaisesBothNamesakesAnewIfOneSiteHearsBoth(t *testing.T) {
	const mmsi = 972000001
	l := newListeners(1)
	l.hear(0, callFrom("e=0", api.BeaconCall, mmsi, ""))
	for range 5 {
		l.hear(0, callFrom("e=-40000", api.BeaconCall, mmsi, ""))
		l.hear(0, callFrom("e=0", api.CancelCall, mmsi, ""))
	}
	if open := l.openWith("is active", callStands); len(l.alerts()) != 2+5+4 || len(open) != 2 {
		t.Errorf("there are %d alerts, and %d say that the call stands", len(l.alerts()), len(open))
	}
}

func loseCommandUnderARadar(t *testing.T, gapS int) {
	c := halvedCoast().Coast
	c.Sites = append(slices.Clone(c.Sites), c.Sites[1])
	c.Sites[2].ID, c.SitesPerSector = "radar", len(c.Sites)
	for i, kind := range []coast.Kind{coast.AIS, coast.AIS, coast.Radar} {
		c.Sites[i].Kind, c.Sites[i].RangeM = kind, 60_000
	}
	l := &listeners{pair: newPair(coast.NewLayout(c), promptly)}
	say := func(seconds int, statuses ...string) {
		for range seconds {
			l.apply(0, l.nowMs(), sector.Record{Scan: &api.Scan{Site: "radar", TimeMs: l.nowMs(), Tracks: parseReports(l.second, "1,e=3000")}})
			l.say(1, "1,mmsi=235000001,e=3000", statuses...)
		}
	}
	say(15, "", "0")
	say(20, "", "2")
	l.exclude(api.Quarantine)
	if say(20); gapS > 0 {
		for range gapS {
			l.apply(0, l.nowMs(), sector.Record{Scan: &api.Scan{Site: "radar", TimeMs: l.nowMs()}})
			l.run(1)
		}
		say(20)
	}
	had := len(l.alerts())
	if say(10, "2"); had != 1 || len(l.alerts()) != 2 || len(l.open()) != 1 {
		t.Errorf("%d alerts became %s", had, asJSON(l.alerts()))
	}
}

func TestAFarMessageToAShipThatCallsByItsStatusSaysThatItMayBeANamesakes(t *testing.T) {
	for _, kind := range []string{api.CancelCall, api.DSCCall} {
		for site := range 2 { // only the second is out of reach
			l := newListeners(1)
			l.ship = "1,mmsi=235000001," + farWest + ",status=6"
			l.run(8)
			l.hear(site, api.Call{Kind: kind, MMSI: 235000001})
			if len(l.openWith("aground")) != 1 || len(l.openWith("is cancelled")) != 0 || len(l.openWith("aground", "may be a namesake's")) != site {
				t.Errorf("after a %s through site %d, the alerts are %s", kind, site, asJSON(l.alerts()))
			}
		}
	}
}
