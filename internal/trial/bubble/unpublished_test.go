package bubble_test

import (
	"net/http"
	"regexp"
	"testing"
	"time"

	"coastpic/internal/sector"
	"coastpic/internal/trial/bubble"
)

// A node that was killed just after a snapshot meets the gap before it has cut any live picture.
func TestAnOutagesSecondsAreCountedWhereverInARoundItBegins(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, bubble.Plan{Coast: bay})
		counted := regexp.MustCompile(`coastpic_unpublished_seconds_total\S* [1-9]`)
		for phaseMs := int64(300); phaseMs < sector.RoundMs; phaseMs += 500 {
			const forgetMs = 40_000 // so that no restart replays the last outage too
			time.Sleep(time.Until(time.UnixMilli(time.Now().UnixMilli()/sector.RoundMs*sector.RoundMs + forgetMs + phaseMs)))
			blackOut(c, 7*time.Second)
			var metrics []byte
			for node := range c.Nodes {
				_, answer := c.Request(node, http.MethodGet, "/metrics", c.AdminToken, nil)
				metrics = append(metrics, answer...)
			}
			if !counted.Match(metrics) {
				t.Errorf("no second is counted of an outage that began %d ms into a round", phaseMs)
			}
		}
	})
}
