package bubble_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"coastpic/internal/cluster/replica"
	"coastpic/internal/trial/bubble"
)

// K-1000. One replica misreads a record, which shows some seconds later. Meanwhile the sound one may freeze for 4 s.
func TestAnErrorOfOneReplicaNeverWinsTheVote(t *testing.T) {
	for _, scene := range []struct {
		name    string
		showsMs int64
		freezes bool
	}{{"control", 6000, false}, {"freeze-4s", 4000, true}, {"freeze-6s", 6000, true}, {"freeze-10s", 10_000, true}, {"no-fault-25s", 25_000, false}} {
		for odd := range 2 {
			t.Run(fmt.Sprint(scene.name, "-n", odd+1), func(t *testing.T) {
				t.Parallel()
				bubble.Test(t, func(t *testing.T) {
					c, _ := startWithGlitch(t, odd, ghostZoneAfter(scene.showsMs), 13_200)
					if time.Sleep(3500 * time.Millisecond); scene.freezes {
						c.Machines[1-odd].Pause()
						time.Sleep(4 * time.Second)
						c.Machines[1-odd].Resume()
					}
					time.Sleep(3 * time.Minute)
					for at := range c.Nodes {
						if alerts := ask[json.RawMessage](t, c, at, "GET /v1/alerts", "", http.StatusOK); strings.Contains(string(alerts), "ghost") {
							t.Errorf("three minutes later, n%d lists an alert of a zone that nobody drew", at+1)
						}
					}
				})
			})
		}
	}
}

// K-1000. The zone would take effect some seconds after the next snapshot.
func TestAnErrorThatASnapshotShowsFirstNeverReachesAnAnswer(t *testing.T) {
	t.Parallel()
	for odd := range 2 {
		t.Run(fmt.Sprint("n", odd+1), func(t *testing.T) {
			t.Parallel()
			bubble.Test(t, func(t *testing.T) {
				c, fromMs := startWithGlitch(t, odd, ghostZone, 13_200)
				for range 100 {
					time.Sleep(100 * time.Millisecond)
					for at := range c.Nodes {
						status, alerts := c.Request(at, http.MethodGet, "/v1/alerts", c.ConsoleToken, nil)
						if strings.Contains(string(alerts), "ghost") || at == 1-odd && status != http.StatusOK {
							t.Fatalf("n%d answers %d %s", at+1, status, alerts)
						}
					}
				}
				time.Sleep(2 * time.Minute)
				awaitPhases(t, c, 2, 0, replica.Current, replica.Current, replica.Current)
				checkNoGhost(t, c, fromMs)
				if trace := c.Trace(); strings.Count(trace, "to=stood_down") != 1 || strings.Contains(trace, "different pictures from a stretch") {
					t.Error("the error has spread")
				}
			})
		})
	}
}
