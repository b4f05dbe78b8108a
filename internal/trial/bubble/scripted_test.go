package bubble_test

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"coastpic/api"
	"coastpic/internal/cluster/disk"
	"coastpic/internal/cluster/log/store"
	"coastpic/internal/coast"
	"coastpic/internal/trial/bubble"
	"coastpic/internal/trial/virtual"
)

var bay = coast.Coast{
	Name: "bay", Bounds: coast.Bounds{West: -1.7, South: 50.5, East: -0.8, North: 51},
	Sites: []coast.Site{{ID: "ais", Kind: coast.AIS, Lat: 50.77, Lon: -1.3, RangeM: 30_000}},
}

// post sends one report until it has a verdict.
func post(t *testing.T, c *bubble.Cluster, timeMs int64) *api.Acknowledgement {
	t.Helper()
	report := api.Report{Label: "1", Existence: 0.98}
	report.Lat, report.Lon, report.Cov = 50.7, -1.3, [10]float64{400, 0, 0, 0, 400, 0, 0, 1, 0, 1}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	ack, err := c.Client(c.SiteTokens["ais"]).Post(ctx, &api.Scan{Site: "ais", TimeMs: timeMs, Tracks: []api.Report{report}})
	if err != nil {
		t.Fatal(err)
	}
	return ack
}

func TestAReportOutlastsAPowerCutOnAllNodesAsItIsAcknowledged(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, bubble.Plan{Coast: bay})
		timeMs := time.Now().UnixMilli()
		first := post(t, c, timeMs)
		for _, m := range c.Machines {
			m.CutPower()
		}
		time.Sleep(3 * time.Second)
		for _, m := range c.Machines {
			m.Start()
		}
		if again := post(t, c, timeMs); first.Counts.Accepted != 1 || again.Counts.Duplicate != 1 {
			t.Errorf("it was answered with %+v, and its repeat with %+v", first, again)
		}
	})
}

// The wall clocks leap by 20 s and the monotonic ones do not, as after a standstill.
func TestAnAcknowledgementSaysWhileTheClockIsInDoubt(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		const leapMs = 20_000
		c := bubble.Start(t, bubble.Plan{Coast: bay})
		c.Machines[0].StepClock(time.Hour)
		time.Sleep(2 * time.Second)
		if ack := post(t, c, time.Now().UnixMilli()); ack.ClockDoubtMs != 0 {
			t.Errorf("one wrong clock is outvoted, and yet: %+v", ack)
		}
		c.Machines[0].StepClock(0)
		time.Sleep(2 * time.Second)
		for _, m := range c.Machines {
			m.StepClock(leapMs * time.Millisecond)
		}
		time.Sleep(2 * time.Second) // a site that still keeps the old time then casts doubt on the leap
		for range 20 {
			if ack := post(t, c, time.Now().UnixMilli()); ack.Counts.Accepted != 1 || ack.ClockDoubtMs < leapMs-500 {
				t.Errorf("a report that may be 20 s late got %+v", ack)
			}
			time.Sleep(50 * time.Millisecond)
		}
		for range 3 { // these bear the leap out
			post(t, c, time.Now().UnixMilli()+leapMs)
			time.Sleep(time.Second)
		}
		if ack := post(t, c, time.Now().UnixMilli()); ack.Counts.Late != 1 || ack.ClockDoubtMs != 0 {
			t.Errorf("once the leap is followed, a report that is 20 s late got %+v", ack)
		}
	})
}

func TestAPowerCutDoesNotBringBackTheSealOfLogsThatWereGivenUp(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, bubble.Plan{Coast: bay})
		for index, m := range c.Machines {
			time.Sleep(40 * time.Second) // for the old seal to be written back
			m.Kill()
			if err := disk.RemoveAll(filepath.Join(c.DataDir(index), "log", store.Folder)); err != nil {
				t.Fatal(err)
			}
			m.Start()
			c.AwaitReady()
			m.CutPower()
			m.Start()
			c.AwaitReady()
		}
		if strings.Contains(c.Trace(), "older than their seal") {
			t.Error("a sound disk was taken to have lost writes")
		}
	})
}

func TestASecondThatOldRulesShowedIsServedBeforeItIsFinal(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, bubble.Plan{Coast: bay, Edition: "-old"})
		for second := 0; !strings.Contains(c.Trace(), "from=succeeding") && second < 60; second++ {
			if post(t, c, time.Now().UnixMilli()); second == 18 {
				for _, m := range c.Machines[:2] {
					m.Stop()
					m.Install("-new")
					m.Start()
				}
			}
			time.Sleep(time.Second)
		}
		c.AwaitReady(0)
		for ageS := int64(3); ageS < 12; ageS++ {
			path := fmt.Sprint("/v1/regions/r01/pictures/", (time.Now().Unix()-ageS)*1000)
			if status, answer := c.Request(0, http.MethodGet, path, c.ConsoleToken, nil); status != http.StatusOK {
				t.Errorf("the picture of %d s ago: %d %s", ageS, status, answer)
			}
		}
	})
}

func TestAStoredPictureIsWholeOrFailsWhileReadsDo(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, bubble.Plan{Coast: bay, Nodes: 1})
		m, shownMs := c.Machines[0], (time.Now().Unix()+8)*1000
		for range 25 {
			post(t, c, time.Now().UnixMilli())
			time.Sleep(time.Second)
		}
		m.Install("-new") // which can serve that second only from its stored tracks
		given := 0
		for range 12 {
			m.Stop()
			m.Start()
			c.AwaitReady()
			m.SetDiskFault(virtual.DiskFault{FailedReads: 0.1})
			for range 10 {
				status, answer := c.Request(0, http.MethodGet, fmt.Sprint("/v1/regions/r01/pictures/", shownMs), c.ConsoleToken, nil)
				if status == http.StatusOK && !bytes.Contains(answer, []byte(`"lat"`)) {
					t.Fatalf("the sea is shown as empty: %s", answer)
				}
			}
			m.SetDiskFault(virtual.DiskFault{})
			if status, _ := c.Request(0, http.MethodGet, fmt.Sprint("/v1/regions/r01/pictures/", shownMs), c.ConsoleToken, nil); status == http.StatusOK {
				given++
			}
		}
		if given == 0 {
			t.Error("the picture was never served")
		}
	})
}
