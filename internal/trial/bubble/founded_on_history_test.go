package bubble_test

import (
	"fmt"
	"testing"
	"time"

	"coastpic/internal/cluster/disk"
	"coastpic/internal/cluster/mirror"
	"coastpic/internal/cluster/node"
	"coastpic/internal/cluster/settings"
	"coastpic/internal/trial/bubble"
	"coastpic/internal/trial/virtual"
)

// postIntoOpenStretch has a report confirmed that only the logs hold, and returns its time and that of one which history has.
func postIntoOpenStretch(t *testing.T, c *bubble.Cluster) (safeMs, lostMs int64) {
	safeMs = time.Now().UnixMilli()
	reportFor(t, c, 45)
	sleepIntoStretch(8000)
	lostMs = time.Now().UnixMilli()
	post(t, c, lostMs)
	return safeMs, lostMs
}

func checkLossIsNamed(t *testing.T, c *bubble.Cluster, safeMs, lostMs int64) {
	c.AwaitReady()
	if again := post(t, c, lostMs); again.Counts.Duplicate != 0 {
		t.Fatal("the report was not lost, so this tests nothing")
	}
	for range 2 {
		time.Sleep(20 * time.Second)
		for n := range c.Machines {
			times := unprovenAt(t, c, n)
			if !isNamed(times, "s1", lostMs) || isNamed(times, "s1", safeMs) || isNamed(times, "s1", time.Now().UnixMilli()-15_000) {
				t.Fatalf("a report of %d is lost, one of %d is not, and the unproven times at n%d are %+v", lostMs, safeMs, n+1, times)
			}
		}
		blackOut(c, time.Second)
	}
}

// A node's copy of the directory says that it is a backup's only until it is first saved.
func TestARestoresTimeIsNamedThoughItsNodesAreKilledAsTheyFound(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, bubble.Plan{Coast: bay})
		safeMs, lostMs := postIntoOpenStretch(t, c)
		restoreAll(t, c)
		each(c, (*virtual.Machine).Start, 0, 1, 2)
		for n := range c.Machines {
			for deadline := time.Now().Add(time.Minute); ; time.Sleep(5 * time.Millisecond) {
				if kept, err := mirror.ReadCopy(c.DataDir(n)); err == nil && !kept.Backup {
					break
				}
				if time.Now().After(deadline) {
					t.Fatalf("n%d never saves its copy of the directory", n+1)
				}
			}
		}
		blackOut(c, time.Second)
		checkLossIsNamed(t, c, safeMs, lostMs)
	})
}

func TestTheTimeIsNamedThatEveryNodeHasLostWithItsLogs(t *testing.T) {
	t.Parallel()
	for _, nodes := range []int{1, 3} {
		t.Run(fmt.Sprint(nodes), func(t *testing.T) {
			t.Parallel()
			bubble.Test(t, func(t *testing.T) {
				c := bubble.Start(t, bubble.Plan{Coast: bay, Nodes: nodes})
				safeMs, lostMs := postIntoOpenStretch(t, c)
				for n, m := range c.Machines {
					m.Kill()
					if err := disk.RemoveAll(settings.Node{DataDir: c.DataDir(n)}.LogDir()); err != nil {
						t.Fatal(err)
					}
					if err := node.PermitFounding(c.DataDir(n)); err != nil {
						t.Fatal(err)
					}
				}
				for _, m := range c.Machines {
					m.Start()
				}
				checkLossIsNamed(t, c, safeMs, lostMs)
			})
		})
	}
}
