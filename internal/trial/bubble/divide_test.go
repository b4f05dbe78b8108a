package bubble_test

import (
	"encoding/json"
	"flag"
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"coastpic/api"
	"coastpic/internal/cluster/disk"
	"coastpic/internal/cluster/node"
	"coastpic/internal/cluster/settings"
	"coastpic/internal/coast"
	"coastpic/internal/sleep"
	"coastpic/internal/trial/bubble"
	"coastpic/internal/trial/faults"
	"coastpic/internal/trial/virtual"
)

// anchorages is a row of sites in one sector. Each reports its own vessels twice a second, and sends no scan again.
type anchorages struct {
	*bubble.Cluster
	t       *testing.T
	vessels []atomic.Int64 // by site

	mutex    sync.Mutex
	accepted int
	refusals []string
}

func startAnchorages(t *testing.T, plan bubble.Plan, vessels ...int64) *anchorages {
	plan.Coast = rowOf(len(vessels))
	plan.Coast.SitesPerSector = 0
	return startAnchoragesOn(t, plan, vessels...)
}

func startAnchoragesOn(t *testing.T, plan bubble.Plan, vessels ...int64) *anchorages {
	a := &anchorages{Cluster: bubble.Start(t, plan), t: t, vessels: make([]atomic.Int64, len(vessels))}
	delayLinks(a.Cluster, 2*time.Millisecond)
	for i, site := range plan.Coast.Sites {
		a.vessels[i].Store(vessels[i])
		go func() {
			const every = 500 * time.Millisecond // so one is on its way as a sector divides
			for turn := i; sleep.For(t.Context(), time.Until(time.Now().Truncate(every).Add(every))); turn++ {
				go a.send(turn%len(a.Nodes), site, int(a.vessels[i].Load()))
			}
		}()
	}
	time.Sleep(20 * time.Second)
	return a
}

func (a *anchorages) send(at int, site coast.Site, vessels int) {
	scan := api.Scan{Site: site.ID, TimeMs: time.Now().UnixMilli()}
	for k := range vessels {
		state := api.State{Lat: 50.02 + 0.004*float64(k), Lon: site.Lon, Cov: [10]float64{0: 100, 4: 100, 7: 1, 9: 1}}
		scan.Tracks = append(scan.Tracks, api.Report{Label: fmt.Sprint(k), MMSI: uint32(235_000_000 + int(10_000*site.Lon) + k), Existence: 0.99, State: state})
	}
	body, _ := json.Marshal(&scan)
	status, said := a.Request(at, http.MethodPost, "/v1/scans", a.SiteTokens[site.ID], body)
	var ack api.Acknowledgement
	_ = json.Unmarshal(said, &ack)
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.accepted += ack.Counts.Accepted; ack.Counts.Accepted != vessels {
		a.refusals = append(a.refusals, fmt.Sprintf("%s at %d: %d %.300s", site.ID, scan.TimeMs, status, said))
	}
}

// takeRefusals returns those since it was last called.
func (a *anchorages) takeRefusals() (refusals []string) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	refusals, a.refusals = a.refusals, nil
	return refusals
}

func (a *anchorages) checkNoneRefused() {
	a.t.Helper()
	if refusals := a.takeRefusals(); len(refusals) > 0 {
		a.t.Errorf("%d scans were not accepted, such as that of %s", len(refusals), refusals[0])
	}
}

// pictureAge is that of the region whose newest picture is the oldest.
func (a *anchorages) pictureAge() (age time.Duration) {
	for region := range a.vessels {
		picture, _ := get[api.Picture](a.Cluster, len(a.Nodes)-1, fmt.Sprintf("/v1/regions/r%02d/pictures/latest", region+1))
		age = max(age, time.Since(time.UnixMilli(picture.TimeMs)))
	}
	return age
}

// awaitOnTime returns how long it took until the pictures were, for some seconds in a row.
func (a *anchorages) awaitOnTime(within time.Duration) time.Duration {
	a.t.Helper()
	began, late := time.Now(), time.Now()
	for ; time.Since(late) < 8*time.Second; time.Sleep(250 * time.Millisecond) {
		if a.pictureAge() > 3*time.Second { // the next second's is then late
			late = time.Now()
		}
		if late.Sub(began) > within {
			a.t.Fatalf("pictures are still late after %v, with the sectors on %v", within, a.placement())
		}
	}
	return late.Sub(began)
}

// placement gives each region's nodes.
func (a *anchorages) placement() (nodes [][]string) {
	all, _ := get[node.Regions](a.Cluster, 0, "/v1/regions")
	for _, region := range all.Regions {
		nodes = append(nodes, region.Replicas)
	}
	return nodes
}

func (a *anchorages) checkAllKept() {
	a.t.Helper()
	a.mutex.Lock()
	missing := a.accepted
	a.mutex.Unlock()
	toMs := time.Now().UnixMilli()
	for region := range a.vessels {
		reports, err := a.Client(a.AdminToken).Reports(a.t.Context(), fmt.Sprintf("r%02d", region+1), 0, toMs)
		if err != nil {
			a.t.Fatal(err)
		}
		missing -= len(reports)
	}
	if missing > 0 {
		a.t.Errorf("%d accepted reports are in no export", missing)
	}
}

func (a *anchorages) divide() {
	d := ask[coast.Division](a.t, a.Cluster, 0, "POST /v1/sectors/s1/divide", "", http.StatusOK)
	time.Sleep(time.Until(time.UnixMilli(d.AtMs)))
}

func setStepCost(c *bubble.Cluster, perVessel time.Duration) {
	for _, m := range c.Machines {
		m.SetStepCost(perVessel)
	}
}

func movingNothingUnasked(c *settings.Node) { c.MoveAbove = -1 }

func TestAnOverloadedSectorDividesAndRefusesNothing(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		a := startAnchorages(t, bubble.Plan{Nodes: 6, Configure: movingNothingUnasked}, 5, 5)
		setStepCost(a.Cluster, 70*time.Millisecond) // 1.4 s in each second
		time.Sleep(45 * time.Second)
		if status, _ := get[node.Status](a.Cluster, 0, "/v1/status"); status.Sectors[0].Spare > 0.3 {
			t.Fatalf("the sector is not overloaded: %.2f is spare", status.Sectors[0].Spare)
		}
		a.divide()
		t.Log("on time after", a.awaitOnTime(time.Minute))
		time.Sleep(time.Minute)
		if nodes := a.placement(); fmt.Sprint(nodes) != "[[n1 n2 n3] [n4 n5 n6]]" {
			t.Errorf("the halves are on %v", nodes)
		}
		a.checkNoneRefused()
		a.checkAllKept()
	})
}

// The live steps are behind at the fork too, so the old half overtakes its finals again at once. Those of the whole must still go first.
func TestTheHalvesOfASectorThatOvertakesAtItsForkSoonPart(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		a := startAnchorages(t, bubble.Plan{Nodes: 6, Configure: movingNothingUnasked}, 5, 5)
		setStepCost(a.Cluster, 90*time.Millisecond) // 1.8 s in each second
		time.Sleep(25 * time.Second)
		a.divide()
		time.Sleep(45 * time.Second) // the whole owes about 25 s of steps
		if nodes := a.placement(); slices.Equal(nodes[0], nodes[1]) {
			t.Errorf("the halves are both on %v", nodes[0])
		}
		a.checkNoneRefused()
	})
}

func TestBothHalvesGoOnWhileNoHistoryCanBeWritten(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(time.Now().Truncate(time.Hour).Add(59*time.Minute + 30*time.Second)))
		nextHour, holders := time.Now().Truncate(time.Hour).Add(time.Hour), []int{0, 1, 2}
		a := startAnchorages(t, bubble.Plan{Nodes: 4}, 2, 2)
		inPlaceOfItsFolder := func(change func(path string) error) {
			for _, n := range holders {
				if err := change(filepath.Join(a.DataDir(n), "history", "s1", nextHour.UTC().Format("2006-01-02T15"))); err != nil {
					t.Fatal(err)
				}
			}
		}
		inPlaceOfItsFolder(func(path string) error { return disk.WriteFile(path, nil, 0o600) })
		time.Sleep(time.Until(nextHour.Add(40 * time.Second)))
		a.divide()
		a.awaitOnTime(0)
		a.checkNoneRefused()

		each(a.Cluster, (*virtual.Machine).CutPower, holders...)
		each(a.Cluster, (*virtual.Machine).Start, holders...)
		a.awaitOnTime(10 * time.Second)
		a.takeRefusals()
		time.Sleep(10 * time.Second)
		if nodes := a.placement(); !slices.Equal(nodes[0], nodes[1]) {
			t.Errorf("the halves are on %v, though no other node could start either", nodes)
		}

		inPlaceOfItsFolder(disk.Remove)
		time.Sleep(time.Minute)
		if nodes := a.placement(); !slices.Contains(nodes[1], "n4") {
			t.Errorf("the halves are on %v", nodes)
		}
		a.checkNoneRefused()
		a.checkAllKept()
	})
}

func TestANewHalfLeavesANodeThatCannotWriteItsHistory(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(time.Now().Truncate(time.Hour).Add(59*time.Minute + 30*time.Second)))
		nextHour := time.Now().Truncate(time.Hour).Add(time.Hour)
		a := startAnchorages(t, bubble.Plan{Nodes: 4}, 2, 2)
		if err := disk.WriteFile(filepath.Join(a.DataDir(0), "history", "s1", nextHour.UTC().Format("2006-01-02T15")), nil, 0o600); err != nil {
			t.Fatal(err)
		}
		time.Sleep(time.Until(nextHour.Add(5 * time.Second)))
		a.divide()
		time.Sleep(45 * time.Second)
		if nodes := a.placement(); fmt.Sprint(nodes) != "[[n1 n2 n3] [n2 n3 n4]]" {
			t.Errorf("the halves are on %v", nodes)
		}
		a.checkNoneRefused()
		a.checkAllKept()
	})
}

var divisionRuns = flag.Uint64("division-runs", 1, "how many clusters divide under faults")

func TestFaultsAtAnyStageOfADivisionBreakNoPromise(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*divisionRuns; seed++ {
		t.Run(fmt.Sprint("seed-", seed), func(t *testing.T) {
			t.Parallel()
			bubble.Test(t, func(t *testing.T) {
				o := faults.Options{Seed: seed, Faults: 4, Divide: true}
				strikePlan(t, bubble.Plan{}, shape{"one-sector", 3 + int(seed%4), 3}, o, stillBroken...)
			})
		})
	}
}
