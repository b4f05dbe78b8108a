package live_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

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
	borders := func(node int) (all []string) {
		for _, region := range regionsOfTheRow(t, c, node) {
			all = append(all, fmt.Sprint(region.ID, region.Sector, region.Bounds))
		}
		return all
	}
	want, edited := borders(0), sitesInARow(3, 2)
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
		if got := borders(node); !slices.Equal(got, want) {
			t.Errorf("the regions were %v, and on node %d are %v", want, node, got)
		}
	}
}
