package bubble_test

import (
	"net/http"
	"testing"
	"time"

	"coastpic/internal/cluster/node"
	"coastpic/internal/coast"
	"coastpic/internal/trial/bubble"
	"coastpic/internal/trial/virtual"
)

// P-2400. The busy sector's neighbour waits for its finals, so each lacks the other's notices for as long as the overload lasts.
// A stall of the machines must not pass for the reason.
func TestSectorsDivideThoughTheirFinalsWaitForAnOverloadedOne(t *testing.T) {
	t.Parallel()
	for name, vessels := range map[string][]int64{"the busy one": {1, 5, 5}, "its neighbour": {10, 1, 1}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			bubble.Test(t, func(t *testing.T) {
				row := rowOf(3)
				row.SitesPerSector, row.Borders = 3, []coast.Border{{Lat: 50.1, Lon: 0.4, Runs: coast.NorthSouth}}
				a := startAnchoragesOn(t, bubble.Plan{Coast: row, Nodes: 6, Configure: movingNothingUnasked}, vessels...)
				setStepCost(a.Cluster, 70*time.Millisecond)
				time.Sleep(40 * time.Second)
				each(a.Cluster, (*virtual.Machine).Pause, 0, 1, 2, 3, 4, 5)
				time.Sleep(3 * time.Second)
				each(a.Cluster, (*virtual.Machine).Resume, 0, 1, 2, 3, 4, 5)
				time.Sleep(5 * time.Second)
				a.takeRefusals() // of the stall
				d := ask[coast.Division](t, a.Cluster, 0, "POST /v1/sectors/s2/divide", "", http.StatusOK)
				time.Sleep(time.Until(time.UnixMilli(d.AtMs)) + 35*time.Second)
				if status, _ := get[node.Status](a.Cluster, 0, "/v1/status"); len(status.Sectors) != 3 {
					t.Errorf("there are %d sectors, and no %s yet", len(status.Sectors), d.To)
				}
				a.checkNoneRefused()
			})
		})
	}
}
