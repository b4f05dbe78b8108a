package bubble_test

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"coastpic/api"
	"coastpic/internal/known"
	"coastpic/internal/trial/bubble"
	"coastpic/internal/trial/virtual"
)

func TestOnlyMostClocksTogetherCanCutAPictureEarly(t *testing.T) {
	t.Parallel()
	checkEarlyCuts(t, true)
}

func TestNotEvenMostClocksCutAPictureEarly(t *testing.T) {
	t.Parallel()
	known.Bug(t, "K-5")
	checkEarlyCuts(t, false)
}

func checkEarlyCuts(t *testing.T, mostCutEarly bool) {
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, bubble.Plan{Coast: bay})
		for _, ahead := range [][]int{{0}, {1}, {2}, {1, 2}} {
			for _, node := range ahead {
				c.Machines[node].StepClock(400 * time.Millisecond)
			}
			var secondMs int64
			for range 5 { // each is acknowledged 150 ms before a true second
				secondMs = (time.Now().Unix() + 2) * 1000
				time.Sleep(time.Until(time.UnixMilli(secondMs - 150)))
				post(t, c, secondMs-500)
			}
			time.Sleep(2 * time.Second)
			shows := func(revision int) bool {
				return pictureAt(t, c, 0, fmt.Sprint(secondMs, "?revision=", revision)).Tracks[0].Sources[0].TimeMs == secondMs-500
			}
			if early := mostCutEarly && len(ahead) > 1; shows(0) == early || early && !shows(1) {
				t.Errorf("with the clocks of %v ahead, the report first shows in the wrong revision", ahead)
			}
			for _, node := range ahead {
				c.Machines[node].StepClock(0)
			}
		}
	})
}

func TestWhileMostClocksAreSetBackReportsCountOrTheAnswersSayOtherwise(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, bubble.Plan{Coast: bay})
		isWell := func(path, otherwise string) bool {
			status, answer := c.Request(0, http.MethodGet, path, c.AdminToken, nil)
			return status == http.StatusOK && !bytes.Contains(answer, []byte(otherwise))
		}
		c.Machines[0].StepClock(-time.Hour)
		c.Machines[1].StepClock(-time.Hour)
		for range 40 {
			if ack := post(t, c, time.Now().UnixMilli()); ack.Counts.Accepted != 1 {
				t.Fatalf("a prompt report got %+v", ack)
			}
			time.Sleep(time.Second)
		}
		if latest := pictureAt(t, c, 0, "latest"); time.Since(time.UnixMilli(latest.TimeMs)) > 2*time.Second || !isWell("/v1/alerts", "missing_sectors") {
			t.Errorf("the watch has stopped at %d", latest.TimeMs)
		}
		for range 30 { // the site is set back too, so the cluster follows, and its log is ahead
			post(t, c, time.Now().Add(-time.Hour).UnixMilli())
			time.Sleep(time.Second)
		}
		if isWell("/v1/alerts", "missing_sectors") {
			t.Error("no call could raise an alert, and the list passes for whole")
		}
		if isWell("/v1/sites", `"state":"unknown"`) {
			t.Error("no report counts, and the site is ok")
		}
	})
}

func TestIdleNodesOnSlowLinksServeHistory(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, bubble.Plan{Coast: bay})
		for _, from := range c.Machines {
			for _, to := range c.Machines {
				if from != to {
					c.Network.SetLink(from, to, virtual.Link{Delay: 200 * time.Millisecond})
				}
			}
		}
		fromMs := time.Now().UnixMilli()
		reportFor(t, c, 40)
		for i := range 9 {
			path := fmt.Sprintf("/v1/regions/r01/reports?from_ms=%d&to_ms=%d", fromMs, fromMs+20_000)
			if status, answer := c.Request(i%3, http.MethodGet, path, c.ConsoleToken, nil); status != http.StatusOK {
				t.Errorf("n%d answers %d %.200s", i%3+1, status, answer)
			}
			reportFor(t, c, 2)
		}
	})
}

func TestASiteThatTriesEveryNodeIsOneWitness(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		three := bay
		for _, id := range []string{"right", "fast"} {
			site := bay.Sites[0]
			site.ID = id
			three.Sites = append(slices.Clip(three.Sites), site)
		}
		c := bubble.Start(t, bubble.Plan{Coast: three})
		send := func(node int, site string, ahead time.Duration) {
			ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
			defer cancel()
			_, _ = c.Client(c.SiteTokens[site], node).Post(ctx, &api.Scan{Site: site, TimeMs: time.Now().Add(ahead).UnixMilli()})
		}
		c.Machines[0].StepClock(time.Hour)
		c.Machines[1].StepClock(time.Hour)
		for range 15 {
			time.Sleep(time.Second)
			send(0, "ais", 0)
			send(0, "right", 0)
			for node := range c.Nodes {
				send(node, "fast", time.Hour)
			}
		}
		if ack := post(t, c, time.Now().UnixMilli()+1); ack.Counts.Accepted != 1 {
			t.Errorf("a prompt report got %+v", ack)
		}
	})
}

func TestANodeThatIsCutOffTakesNoSilenceForConsent(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, bubble.Plan{Coast: bay})
		for _, m := range c.Machines {
			m.StepClock(-time.Hour)
		}
		site := c.Client(c.SiteTokens["ais"], 0)
		for second := range 50 {
			link := virtual.Link{Cut: 5 <= second && second < 40}
			for _, other := range c.Machines[:2] {
				c.Network.SetLink(other, c.Machines[2], link)
				c.Network.SetLink(c.Machines[2], other, link)
			}
			if _, err := site.Post(t.Context(), &api.Scan{Site: "ais", TimeMs: time.Now().UnixMilli()}); err != nil {
				t.Fatal(err)
			}
			time.Sleep(time.Second)
		}
		if ack := post(t, c, time.Now().UnixMilli()); ack.Counts.Accepted != 1 {
			t.Errorf("a prompt report got %+v", ack)
		}
	})
}
