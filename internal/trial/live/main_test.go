// Package live_test checks a cluster of real processes through its public interface alone.
package live_test

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"coastpic/api"
	"coastpic/client"
	"coastpic/internal/coast"
	"coastpic/internal/trial/rig"
)

func TestMain(m *testing.M) { rig.Main(m) }

// sound has two regions, with their seam at longitude 0.
var sound = coast.Coast{
	Name: "sound", Bounds: coast.Bounds{West: -0.5, South: 50, East: 0.5, North: 50.5}, SitesPerRegion: 1,
	Sites: []coast.Site{
		{ID: "west", Kind: coast.Radar, Lat: 50.25, Lon: -0.1, RangeM: 30_000},
		{ID: "east", Kind: coast.Radar, Lat: 50.25, Lon: 0.1, RangeM: 30_000},
	},
}

var regions = []string{"r01", "r02"}

const vessels = 12

var sailedMs = time.Now().UnixMilli()

// scanAt is a site's view of vessels that sail east in line. Several are in a margin, and one crosses
// the seam every 15 s or so.
func scanAt(site string, timeMs int64) *api.Scan {
	const speed, metresPerDegree = 10, 71_300
	scan := &api.Scan{Site: site, TimeMs: timeMs}
	for i := range vessels {
		eastM := float64(2-i)*150 + speed*float64(timeMs-sailedMs)/1000
		if i%3 == 0 {
			eastM += float64(i-5) * 3000
		}
		errorM := 15 * math.Sin(float64(timeMs%100_000)+float64(i)+float64(site[0]))
		scan.Tracks = append(scan.Tracks, api.Report{Label: strconv.Itoa(i), Existence: 0.99, State: api.State{
			Lat: 50.1 + 0.02*float64(i), Lon: (eastM + errorM) / metresPerDegree, Ve: speed,
			Cov: [10]float64{400, 0, 10, 0, 400, 0, 10, 4, 0, 4},
		}})
	}
	return scan
}

// post sends a scan until its outcome is known.
func post(t *testing.T, site *client.Client, scan *api.Scan) api.Counts {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), rig.Patience)
	defer cancel()
	ack, err := site.Post(ctx, scan)
	if err != nil {
		if t.Context().Err() == nil { // otherwise the test is over, and has itself cut the request short
			t.Errorf("posting %s's scan of %d: %v", scan.Site, scan.TimeMs, err)
		}
		return api.Counts{}
	}
	return ack.Counts
}

// traffic is both sites sending twice a second, on schedule whatever the answers.
type traffic struct {
	stop func()

	mu    sync.Mutex
	saved []*api.Scan // those whose every report was acknowledged as saved
}

func startTraffic(t *testing.T, c *rig.Cluster) *traffic {
	ctx, cancel := context.WithCancel(t.Context())
	var tasks sync.WaitGroup
	tr := &traffic{stop: func() { cancel(); tasks.Wait() }}
	t.Cleanup(tr.stop)
	for i, s := range sound.Sites {
		order := make([]int, len(c.Nodes))
		for k := range order {
			order[k] = (len(order)*2 - 1 - i + k) % len(order) // the last nodes first: they may hold no logs
		}
		site := c.Client(c.SiteTokens[s.ID], order...)
		tasks.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(500 * time.Millisecond) {
				tasks.Go(func() { tr.send(t, site, scanAt(s.ID, time.Now().UnixMilli())) })
			}
		})
	}
	return tr
}

func (tr *traffic) send(t *testing.T, site *client.Client, scan *api.Scan) {
	if t.Context().Err() != nil {
		return
	}
	if counts := post(t, site, scan); counts.Accepted+counts.Duplicate == vessels {
		tr.mu.Lock()
		defer tr.mu.Unlock()
		tr.saved = append(tr.saved, scan)
	}
}

func (tr *traffic) scans() []*api.Scan {
	tr.mu.Lock()
	defer tr.mu.Unlock()
	return slices.Clone(tr.saved)
}

// awaitMore waits until some more scans have been saved.
func (tr *traffic) awaitMore(t *testing.T, more int) {
	t.Helper()
	wanted := len(tr.scans()) + more
	rig.Await(t, "scans to be saved", func() error {
		if have := len(tr.scans()); have < wanted {
			return fmt.Errorf("%d of %d", have, wanted)
		}
		return nil
	})
}

// export lists every report that the regions have logged, through one node.
func export(t *testing.T, c *rig.Cluster, node int) (reports []client.Report) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), rig.Patience)
	defer cancel()
	for _, region := range decode[struct{ Regions []client.Region }](t, c.Get(node, "/v1/regions")).Regions {
		more, err := c.Client(c.ConsoleToken, node).Reports(ctx, region.ID, sailedMs-60_000, time.Now().UnixMilli()+5000)
		if err != nil {
			t.Fatalf("exporting %s through %s: %v", region.ID, c.Nodes[node].Name, err)
		}
		reports = append(reports, more...)
	}
	return reports
}

// checkKept checks that each report of the scans was accepted exactly once, with the values sent.
func checkKept(t *testing.T, c *rig.Cluster, node int, scans []*api.Scan) {
	t.Helper()
	name := func(site string, timeMs int64, r api.Report) string {
		return fmt.Sprint(site, timeMs, r.Label, r.State)
	}
	times := map[string]int{}
	for _, r := range export(t, c, node) {
		if r.Verdict == api.Accepted {
			times[name(r.Site, r.TimeMs, r.Report)]++
		}
	}
	if len(times) == 0 || slices.Max(slices.Collect(maps.Values(times))) != 1 {
		t.Fatalf("%s lists no accepted report, or one twice", c.Nodes[node].Name)
	}
	for _, scan := range scans {
		for _, r := range scan.Tracks {
			if times[name(scan.Site, scan.TimeMs, r)] != 1 {
				t.Fatalf("%s lacks the acknowledged report %s of %s at %d", c.Nodes[node].Name, r.Label, scan.Site, scan.TimeMs)
			}
		}
	}
}

func decode[T any](t *testing.T, text []byte) (value T) {
	t.Helper()
	if err := json.Unmarshal(text, &value); err != nil {
		t.Fatalf("%v in %.300s", err, text)
	}
	return value
}

// final waits for a second's final picture.
func final(t *testing.T, c *rig.Cluster, node int, region string, timeMs int64) (picture api.Picture) {
	t.Helper()
	rig.Await(t, "a final", func() error {
		if picture = decode[api.Picture](t, c.Get(node, fmt.Sprintf("/v1/regions/%s/pictures/%d", region, timeMs))); !picture.Final {
			return fmt.Errorf("%s at %d is at revision %d", region, timeMs, picture.Revision)
		}
		return nil
	})
	return picture
}

func leader(t *testing.T, c *rig.Cluster, region int) (node int) {
	t.Helper()
	rig.Await(t, "a leader", func() error {
		name := decode[struct{ Regions []client.Region }](t, c.Get(0, "/v1/regions")).Regions[region].Leader
		for node = range c.Nodes {
			if c.Nodes[node].Name == name {
				return nil
			}
		}
		return fmt.Errorf("the leader is %q", name)
	})
	return node
}

func thisSecondMs() int64 { return time.Now().Unix() * 1000 }
