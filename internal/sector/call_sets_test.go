package sector_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"coastpic/api"
	"coastpic/internal/alerts"
	"coastpic/internal/coast"
	"coastpic/internal/sector"
)

// listeners are the receivers a and b, in one sector or one on each side of the border at the origin.
type listeners struct {
	*pair
	second int
	ship   string // a report that both give in every second, or ""
}

func newListeners(sectors int) *listeners {
	c := halvedCoast().Coast
	c.Sites, c.SitesPerSector = slices.Clone(c.Sites), len(c.Sites)/sectors
	for i := range c.Sites {
		c.Sites[i].Kind, c.Sites[i].RangeM = coast.AIS, 60_000
	}
	l := &listeners{pair: newPair(coast.NewLayout(c), promptly)}
	l.run(2)
	return l
}

func (l *listeners) nowMs() int64 { return milliseconds(float64(l.second)) }

// post logs a scan of the first site or the second.
func (l *listeners) post(site int, scan api.Scan) {
	scan.Site, scan.TimeMs = []string{"a", "b"}[site], l.nowMs()
	l.apply(site%len(l.sectors), l.nowMs(), sector.Record{Scan: &scan})
}

func (l *listeners) hear(site int, calls ...api.Call) {
	l.post(site, api.Scan{Calls: calls})
	l.run(2)
}

func (l *listeners) run(seconds int) {
	for range seconds {
		for site := 0; site < 2 && l.ship != ""; site++ {
			l.post(site, api.Scan{Tracks: parseReports(l.second, l.ship)})
		}
		for _, afterMs := range []int64{100, 500, 900} {
			l.tick(l.nowMs() + afterMs)
		}
		l.second++
	}
}

func (l *listeners) live(index int) *sector.Cut { return cutAt(l.cuts[index], float64(l.second-1), 0) }

// alerts returns all those of distress, as a list shows them.
func (l *listeners) alerts() (all []api.Alert) {
	for index := range l.sectors {
		memory, _ := l.live(index).Watch()
		all = append(all, slices.DeleteFunc(memory.LatestAlerts(), func(a api.Alert) bool { return a.Kind != api.AlertDistress })...)
	}
	return alerts.Folded(all)
}

func (l *listeners) open() []api.Alert {
	return slices.DeleteFunc(l.alerts(), func(a api.Alert) bool { return a.EndedMs != 0 })
}

func (l *listeners) restart(index int) {
	for _, cut := range slices.Backward(l.cuts[index]) {
		if cut.Resumable() {
			l.sectors[index] = must(sector.Open(l.layout, index, cut.Snapshot()))
			_, fromMs := l.sectors[index].ReplayFromMs()
			replay(l.sectors[index], l.logs[index], fromMs)
			return
		}
	}
}

// callFrom returns a call that gives a place such as "e=300,n=20".
func callFrom(place, kind string, mmsi uint32, text string) api.Call {
	at := parseReport("1,"+place, 0)
	return api.Call{Kind: kind, MMSI: mmsi, Text: text, Lat: api.Some(at.Lat), Lon: api.Some(at.Lon)}
}

// randomCalls are of two ships that say up to eight things each, and of nameless callers that say one.
func randomCalls(r *rand.Rand, nowMs int64) (calls []api.Call) {
	for range 30 {
		kind, who := []string{api.DSCCall, api.TextCall}[r.IntN(2)], r.IntN(3)
		place, mmsi := fmt.Sprintf("e=%d,n=%d", 9000*who-13_000+r.IntN(900), r.IntN(900)), uint32(235_000_000+who)
		if who == 0 {
			place, mmsi = "e=700", 0
		}
		call := callFrom(place, kind, mmsi, fmt.Sprintf("%s %d of %d", kind, r.IntN(4), who))
		if call.HeardMs = nowMs - r.Int64N(400_000); who != 0 && r.IntN(4) == 0 {
			call.Lat, call.Lon = api.Optional[float64]{}, api.Optional[float64]{}
		}
		calls = append(calls, slices.Repeat([]api.Call{call}, 1+r.IntN(3))...)
	}
	r.Shuffle(len(calls), func(i, j int) { calls[i], calls[j] = calls[j], calls[i] })
	return calls
}

func TestEveryCallIsInOneOpenAlertHoweverItComes(t *testing.T) {
	for seed := range uint64(24) {
		r, l := rand.New(rand.NewPCG(seed, 0)), newListeners(1+int(seed%2))
		calls, firstCameMs := randomCalls(r, l.nowMs()), map[string]int64{}
		for sent := 0; sent < len(calls); {
			batch := calls[sent:min(len(calls), sent+1+r.IntN(5))]
			before, news := len(l.alerts()), false
			for _, call := range batch {
				if firstCameMs[call.Text] == 0 {
					firstCameMs[call.Text], news = l.nowMs(), true
				}
			}
			l.hear(r.IntN(2), batch...)
			switch index := r.IntN(len(l.sectors)); r.IntN(6) {
			case 0:
				l.apply(index, l.nowMs(), sector.Record{Act: &api.Act{ID: fmt.Sprint("skip", sent), Kind: api.Skip}})
			case 1:
				l.restart(index)
			}
			l.run(2)
			sent += len(batch)
			if !news && len(l.alerts()) != before {
				t.Fatalf("seed %d: repeats raised an alert: %s", seed, asJSON(l.open()))
			}
			for _, call := range calls[:sent] {
				if problem := checkShown(l.open(), calls[:sent], call.Text, firstCameMs[call.Text]); problem != "" {
					t.Fatalf("seed %d: %q %s", seed, call.Text, problem)
				}
			}
		}
	}
}

// checkShown says what is wrong with how the open alerts show the calls that have some words.
func checkShown(open []api.Alert, sent []api.Call, text string, cameMs int64) string {
	var newest, newestFix api.Call
	for _, call := range sent {
		if call.Text == text && call.HeardMs > newest.HeardMs {
			newest = call
		}
		if call.Text == text && call.HeardMs > newestFix.HeardMs && call.Located() {
			newestFix = call
		}
	}
	open = slices.DeleteFunc(open, func(a api.Alert) bool { return !strings.Contains(a.AtLatest().Reason, text) })
	switch {
	case len(open) != 1:
		return fmt.Sprintf("is in %d open alerts: %s", len(open), asJSON(open))
	case open[0].RaisedMs < cameMs:
		return "is in an alert that could have been acknowledged before it came: " + asJSON(open)
	case !slices.ContainsFunc(open[0].AtLatest().Calls, func(c api.HeardCall) bool {
		return c.Text == text && c.HeardMs == newest.HeardMs && c.Lat == newestFix.Lat && c.Lon == newestFix.Lon
	}):
		return "lacks its newest time or position: " + asJSON(open)
	}
	return ""
}

func TestNoNumberOfTextsHidesACall(t *testing.T) {
	l, texts := newListeners(1), []api.Call(nil)
	for k := range 100 {
		texts = append(texts, api.Call{Kind: api.TextCall, MMSI: 235000001, Text: fmt.Sprintf("PAN PAN %d.", k)})
	}
	sinking := api.Call{Kind: api.DSCCall, MMSI: 235000001, Text: "sinking"}
	l.hear(0, texts[:50]...)
	l.hear(0, sinking)
	l.hear(0, texts[50:]...)
	for _, call := range append(texts, sinking) {
		if !hasOpenEmergency(l.alerts(), call.Text) {
			t.Errorf("no alert has %q", call.Text)
		}
	}
	if open := l.open(); len(open) != 1 || !strings.Contains(open[0].Reason, "sinking") {
		t.Errorf("the open alerts are %s", asJSON(open))
	}
}

func TestAGroundedShipsCallIsNewsAgainOnceItHasLapsed(t *testing.T) {
	l, call := newListeners(1), api.Call{Kind: api.DSCCall, MMSI: 235000001, Text: "flooding"}
	l.ship = "1,mmsi=235000001,status=6"
	l.hear(0, call)
	l.run(610)
	calledMs := l.nowMs()
	if l.hear(0, call); len(l.open()) != 1 || l.open()[0].RaisedMs < calledMs {
		t.Errorf("the open alerts are %s", asJSON(l.open()))
	}
}

func TestACallNamesAndFlagsItsShipInAnySectorAndKeepsItsOwnPosition(t *testing.T) {
	for sectors := 1; sectors <= 2; sectors++ {
		l, call := newListeners(sectors), callFrom("e=9000,n=-2500", api.DSCCall, 235000001, "man overboard")
		l.ship = "1,e=9000,vn=9,mmsi=235000001,status=0"
		l.run(20)
		l.hear(0, call)
		l.run(30)
		l.restart(sectors - 1)
		l.run(15)
		open := l.open()
		if len(open) != 1 || len(open[0].AtLatest().Tracks) != 1 || open[0].AtLatest().Calls[0].Lat != call.Lat {
			t.Fatalf("on %d sectors, the open alerts are %s", sectors, asJSON(open))
		}
		for second, want := range map[float64]api.Flags{20: 0, 24: api.Distress, 55: api.Distress} {
			for _, revision := range []int{0, sector.FinalRevision} {
				var shown []api.Track
				for _, tile := range cutAt(l.cuts[sectors-1], second, revision).Tiles {
					shown = append(shown, tile.Tracks()...)
				}
				if len(shown) != 1 || shown[0].Flags&api.Distress != want {
					t.Errorf("on %d sectors, revision %d of second %v shows %s", sectors, revision, second, asJSON(shown))
				}
			}
		}
	}
}

func TestAPositionInWholeMinutesDoesNotDisplaceAFinerOne(t *testing.T) {
	l := newListeners(1)
	rough := api.Call{Kind: api.DSCCall, MMSI: 235000001, Text: "sinking", Lat: api.Some(50 + 2.0/60), Lon: api.Some(-1 - 8.0/60)}
	fine := rough
	fine.Lat.Value, fine.Lon.Value = fine.Lat.Value+0.9/60, fine.Lon.Value-0.8/60
	for _, call := range []api.Call{rough, fine, rough} {
		l.hear(0, call)
	}
	if all := l.alerts(); len(all) != 1 || all[0].AtLatest().Lat != fine.Lat.Value {
		t.Errorf("the alerts are %s", asJSON(all))
	}
}

func TestACancellationRaisesItsAlertAnewAndSoDoesALaterCall(t *testing.T) {
	l, call := newListeners(1), api.Call{Kind: api.DSCCall, MMSI: 235000001, Text: "sinking"}
	l.hear(0, call)
	l.hearAnew(t, 0, api.Call{Kind: api.CancelCall, MMSI: call.MMSI})
	l.hearAnew(t, 0, call)
	l.hear(0, api.Call{Kind: api.CancelCall, MMSI: 235000002})
	if alone := l.openWith("235000002", "is cancelled"); len(l.alerts()) != 4 || len(alone) != 1 || alone[0].Rank != api.Caution {
		t.Errorf("after a cancellation of no call, the alerts are %s", asJSON(l.alerts()))
	}
}

func TestAMergeHidesNoLossOfCommand(t *testing.T) {
	for adrift := range 2 {
		f, statuses := newDuty(t), [2]int{}
		f.reports = func(site string, second int) []api.Report {
			if site != "ais" {
				return nil
			}
			return parseReports(second, fmt.Sprint("1,ve=4,mmsi=235000001,status=", statuses[0]), fmt.Sprint("2,ve=4,e=-300,mmsi=235000002,status=", statuses[1]))
		}
		f.run(20)
		f.act(api.Merge, api.Operation{Tracks: []api.Sighting{loggedSighting(f.trackOf("ais", "1")), loggedSighting(f.trackOf("ais", "2"))}})
		f.run(10)
		statuses[adrift] = 2
		if f.run(10); len(f.alerts(api.AlertDistress)) != 1 {
			t.Errorf("ship %d has lost command, and the alerts are %s", adrift, asJSON(f.alerts(api.AlertDistress)))
		}
	}
}
