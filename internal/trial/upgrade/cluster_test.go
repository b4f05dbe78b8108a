package upgrade_test

import (
	"context"
	"encoding/json"
	"fmt"
	"math"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"coastpic/api"
	"coastpic/internal/cluster/disk"
	"coastpic/internal/coast"
	"coastpic/internal/sleep"
	"coastpic/internal/trial/bubble"
)

var bay = coast.Coast{
	Name: "bay", Bounds: coast.Bounds{West: -1.7, South: 50.5, East: -0.8, North: 51},
	Sites: []coast.Site{{ID: "radar", Kind: coast.Radar, Lat: 50.77, Lon: -1.3, RangeM: 30_000}},
}

const boats = 5

// watched is a simulated cluster under traffic, and all that it has told its clients.
type watched struct {
	*bubble.Cluster
	t    *testing.T
	stop func()

	mutex    sync.Mutex
	accepted []int64
	served   map[string][]api.Track // by path
	alerts   map[string]bool
}

func startWatched(t *testing.T, c coast.Coast) *watched {
	w := &watched{Cluster: bubble.Start(t, bubble.Plan{Coast: c}), t: t, served: map[string][]api.Track{}, alerts: map[string]bool{}}
	ctx, cancel := context.WithCancel(t.Context())
	var tasks sync.WaitGroup
	w.stop = func() { cancel(); tasks.Wait() }
	t.Cleanup(w.stop)
	site, beganMs := w.Client(w.SiteTokens["radar"]), time.Now().UnixMilli()
	tasks.Go(func() {
		for sleep.For(ctx, time.Second) {
			scan := scanAt(beganMs, time.Now().UnixMilli())
			tasks.Go(func() {
				if ack, err := site.Post(ctx, scan); err == nil && ack.Counts.Accepted+ack.Counts.Duplicate == len(scan.Tracks) {
					w.mutex.Lock()
					defer w.mutex.Unlock()
					w.accepted = append(w.accepted, scan.TimeMs)
				}
			})
			for node := range w.Machines {
				tasks.Go(func() { w.look(node, scan.TimeMs/1000*1000) })
			}
		}
	})
	return w
}

// scanAt has some dark boats, and every five seconds one more beacon.
func scanAt(beganMs, timeMs int64) *api.Scan {
	scan, second := &api.Scan{Site: "radar", TimeMs: timeMs}, (timeMs-beganMs)/1000
	add := func(label string, mmsi uint32, lat, lon, vn float64) {
		state := api.State{Lat: lat, Lon: lon, Vn: vn, Cov: [10]float64{0: 100, 4: 100, 7: 1, 9: 1}}
		scan.Tracks = append(scan.Tracks, api.Report{Label: label, MMSI: mmsi, Existence: 0.99, State: state})
	}
	for k := range int64(boats) {
		add(fmt.Sprint(k), 0, 50.7+(4*float64(timeMs-beganMs)/1000+float64((7*second+3*k)%11))/111_240, -1.3+0.003*float64(k), 4)
	}
	if second%5 == 0 {
		add(fmt.Sprint("b", second), uint32(972_000_000+second), 50.6, -1.6+0.004*float64(second), 0)
	}
	return scan
}

func (w *watched) get(node int, path string, into any) bool {
	status, body := w.Request(node, http.MethodGet, path, w.AdminToken, nil)
	return status == http.StatusOK && json.Unmarshal(body, into) == nil
}

func (w *watched) look(node int, secondMs int64) {
	var first, final api.Picture
	var listed struct{ Alerts []api.Alert }
	firstPath, finalPath := fmt.Sprintf("/v1/regions/r01/pictures/%d?revision=0", secondMs-1000), fmt.Sprint("/v1/regions/r01/pictures/", secondMs-11_000)
	gotFirst, gotFinal := w.get(node, firstPath, &first), w.get(node, finalPath, &final)
	w.get(node, "/v1/alerts", &listed)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if gotFirst {
		w.served[firstPath] = first.Tracks
	}
	if gotFinal && final.Final {
		w.served[finalPath] = final.Tracks
	}
	for _, alert := range listed.Alerts {
		w.alerts[alert.ID] = true
	}
}

func (w *watched) boatIDs() (ids []string) {
	var picture api.Picture
	w.get(0, "/v1/regions/r01/pictures/latest", &picture)
	for _, track := range picture.Tracks {
		if track.MMSI == 0 {
			ids = append(ids, track.ID)
		}
	}
	return ids
}

func (w *watched) upgrade(edition string, nodes ...int) {
	for _, node := range nodes {
		w.Machines[node].CutPower()
	}
	time.Sleep(time.Second)
	for _, node := range nodes {
		w.Machines[node].Install(edition)
		w.Machines[node].Start()
	}
}

// checkThrough runs an upgrade, and holds the cluster to all that it had told before and meanwhile.
func checkThrough(t *testing.T, upgrade func(*watched)) { checkOn(t, bay, upgrade) }

func checkOn(t *testing.T, c coast.Coast, upgrade func(*watched)) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		w := startWatched(t, c)
		time.Sleep(32 * time.Second)
		ids := w.boatIDs()
		upgrade(w)
		w.AwaitReady()
		time.Sleep(35 * time.Second)
		if after := w.boatIDs(); len(ids) != boats || !slices.Equal(ids, after) {
			t.Errorf("the ids were %v, and are %v", ids, after)
		}
		w.stop()
		w.checkAllKept()
	})
}

func (w *watched) checkAllKept() {
	for path, tracks := range w.served {
		var again api.Picture
		if !w.get(1, path, &again) || !slices.EqualFunc(tracks, again.Tracks, func(a, b api.Track) bool { return a.ID == b.ID && math.Abs(a.Lat-b.Lat) < 1e-6 }) {
			w.t.Fatalf("%s had %+v, and now has %+v", path, tracks, again.Tracks)
		}
	}
	var listed struct{ Alerts []api.Alert }
	w.get(2, "/v1/alerts?from_ms=1", &listed)
	for id := range w.alerts {
		if !slices.ContainsFunc(listed.Alerts, func(a api.Alert) bool { return a.ID == id }) {
			w.t.Errorf("alert %s is gone", id)
		}
	}
	reports, err := w.Client(w.AdminToken).Reports(w.t.Context(), "r01", 0, time.Now().UnixMilli())
	counts := map[int64]int{}
	for _, r := range reports {
		if r.Label == "0" && r.Verdict == api.Accepted {
			counts[r.TimeMs]++
		}
	}
	if err != nil || len(w.served) < 40 || len(w.alerts) < 6 || slices.ContainsFunc(w.accepted, func(ms int64) bool { return counts[ms] != 1 }) {
		w.t.Errorf("after %d pictures and %d alerts, the scans of %v are exported as %v: %v", len(w.served), len(w.alerts), w.accepted, counts, err)
	}
}

// The new rules are announced 2 s after the second node starts, and begin within 15 s.
func TestARollingUpgradeLosesNothingThoughEveryNodeLosesPowerInTheMiddle(t *testing.T) {
	for afterMs := 0; afterMs < 20_000; afterMs += *cutEveryMs {
		t.Run(fmt.Sprint(afterMs, " ms"), func(t *testing.T) {
			checkThrough(t, func(w *watched) {
				w.upgrade("b", 0)
				time.Sleep(4 * time.Second)
				w.upgrade("b", 1)
				time.Sleep(time.Duration(afterMs) * time.Millisecond)
				w.upgrade("b", 0, 1, 2)
			})
		})
	}
}

func TestGoingBackAtOnceLosesNothing(t *testing.T) {
	checkThrough(t, func(w *watched) {
		w.upgrade("b", 0, 1, 2)
		w.AwaitReady()
		time.Sleep(2 * time.Second)
		w.upgrade("", 0, 1, 2)
	})
}

func (w *watched) upgradeWithoutKeptPrograms() {
	for node := range w.Machines {
		w.Machines[node].Kill()
		if err := disk.RemoveAll(filepath.Join(w.DataDir(node), "programs")); err != nil || disk.SyncDir(w.DataDir(node)) != nil {
			w.t.Fatal(err)
		}
	}
	w.upgrade("b", 0, 1, 2)
	time.Sleep(7 * time.Second)
}

func (w *watched) checkNamesTheProgram() {
	if _, said := w.Request(0, http.MethodGet, "/readyz", "", nil); !strings.Contains(string(said), "no whole copy of the program of fusion-") {
		w.t.Fatalf("the node says %s", said)
	}
}

func TestWithoutAKeptProgramAnUpgradeWaitsAndNamesTheOneToStart(t *testing.T) {
	checkThrough(t, func(w *watched) {
		w.upgradeWithoutKeptPrograms()
		w.checkNamesTheProgram()
		w.upgrade("", 2)
		time.Sleep(25 * time.Second)
		w.upgrade("b", 2)
	})
}

func TestANodeSaysWhyAnUpgradeWaitsForAsLongAsItDoes(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		w := startWatched(t, bay)
		time.Sleep(32 * time.Second)
		w.upgradeWithoutKeptPrograms()
		for range 150 { // through three looks for a snapshot
			w.checkNamesTheProgram()
			time.Sleep(100 * time.Millisecond)
		}
	})
}

func twoSectors() coast.Coast {
	c := bay
	c.SitesPerSector, c.Sites = 1, append(slices.Clone(bay.Sites), coast.Site{ID: "east", Kind: coast.Radar, Lat: 50.77, Lon: -1.26, RangeM: 30_000})
	return c
}

func TestTwoSectorsLoseNothingInAnUpgradeOfEveryNodeAtOnce(t *testing.T) {
	checkOn(t, twoSectors(), func(w *watched) { w.upgrade("b", 0, 1, 2) })
}

func TestARollingUpgradeLosesNoMail(t *testing.T) {
	checkOn(t, twoSectors(), func(w *watched) {
		for node, pause := range []time.Duration{5 * time.Second, 25 * time.Second, 20 * time.Second} {
			w.upgrade("b", node)
			time.Sleep(pause)
		}
		for _, region := range []string{"r01", "r02"} {
			var final api.Picture
			if !w.get(0, fmt.Sprintf("/v1/regions/%s/pictures/%d", region, time.Now().Unix()*1000-14_000), &final) || !final.Final || final.Unheard != nil {
				w.t.Errorf("the final of %s says that %v are unheard", region, final.Unheard)
			}
		}
	})
}
