package live_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"coastpic/api"
	"coastpic/internal/trial/rig"
)

// After 150 s the first reports are in no log, and a node that starts has only its files to know repeats by.
func TestALateRestartStillKnowsRepeats(t *testing.T) {
	if !*long {
		t.Skip("it takes five minutes: run make faults-repeats")
	}
	c := rig.Start(t, sound, 3)
	sent := startTraffic(t, c)
	time.Sleep(150 * time.Second)
	all := []int{0, 1, 2}
	for _, fault := range []struct {
		name   string
		nodes  []int
		damage func()
	}{
		{"one is killed", []int{0}, func() {}},
		{"all are killed", all, func() {}},
		{"one loses its disk", []int{1}, func() { removeData(t, c, 1) }},
		{"one loses its ledgers", []int{2}, func() { spoilLedgers(t, c, 2, os.Remove) }},
		{"all have their ledgers cut", all, func() {
			for _, node := range all {
				spoilLedgers(t, c, node, func(path string) error { return os.Truncate(path, 100) })
			}
		}},
		{"all are killed again", all, func() {}},
	} {
		c.Kill(fault.nodes...)
		fault.damage()
		c.Restart(fault.nodes...)
		for _, node := range fault.nodes {
			t.Logf("%s: %s was asked about %d scans", fault.name, c.Nodes[node].Name, checkRepeats(t, c, node, sent.scans()))
		}
		c.AwaitReady(all...)
		time.Sleep(17 * time.Second) // so that the faults fall at different points of a stretch
	}
	sent.stop()
	checkKept(t, c, 0, sent.scans())
}

func spoilLedgers(t *testing.T, c *rig.Cluster, node int, spoil func(path string) error) {
	t.Helper()
	paths, _ := filepath.Glob(filepath.Join(c.Nodes[node].DataDir, "history", "*", "ledger", "*"))
	if len(paths) == 0 {
		t.Fatalf("%s has no ledgers", c.Nodes[node].Name)
	}
	for _, path := range paths {
		if err := spoil(path); err != nil {
			t.Fatal(err)
		}
	}
}

// checkRepeats sends the last two minutes again to one node, without waiting for it to be ready. In each scan
// one report has changed, one has moved to the other region, and one has a new label.
func checkRepeats(t *testing.T, c *rig.Cluster, node int, scans []*api.Scan) (checked int) {
	t.Helper()
	const lateMs, rememberedMs = 11_000, 120_000
	west, east := c.Client(c.SiteTokens["west"], node), c.Client(c.SiteTokens["east"], node)
	for _, scan := range scans {
		if time.Now().UnixMilli()-scan.TimeMs < lateMs {
			continue
		}
		again, site := *scan, west
		if scan.Site == "east" {
			site = east
		}
		again.Tracks = slices.Clone(scan.Tracks)
		again.Tracks[1].Ve++
		again.Tracks[0].Lon = -again.Tracks[0].Lon
		again.Tracks[2].Label = "new"
		got := post(t, site, &again)
		if ageMs := time.Now().UnixMilli() - scan.TimeMs; ageMs < rememberedMs {
			if checked++; got != (api.Counts{Duplicate: vessels - 3, Conflict: 2, Late: 1}) {
				t.Errorf("%s's scan of %d ms ago, sent again to %s, got %+v", scan.Site, ageMs, c.Nodes[node].Name, got)
			}
		}
	}
	if checked == 0 {
		t.Errorf("%s answered for no scan in time", c.Nodes[node].Name)
	}
	return checked
}
