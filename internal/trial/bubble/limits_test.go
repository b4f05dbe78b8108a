package bubble_test

import (
	"path/filepath"
	"sync"
	"testing"
	"time"

	"coastpic/api"
	"coastpic/internal/cluster/disk"
	"coastpic/internal/cluster/launch"
	"coastpic/internal/cluster/settings"
	"coastpic/internal/known"
	"coastpic/internal/trial/bubble"
	"coastpic/internal/trial/virtual"
)

func TestAReportOutlastsTheLossOfTheLargerCentre(t *testing.T) {
	t.Parallel()
	known.Bug(t, "K-4")
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, bubble.Plan{Coast: bay})
		joinCentres := func(link virtual.Link) {
			for _, other := range c.Machines[1:] {
				c.Network.SetLink(other, c.Machines[0], link)
			}
		}
		joinCentres(virtual.Link{Cut: true})
		time.Sleep(5 * time.Second)
		timeMs := time.Now().UnixMilli()
		post(t, c, timeMs)
		each(c, (*virtual.Machine).CutPower, 0, 1, 2)
		each(c, func(m *virtual.Machine) { m.ReplaceDisk(virtual.NewDisk()) }, 1, 2)
		joinCentres(virtual.Link{})
		each(c, (*virtual.Machine).Start, 0, 1, 2)
		admitOnAll(t, c)
		if again := post(t, c, timeMs); again.Counts.Duplicate != 1 {
			t.Errorf("the report was forgotten: its repeat got %+v", again)
		}
	})
}

func TestOneDeadAndOneRebootedReplicaStopNoSector(t *testing.T) {
	t.Parallel()
	known.Bug(t, "K-29")
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, bubble.Plan{Coast: bay})
		each(c, (*virtual.Machine).CutPower, 1, 2)
		c.Machines[1].Start()
		if ack := post(t, c, time.Now().UnixMilli()); ack.Counts.Retry != 0 {
			t.Errorf("a report got %+v", ack)
		}
	})
}

func TestAWrongTimeThatTheSitesSharedMakesNoLaterReportLate(t *testing.T) {
	t.Parallel()
	known.Bug(t, "L-3")
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, bubble.Plan{Coast: bay})
		var ack *api.Acknowledgement
		for _, ahead := range []time.Duration{time.Hour, 0} {
			each(c, func(m *virtual.Machine) { m.StepClock(ahead) }, 0, 1, 2)
			for range 30 {
				ack = post(t, c, time.Now().Add(ahead).UnixMilli())
				time.Sleep(time.Second)
			}
		}
		if ack.Counts.Accepted != 1 {
			t.Errorf("with every clock right for 30 s, a prompt report got %+v", ack)
		}
	})
}

func TestAfterAStandstillNoLateReportIsAccepted(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, bubble.Plan{Coast: bay})
		each(c, func(m *virtual.Machine) { m.StepClock(20 * time.Second) }, 0, 1, 2)
		if ack := post(t, c, time.Now().UnixMilli()); ack.Counts.Accepted != 0 {
			t.Errorf("a report from before a standstill of 20 s got %+v", ack)
		}
	})
}

func TestScansThatASlowLinkBringsAfterAStandstillAreLate(t *testing.T) {
	t.Parallel()
	known.Bug(t, "K-40")
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, bubble.Plan{Coast: bay})
		stoppedMs := time.Now().UnixMilli()
		each(c, func(m *virtual.Machine) { m.StepClock(20 * time.Second) }, 0, 1, 2)
		var sending sync.WaitGroup
		for _, madeMs := range []int64{stoppedMs - 1000, stoppedMs} { // the link takes two seconds
			time.Sleep(time.Second)
			sending.Go(func() {
				if ack := post(t, c, madeMs); ack.Counts.Accepted != 0 {
					t.Errorf("a report that is 22 s late got %+v", ack)
				}
			})
		}
		sending.Wait()
	})
}

func TestAnEmptiedNodeIsReadyOnlyWithItsHistory(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, bubble.Plan{Coast: bay, Configure: func(c *settings.Node) { c.RepairRate = 1000 }})
		reportFor(t, c, 1800)
		c.Machines[2].ReplaceDisk(virtual.NewDisk())
		c.Machines[2].Start()
		for began := time.Now(); launch.Ready(t.Context(), c.Nodes[2].URL) != nil; time.Sleep(time.Second) {
			if time.Since(began) > time.Hour {
				t.Fatal("it never becomes ready")
			}
		}
		if has, whole := filesIn(filepath.Join(c.DataDir(2), "history")), filesIn(filepath.Join(c.DataDir(0), "history")); has < whole*9/10 {
			t.Errorf("it is ready with %d files of %d", has, whole)
		}
	})
}

func filesIn(dir string) (count int) {
	entries, _ := disk.ReadDir(dir)
	for _, entry := range entries {
		if count++; entry.IsDir() {
			count += filesIn(filepath.Join(dir, entry.Name())) - 1
		}
	}
	return count
}
