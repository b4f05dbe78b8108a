package desk

import (
	"slices"
	"testing"

	"coastpic/api"
)

// A desk watches only the eastern waters. Their site falls silent, and then so does the western.
func TestADeskIsToldThatItsWatersAreBlind(t *testing.T) {
	t.Parallel()
	n := newStageNode(t, 0, shipsAtBothSites(1))
	n.run(20)
	for _, silent := range []map[string]bool{{"east": true}, {"west": true}, {"east": true, "west": true}} {
		n.silent = silent
		n.run(90)
		for site, box := range map[string]string{"west": "-1,50,0,51", "east": "0,50,1,51"} {
			open := slices.ContainsFunc(n.must("GET /v1/alerts?kind=blind&bbox="+box, "").Alerts, func(a api.Alert) bool { return a.EndedMs == 0 })
			if silent[site] && !open {
				t.Errorf("the silent sites are %v, and the waters about %s have no open alert", silent, site)
			}
		}
	}
}
