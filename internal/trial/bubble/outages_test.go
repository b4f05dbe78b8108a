package bubble_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"coastpic/api"
	"coastpic/internal/trial/bubble"
	"coastpic/internal/trial/virtual"
)

func TestARestoredVolumeCannotOutvoteTheOnlyCopyOfAReport(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, bubble.Plan{Coast: bay})
		lagging, restored, remembering := c.Machines[0], c.Machines[1], c.Machines[2]
		setLinks := func(link virtual.Link) {
			for _, other := range c.Machines[1:] {
				c.Network.SetLink(lagging, other, link)
				c.Network.SetLink(other, lagging, link)
			}
		}
		setLinks(virtual.Link{Cut: true})
		time.Sleep(5 * time.Second)
		image, timeMs := restored.DiskImage(), time.Now().UnixMilli()
		post(t, c, timeMs)
		remembering.Kill()
		restored.ReplaceDisk(image)
		restored.Start()
		setLinks(virtual.Link{})
		defer time.AfterFunc(10*time.Second, remembering.Start).Stop()
		if again := post(t, c, timeMs); again.Counts.Duplicate != 1 {
			t.Errorf("the report was forgotten: its repeat got %+v", again)
		}
	})
}

func blackOut(c *bubble.Cluster, length time.Duration) {
	for _, m := range c.Machines {
		m.Kill()
	}
	time.Sleep(length)
	for _, m := range c.Machines {
		m.Start()
	}
	c.AwaitReady()
}

func TestASecondOfALongOutageOfAnEmptySectorHasAFinal(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, bubble.Plan{Coast: bay})
		path := fmt.Sprint("/v1/regions/r01/pictures/", (time.Now().Unix()+300)*1000)
		blackOut(c, 10*time.Minute)
		time.Sleep(5 * time.Second)
		if status, answer := c.Request(0, http.MethodGet, path, c.ConsoleToken, nil); status != http.StatusOK {
			t.Errorf("the second has no final: %d %s", status, answer)
		}
	})
}

func TestTheEmptyFinalsOfALongOutageOutlastAnUpgrade(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, bubble.Plan{Coast: bay})
		request := fmt.Sprint("GET /v1/regions/r01/pictures/", (time.Now().Unix()+300)*1000)
		blackOut(c, 10*time.Minute)
		time.Sleep(time.Minute)
		before := ask[api.Picture](t, c, 0, request, "", http.StatusOK)
		t.Logf("before the upgrade, %d has a final: %v", before.TimeMs, before.Final)
		for _, m := range c.Machines {
			m.Stop()
			m.Install("-new")
			m.Start()
			time.Sleep(20 * time.Second)
		}
		c.AwaitReady()
		if after := ask[api.Picture](t, c, 0, request, "", http.StatusOK); !after.Final || after.TimeMs != before.TimeMs {
			t.Errorf("%+v has become %+v", before, after)
		}
	})
}

// The neighbour's absence leaves its mark on the outage's finals, and has worn off by the first one after them.
func TestTheEmptyFinalsOfALongOutageKeepTheirWarningsAcrossAnUpgrade(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		c := startHalves(t)
		time.Sleep(20 * time.Second)
		each(c, (*virtual.Machine).Kill, 4, 5)
		time.Sleep(40 * time.Second)
		each(c, (*virtual.Machine).Start, 4, 5)
		time.Sleep(20 * time.Second)
		fromS := time.Now().Unix()
		blackOut(c, 500*time.Second)
		time.Sleep(time.Minute)
		finals := func() (all []string) {
			for s := fromS - 20; s < fromS+520; s += 27 {
				for _, region := range []string{"r01", "r02"} {
					p := ask[api.Picture](t, c, 0, fmt.Sprint("GET /v1/regions/", region, "/pictures/", s*1000), "", http.StatusOK)
					all = append(all, fmt.Sprintln(region, p.TimeMs, p.Version, p.Final, len(p.Tracks), p.Unheard, p.MissedMs))
				}
			}
			return all
		}
		before := finals()
		for _, m := range c.Machines {
			m.Stop()
			m.Install("-new")
			m.Start()
			time.Sleep(10 * time.Second)
		}
		c.AwaitReady()
		if after := finals(); !slices.Equal(before, after) || !strings.Contains(before[len(before)/2]+before[len(before)/2+1], "[s") {
			t.Errorf("the finals were\n%sand are\n%s", before, after)
		}
	})
}

// The west returns alone between the outages, and so its first final still waits for mail when the second begins.
func TestTheEmptyFinalsOfTwoOutagesInARowOutlastAnUpgrade(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		c := startHalves(t)
		time.Sleep(20 * time.Second)
		fromS := time.Now().Unix()
		each(c, (*virtual.Machine).Kill, 0, 1, 2, 3, 4, 5, 6)
		time.Sleep(200 * time.Second)
		each(c, (*virtual.Machine).Start, 0, 1, 2, 6)
		time.Sleep(10 * time.Second)
		blackOut(c, 200*time.Second)
		time.Sleep(time.Minute)
		finals := func() (all []string) {
			for s := fromS; s < fromS+410; s += 27 {
				p := ask[api.Picture](t, c, 0, fmt.Sprint("GET /v1/regions/r01/pictures/", s*1000), "", http.StatusOK)
				all = append(all, fmt.Sprintln(p.TimeMs, p.Version, p.Final, len(p.Tracks), p.Unheard, p.MissedMs))
			}
			return all
		}
		before := finals()
		for _, m := range c.Machines {
			m.Install("-new")
		}
		blackOut(c, time.Second)
		if after := finals(); !slices.Equal(before, after) {
			t.Errorf("the finals were\n%sand are\n%s", before, after)
		}
	})
}

func TestAMooredVesselIsKnownAgainAfterAnOutageOfThreeMinutes(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, bubble.Plan{Coast: bay})
		watch := func() (shown api.Track) {
			for range 20 {
				post(t, c, time.Now().UnixMilli())
				time.Sleep(time.Second)
			}
			var picture api.Picture
			_, answer := c.Request(0, http.MethodGet, "/v1/regions/r01/pictures/latest", c.ConsoleToken, nil)
			if json.Unmarshal(answer, &picture) != nil || len(picture.Tracks) != 1 {
				t.Fatalf("the picture is %s", answer)
			}
			return picture.Tracks[0]
		}
		before := watch()
		blackOut(c, 3*time.Minute)
		if after := watch(); after.ID != before.ID && !slices.Contains(after.Was, before.ID) {
			t.Errorf("the id was lost: %s is now %s", before.ID, after.ID)
		}
	})
}
