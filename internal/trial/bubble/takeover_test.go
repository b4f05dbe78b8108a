package bubble_test

import (
	"fmt"
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"coastpic/internal/cluster/admin"
	"coastpic/internal/cluster/disk"
	"coastpic/internal/cluster/settings"
	"coastpic/internal/trial/bubble"
	"coastpic/internal/trial/virtual"
)

func takeOver(t *testing.T, c *bubble.Cluster, at int, succeeds bool, phrase string) {
	t.Helper()
	var said strings.Builder
	err := admin.TakeOver(t.Context(), settings.Node{DataDir: c.DataDir(at)}.LogDir(), &said)
	if fmt.Fprint(&said, err); (err == nil) != succeeds || !strings.Contains(said.String(), phrase) {
		t.Fatalf("a takeover at n%d should say %q, and says: %s", at+1, phrase, &said)
	}
}

func TestTheLargerOfTwoCentresSavesNothingAloneAndCannotReturnAsASecondCluster(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		plan := inCentres("north north south")
		plan.Coast = sound
		c := bubble.Start(t, plan)
		expect := func(at int, scan []byte, phrase string) {
			t.Helper()
			if status, said := c.Request(at, http.MethodPost, "/v1/scans", c.SiteTokens["west"], scan); !strings.Contains(fmt.Sprintf("%d %s", status, said), phrase) {
				t.Fatalf("a scan at n%d should get %s, and gets %d %s", at+1, phrase, status, said)
			}
		}
		fresh := func() []byte { return scanOf("west", -0.5).AppendJSON(nil) }
		takeOver(t, c, 2, true, "nothing to take over")
		last := fresh()
		expect(0, last, `"accepted":1`)
		heal := isolate(c, 2)
		time.Sleep(time.Millisecond)
		expect(0, fresh(), "503 ")
		each(c, (*virtual.Machine).CutPower, 0, 1)

		takeOver(t, c, 2, true, "s1 has been taken over")
		c.Machines[2].CutPower()
		each(c, (*virtual.Machine).Start, 0, 1, 2)
		c.AwaitReady(2)
		expect(2, last, `"duplicate":1`)
		last = fresh()
		expect(2, last, `"accepted":1`)
		awaitStatus(t, c, 2, "losing the centre south would stop")
		time.Sleep(20 * time.Second)
		expect(0, fresh(), "503 ")

		heal()
		awaitStatus(t, c, 0, "3 of 3", "losing either centre stops the logs s1, credentials, directory")
		c.Machines[2].CutPower()
		takeOver(t, c, 1, true, "s1 has been taken over")
		c.AwaitReady(0, 1)
		expect(0, last, `"duplicate":1`)
	})
}

func TestTwoCentresOfTwoSpareAnyNodeAndTakeOverOnlyWithAllTheirDisks(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, inCentres("north north south south"))
		for _, m := range c.Machines {
			m.ReplaceDisk(virtual.NewDisk())
			postFor(t, c, 3*time.Second)
			m.Start()
			postFor(t, c, 3*time.Second)
			c.AwaitReady()
		}
		each(c, (*virtual.Machine).CutPower, 0, 1, 2)
		takeOver(t, c, 3, false, "only [n4] can be heard")
		c.Machines[2].ReplaceDisk(virtual.NewDisk())
		c.Machines[2].Start()
		takeOver(t, c, 3, false, "--accept-loss")
		if err := admin.Admit(t.Context(), settings.Node{DataDir: c.DataDir(3)}.LogDir(), true, t.Output()); err != nil {
			t.Fatal(err)
		}
		postFor(t, c, 3*time.Second)
	})
}

func TestACentreTakesOverOnlyWithTheHistoryThatWasTrimmedFromTheLog(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, inCentres("north south"))
		postFor(t, c, time.Minute)
		each(c, (*virtual.Machine).CutPower, 0, 1)
		if err := disk.RemoveAll(filepath.Join(settings.Node{DataDir: c.DataDir(1)}.HistoryDir(), "s1")); err != nil {
			t.Fatal(err)
		}
		c.Machines[1].Start()
		takeOver(t, c, 1, false, "yet to copy some of its history")
		c.Machines[1].CutPower()
		c.Machines[0].Start()
		takeOver(t, c, 0, true, "s1 has been taken over")
		postFor(t, c, 3*time.Second)
	})
}

func TestStatusSaysSoIfBothCentresWereToldToTakeOver(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, inCentres("north south"))
		heal := isolate(c, 0)
		takeOver(t, c, 0, true, "s1 has been taken over")
		takeOver(t, c, 1, true, "s1 has been taken over")
		heal()
		awaitStatus(t, c, 0, "have each gone on without the other")
		awaitStatus(t, c, 1, "have each gone on without the other")
	})
}
