package desk

import (
	"testing"

	"coastpic/internal/known"
)

// Two operators change one zone at once. The second's request runs between the first's writes to the two sectors, and may be refused.
func TestTwoChangesOfOneZoneLeaveEverySectorWithTheOneThatIsListed(t *testing.T) {
	known.Bug(t, "W-11")
	const (
		overTheShip = `{"name": "over", "polygon": [[0.2, 50.3], [0.4, 50.3], [0.4, 50.5], [0.2, 50.5]]}`
		clearOfIt   = `{"name": "clear", "polygon": [[0.6, 50.3], [0.8, 50.3], [0.8, 50.5], [0.6, 50.5]]}`
	)
	n := newDutyNode(t, 1, dutyChurn(1))
	n.run(20)
	n.meanwhile = func() { n.ask("PUT /v1/zones/range", overTheShip) }
	n.ask("PUT /v1/zones/range", clearOfIt)
	n.run(60)
	open := 0
	for _, alert := range n.must("GET /v1/alerts?kind=zone", "").Alerts {
		if alert.EndedMs == 0 {
			open++
		}
	}
	if zones := n.must("GET /v1/zones", "").Zones; len(zones) != 1 || (zones[0].Name == "over") != (open == 1) {
		t.Errorf("a ship has lain still for a minute, it has %d open alerts, and the zones are %+v", open, zones)
	}
}
