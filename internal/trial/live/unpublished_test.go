package live_test

import (
	"bytes"
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"testing"
	"time"

	"coastpic/internal/sector"
	"coastpic/internal/trial/rig"
)

func TestASecondThatAnOutagePassedOverIsCountedAndWasNeverPublished(t *testing.T) {
	takesLong(t)
	t.Parallel()
	c := rig.Start(t, sound, 3)
	final(t, c, 0, "r01", thisSecondMs())
	c.Kill(0, 1, 2)
	passedMs := thisSecondMs()/sector.RoundMs*sector.RoundMs + sector.RoundMs // the first of a round, which has no step in a gap
	time.Sleep(time.Until(time.UnixMilli(passedMs + 5000)))
	c.Restart(0, 1, 2)
	c.AwaitReady(0, 1, 2)
	check := func(when string) {
		for node := range c.Nodes {
			final(t, c, node, "r01", passedMs)
			for _, path := range []string{"/v1/regions/r01/pictures/%d?revision=0", "/v1/view/%d?revision=0"} {
				status, answer := c.Request(node, http.MethodGet, fmt.Sprintf(path, passedMs), c.ConsoleToken, nil)
				if status != http.StatusNotFound || !bytes.Contains(answer, []byte("never published")) {
					t.Errorf("%s, node %d answers %s with %d %.200s", when, node, path, status, answer)
				}
			}
		}
	}
	check("just after the outage")
	// A replica that takes a peer's bookmark never comes to those seconds. That peer has counted them.
	if !regexp.MustCompile(`coastpic_unpublished_seconds_total\S* [1-9]`).Match(slices.Concat(c.Get(0, "/metrics"), c.Get(1, "/metrics"), c.Get(2, "/metrics"))) {
		t.Error("no second is counted")
	}
	final(t, c, 0, "r01", thisSecondMs()+20_000) // by then that stretch is closed
	c.Kill(0, 1, 2)
	c.Restart(0, 1, 2)
	c.AwaitReady(0, 1, 2)
	check("from history")
}
