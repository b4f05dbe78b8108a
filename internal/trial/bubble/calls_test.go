package bubble_test

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"time"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/trial/bubble"
)

func distressAt(t *testing.T, c *bubble.Cluster, node int) []api.Alert {
	t.Helper()
	var list struct{ Alerts []api.Alert }
	status, body := c.Request(node, "GET", "/v1/alerts?kind=distress", c.AdminToken, nil)
	if err := json.Unmarshal(body, &list); err != nil || status != 200 {
		t.Fatalf("%d %s", status, body)
	}
	return list.Alerts
}

// Half of the callers are ships' statuses, and half come by radio in a scan that is an hour late. All lie about a border.
func TestTwentyCallsAreListedWithinTwoSecondsAndOnceEachThroughAPowerCut(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, bubble.Plan{Coast: coast.Coast{
			Name: "sound", Bounds: coast.Bounds{West: -1, South: 50, East: 1, North: 51}, SitesPerSector: 1, SitesPerRegion: 1,
			Sites: []coast.Site{{ID: "west", Kind: coast.AIS, Lat: 50.5, Lon: -0.5, RangeM: 60_000}, {ID: "east", Kind: coast.AIS, Lat: 50.5, Lon: 0.5, RangeM: 60_000}},
		}})
		late, timely := api.Scan{TimeMs: time.Now().Add(-time.Hour).UnixMilli()}, api.Scan{}
		for k := range uint32(10) {
			ship := api.Report{Label: fmt.Sprint(k), MMSI: 235_000_000 + k, Existence: 1, Status: api.Some[uint8](14)}
			ship.Lat, ship.Lon, ship.Cov = 50.5, 0.02*float64(k)-0.09, [10]float64{0: 100, 4: 100, 7: 1, 9: 1}
			timely.Tracks = append(timely.Tracks, ship)
			late.Calls = append(late.Calls, api.Call{Kind: api.DSCCall, MMSI: 236_000_000 + k, Lat: api.Some(50.4), Lon: api.Some(ship.Lon), Text: "sinking"})
		}
		for round := range 2 {
			timely.TimeMs = time.Now().UnixMilli()
			for _, scan := range []api.Scan{late, timely} {
				for _, scan.Site = range []string{"west", "east"} {
					if _, err := c.Client(c.SiteTokens[scan.Site]).Post(t.Context(), &scan); err != nil {
						t.Fatal(err)
					}
				}
			}
			time.Sleep(2 * time.Second)
			for node := range c.Machines {
				if got := distressAt(t, c, node); len(got) != 20 {
					t.Fatalf("in round %d, node %d lists %d alerts: %+v", round, node, len(got), got)
				}
			}
			time.Sleep(20 * time.Second) // for history to take them
			for _, m := range c.Machines {
				m.CutPower()
			}
			for _, m := range c.Machines {
				m.Start()
			}
			c.AwaitReady()
		}
	})
}

func TestAQuarantinedSitesCallIsRaisedAndARemovedSiteIsToldThatItsIsNot(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, bubble.Plan{Coast: bay})
		for k, order := range []struct {
			method, path string
			raised       int
		}{{"POST", "/quarantine", 1}, {"POST", "/release", 2}, {"DELETE", "", 2}} {
			if status, body := c.Request(0, order.method, "/v1/sites/ais"+order.path, c.AdminToken, nil); status != 200 {
				t.Fatalf("%d %s", status, body)
			}
			time.Sleep(2 * time.Second)
			scan := api.Scan{Site: "ais", TimeMs: time.Now().UnixMilli(), Calls: []api.Call{{Kind: api.DSCCall, MMSI: uint32(236_000_000 + k)}}}
			ack, err := c.Client(c.SiteTokens["ais"]).Post(t.Context(), &scan)
			if told := err != nil || ack.CallsRefused != ""; told != (order.method == "DELETE") {
				t.Errorf("after %v, a call was answered with %+v, %v", order, ack, err)
			}
			time.Sleep(2 * time.Second)
			got := distressAt(t, c, 0)
			if len(got) != order.raised {
				t.Errorf("after %v, the alerts are %+v", order, got)
			}
			for _, a := range got {
				if strings.Contains(a.Reason, "quarantined") != (a.Caller.MMSI == 236_000_000) {
					t.Errorf("after %v, an alert says %q", order, a.Reason)
				}
			}
		}
	})
}

func TestACallIsRaisedWhileALeapOfTheClocksIsHeld(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, bubble.Plan{Coast: bay})
		for _, m := range c.Machines {
			m.StepClock(time.Hour)
		}
		time.Sleep(time.Second)
		scan := api.Scan{Site: "ais", TimeMs: time.Now().Add(time.Hour).UnixMilli(), Calls: []api.Call{{Kind: api.DSCCall, MMSI: 236_000_000}}}
		status, body := c.Request(0, "POST", "/v1/scans", c.SiteTokens["ais"], scan.AppendJSON(nil))
		if time.Sleep(2 * time.Second); status != 200 || len(distressAt(t, c, 0)) != 1 {
			t.Errorf("the call got %d %s, and the alerts are %+v", status, body, distressAt(t, c, 0))
		}
	})
}
