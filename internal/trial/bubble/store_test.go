package bubble_test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"coastpic/api"
	"coastpic/internal/cluster/admin"
	"coastpic/internal/cluster/archive"
	"coastpic/internal/cluster/archive/shelf"
	"coastpic/internal/cluster/bucket"
	"coastpic/internal/cluster/bucket/buckettest"
	"coastpic/internal/cluster/node"
	"coastpic/internal/cluster/settings"
	"coastpic/internal/sleep"
	"coastpic/internal/trial/bubble"
	"coastpic/internal/trial/faults"
	"coastpic/internal/trial/virtual"
)

// These storms last until history must come from the store; their gain was not measured. Off, for the time that they take. Turn them on
// after a change to uploads, expiry or repair (journal/object-store.md).
var storeRuns = flag.Uint64("store-runs", 0, "how many clusters with a store are struck, each for ten minutes or more")

// storingIn keeps only the last minutes on the disks.
func storingIn(store bucket.Bucket) func(*settings.Node) {
	return func(c *settings.Node) {
		c.MoveAbove, c.Archive = -1, &settings.Archive{Bucket: store, LocalDays: new(0.0)}
	}
}

// frozen takes as long to fail as a real one does.
func frozen(ctx context.Context, _, _ string) error {
	sleep.For(ctx, 20*time.Second)
	return errors.New("it does not answer")
}

// onlyInStore counts a sector's stretches of which a node has just the seal.
func onlyInStore(c *bubble.Cluster, node int, sector string) (count int) {
	own := shelf.At(filepath.Join(archive.In(c.DataDir(node)), sector))
	for startMs := range own.From(0) {
		if seal, err := own.Seal(startMs); err == nil && seal.StoredIn != "" && !own.Outlasts(seal) {
			count++
		}
	}
	return count
}

// noteServed adds the digests of some pictures that are still in memory, by their paths.
func (a *anchorages) noteServed(served map[string]string) {
	for region := range a.vessels {
		for _, revision := range []int{0, 10} {
			which := fmt.Sprint((time.Now().Unix()-13)*1000, "?revision=", revision)
			served[fmt.Sprintf("/v1/regions/r%02d/pictures/%s", region+1, which)] = pictureAt(a.t, a.Cluster, region, which).Digest
		}
	}
}

func (a *anchorages) checkServedAgain(at int, served map[string]string) {
	a.t.Helper()
	for path, digest := range served {
		if got := ask[api.Picture](a.t, a.Cluster, at, "GET "+path, "", http.StatusOK); got.Digest != digest || len(got.Tracks) == 0 {
			a.t.Errorf("node %d gives another picture for %s", at, path)
		}
	}
}

func (a *anchorages) statusText() string {
	var text strings.Builder
	admin.PrintStatus(&text, ask[node.Status](a.t, a.Cluster, 0, "GET /v1/status", "", http.StatusOK))
	return text.String()
}

func (a *anchorages) empty(n int) {
	a.Machines[n].CutPower()
	a.Machines[n].ReplaceDisk(virtual.NewDisk())
	a.Machines[n].Start()
	a.AwaitReady()
}

func TestHistoryOutlastsAFrozenStoreADivisionAndTheEmptyingOfEveryNode(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		store, served := new(buckettest.Memory), map[string]string{}
		a := startAnchorages(t, bubble.Plan{Configure: storingIn(store)}, 2, 2)
		a.noteServed(served)
		unaskedMs := (time.Now().Unix() - 16) * 1000
		a.divide()
		time.Sleep(25 * time.Second)
		a.noteServed(served)
		time.Sleep(100 * time.Second)
		store.SetFault(frozen)
		time.Sleep(150 * time.Second)
		a.checkNoneRefused()
		a.empty(2)
		a.awaitOnTime(5 * time.Second)
		if said := a.statusText(); !strings.Contains(said, "n1 CANNOT USE THE STORE for s1") || onlyInStore(a.Cluster, 0, "s1") > 0 {
			t.Errorf("while the store is frozen, the status is:\n%s", said)
		}

		store.SetFault(nil)
		time.Sleep(40 * time.Second)
		a.empty(0)
		a.empty(1)
		for n := range a.Nodes {
			if a.checkServedAgain(n, served); onlyInStore(a.Cluster, n, "s1") < 4 || onlyInStore(a.Cluster, n, "s2") < 2 {
				t.Errorf("node %d still has the old files", n)
			}
		}
		if a.checkAllKept(); strings.Contains(a.statusText(), "CANNOT") {
			t.Errorf("in the end the status is:\n%s", a.statusText())
		}

		store.SetFault(buckettest.Down)
		status, said := a.Request(0, http.MethodGet, fmt.Sprint("/v1/regions/r01/pictures/", unaskedMs), a.ConsoleToken, nil)
		if status != http.StatusServiceUnavailable || !strings.Contains(string(said), "in the store") {
			t.Errorf("without the store, an old picture gives %d %s", status, said)
		}
	})
}

func TestDrawnFaultsBreakNoPromiseWithAStore(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*storeRuns; seed++ {
		t.Run(fmt.Sprint("seed-", seed), func(t *testing.T) {
			t.Parallel()
			bubble.Test(t, func(t *testing.T) {
				store := new(buckettest.Memory)
				store.SetFault(func(ctx context.Context, method, name string) error {
					if sleep.For(ctx, 30*time.Millisecond); method != "GET" && time.Now().Minute()%3 == 0 {
						return frozen(ctx, method, name)
					}
					return nil
				})
				plan, shape := bubble.Plan{Configure: storingIn(store)}, shapes[seed%uint64(len(shapes))]
				strikePlan(t, plan, shape, faults.Options{Seed: seed, Faults: 150})
				if len(store.Names(".seal")) == 0 {
					t.Error("nothing went to the store")
				}
			})
		})
	}
}
