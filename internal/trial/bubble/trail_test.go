package bubble_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"coastpic/api"
	"coastpic/internal/cluster/node"
	"coastpic/internal/cluster/settings"
	"coastpic/internal/sleep"
	"coastpic/internal/trial/bubble"
)

const mooredMMSI = 235000001

// moor has the bay's site report one vessel every second, until the test ends.
func moor(t *testing.T, c *bubble.Cluster) {
	site := c.Client(c.SiteTokens["ais"])
	report := api.Report{Label: "1", Existence: 0.98, MMSI: mooredMMSI}
	report.Lat, report.Lon, report.Cov = 50.7, -1.3, [10]float64{400, 0, 0, 0, 400, 0, 0, 1, 0, 1}
	go func() {
		for sleep.For(t.Context(), time.Second) {
			scan := &api.Scan{Site: "ais", TimeMs: time.Now().UnixMilli(), Tracks: []api.Report{report}}
			go func() { _, _ = site.Post(t.Context(), scan) }() // the trail shows what counted
		}
	}()
}

// get reports whether a node answered with 200.
func get[T any](c *bubble.Cluster, node int, path string) (answer T, ok bool) {
	status, body := c.Request(node, http.MethodGet, path, c.AdminToken, nil)
	ok = status == http.StatusOK && json.Unmarshal(body, &answer) == nil
	return answer, ok
}

type trail struct {
	Points         []api.TrailPoint `json:"points"`
	Gaps           []api.TrailGap   `json:"gaps"`
	CompleteFromMs int64            `json:"complete_from_ms"`
}

// wholeTrail requires that each second of an answer, up to 2 s ago, has either a point or a gap.
func wholeTrail(t *testing.T, c *bubble.Cluster, node int, fromMs int64) (trail, bool) {
	t.Helper()
	toMs := time.Now().UnixMilli() - 2000
	got, ok := get[trail](c, node, fmt.Sprintf("/v1/trail?mmsi=%d&from_ms=%d&to_ms=%d", mooredMMSI, fromMs, toMs))
	for timeMs := fromMs; ok && timeMs <= toMs; timeMs += 1000 {
		shown := slices.ContainsFunc(got.Points, func(p api.TrailPoint) bool { return p.TimeMs == timeMs })
		if shown == slices.ContainsFunc(got.Gaps, func(g api.TrailGap) bool { return g.FromMs <= timeMs && timeMs <= g.ToMs }) {
			t.Fatalf("node %d has a point for %d: %v; its gaps are %v", node, timeMs, shown, got.Gaps)
		}
	}
	return got, ok
}

func TestATrailHasGapsThroughOutagesAndNoneBefore(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, bubble.Plan{Coast: bay})
		moor(t, c)
		time.Sleep(20 * time.Second)
		fromMs, causes := time.Now().Unix()*1000-5000, map[api.GapCause]int{}
		watch := func() {
			for range 80 {
				got, _ := wholeTrail(t, c, 0, fromMs)
				for _, gap := range got.Gaps {
					causes[gap.Why]++
				}
				time.Sleep(250 * time.Millisecond)
			}
		}
		if watch(); len(causes) > 0 {
			t.Errorf("without a fault there are gaps: %v", causes)
		}
		for _, outage := range []time.Duration{5 * time.Second, 10 * time.Minute} {
			c.Machines[1].Kill()
			c.Machines[2].Kill()
			time.AfterFunc(outage, c.Machines[1].Start)
			time.AfterFunc(outage, c.Machines[2].Start)
			time.Sleep(outage - 5*time.Second)
			watch()
			c.AwaitReady()
		}
		time.Sleep(30 * time.Second)
		got, _ := wholeTrail(t, c, 0, fromMs)
		if causes[api.AwaitingFinal] == 0 || len(got.Gaps) == 0 {
			t.Errorf("the gaps were %v, and in the end are %v", causes, got.Gaps)
		}
		for _, gap := range got.Gaps {
			for _, timeMs := range []int64{gap.FromMs, gap.ToMs} {
				p, _ := get[api.Picture](c, 0, fmt.Sprint("/v1/regions/r01/pictures/", timeMs))
				if gap.Why != api.NotShown || !p.Final || len(p.Tracks) > 0 {
					t.Errorf("%v is left, and the picture of %d is %+v", gap, timeMs, p)
				}
			}
		}
	})
}

func TestHistoryListsNoExpiredTimeAndATrailSaysWhereItBegins(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, bubble.Plan{Coast: bay, Configure: func(c *settings.Node) { c.RetentionDays = 1.0 / 24 / 60 }})
		moor(t, c)
		time.Sleep(40 * time.Second)
		firstMs := time.Now().Unix()*1000 - 20_000
		c.Machines[2].Kill()
		time.Sleep(6 * time.Minute)
		c.Machines[2].Start()
		for range 40 {
			time.Sleep(300 * time.Millisecond)
			if kept, _ := get[node.Kept](c, 0, "/v1/history"); kept.ToMs-kept.FromMs < 60_000 || kept.ToMs-kept.FromMs > 120_000 {
				t.Fatalf("with a retention of a minute, it lists %d ms", kept.ToMs-kept.FromMs)
			}
		}
		c.AwaitReady()
		for n := range c.Machines {
			if got, _ := wholeTrail(t, c, n, firstMs); got.CompleteFromMs <= firstMs || len(got.Gaps) != 1 || got.Gaps[0].Why != api.NotKept {
				t.Errorf("node %d says that it is complete from %d, with the gaps %v", n, got.CompleteFromMs, got.Gaps)
			}
			kept, _ := get[node.Kept](c, n, "/v1/history")
			if got, ok := wholeTrail(t, c, n, kept.FromMs); !ok || got.CompleteFromMs != 0 || len(got.Gaps) > 0 {
				t.Errorf("in the time that node %d lists, it is complete from %d, with the gaps %v", n, got.CompleteFromMs, got.Gaps)
			}
		}
	})
}
