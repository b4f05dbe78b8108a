package live_test

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"coastpic/api"
	"coastpic/internal/trial/rig"
)

// Files close only every 15 s, so one cluster goes through all of these in turn.
func TestHistorySurvivesKillsDamageAndTheLossOfEveryDisk(t *testing.T) {
	t.Parallel()
	c := rig.Start(t, sound, 3)
	traffic := startTraffic(t, c)
	traffic.awaitMore(t, 8)
	early, served := traffic.scans(), servedLive(t, c)
	check := func(when string, nodes ...int) {
		t.Log(when)
		c.AwaitReady(nodes...)
		for _, node := range nodes {
			for path, want := range served {
				if got := c.Get(node, path); !bytes.Equal(got, want) {
					t.Fatalf("%s gives for %s\n%s\nbut it was served as\n%s", c.Nodes[node].Name, path, got, want)
				}
			}
			checkKept(t, c, node, early)
			checkTrails(t, c, node, served)
		}
	}

	// The first record of the half minute closes a file. It comes by the tick at 100 ms.
	time.Sleep(time.Until(time.Now().Truncate(30 * time.Second).Add(30*time.Second + 102*time.Millisecond)))
	c.Kill(2)
	c.Restart(2)
	awaitTrim(t, c, 2)
	check("after a kill while a file was closing, and a trim", 0, 1, 2)

	// Each stretch keeps one whole copy.
	flipped, cut := oldestFile(t, c, 0, "s1", ".parquet"), oldestFile(t, c, 1, "s1", ".seal")
	content, err := os.ReadFile(flipped)
	if err != nil {
		t.Fatal(err)
	}
	content[len(content)/2] ^= 1
	if err := errors.Join(os.WriteFile(flipped, content, 0o600), os.Truncate(cut, 300)); err != nil {
		t.Fatal(err)
	}
	awaitVerified(t, c, 0, 1)
	if err := os.Remove(oldestFile(t, c, 1, "s1", ".parquet")); err != nil {
		t.Fatal(err)
	}
	awaitVerified(t, c, 1)

	c.Kill(2)
	removeData(t, c, 2)
	c.Restart(2)
	check("after an empty disk", 2)
	awaitVerified(t, c, 2)
	traffic.awaitMore(t, 4)
	traffic.stop()
	checkKept(t, c, 2, traffic.scans())

	backup := t.TempDir()
	coastpic(t, "backup", "--dir", c.Nodes[2].DataDir, "--to", backup)
	coastpic(t, "verify", "--coast", c.CoastFile, "--dir", backup)
	c.Kill(0, 1, 2)
	for node := range c.Nodes {
		removeData(t, c, node)
		coastpic(t, "restore", "--from", backup, "--dir", c.Nodes[node].DataDir)
	}
	c.Restart(0, 1, 2)
	check("after a restore", 0, 1, 2)
	site := c.Client(c.SiteTokens["west"])
	fresh := scanAt("west", time.Now().UnixMilli())
	post(t, site, fresh)
	checkKept(t, c, 0, []*api.Scan{fresh})
}

// checkTrails finds each track of some finals on its trail.
func checkTrails(t *testing.T, c *rig.Cluster, node int, served map[string][]byte) {
	for _, text := range served {
		picture := decode[api.Picture](t, text)
		if !picture.Final {
			continue
		}
		for _, track := range picture.Tracks {
			trail := decode[struct{ Points []api.TrailPoint }](t, c.Get(node, fmt.Sprintf("/v1/trail?id=%s&from_ms=%d", track.ID, picture.TimeMs))).Points
			if len(trail) < 10 || trail[0].TimeMs != picture.TimeMs || math.Abs(trail[0].Lat-track.Lat)+math.Abs(trail[0].Lon-track.Lon) > 1e-7 {
				t.Fatalf("%s gives the trail %+v for %+v at %d", c.Nodes[node].Name, trail, track, picture.TimeMs)
			}
		}
	}
}

// servedLive returns, by path, revision 0 and the final of one second, as they were first served.
func servedLive(t *testing.T, c *rig.Cluster) map[string][]byte {
	served, timeMs := map[string][]byte{}, thisSecondMs()
	for _, region := range regions {
		path := fmt.Sprintf("/v1/regions/%s/pictures/%d", region, timeMs)
		served[path+"?revision=0"] = c.Get(0, path+"?revision=0")
	}
	for _, region := range regions {
		if len(final(t, c, 0, region, timeMs).Tracks) == 0 {
			t.Fatalf("%s shows nothing", region)
		}
		path := fmt.Sprintf("/v1/regions/%s/pictures/%d", region, timeMs)
		served[path] = c.Get(0, path)
	}
	return served
}

// awaitTrim waits until a node has archived the last 30 s that ended, and no log has its start any more.
func awaitTrim(t *testing.T, c *rig.Cluster, node int) {
	type sector struct {
		ClosedMs int64 `json:"closed_ms"`
		LogFrom  int   `json:"log_from"`
	}
	closedMs := time.Now().Truncate(30 * time.Second).UnixMilli()
	rig.Await(t, "a trim", func() error {
		status := decode[struct {
			Nodes []struct{ History struct{ Sectors []sector } }
		}](t, c.Get(node, "/v1/status"))
		kept := status.Nodes[node].History.Sectors
		if len(kept) == 0 || slices.ContainsFunc(kept, func(r sector) bool { return r.LogFrom <= 1 || r.ClosedMs < closedMs }) {
			return fmt.Errorf("%+v", kept)
		}
		return nil
	})
}

func oldestFile(t *testing.T, c *rig.Cluster, node int, sector, ending string) (path string) {
	rig.Await(t, "a file", func() error {
		paths, _ := filepath.Glob(filepath.Join(c.Nodes[node].DataDir, "history", sector, "*", "*"+ending))
		if len(paths) == 0 {
			return os.ErrNotExist
		}
		path = paths[0]
		return nil
	})
	return path
}

func awaitVerified(t *testing.T, c *rig.Cluster, nodes ...int) {
	for _, node := range nodes {
		rig.Await(t, c.Nodes[node].Name+"'s history to verify", func() error {
			output, err := exec.Command(rig.Program, "verify", "--coast", c.CoastFile, "--dir", c.Nodes[node].DataDir).CombinedOutput()
			if err != nil || strings.Count(string(output), " 0 problems") != 1 {
				time.Sleep(time.Second)
				return fmt.Errorf("%s", output)
			}
			return nil
		})
	}
}

func removeData(t *testing.T, c *rig.Cluster, node int) {
	if err := os.RemoveAll(c.Nodes[node].DataDir); err != nil {
		t.Fatal(err)
	}
}
