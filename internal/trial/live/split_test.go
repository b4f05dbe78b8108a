package live_test

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"coastpic/api"
	"coastpic/client"
	"coastpic/internal/cluster/node"
	"coastpic/internal/trial/rig"
)

// The eastern region is split across the line of vessels. One node dies as the warm-up begins, and
// comes back with an empty disk. Another dies just before the split takes effect.
func TestARegionSplitsWhileNodesDie(t *testing.T) {
	t.Parallel()
	c := rig.Start(t, sound, 3, "--gateway-nodes", "1")
	sent, seen := startTraffic(t, c), watchAll(t, c)
	beforeMs := thisSecondMs() + 5000
	before := final(t, c, 0, "r02", beforeMs)

	coastpic(t, "split", "--cluster", c.Dir, "r02")
	c.Kill(0)
	if status, said := c.Request(1, http.MethodPost, "/v1/regions/r01/split", c.AdminToken, nil); status == http.StatusOK {
		t.Errorf("a second split was started during the first: %s", said)
	}
	fromMs := awaitThirdRegion(t, c).FromMs
	removeData(t, c, 0)
	c.Restart(0)
	c.AwaitReady(0)
	time.Sleep(time.Until(time.UnixMilli(fromMs - 2000)))
	c.Kill(1)
	untilMs := max(fromMs, thisSecondMs()) + 5000
	if len(final(t, c, 3, "r03", untilMs).Tracks) == 0 {
		t.Error("the new region shows nothing")
	}
	sent.stop()
	seen.check(t, beforeMs, fromMs, untilMs)
	checkDuplicates(t, c, sent.scans())

	c.Kill(0, 2, 3)
	c.Restart(0, 1, 2, 3)
	c.AwaitReady(0, 1, 2, 3)
	checkKept(t, c, 1, sent.scans())
	if again := final(t, c, 3, "r02", beforeMs); again.Digest != before.Digest {
		t.Errorf("the parent's old picture was %s, and is now %s", before.Digest, again.Digest)
	}
	checkFinals(t, c, fromMs-3000, untilMs)
	if said := coastpic(t, "verify", "--coast", c.CoastFile, "--dir", c.Nodes[2].DataDir); !strings.Contains(said, "r03: ") {
		t.Errorf("verify said:\n%s", said)
	}
	checkRestored(t, c, fromMs)
}

// checkRestored checks that a backup, which holds history alone, brings the split back with it.
func checkRestored(t *testing.T, c *rig.Cluster, fromMs int64) {
	t.Helper()
	backup := t.TempDir()
	coastpic(t, "backup", "--dir", c.Nodes[2].DataDir, "--to", backup)
	c.Kill(0, 1, 2, 3)
	for node := range c.Nodes {
		removeData(t, c, node)
		coastpic(t, "restore", "--from", backup, "--dir", c.Nodes[node].DataDir)
	}
	c.Restart(0, 1, 2, 3)
	c.AwaitReady(0, 1, 2, 3)
	if third := awaitThirdRegion(t, c); third.FromMs != fromMs {
		t.Errorf("after a restore the new region is %+v", third)
	}
	if counts := post(t, c.Client(c.SiteTokens["west"]), scanAt("west", thisSecondMs())); counts.Accepted+counts.Duplicate != vessels {
		t.Errorf("after a restore a scan got %+v", counts)
	}
}

func TestAHotRegionSplitsUnasked(t *testing.T) {
	t.Parallel()
	c := rig.Start(t, sound, 1)
	c.Kill(0)
	path := filepath.Join(c.Dir, "n1", "node.yaml")
	text, err := os.ReadFile(path)
	if err == nil {
		err = os.WriteFile(path, append(text, "split_above_reports_per_second: 4\n"...), 0o600)
	}
	if err != nil {
		t.Fatal(err)
	}
	c.Restart(0)
	defer startTraffic(t, c).stop()
	awaitThirdRegion(t, c)
}

func listRegions(t *testing.T, c *rig.Cluster, from int) []node.Region {
	t.Helper()
	return decode[node.Regions](t, c.Get(from, "/v1/regions")).Regions
}

func awaitThirdRegion(t *testing.T, c *rig.Cluster) (third node.Region) {
	t.Helper()
	rig.Await(t, "a split", func() error {
		all := listRegions(t, c, len(c.Nodes)-1)
		if third = all[len(all)-1]; third.FromMs == 0 {
			return fmt.Errorf("the regions are %v", all)
		}
		return nil
	})
	return third
}

// sightings is what one console is shown, on a stream that it opened before the split.
type sightings struct {
	stop    func()
	seconds map[int64][]*api.Picture // revision 0 of each region
}

func watchAll(t *testing.T, c *rig.Cluster) *sightings {
	ctx, cancel := context.WithCancel(t.Context())
	var task sync.WaitGroup
	s := &sightings{stop: func() { cancel(); task.Wait() }, seconds: map[int64][]*api.Picture{}}
	t.Cleanup(s.stop)
	console, versions := c.Client(c.ConsoleToken, 3), map[string]int64{}
	task.Go(func() {
		_ = console.Watch(ctx, client.Selection{}, false, func(e client.Event) {
			picture, err := e.Picture()
			if err != nil || e.Version <= versions[e.Region] {
				t.Errorf("%s went from version %d to %d: %v", e.Region, versions[e.Region], e.Version, err)
			}
			versions[e.Region], s.seconds[e.TimeMs] = e.Version, append(s.seconds[e.TimeMs], picture)
		})
	})
	return s
}

// check looks at the seconds for which every region's picture came. A busy machine may skip others.
func (s *sightings) check(t *testing.T, beforeMs, fromMs, untilMs int64) {
	t.Helper()
	s.stop()
	ids, whole := map[string]bool{}, 0
	for timeMs, pictures := range s.seconds {
		if timeMs >= beforeMs && timeMs <= untilMs && len(pictures) == 3 {
			checkEachOnce(t, pictures, ids)
			if timeMs >= fromMs {
				whole++
			}
		}
	}
	if whole == 0 {
		t.Error("the console held no whole second after the split")
	}
}

func checkFinals(t *testing.T, c *rig.Cluster, fromMs, untilMs int64) {
	t.Helper()
	ids := map[string]bool{}
	for timeMs := fromMs; timeMs <= untilMs; timeMs += 1000 {
		var pictures []*api.Picture
		for _, region := range listRegions(t, c, 0) {
			pictures = append(pictures, new(final(t, c, 0, region.ID, timeMs)))
		}
		checkEachOnce(t, pictures, ids)
	}
}

// checkEachOnce checks that one second shows every vessel once, under the ids that the others do.
func checkEachOnce(t *testing.T, pictures []*api.Picture, ids map[string]bool) {
	t.Helper()
	labels, tracks := map[string]bool{}, 0
	for _, picture := range pictures {
		for _, track := range picture.Tracks {
			labels[track.Sources[0].Label], ids[track.ID] = true, true
			tracks++
		}
	}
	if tracks != vessels || len(labels) != vessels || len(ids) != vessels {
		t.Errorf("%d has %d tracks of %d vessels, and there have been %d ids", pictures[0].TimeMs, tracks, len(labels), len(ids))
	}
}

// checkDuplicates sends again the scans of the last minute, from both sides of the split.
func checkDuplicates(t *testing.T, c *rig.Cluster, scans []*api.Scan) {
	t.Helper()
	sites := map[string]*client.Client{"west": c.Client(c.SiteTokens["west"], len(c.Nodes)-1), "east": c.Client(c.SiteTokens["east"], 0)}
	for _, scan := range scans {
		if scan.TimeMs < thisSecondMs()-60_000 {
			continue
		}
		if counts := post(t, sites[scan.Site], scan); counts.Duplicate != vessels {
			t.Errorf("%s's scan of %d, sent again, got %+v", scan.Site, scan.TimeMs, counts)
		}
	}
}
