package live_test

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"coastpic/api"
	"coastpic/client"
	"coastpic/internal/cluster/launch"
	"coastpic/internal/coast"
	"coastpic/internal/trial/rig"
)

// A coast of one site more than a sector holds loses a site, as when a mast is taken down and the file is tidied. With the default
// settings that is 241 sites becoming 240. The nodes may refuse the new file, but if they take it no report may vanish.
func TestACoastFileWithFewerSectorsLosesNoReport(t *testing.T) {
	takesLong(t)
	t.Parallel()
	larger, smaller := sound, sound
	larger.SitesPerSector, smaller.SitesPerSector = 2, 2
	larger.Sites = append(slices.Clone(sound.Sites), coast.Site{ID: "disused", Kind: coast.Radar, Lat: 50.25, Lon: 0.15, RangeM: 30_000})
	c := rig.Start(t, larger, 3)
	traffic := startTraffic(t, c)
	traffic.awaitMore(t, 4*35)
	traffic.stop()

	for node := range c.Nodes {
		c.Signal(syscall.SIGTERM, node)
		c.AwaitGone(node)
		rig.WriteCoast(t, filepath.Join(c.Dir, c.Nodes[node].Name, "coast.json"), smaller)
		c.Restart(node)
		time.Sleep(5 * time.Second)
	}
	for began := time.Now(); launch.Ready(t.Context(), c.Nodes[0].URL) != nil; time.Sleep(time.Second) {
		if time.Since(began) > 30*time.Second {
			return // the file is refused
		}
	}
	listed := map[string]int{}
	for _, r := range export(t, c, 0) {
		listed[r.Site]++
	}
	saved := map[string]int{}
	for _, scan := range traffic.scans() {
		saved[scan.Site] += len(scan.Tracks)
	}
	for site, count := range saved {
		if listed[site] < count {
			t.Errorf("%d reports of %s were acknowledged, and all the regions' exports answer 200 with %d", count, site, listed[site])
		}
	}
}

// One node has lost its disk, and the others their copies of the shape, while the file has come to call for one sector.
func TestTheBordersOutlastAnEditedFileOnAnEmptyDiskAndWithoutAShape(t *testing.T) {
	t.Parallel()
	c := rig.Start(t, sitesInARow(3, 2), 3)
	want, edited := bordersOf(t, c, 0), sitesInARow(3, 2)
	edited.Sites = edited.Sites[1:]
	c.Kill(0, 1, 2)
	for _, n := range c.Nodes {
		must(0, os.Remove(filepath.Join(n.DataDir, "history", "shape.json")))
		rig.WriteCoast(t, filepath.Join(c.Dir, n.Name, "coast.json"), edited)
	}
	removeData(t, c, 0)
	c.Restart(0, 1, 2)
	c.AwaitReady(0, 1, 2)
	for node := range c.Nodes {
		if got := bordersOf(t, c, node); !slices.Equal(got, want) {
			t.Errorf("the regions were %v, and on node %d are %v", want, node, got)
		}
	}
}

func bordersOf(t *testing.T, c *rig.Cluster, node int) (all []string) {
	for _, region := range regionsOfTheRow(t, c, node) {
		all = append(all, fmt.Sprint(region.ID, region.Sector, region.Bounds))
	}
	return all
}

// An earlier version's backup has no shape, and the coast file that it ran with may be long gone.
func TestABackupWithoutAShapeIsRestoredUnderAnEditedFile(t *testing.T) {
	takesLong(t)
	t.Parallel()
	c, backup, edited := rig.Start(t, sound, 1), t.TempDir(), sound
	traffic, want := startTraffic(t, c), bordersOf(t, c, 0)
	traffic.awaitMore(t, 4*35)
	traffic.stop()
	awaitSealedStretch(t, c, 0)
	coastpic(t, "backup", "--dir", c.Nodes[0].DataDir, "--to", backup)
	must(0, os.Remove(filepath.Join(backup, "history", "shape.json")))

	c.Kill(0)
	removeData(t, c, 0)
	edited.Sites = append(slices.Clone(sound.Sites), coast.Site{ID: "new", Kind: coast.Radar, Lat: 50.25, Lon: 0.4, RangeM: 30_000})
	rig.WriteCoast(t, filepath.Join(c.Dir, "n1", "coast.json"), edited)
	coastpic(t, "restore", "--from", backup, "--dir", c.Nodes[0].DataDir)
	c.Restart(0)
	c.AwaitReady(0)
	if got := bordersOf(t, c, 0); !slices.Equal(got, want) {
		t.Errorf("the regions were %v, and are %v", want, got)
	}
	checkKept(t, c, 0, traffic.scans())
}

// fullSector has as many sites as one sector holds by default, or one more.
func fullSector(sites int) coast.Coast {
	c := coast.Coast{Name: "full", Bounds: coast.Bounds{West: 0, South: 50, East: 2.5, North: 50.2}}
	for i := range sites {
		c.Sites = append(c.Sites, coast.Site{ID: fmt.Sprintf("site-%03d", i), Kind: coast.AIS, Lat: 50.1, Lon: 0.01 * float64(i+1), RangeM: 30_000})
	}
	return c
}

func postOnceKnown(t *testing.T, c *rig.Cluster, scan *api.Scan) (counts api.Counts, err error) {
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	ack, err := c.Client(c.SiteTokens[scan.Site]).Post(ctx, scan)
	if err != nil {
		return counts, err
	}
	return ack.Counts, nil
}

// The guide says that a site which is added to the coast file joins at the next start, and that all that people did is kept.
func TestA241stSiteInTheCoastFileLiftsNoQuarantineAndForgetsNoReport(t *testing.T) {
	t.Parallel()
	c := rig.Start(t, fullSector(240), 1)
	const shut, honest = "site-230", "site-231"
	administerFirst := func(method, path, body string) {
		if status, answer := c.Request(0, method, path, c.AdminToken, []byte(body)); status != http.StatusOK {
			t.Fatalf("%s: %d %s", path, status, answer)
		}
	}
	administerFirst(http.MethodPost, "/v1/sites/"+shut+"/quarantine", "")
	time.Sleep(2 * time.Second)
	first := mooredAlongTheRow(honest, time.Now().UnixMilli()+1500, 2.3)
	if counts, err := postOnceKnown(t, c, first); counts.Accepted != 1 {
		t.Fatalf("%+v %v", counts, err)
	}

	c.Up.Stop()
	rig.WriteCoast(t, c.CoastFile, fullSector(241))
	c.RunUp()
	if counts, err := postOnceKnown(t, c, first); counts.Duplicate != 1 {
		t.Errorf("a repeat of an accepted report gets %+v %v", counts, err)
	}
	if counts, err := postOnceKnown(t, c, mooredAlongTheRow(shut, time.Now().UnixMilli(), 2.3)); counts.Invalid != 1 {
		t.Errorf("the quarantined site gets %+v %v", counts, err)
	}
	accepted := slices.DeleteFunc(export(t, c, 0), func(r client.Report) bool { return r.Site != honest || r.Verdict != api.Accepted })
	if len(accepted) != 1 {
		t.Errorf("the export has the one report as accepted %d times", len(accepted))
	}
}

func TestTakingThe241stSiteOutOfTheCoastFileLosesNoReportAndNoOtherSite(t *testing.T) {
	takesLong(t)
	t.Parallel()
	c := rig.Start(t, fullSector(241), 1)
	sites := []string{"site-001", "site-230"}
	report := func(when string) {
		for _, site := range sites {
			if counts, err := postOnceKnown(t, c, mooredAlongTheRow(site, time.Now().UnixMilli(), 2.3)); counts.Accepted+counts.Duplicate+counts.Late != 1 {
				t.Errorf("%s, %s gets %+v %v", when, site, counts, err)
			}
		}
	}
	report("before")
	stoppedMs := time.Now().UnixMilli()
	c.Up.Stop()
	rig.WriteCoast(t, c.CoastFile, fullSector(240))
	c.RunUp()
	report("afterwards")
	exported := export(t, c, 0)
	for _, site := range sites {
		if !slices.ContainsFunc(exported, func(r client.Report) bool { return r.Site == site && r.TimeMs <= stoppedMs }) {
			t.Errorf("the export succeeds, and lacks the report of %s that was saved before", site)
		}
	}
}
