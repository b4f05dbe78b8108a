package bubble_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"coastpic/api"
	"coastpic/internal/cluster/admin"
	"coastpic/internal/cluster/disk"
	"coastpic/internal/cluster/launch"
	"coastpic/internal/cluster/logbook"
	"coastpic/internal/cluster/node"
	"coastpic/internal/directory"
	"coastpic/internal/trial/bubble"
	"coastpic/internal/trial/virtual"
)

func unprovenAt(t *testing.T, c *bubble.Cluster, n int) []directory.UnprovenTime {
	return ask[node.Kept](t, c, n, "GET /v1/history", "", http.StatusOK).Unproven
}

func isNamed(times []directory.UnprovenTime, log string, timeMs int64) bool {
	return slices.ContainsFunc(times, func(u directory.UnprovenTime) bool {
		return (u.Log == log || u.Log == "") && u.FromMs <= timeMs && timeMs <= u.ToMs
	})
}

func cutOff(c *bubble.Cluster, n int, cut bool) {
	for other, m := range c.Machines {
		if other != n {
			c.Network.SetLink(c.Machines[n], m, virtual.Link{Cut: cut})
			c.Network.SetLink(m, c.Machines[n], virtual.Link{Cut: cut})
		}
	}
}

func TestTheTimeOfAReportThatAnOldImageAndAnEmptyDiskHaveLostIsNamedForGood(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, bubble.Plan{Coast: bay})
		safeMs := time.Now().UnixMilli()
		reportFor(t, c, 30)
		cutOff(c, 0, true)
		time.Sleep(5 * time.Second)
		image, lostMs := c.Machines[1].DiskImage(), time.Now().UnixMilli()
		post(t, c, lostMs)
		c.Machines[1].ReplaceDisk(image)
		c.Machines[2].ReplaceDisk(virtual.NewDisk())
		cutOff(c, 0, false)
		each(c, (*virtual.Machine).Start, 1, 2)
		if again := post(t, c, lostMs); again.Counts.Duplicate != 0 {
			t.Fatal("the report was not lost, so this tests nothing")
		}
		c.AwaitReady()
		first := unprovenAt(t, c, 2)
		if !isNamed(first, "s1", lostMs) || isNamed(first, "s1", safeMs) {
			t.Fatalf("a report of %d is lost, one of %d is not, and the unproven times are %+v", lostMs, safeMs, first)
		}
		var printed strings.Builder
		admin.PrintStatus(&printed, ask[node.Status](t, c, 0, "GET /v1/status", "", http.StatusOK))
		if !strings.Contains(printed.String(), "s1 is UNPROVEN") {
			t.Errorf("status says\n%s", &printed)
		}
		for n, m := range c.Machines {
			time.Sleep(20 * time.Second)
			m.ReplaceDisk(virtual.NewDisk())
			m.Start()
			c.AwaitReady()
			if later := unprovenAt(t, c, n); !isNamed(later, "s1", lostMs) || isNamed(later, "s1", time.Now().UnixMilli()-15_000) {
				t.Fatalf("the unproven times were %+v, and on a new disk are %+v", first, later)
			}
		}
	})
}

func TestNeitherAPowerCutNorOneBadDiskLeavesATimeUnproven(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, bubble.Plan{Coast: bay})
		image := c.Machines[1].DiskImage()
		for i, fault := range []func(){
			func() { each(c, (*virtual.Machine).CutPower, 0, 1, 2) },
			func() { c.Machines[1].ReplaceDisk(image) },
			func() { c.Machines[2].ReplaceDisk(virtual.NewDisk()) },
			func() { each(c, (*virtual.Machine).Kill, 0, 1, 2); c.Machines[0].ReplaceDisk(virtual.NewDisk()) },
		} {
			reportFor(t, c, 5)
			fault()
			each(c, (*virtual.Machine).Start, 0, 1, 2)
			c.AwaitReady()
			if times := unprovenAt(t, c, 0); times != nil {
				t.Fatalf("after fault %d, the unproven times are %+v", i, times)
			}
		}
	})
}

func TestAPowerCutThatCostsOneDiskLosesNothingAndCannotProveIt(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, bubble.Plan{Coast: bay})
		timeMs := time.Now().UnixMilli()
		post(t, c, timeMs)
		each(c, (*virtual.Machine).CutPower, 0, 1, 2)
		c.Machines[2].ReplaceDisk(virtual.NewDisk())
		each(c, (*virtual.Machine).Start, 0, 1, 2)
		c.AwaitReady()
		if again, times := post(t, c, timeMs), unprovenAt(t, c, 0); again.Counts.Duplicate != 1 || !isNamed(times, "s1", timeMs) {
			t.Errorf("its repeat got %+v, and the unproven times are %+v", again, times)
		}
	})
}

// confirmedPair is a report in the west's log and an entry in the logbook.
type confirmedPair struct {
	reportMs, entryMs int64
	zone              string
}

// confirm sends a slow report of a new vessel in the east's waters to the west, and changes a zone.
func confirm(t *testing.T, c *bubble.Cluster, at, serial int) confirmedPair {
	zone, entryMs := fmt.Sprint("/v1/zones/z", serial), time.Now().UnixMilli()
	ask[any](t, c, at, "PUT "+zone, `{"polygon": [[0.1, 50.1], [0.11, 50.1], [0.11, 50.11]]}`, http.StatusOK)
	r := api.Report{Label: fmt.Sprint("slow-", serial), MMSI: uint32(235_999_000 + serial), Existence: 0.99}
	r.Lat, r.Lon, r.Cov = 50.1+0.01*float64(serial), 0.41, [10]float64{0: 100, 4: 100, 7: 1, 9: 1}
	scan := &api.Scan{Site: "site-0", TimeMs: time.Now().UnixMilli() - 6777, Tracks: []api.Report{r}}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	ack, err := c.Client(c.SiteTokens[scan.Site], at).Post(ctx, scan)
	if err != nil || ack.Counts.Accepted+ack.Counts.Duplicate != 1 {
		t.Fatalf("the report got %+v, %v", ack, err)
	}
	return confirmedPair{scan.TimeMs, entryMs, zone}
}

// becomesReady reports whether every node does within a minute.
func becomesReady(t *testing.T, c *bubble.Cluster) bool {
	for range 60 {
		time.Sleep(time.Second)
		if !slices.ContainsFunc([]int{0, 1, 2}, func(n int) bool { return launch.Ready(t.Context(), c.Nodes[n].URL) != nil }) {
			return true
		}
	}
	return false
}

func TestWhatKillsUpgradesRestoresAndBadDisksLoseIsNamedOrTheClusterRefuses(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*runs; seed++ {
		t.Run(fmt.Sprint("seed-", seed), func(t *testing.T) {
			t.Parallel()
			bubble.Test(t, func(t *testing.T) { loseAtRandom(t, rand.New(rand.NewPCG(seed, 4))) })
		})
	}
}

func loseAtRandom(t *testing.T, random *rand.Rand) {
	const (
		killAndEmpty = iota
		upgrade
		restore
		oldImage
		kinds
	)
	c := startFerries(t, 2, 3)
	var all []confirmedPair
	for round, kind := range random.Perm(kinds) {
		order := random.Perm(3)
		some := order[:1+random.IntN(3)]
		sleepIntoStretch(random.Int64N(15_000))
		var image *virtual.Disk
		if kind == oldImage {
			cutOff(c, order[2], true)
			time.Sleep(5 * time.Second)
			image = c.Machines[order[1]].DiskImage()
		}
		all = append(all, confirm(t, c, order[0], round))
		backup, empty := "", []int(nil)
		switch kind {
		case killAndEmpty:
			each(c, (*virtual.Machine).Kill, some...)
			each(c, func(m *virtual.Machine) { m.ReplaceDisk(virtual.NewDisk()) }, some[:random.IntN(min(len(some), 2)+1)]...)
		case upgrade:
			each(c, func(m *virtual.Machine) { m.Kill(); m.Install("-new") }, some...)
			time.AfterFunc(20*time.Second, func() {
				each(c, func(m *virtual.Machine) { m.Kill(); m.Install("-new"); m.Start() }, order[len(some):]...)
			})
		case restore:
			backup, empty = restoreAll(t, c), order[len(some):]
			for _, n := range empty {
				if err := disk.RemoveAll(c.DataDir(n)); err != nil {
					t.Fatal(err)
				}
			}
		case oldImage:
			c.Machines[order[0]].ReplaceDisk(virtual.NewDisk())
			c.Machines[order[1]].ReplaceDisk(image)
			cutOff(c, order[2], false)
		}
		time.Sleep(time.Duration(random.IntN(8000)) * time.Millisecond)
		each(c, (*virtual.Machine).Start, 0, 1, 2)
		ready := becomesReady(t, c)
		t.Logf("fault %d on %v of %v: ready %t", kind, some, order, ready)
		switch {
		case ready:
		case len(empty) > 0:
			each(c, (*virtual.Machine).Kill, 0, 1, 2)
			for _, n := range empty {
				restoreNode(t, c, n, backup)
			}
			each(c, (*virtual.Machine).Start, 0, 1, 2)
		default:
			admitOnAll(t, c)
		}
		c.AwaitReady()
		time.Sleep(30 * time.Second)
		checkKeptOrNamed(t, c, all)
		if round == 0 { // later finals say missed_ms for good
			checkFinalsAreFusedOrFlagged(t, c, kind == upgrade)
		}
	}
}

func checkKeptOrNamed(t *testing.T, c *bubble.Cluster, all []confirmedPair) {
	times, lost := unprovenAt(t, c, 0), 0
	entries := ask[logbook.Page](t, c, 0, "GET /v1/logbook?kind=change", "", http.StatusOK).Entries
	for _, one := range all {
		reports, err := c.Client(c.AdminToken).Reports(t.Context(), "r01", one.reportMs, one.reportMs+1)
		if len(reports) == 0 {
			lost++
			if !isNamed(times, "s1", one.reportMs) {
				t.Errorf("the report of %d is lost (%v), and the unproven times are %+v", one.reportMs, err, times)
			}
		}
		if !strings.Contains(fmt.Sprint(entries), "PUT "+one.zone) {
			lost++
			if !isNamed(times, "logbook", one.entryMs) {
				t.Errorf("the entry of %d is lost, and the unproven times are %+v", one.entryMs, times)
			}
		}
	}
	t.Logf("%d of %d are lost, and %d times are unproven", lost, 2*len(all), len(times))
}

// checkFinalsAreFusedOrFlagged compares only the vessels after new rules or a loss, since the tracker has then begun again from a snapshot.
func checkFinalsAreFusedOrFlagged(t *testing.T, c *bubble.Cluster, upgraded bool) {
	vessels := func(p *api.Picture) (all []uint32) {
		for _, track := range p.Tracks {
			all = append(all, track.MMSI)
		}
		slices.Sort(all)
		return all
	}
	times := unprovenAt(t, c, 0)
	for _, want := range fusedFinals(t, c, 2, time.Now().UnixMilli()-14_000, false) {
		region := slices.Index([]string{"r01", "r02"}, want.Region)
		got := pictureAt(t, c, region, fmt.Sprint(want.TimeMs, "?revision=10"))
		switch {
		case got.Digest == want.Digest, got.Unheard != nil, got.MissedMs != 0:
		case isNamed(times, "s1", want.TimeMs), isNamed(times, "s2", want.TimeMs):
		case (upgraded || times != nil) && slices.Equal(vessels(&got), vessels(want)):
		default:
			t.Fatalf("fuse gives\n%s\nand the cluster\n%s", want.AppendJSON(nil), got.AppendJSON(nil))
		}
	}
}
