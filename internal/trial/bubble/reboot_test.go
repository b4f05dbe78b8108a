package bubble_test

import (
	"testing"
	"time"

	"coastpic/internal/cluster/settings"
	"coastpic/internal/trial/bubble"
	"coastpic/internal/trial/virtual"
)

func startNeverRestored(t *testing.T, centres string) *bubble.Cluster {
	plan := inCentres(centres)
	plan.Configure = func(c *settings.Node) { c.DiskNeverRestored = true }
	return bubble.Start(t, plan)
}

func TestDisksThatAreNeverRestoredGoOnAfterARebootWhileACentreIsLost(t *testing.T) {
	for _, centres := range []string{"north south west", "north south third"} {
		t.Run(centres, func(t *testing.T) {
			t.Parallel()
			bubble.Test(t, func(t *testing.T) {
				c := startNeverRestored(t, centres)
				c.Machines[0].CutPower()
				for _, rebooted := range [][]int{{1}, {2}, {1, 2}} {
					postFor(t, c, 3*time.Second)
					timeMs := time.Now().UnixMilli()
					post(t, c, timeMs)
					each(c, (*virtual.Machine).CutPower, rebooted...)
					each(c, (*virtual.Machine).Start, rebooted...)
					c.AwaitReady(1, 2)
					if again := post(t, c, timeMs); again.Counts.Duplicate != 1 {
						t.Errorf("after the reboot of %v, the repeat of a report got %+v", rebooted, again)
					}
				}
				awaitStatus(t, c, 1, "DOWN", "!a reboot of another")
			})
		})
	}
}

// n2 lacks the report, and remembers that n3 had more than its image has.
func TestAnOldImageThatAPeerRemembersIsCaughtThoughDisksAreSaidNeverToBeRestored(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		c := startNeverRestored(t, "north south west")
		image := c.Machines[2].DiskImage()
		postFor(t, c, 3*time.Second)
		heal, timeMs := isolate(c, 1), time.Now().UnixMilli()
		post(t, c, timeMs)
		c.Machines[0].CutPower()
		c.Machines[2].ReplaceDisk(image)
		c.Machines[2].Start()
		heal()
		time.Sleep(8 * time.Second)
		c.Machines[0].Start()
		c.AwaitReady()
		if again := post(t, c, timeMs); again.Counts.Duplicate != 1 {
			t.Errorf("the report was forgotten: its repeat got %+v", again)
		}
	})
}
