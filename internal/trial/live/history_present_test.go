package live_test

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"syscall"
	"testing"
	"time"

	"coastpic/internal/trial/rig"
)

// checkExportsOfThePresent asks each node ten times for the last five seconds of a region, while the sites report.
func checkExportsOfThePresent(t *testing.T, c *rig.Cluster, when, region string) {
	t.Helper()
	for node := range c.Nodes {
		failed, said := 0, ""
		for range 10 {
			path := fmt.Sprintf("/v1/regions/%s/reports?from_ms=%d", region, time.Now().UnixMilli()-5000)
			if status, text := c.Request(node, http.MethodGet, path, c.ConsoleToken, nil); status != http.StatusOK {
				failed, said = failed+1, fmt.Sprintf("%d %.200s", status, text)
			}
			time.Sleep(130 * time.Millisecond)
		}
		if t.Logf("%s, %s failed %d of 10 exports of %s", when, c.Nodes[node].Name, failed, region); failed > 5 { // a busy machine may turn a few away
			t.Errorf("%s, %s answers %s", when, c.Nodes[node].Name, said)
		}
	}
}

func TestTheNewHalfOfADividedSectorExportsUpToThePresent(t *testing.T) {
	takesLong(t)
	t.Parallel()
	c := rig.Start(t, sound, 3)
	traffic := startTraffic(t, c)
	traffic.awaitMore(t, 8)
	checkExportsOfThePresent(t, c, "before the division", "r02")
	coastpic(t, "divide", "--cluster", c.Dir, "s1")
	traffic.awaitMore(t, 4*50) // three stretches have closed since
	c.AwaitReady(0, 1, 2)
	checkExportsOfThePresent(t, c, "after the division", "r01")
	checkExportsOfThePresent(t, c, "after the division", "r02")
}

func TestAnUpgradedSectorExportsUpToThePresent(t *testing.T) {
	takesLong(t)
	t.Parallel()
	program, c := otherRules(t), rig.Start(t, sound, 3)
	// A hundred scans a second: a real coast has 240.
	ctx, stop := context.WithCancel(t.Context())
	var sites sync.WaitGroup
	defer sites.Wait()
	defer stop()
	for i := range 4 {
		id := sound.Sites[i%2].ID
		site := c.Client(c.SiteTokens[id])
		sites.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(35 * time.Millisecond) {
				_, _ = site.Post(ctx, scanAt(id, time.Now().UnixMilli()))
			}
		})
	}
	time.Sleep(20 * time.Second)
	checkExportsOfThePresent(t, c, "before the upgrade", "r01")
	upgrade(c, program, syscall.SIGTERM, 0)
	time.Sleep(3 * time.Second)
	upgrade(c, program, syscall.SIGTERM, 1)
	c.AwaitReady(0, 1)
	upgrade(c, program, syscall.SIGTERM, 2)
	c.AwaitReady(2)
	time.Sleep(45 * time.Second)
	checkExportsOfThePresent(t, c, "after the upgrade", "r01")
}
