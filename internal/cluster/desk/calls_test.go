package desk

import (
	"fmt"
	"math"
	"strings"
	"testing"

	"coastpic/api"
	"coastpic/internal/sector"
)

func emptySea(string, int) []api.Report { return nil }

// hear logs some calls in a scan of some age, in the sector of a site, and runs a second.
func (n *stageNode) hear(site string, ageMs int64, calls ...api.Call) []api.Alert {
	place, _ := n.layout.SiteIndex(site)
	home := n.layout.SectorAt(n.layout.Coast.Sites[place].Lat, n.layout.Coast.Sites[place].Lon)
	n.sectors[home].Apply(n.nowMs()+600, sector.Record{Scan: &api.Scan{Site: site, TimeMs: n.nowMs() - ageMs, Calls: calls}})
	n.run(1)
	return n.must("GET /v1/alerts", "").Alerts
}

func TestACallOfAnyAgeRaisesOneAlertHoweverOftenItIsSent(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{api.BeaconCall, api.DSCCall, api.TextCall} {
		n := newStageNode(t, 2, emptySea)
		n.run(2)
		call := api.Call{Kind: kind, MMSI: 235990003, HeardMs: n.nowMs() - 300_000, Lat: api.Some(50.45), Lon: api.Some(-0.13), Text: "MAYDAY <sinking>"}
		got := n.hear("west", 200_000, call, call)
		if len(got) != 1 || got[0].Rank != api.Emergency || got[0].Lat != 50.45 || *got[0].Caller != (api.Caller{Kind: kind, MMSI: call.MMSI, Text: call.Text}) {
			t.Fatalf("%s: the alerts are %+v", kind, got)
		}
		for _, words := range []string{"235990003", call.Text, "5 min ago"} {
			if !strings.Contains(got[0].Reason, words) {
				t.Errorf("%q lacks %q", got[0].Reason, words)
			}
		}
		n.run(620)
		if got = n.hear("west", 0, call); len(got) != 1 || got[0].EndedMs == 0 {
			t.Errorf("%s: after a repeat of the scan, the alerts are %+v", kind, got)
		}
		call.HeardMs = n.nowMs()
		if got = n.hear("west", 0, call); len(got) != 2 {
			t.Errorf("%s: after it called again, the alerts are %+v", kind, got)
		}
	}
}

func TestABeaconWithoutAFixLiesAtItsSiteUntilItHasOne(t *testing.T) {
	t.Parallel()
	n := newStageNode(t, 1, emptySea)
	n.run(2)
	call := api.Call{Kind: api.BeaconCall, MMSI: 970990001}
	n.hear("west", 0, call)
	got := n.hear("east", 0, call)
	if len(got) != 1 || !got[0].Located.No || got[0].Lon != -0.5 {
		t.Fatalf("the alerts are %+v", got)
	}
	if inRange := n.must("GET /v1/alerts?bbox=-0.8,50.4,-0.7,50.6", "").Alerts; len(inRange) != 1 {
		t.Errorf("water in the site's range has the alerts %+v", inRange)
	}
	call.Lat, call.Lon = api.Some(50.4), api.Some(-0.3)
	if got = n.hear("west", 0, call); len(got) != 1 || !got[0].AtLatest().Located || got[0].AtLatest().Lon != -0.3 {
		t.Errorf("with a fix, the alerts are %+v", got)
	}
}

func TestEachGraverCallOfAShipIsANewEmergency(t *testing.T) {
	t.Parallel()
	ship := stillShip("1", 235000001, 50.5, -0.4)
	n := newStageNode(t, 2, func(string, int) []api.Report { return []api.Report{ship} })
	status := func(value uint8) func() { return func() { ship.Status = api.Some(value) } }
	says := func(text string) func() {
		return func() { n.hear("west", 0, api.Call{Kind: api.TextCall, MMSI: ship.MMSI, Text: text}) }
	}
	asTheAgentTellsIt := func() { n.hear("west", 0, api.Call{Kind: api.BeaconCall, MMSI: ship.MMSI}) }
	for _, step := range []struct {
		call  func()
		words string
	}{
		{status(6), "aground"},
		{status(14), "in distress"},
		{asTheAgentTellsIt, ""},
		{status(6), ""},
		{says("MAYDAY"), "MAYDAY"},
		{says("MAYDAY"), ""},
		{says("MAYDAY FIRE"), "FIRE"},
	} {
		step.call()
		n.run(5)
		var fresh []string
		for _, a := range n.must("GET /v1/alerts", "").Alerts {
			if a.Acknowledged == nil && len(a.Tracks) == 1 && !a.Located.No {
				fresh = append(fresh, a.AtLatest().Reason)
				n.key = a.ID
				n.must("POST /v1/alerts/"+a.ID+"/acknowledge", "")
			}
		}
		if len(fresh) != min(1, len(step.words)) || !strings.Contains(fmt.Sprint(fresh), step.words) {
			t.Fatalf("the new alerts are %q, want %q", fresh, step.words)
		}
	}
}

func TestACallerThatSailsIntoSomeWatersBringsItsAlert(t *testing.T) {
	t.Parallel()
	n := newStageNode(t, 2, func(_ string, second int) []api.Report {
		ship := stillShip("1", 235000001, 50.5, -0.401+0.0001*float64(second))
		ship.Ve, ship.Status = 7.1, api.Some[uint8](14)
		return []api.Report{ship}
	})
	n.run(60)
	got := n.must("GET /v1/alerts?bbox=-0.4,50.4,-0.3,50.6", "").Alerts
	if len(got) != 1 || got[0].Lon > -0.4 || math.Abs(got[0].Latest.Lon+0.395) > 0.0005 {
		t.Errorf("the alerts are %+v", got)
	}
}

// Both sectors accept every ship's reports, and no mail passes, as while one restarts.
func TestTwentyCallersThatTwoSectorsHearHaveTwentyAlerts(t *testing.T) {
	t.Parallel()
	n := newStageNode(t, 1, func(site string, _ int) (reports []api.Report) {
		for k := range 20 {
			ship := stillShip(fmt.Sprint(site, k), uint32(235_000_000+k), 50.5, -0.19+0.02*float64(k))
			ship.Status = api.Some[uint8](14)
			reports = append(reports, ship)
		}
		return reports
	})
	n.run(10)
	listed := n.must("GET /v1/alerts", "")
	if past := n.must("GET /v1/alerts?from_ms=0", ""); len(n.raised) != 40 || len(listed.Alerts) != 20 || listed.Kinds[api.AlertDistress] != 20 || past.Total != 20 {
		t.Fatalf("of %d that were raised, %d are listed, as %v, and %d in a range", len(n.raised), len(listed.Alerts), listed.Kinds, past.Total)
	}
	for k, a := range listed.Alerts {
		if len(a.AtLatest().Tracks) != 1 {
			t.Errorf("%+v has no track", a)
		}
		n.key = []string{a.ID, a.Folded[0]}[k%2]
		n.must("POST /v1/alerts/"+n.key+"/acknowledge", "")
	}
	n.reports = emptySea
	n.run(400)
	if left := n.must("GET /v1/alerts?kind=distress", "").Alerts; len(left) > 0 {
		t.Errorf("all were acknowledged and have ended, and %d are still listed, such as %+v", len(left), left[0])
	}
}

func TestCallsThatAreAcknowledgedTogetherDoNotComeBackFromAnotherSector(t *testing.T) {
	t.Parallel()
	n := newStageNode(t, 1, func(site string, _ int) (reports []api.Report) {
		for k := range 3 {
			ship := stillShip(fmt.Sprint(site, k), uint32(235_000_000+k), 50.5, 0.1*float64(k))
			ship.Status = api.Some[uint8](14)
			reports = append(reports, ship)
		}
		return reports
	})
	n.run(5)
	n.reports = emptySea
	n.run(400)
	listed := n.must("GET /v1/alerts?kind=distress", "").Alerts
	if len(listed) != 3 || len(listed[2].Folded) != 1 {
		t.Fatalf("the alerts are %+v", listed)
	}
	n.key = "all"
	n.must("POST /v1/alerts/"+listed[0].ID+"/acknowledge", fmt.Sprintf(`{"also": [%q, %q]}`, listed[1].ID, listed[2].ID))
	if left := n.must("GET /v1/alerts?kind=distress", ""); len(left.Alerts)+left.Total+left.Kinds[api.AlertDistress] > 0 {
		t.Errorf("all were acknowledged, and the list is %+v", left)
	}
}

func TestAnAddedSitesCallWithoutAPositionIsListedInItsWaters(t *testing.T) {
	t.Parallel()
	n := newStageNode(t, 2, emptySea)
	n.run(2)
	added := api.Site{ID: "north", Kind: "ais", Lat: 50.95, Lon: 0, RangeM: 20_000}
	n.sectors[0].Apply(n.nowMs()+600, sector.Record{Act: &api.Act{ID: "add", Kind: api.PutSite, Site: &added}})
	n.run(15)
	n.sectors[0].Apply(n.nowMs()+600, sector.Record{Scan: &api.Scan{Site: added.ID, TimeMs: n.nowMs(), Calls: []api.Call{{Text: "MAYDAY"}}}})
	n.run(1)
	for box, want := range map[string]int{"-0.1,50.85,0.1,50.9": 1, "-0.1,50.55,0.1,50.6": 1, "-0.1,50.1,0.1,50.2": 0} {
		if got := n.must("GET /v1/alerts?kind=distress&bbox="+box, "").Alerts; len(got) != want {
			t.Errorf("%s has the alerts %+v, want %d", box, got, want)
		}
	}
}

func TestAListOfARangeSaysHowAnOpenAlertStands(t *testing.T) {
	t.Parallel()
	n := newStageNode(t, 2, emptySea)
	n.run(2)
	n.hear("west", 0, api.Call{Kind: api.BeaconCall, MMSI: 970990001})
	n.hear("west", 0, api.Call{Kind: api.BeaconCall, MMSI: 970990001, Lat: api.Some(50.4), Lon: api.Some(-0.3)})
	if got := n.must("GET /v1/alerts?from_ms=0", "").Alerts; len(got) != 1 || got[0].AtLatest().Lon != -0.3 {
		t.Errorf("the alerts are %+v", got)
	}
}

func TestABeaconsFixFarFromItsLastIsListedApart(t *testing.T) {
	t.Parallel()
	n := newStageNode(t, 2, emptySea)
	n.run(2)
	call := api.Call{Kind: api.BeaconCall, MMSI: 974000001}
	n.hear("west", 0, call)
	call.Lat, call.Lon = api.Some(50.4), api.Some(-0.3)
	n.hear("west", 0, call)
	call.Lat = api.Some(50.2)
	if got := n.hear("west", 0, call); len(got) != 2 || got[0].Lat != 50.2 {
		t.Errorf("the alerts are %+v", got)
	}
}
