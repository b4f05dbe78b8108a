package bubble_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/trial/bubble"
)

// Old rules made these seconds' revision 0, which is only stored. New rules make their finals while a request is under way.
func TestAFinalOfTheRulesInForceHasItsSourcesFromTheFirst(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		c := startFerries(t, 2, 3)
		for _, m := range c.Machines {
			m.Kill()
			m.Install("-new")
			m.Start()
		}
		c.AwaitReady()
		time.Sleep(time.Second)
		blackOut(c, 3*time.Second) // after which requests wait for history to catch up
		var asking sync.WaitGroup
		var finals atomic.Int32
		for range 50 {
			asking.Go(func() {
				var got api.Picture
				_, body := c.Request(0, http.MethodGet, fmt.Sprint("/v1/regions/r01/pictures/", (time.Now().Unix()-10)*1000), c.ConsoleToken, nil)
				if json.Unmarshal(body, &got) != nil || !got.Final {
					return
				}
				if finals.Add(1); got.Stored {
					t.Errorf("the final of %d came without its sources", got.TimeMs)
				}
			})
			time.Sleep(100 * time.Millisecond)
		}
		if asking.Wait(); finals.Load() == 0 {
			t.Error("no final was served")
		}
	})
}

func TestAfterGoingBackFromAnUpgradeAPictureDoesNotDependOnTheRequestBefore(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, bubble.Plan{Coast: sound, Nodes: 1, Edition: "-old"})
		keepScanning(t, c, "west", -0.5)
		fromMs, backMs := (time.Now().Unix()+3)*1000, int64(0)
		for i, edition := range []string{"-new", "-old", "-old"} {
			time.Sleep(40 * time.Second)
			c.Machines[0].Stop()
			c.Machines[0].Install(edition)
			c.Machines[0].Start()
			if c.AwaitReady(); i == 1 {
				backMs = time.Now().UnixMilli()
			}
		}
		time.Sleep(5 * time.Second)
		for timeMs := fromMs; timeMs < backMs+20_000; timeMs += 1000 {
			which := fmt.Sprint(timeMs, "?revision=10")
			if timeMs < backMs {
				c.Request(0, http.MethodGet, "/v1/regions/r01/pictures/"+which, c.ConsoleToken, nil)
			} else if pictureAt(t, c, 0, which).Stored {
				t.Fatalf("the final of %d came without its sources", timeMs)
			}
		}
	})
}

func TestOnlyTheReplicasOfADivisionsNewHalfCountAsItsCopies(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, bubble.Plan{Coast: sound, Nodes: 5})
		keepScanning(t, c, "east", 0.5)
		time.Sleep(20 * time.Second)
		_, said := c.Request(0, http.MethodPost, "/v1/sectors/s1/divide", c.AdminToken, nil)
		time.Sleep(time.Minute)
		sectors := ask[struct{ Sectors []struct{ Copies int } }](t, c, 0, "GET /v1/history", "", http.StatusOK).Sectors
		if len(sectors) != 2 || sectors[1].Copies != 3 {
			t.Errorf("the copies are %+v, after %s", sectors, said)
		}
	})
}

func TestANewHalfNeverDeniesAStoredPictureOfTheWhole(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, bubble.Plan{Coast: sound, Nodes: 1, Edition: "-old"})
		keepScanning(t, c, "east", 0.5)
		oldMs := (time.Now().Unix() + 5) * 1000
		time.Sleep(30 * time.Second)
		c.Machines[0].Stop()
		c.Machines[0].Install("-new")
		c.Machines[0].Start()
		c.AwaitReady()
		var division coast.Division
		if _, said := c.Request(0, http.MethodPost, "/v1/sectors/s1/divide", c.AdminToken, nil); json.Unmarshal(said, &division) != nil || division.AtMs == 0 {
			t.Fatalf("it does not divide: %s", said)
		}
		time.Sleep(time.Until(time.UnixMilli(division.AtMs - 1000)))
		for i := range 40 {
			for _, region := range []string{"r01", "r02"} {
				status, answer := c.Request(0, http.MethodGet, fmt.Sprintf("/v1/regions/%s/pictures/%d", region, oldMs), c.ConsoleToken, nil)
				if isStarting := i < 10 && status == http.StatusServiceUnavailable; status != http.StatusOK && !isStarting {
					t.Fatalf("%v after the division, %s gives %d %s", time.Since(time.UnixMilli(division.AtMs)), region, status, answer)
				}
			}
			time.Sleep(500 * time.Millisecond)
		}
	})
}
