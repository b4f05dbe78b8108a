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
