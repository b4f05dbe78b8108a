package live_test

import (
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"coastpic/internal/cluster/launch"
	"coastpic/internal/coast"
	"coastpic/internal/known"
	"coastpic/internal/trial/rig"
)

// A coast of one site more than a sector holds loses a site, as when a mast is taken down and the file is tidied. With the default
// settings that is 241 sites becoming 240. The nodes may refuse the new file, but if they take it no report may vanish.
func TestACoastFileWithFewerSectorsLosesNoReport(t *testing.T) {
	takesLong(t)
	t.Parallel()
	known.Bug(t, "H-6")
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
