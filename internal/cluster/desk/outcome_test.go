package desk

import (
	"fmt"
	"testing"

	"coastpic/api"
	"coastpic/internal/sector"
)

// flood raises an alert for each ship each second, by drawing a zone for a second. One alert in each second lasts much longer.
func (n *stageNode) flood(seconds, longS int) {
	put := func(id string, polygon [][2]float64) {
		n.sectors[0].Apply(n.nowMs()+600, sector.Record{Act: &api.Act{ID: "put " + id, Kind: api.PutZone, Operation: api.Operation{Zone: &api.Zone{ID: id, Polygon: polygon}}}})
	}
	remove := func(id string) {
		n.sectors[0].Apply(n.nowMs()+600, sector.Record{Act: &api.Act{ID: "remove " + id, Kind: api.RemoveZone, Operation: api.Operation{Zone: &api.Zone{ID: id}}}})
	}
	for second := range seconds {
		put(fmt.Sprint("brief ", second), [][2]float64{{-1, 50}, {1, 50}, {1, 51}, {-1, 51}})
		remove(fmt.Sprint("brief ", second-1))
		if longS > 0 {
			put(fmt.Sprint("long ", second), [][2]float64{{-0.701, 50.399}, {-0.699, 50.399}, {-0.699, 50.401}, {-0.701, 50.401}})
			remove(fmt.Sprint("long ", second-longS))
		}
		n.run(1)
	}
	remove(fmt.Sprint("brief ", seconds-1))
}

// check holds a list against the alerts that the steps raised in its range.
func (n *stageNode) check(query string, wanted func(api.Alert) bool) {
	n.Helper()
	n.recomputed = 0
	list, listed := n.must("GET /v1/alerts?"+query, ""), map[string]bool{}
	want, twice, unended := 0, 0, 0
	for _, alert := range n.raised {
		if wanted(alert) {
			want++
		}
	}
	for _, alert := range list.Alerts {
		if listed[alert.ID] {
			twice++
		}
		if listed[alert.ID] = true; alert.EndedMs != n.raised[alert.ID].EndedMs {
			unended++
		}
	}
	if len(listed) != want || twice+unended > 0 || list.CompleteFromMs != 0 {
		n.Errorf("?%s lists %d of %d alerts, %d twice, and %d as open that have ended. complete_from_ms is %d. History recomputed %d seconds",
			query, len(listed), want, twice, unended, list.CompleteFromMs, n.recomputed)
	}
}

// It is ten minutes at 42 alerts a second. It needs no load: one alert in 43 that lasts four minutes is enough.
func TestEveryAlertIsListedWhenSomeLastLong(t *testing.T) {
	t.Parallel()
	for _, longS := range []int{0, 230} {
		n := newStageNode(t, 0, shipsAtBothSites(21))
		n.run(5)
		n.flood(600, longS)
		n.check("from_ms=0", func(api.Alert) bool { return true })
	}
}

// The evidence export asks like this.
func TestAnOldRangeOfAlertsSaysWhichHaveEnded(t *testing.T) {
	t.Parallel()
	n := newStageNode(t, 0, shipsAtBothSites(21))
	n.run(5)
	n.must("PUT /v1/zones/range", everywhere)
	toMs := n.nowMs()
	n.run(700)
	n.must("DELETE /v1/zones/range", "")
	n.run(20)
	n.flood(250, 0)
	n.check(fmt.Sprint("from_ms=0&to_ms=", toMs), func(a api.Alert) bool { return a.RaisedMs <= toMs })
}

func TestADivisionListsNoAlertTwice(t *testing.T) {
	t.Parallel()
	n := newStageNode(t, 0, shipsAtBothSites(21))
	n.run(5)
	n.flood(250, 0)
	n.sectors[0].Apply(n.nowMs()+600, sector.Record{Act: &api.Act{ID: "divide", Kind: api.Divide, Sector: "s1"}})
	n.run(40)
	n.check("from_ms=0", func(api.Alert) bool { return true })
}

func TestAnOldAlertKeepsAnAcknowledgementThatCameLateAndWasDroppedSince(t *testing.T) {
	t.Parallel()
	n := newStageNode(t, 0, shipsAtBothSites(21))
	n.run(5)
	n.flood(1, 0)
	toMs := n.nowMs()
	n.run(700)
	old := n.must("GET /v1/alerts", "").Alerts[0]
	n.must("POST /v1/alerts/"+old.ID+"/acknowledge", "")
	n.flood(250, 0)
	for i, alert := range n.must("GET /v1/alerts", "").Alerts {
		n.sectors[0].Apply(n.nowMs()+600, sector.Record{Act: &api.Act{ID: fmt.Sprint(i), Kind: api.Acknowledge, Operation: api.Operation{Alert: alert.ID}}})
	}
	n.flood(250, 0)
	acknowledged := 0
	for _, alert := range n.must(fmt.Sprint("GET /v1/alerts?from_ms=0&to_ms=", toMs), "").Alerts {
		if alert.ID == old.ID && alert.Acknowledged != nil {
			acknowledged++
		}
	}
	if acknowledged != 1 {
		t.Error("the alert is missing, or is listed as never acknowledged")
	}
}

func TestTheListSaysHowManyLeftItUnacknowledged(t *testing.T) {
	t.Parallel()
	n := newStageNode(t, 0, shipsAtBothSites(21))
	n.run(5)
	n.flood(250, 0)
	n.sectors[0].Apply(n.nowMs()+600, sector.Record{Act: &api.Act{ID: "divide", Kind: api.Divide, Sector: "s1"}})
	n.run(40)
	if list := n.must("GET /v1/alerts", ""); list.Dropped == 0 || len(list.Alerts)+list.Dropped != len(n.raised) {
		t.Errorf("of %d alerts, %d are listed and %d said to be dropped", len(n.raised), len(list.Alerts), list.Dropped)
	}
}
