package live_test

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"coastpic/client"
	"coastpic/internal/known"
	"coastpic/internal/trial/rig"
)

// promises.md: /readyz says ok "only once old history has been copied back too". This node holds only the new half of a division.
func TestAnEmptiedNodeOfANewHalfIsNotReadyBeforeItHasItsHistory(t *testing.T) {
	t.Parallel()
	known.Bug(t, "H-7")
	const node = 3
	c := rig.Start(t, sound, 4, "--replicas", "3")
	traffic := startTraffic(t, c)
	coastpic(t, "divide", "--cluster", c.Dir, "s1")
	traffic.awaitMore(t, 4*5)
	halves := decode[struct{ Regions []client.Region }](t, c.Get(0, "/v1/regions")).Regions
	if name := c.Nodes[node].Name; !slices.Contains(halves[1].Replicas, name) {
		coastpic(t, "move", "--cluster", c.Dir, "s2", halves[1].Replicas[0], name)
	}
	c.AwaitReady(node)

	// It is a race with the news of the division, which comes once a second.
	for try := 1; try <= 20; try++ {
		had := len(historySeals(c, node))
		c.Kill(node)
		removeData(t, c, node)
		c.Restart(node)
		for began := time.Now(); time.Since(began) < rig.Patience; time.Sleep(5 * time.Millisecond) {
			if status, _ := c.Request(node, http.MethodGet, "/readyz", "", nil); status == http.StatusOK {
				break
			}
		}
		if has := len(historySeals(c, node)); has < had {
			t.Fatalf("after empty disk number %d, /readyz says ok with %d of %d stretches", try, has, had)
		}
		time.Sleep(time.Second + time.Duration(try%7)*150*time.Millisecond)
		c.AwaitReady(node)
	}
}
