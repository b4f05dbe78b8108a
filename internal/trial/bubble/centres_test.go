package bubble_test

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"coastpic/internal/cluster/node"
	"coastpic/internal/trial/bubble"
	"coastpic/internal/trial/virtual"
)

func TestNodesThatAreListedCentreByCentreOutlastTheLossOfAnyCentre(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		halved := sound
		halved.SitesPerSector = 1
		c := bubble.Start(t, bubble.Plan{Coast: halved, Nodes: 6, Centres: strings.Fields("north north south south west west")})
		warningsAfter := func(command string) string {
			if _, said := c.Request(0, http.MethodPost, command, c.AdminToken, nil); !strings.Contains(string(said), `"done":true`) {
				t.Fatalf("%s: %s", command, said)
			}
			return strings.Join(ask[node.Status](t, c, 0, "GET /v1/status", "", http.StatusOK).Warnings, "\n")
		}
		if said := warningsAfter("/v1/move?sector=s1&from=n3&to=n2"); !strings.Contains(said, "losing the centre north would stop the logs s1,") {
			t.Errorf("with two replicas in the north, status says %q", said)
		}
		if said := warningsAfter("/v1/rebalance"); said != "" {
			t.Errorf("after a rebalance, status says %q", said)
		}
		for first := 0; first < 6; first += 2 {
			each(c, (*virtual.Machine).CutPower, first, first+1)
			time.Sleep(2 * time.Second)
			at := (first + 2) % 6
			for site, lon := range map[string]float64{"west": -0.5, "east": 0.5} {
				if status, said := c.Request(at, http.MethodPost, "/v1/scans", c.SiteTokens[site], scanOf(site, lon).AppendJSON(nil)); status != http.StatusOK {
					t.Errorf("without n%d and the next, a scan in the %s gets %d %s", first+1, site, status, said)
				}
			}
			ask[any](t, c, at, "POST /v1/credentials", `{"role": "console"}`, http.StatusCreated)
			each(c, (*virtual.Machine).Start, first, first+1)
			c.AwaitReady()
		}
	})
}
