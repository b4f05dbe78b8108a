package live_test

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"coastpic/api"
	"coastpic/client"
	"coastpic/internal/sleep"
	"coastpic/internal/trial/rig"
)

// ordeal is a cluster under traffic, and all that it has acknowledged. While the sites send, each node is asked for
// exports. It may fail, but one that it gives must be whole.
type ordeal struct {
	*rig.Cluster
	t         *testing.T
	random    *rand.Rand
	nodes     []int // those in service, shuffled anew for each operation
	clockFile string
	foreign   string // a disk from before the cluster began anew
	divided   bool
	upgraded  string // the program with other rules, once it has been built

	saved         []*api.Scan // before the present traffic
	traffic       *traffic
	exportEvery   time.Duration
	stopExporting func()
}

func startOrdeal(t *testing.T, replicas int, seed uint64, flags ...string) *ordeal {
	o := &ordeal{t: t, random: rand.New(rand.NewPCG(seed, 0)), exportEvery: time.Second}
	o.Cluster = rig.Start(t, sound, replicas, append(flags, "--replicas", fmt.Sprint(replicas))...)
	for node := range replicas {
		o.nodes = append(o.nodes, node)
	}
	return o
}

// underTraffic does something, and then wants every node to export all that has ever been acknowledged.
func (o *ordeal) underTraffic(do func()) {
	o.startTraffic()
	o.traffic.awaitMore(o.t, 4)
	do()
	o.AwaitReady(o.nodes...)
	o.traffic.awaitMore(o.t, 8)
	o.stopTraffic()
	o.checkExports()
}

func (o *ordeal) checkExports() {
	for _, node := range o.nodes {
		checkKept(o.t, o.Cluster, node, o.saved)
	}
}

func (o *ordeal) startTraffic() {
	traffic, earlier := startTraffic(o.t, o.Cluster), o.saved
	ctx, cancel := context.WithCancel(o.t.Context())
	var exporters sync.WaitGroup
	o.traffic, o.stopExporting = traffic, func() { cancel(); exporters.Wait() }
	o.t.Cleanup(o.stopExporting)
	for _, node := range o.nodes {
		exporters.Go(func() {
			for sleep.For(ctx, o.exportEvery) {
				if err := checkAnyExport(o.Cluster, node, slices.Concat(earlier, traffic.scans())); err != nil {
					o.t.Error(time.Now().Format(time.TimeOnly), err)
					return
				}
			}
		})
	}
}

func (o *ordeal) stopTraffic() {
	o.traffic.stop()
	o.stopExporting()
	o.saved = slices.Concat(o.saved, o.traffic.scans())
}

// checkAnyExport returns nil if a node fails to export, or lists each of the scans' reports as accepted once.
func checkAnyExport(c *rig.Cluster, node int, scans []*api.Scan) error {
	type name struct {
		site, label string
		timeMs      int64
	}
	times := map[name]int{}
	for _, region := range regions {
		status, text := c.Request(node, http.MethodGet, "/v1/regions/"+region+"/reports?from_ms=0", c.ConsoleToken, nil)
		if status != http.StatusOK {
			return nil
		}
		for line := range bytes.Lines(text) {
			var r client.Report
			if err := json.Unmarshal(line, &r); err != nil {
				return fmt.Errorf("%s exports %.200s: %w", c.Nodes[node].Name, line, err)
			}
			if r.Verdict == api.Accepted {
				times[name{r.Site, r.Label, r.TimeMs}]++
			}
		}
	}
	for _, scan := range scans {
		for _, r := range scan.Tracks {
			if count := times[name{scan.Site, r.Label, scan.TimeMs}]; count != 1 {
				return fmt.Errorf("%s exports %d reports, and the acknowledged report %s of %s at %d %d times",
					c.Nodes[node].Name, len(times), r.Label, scan.Site, scan.TimeMs, count)
			}
		}
	}
	return nil
}
