package bubble_test

import (
	"errors"
	"fmt"
	"net/http"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"coastpic/internal/cluster/archive"
	"coastpic/internal/cluster/archive/archivetest"
	"coastpic/internal/cluster/disk"
	"coastpic/internal/cluster/launch"
	"coastpic/internal/cluster/node"
	"coastpic/internal/cluster/settings"
	"coastpic/internal/trial/bubble"
	"coastpic/internal/trial/virtual"
)

func TestEmptiedNodesServeButAreNotReadyUntilOldHistoryHasFollowed(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		const stretches = 500
		c := bubble.Install(t, bubble.Plan{Coast: bay, Configure: func(c *settings.Node) { c.RepairRate = 40_000 }})
		var fromMs int64
		for n, m := range c.Machines {
			var err error
			fromMs, err = archivetest.Write(filepath.Join(archive.In(c.DataDir(n)), "s1"), stretches, time.Now().UnixMilli())
			if err := errors.Join(err, node.PermitFounding(c.DataDir(n))); err != nil {
				t.Fatal(err)
			}
			m.Start()
		}
		c.AwaitReady()
		time.Sleep(time.Minute)
		emptyFor := func(n int, wait time.Duration) (archive.Summary, error) {
			c.Machines[n].Kill()
			if err := disk.RemoveAll(c.DataDir(n)); err != nil {
				t.Fatal(err)
			}
			c.Machines[n].Start()
			time.Sleep(wait)
			kept, _ := get[node.Kept](c, 0, "/v1/history")
			return kept.Sectors[0], launch.Ready(t.Context(), c.Nodes[n].URL)
		}

		if s, err := emptyFor(2, 30*time.Second); err == nil || s.Copies != 2 || s.RecentCopies != 3 || s.Stretches < stretches {
			t.Fatalf("after 30 s the history is %+v, and the node says: %v", s, err)
		}
		if got, _ := get[trail](c, 2, fmt.Sprintf("/v1/trail?mmsi=%d&from_ms=%d", archivetest.VisitorMMSI, fromMs)); len(got.Points) != 1 {
			t.Errorf("meanwhile its trail of an old visit is %+v", got)
		}
		if s, err := emptyFor(1, 30*time.Second); err == nil || s.Copies != 1 {
			t.Fatalf("a second is ready (%v), so that the third disk would be taken, and the history is %+v", err, s)
		}
		if status, said := c.Request(1, http.MethodGet, "/readyz?for=reports", "", nil); status != http.StatusOK {
			t.Errorf("it takes no reports: %s", said)
		}
		time.Sleep(3 * time.Minute)
		if kept, _ := get[node.Kept](c, 0, "/v1/history"); kept.Sectors[0].Copies != 3 || len(kept.Sectors[0].Gaps)+len(kept.Sectors[0].Unverified) > 0 {
			t.Errorf("in the end the history is %+v", kept.Sectors)
		}
		c.AwaitReady()
	})
}

func TestAShorterRetentionOnEveryNodeMakesRoomThoughTheLogsHaveNone(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) { shortenRetentionOnFullDisks(t, 3) })
}

func TestAShorterRetentionMakesRoomThoughAFounderWasDrained(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) { shortenRetentionOnFullDisks(t, 4) })
}

// Its node.yaml is from before the last two nodes replaced the second and the third.
func TestOneFullNodesRetentionExpiresNothingThoughItHearsNoOtherNode(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		var shortened atomic.Bool
		c := bubble.Start(t, bubble.Plan{Coast: bay, Nodes: 5, Configure: func(c *settings.Node) {
			if shortened.Load() && c.Name == "n1" {
				c.RetentionDays, c.Nodes = 0.0001, c.Nodes[:3]
			}
		}})
		for _, n := range []int{1, 2} {
			c.AwaitReady(0)
			if err := endOf(t, direct(t, c, "/v1/nodes/"+c.Nodes[n].Name+"/drain")); err != nil {
				t.Fatal(err)
			}
			c.Machines[n].Kill()
		}
		time.Sleep(5 * time.Minute)
		c.Machines[0].SetDiskFault(virtual.DiskFault{Full: true, FreeBytes: 1})
		time.Sleep(5 * time.Second)
		each(c, (*virtual.Machine).Kill, 0, 3, 4)
		shortened.Store(true)
		before := filesIn(archive.In(c.DataDir(0)))
		c.Machines[0].Start()
		time.Sleep(30 * time.Second)
		if after := filesIn(archive.In(c.DataDir(0))); after < before*9/10 {
			t.Errorf("it has %d files of %d", after, before)
		}
	})
}

// shortenRetentionOnFullDisks first drains all but three of the nodes.
func shortenRetentionOnFullDisks(t *testing.T, nodes int) {
	var shortened sync.Map
	c := bubble.Start(t, bubble.Plan{Coast: bay, Nodes: nodes, Configure: func(c *settings.Node) {
		if _, is := shortened.Load(c.Name); is {
			c.RetentionDays = 0.0001
		}
	}})
	for n := 3; n < nodes; n++ {
		if err := endOf(t, direct(t, c, "/v1/nodes/"+c.Nodes[n].Name+"/drain")); err != nil {
			t.Fatal(err)
		}
		c.Machines[n].Kill()
	}
	reportFor(t, c, 300)
	each(c, func(m *virtual.Machine) { m.SetDiskFault(virtual.DiskFault{Full: true, FreeBytes: 1}) }, 0, 1, 2)
	time.Sleep(5 * time.Second)
	files := func(n int) int { return filesIn(archive.In(c.DataDir(n))) }
	before := files(0)
	for n, m := range c.Machines[:3] {
		if files(0) < before*9/10 {
			t.Fatalf("with %d short retentions, n1 has %d files of %d", n, files(0), before)
		}
		shortened.Store(c.Nodes[n].Name, true)
		m.Kill()
		m.Start()
		time.Sleep(30 * time.Second)
	}
	for n, m := range c.Machines[:3] {
		if files(n) > before*9/10 {
			t.Fatalf("n%d still has %d files of %d", n+1, files(n), before)
		}
		m.SetDiskFault(virtual.DiskFault{})
	}
	c.AwaitReady(0, 1, 2)
	reportFor(t, c, 45)
	if kept, _ := get[node.Kept](c, 0, "/v1/history"); kept.Sectors[0].Copies != 3 || len(kept.Sectors[0].Gaps) > 0 {
		t.Errorf("in the end the history is %+v", kept.Sectors)
	}
}
