package bubble_test

import (
	"errors"
	"fmt"
	"net/http"
	"path/filepath"
	"reflect"
	"strings"
	"sync"
	"testing"
	"time"

	"coastpic/api"
	"coastpic/internal/cluster/archive"
	"coastpic/internal/cluster/archive/backups"
	"coastpic/internal/cluster/archive/folder"
	"coastpic/internal/cluster/archive/shelf"
	"coastpic/internal/cluster/credential"
	"coastpic/internal/cluster/disk"
	"coastpic/internal/cluster/launch"
	"coastpic/internal/cluster/logbook"
	"coastpic/internal/cluster/mirror"
	"coastpic/internal/cluster/node"
	"coastpic/internal/coast"
	"coastpic/internal/directory"
	"coastpic/internal/sector"
	"coastpic/internal/trial/bubble"
	"coastpic/internal/trial/rig"
	"coastpic/internal/trial/virtual"
)

func copyNode(t *testing.T, from, to, book string) error {
	_, historyErr := backups.Restore(t.Context(), archive.In(from), archive.In(to), nil, func() {})
	_, err := mirror.Backup([]string{from}, to, directory.State{})
	return errors.Join(historyErr, err, logbook.Join(filepath.Join(from, logbook.CopyDir), filepath.Join(to, book)))
}

// restoreAll kills the nodes, and gives each an empty disk with a backup of them all.
func restoreAll(t *testing.T, c *bubble.Cluster) (backup string) {
	backup = t.TempDir()
	for n, m := range c.Machines {
		if m.Kill(); folder.NewestRules(archive.In(c.DataDir(n))) == "" {
			continue
		}
		if err := copyNode(t, c.DataDir(n), backup, logbook.CopyDir); err != nil {
			t.Fatal(err)
		}
	}
	for n := range c.Machines {
		restoreNode(t, c, n, backup)
	}
	return backup
}

func restoreNode(t *testing.T, c *bubble.Cluster, n int, backup string) {
	dir := c.DataDir(n)
	if err := errors.Join(disk.RemoveAll(dir), copyNode(t, backup, dir, logbook.RestoredDir), node.PermitFounding(dir)); err != nil {
		t.Fatal(err)
	}
}

// restoreLate empties some of the restored nodes, and holds that no node serves for a minute. It then stops all, and restores those.
func restoreLate(t *testing.T, c *bubble.Cluster, backup string, late ...int) {
	for _, n := range late {
		if err := disk.RemoveAll(c.DataDir(n)); err != nil {
			t.Fatal(err)
		}
	}
	for _, m := range c.Machines {
		m.Start()
	}
	time.Sleep(time.Minute)
	for n := range c.Machines {
		if status, said := c.Request(n, http.MethodGet, "/readyz", "", nil); status == http.StatusOK || !strings.Contains(string(said), "on every node") {
			t.Errorf("with only some nodes restored, n%d says %d %.200s", n+1, status, said)
		}
		for _, path := range listsOfActs {
			if status, said := c.Request(n, http.MethodGet, path, c.AdminToken, nil); status == http.StatusOK && !strings.Contains(string(said), `newest"`) {
				t.Errorf("with only some nodes restored, %s at n%d gives %.200s", path, n+1, said)
			}
		}
	}
	for _, m := range c.Machines {
		m.Kill()
	}
	for _, n := range late {
		restoreNode(t, c, n, backup)
	}
}

var listsOfActs = []string{"/v1/zones", "/v1/acts", "/v1/sites", "/v1/coast", "/v1/logbook"}

func TestTwoRestoresKeepTheLogbookAndTheTokensThoughKilledAsTheyFound(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, bubble.Plan{Coast: bay})
		for range 2 {
			var token string
			for range 300 { // so that the second has two files
				token = ask[credential.Issued](t, c, 0, "POST /v1/credentials", `{"role": "console"}`, http.StatusCreated).Token
			}
			time.Sleep(20 * time.Second)
			before := ask[logbook.Page](t, c, 0, "GET /v1/logbook?kind=change", "", http.StatusOK).Entries
			restoreAll(t, c)
			each(c, (*virtual.Machine).Start, 0, 1, 2)
			rig.Await(t, "the permit to be spent", func() error {
				if _, err := disk.Stat(filepath.Join(c.DataDir(0), node.FoundingPermitFile)); err == nil {
					return errors.New("it is there")
				}
				return nil
			})
			blackOut(c, time.Second)
			time.Sleep(10 * time.Second)
			after := ask[logbook.Page](t, c, 1, "GET /v1/logbook?kind=change", "", http.StatusOK)
			if len(before) < 300 || !reflect.DeepEqual(after.Entries, before) || after.KeptFromMs > before[0].TimeMs {
				t.Fatalf("the logbook had %d entries, and now has %d from %d", len(before), len(after.Entries), after.KeptFromMs)
			}
			if status, said := c.Request(2, http.MethodGet, "/v1/regions", token, nil); status != http.StatusOK {
				t.Fatalf("a restored token gets %d %s", status, said)
			}
		}
	})
}

func TestAlertsAndAcknowledgementsOutlastTheLossOfAllHistory(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, bubble.Plan{Coast: bay})
		calls := []api.Call{{Kind: api.DSCCall, MMSI: 236_000_001, Text: "sinking"}, {Kind: api.DSCCall, MMSI: 236_000_002, Text: "fire"}}
		if _, err := c.Client(c.SiteTokens["ais"]).Post(t.Context(), &api.Scan{Site: "ais", TimeMs: time.Now().UnixMilli(), Calls: calls}); err != nil {
			t.Fatal(err)
		}
		reportFor(t, c, 3)
		ask[any](t, c, 0, "POST /v1/alerts/"+distressAt(t, c, 0)[0].ID+"/acknowledge", "", http.StatusOK)
		watch := func(at int) (text string) {
			for _, alert := range distressAt(t, c, at) {
				text += fmt.Sprintln(alert.ID, alert.Caller, alert.Acknowledged)
			}
			return text
		}
		for range 2 {
			reportFor(t, c, 120) // for the log to be trimmed
			before := watch(0)
			for n, m := range c.Machines {
				m.Kill()
				if err := disk.RemoveAll(archive.In(c.DataDir(n))); err != nil {
					t.Fatal(err)
				}
			}
			each(c, (*virtual.Machine).Start, 0, 1, 2)
			c.AwaitReady()
			for n := range c.Machines {
				if after := watch(n); len(distressAt(t, c, n)) != len(calls) || after != before {
					t.Fatalf("the alerts were\n%sand at n%d are\n%s", before, n+1, after)
				}
			}
		}
	})
}

func TestAFinalThatWaitsForMailAsABackupEndsFailsNoVerifyAndIsStillServed(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		c := startHalves(t)
		keepScanning(t, c, "west", -0.5)
		time.Sleep(15 * time.Second)
		sleepIntoStretch(13_900)
		each(c, (*virtual.Machine).Kill, 4, 5)
		sleepIntoStretch(8000)
		which := fmt.Sprint(time.Now().UnixMilli()-19_000, "?revision=10")
		served := pictureAt(t, c, 0, which)
		verify := func(dir string) {
			halved := sound
			halved.SitesPerSector = 1
			a := archive.Open(archive.Config{Dir: archive.In(dir), Layout: coast.NewLayout(halved)}).Sector(0)
			if v := a.Verify(t.Context(), a.Stretches(0, time.Now().UnixMilli()), func() {}); v.Problems != nil || v.Pictures == 0 {
				t.Errorf("%s gives %+v", dir, v)
			}
		}
		verify(restoreAll(t, c))
		each(c, (*virtual.Machine).Start, 0, 1, 2, 3, 4, 5, 6)
		c.AwaitReady()
		time.Sleep(30 * time.Second)
		verify(c.DataDir(0))
		if again := pictureAt(t, c, 0, which); again.Digest != served.Digest || served.Unheard == nil {
			t.Errorf("it was served as %+v, and is now %+v", served, again)
		}
	})
}

func TestARestoreCallsNeitherLostHistoryExpiredNorLostPicturesUnpublished(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, bubble.Plan{Coast: bay, Nodes: 1})
		firstMs := time.Now().UnixMilli() / sector.StretchMs * sector.StretchMs
		reportFor(t, c, 200)
		sleepIntoStretch(8000)
		shownMs := pictureAt(t, c, 0, "latest").TimeMs
		restoreAll(t, c)
		if err := shelf.At(filepath.Join(archive.In(c.DataDir(0)), "s1")).Remove(firstMs); err != nil {
			t.Fatal(err)
		}
		time.Sleep(time.Minute)
		c.Machines[0].Start()
		c.AwaitReady()
		time.Sleep(time.Minute)
		if kept := ask[node.Kept](t, c, 0, "GET /v1/history", "", http.StatusOK); kept.ExpiredMs != 0 || len(kept.Sectors[0].Gaps) != 1 {
			t.Errorf("the history is %+v", kept)
		}
		if said := ask[any](t, c, 0, fmt.Sprint("GET /v1/regions/r01/pictures/", shownMs, "?revision=0"), "", http.StatusNotFound); strings.Contains(fmt.Sprint(said), "never published") {
			t.Errorf("a picture that was shown gets %v", said)
		}
		ask[any](t, c, 0, fmt.Sprint("GET /v1/regions/r01/reports?to_ms=", firstMs+sector.StretchMs), "", http.StatusServiceUnavailable)
	})
}

func TestARestoreKeepsTheTokensAndTheLogbookWhicheverNodeIsLostAsTheClusterForms(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, bubble.Plan{Coast: bay})
		for first := range c.Machines {
			token := ask[credential.Issued](t, c, 0, "POST /v1/credentials", `{"role": "console"}`, http.StatusCreated).Token
			time.Sleep(20 * time.Second)
			restoreAll(t, c)
			second, third := (first+1)%3, (first+2)%3
			setLinks := func(link virtual.Link) { // so that the first hears of both before they hear of each other
				c.Network.SetLink(c.Machines[second], c.Machines[third], link)
				c.Network.SetLink(c.Machines[third], c.Machines[second], link)
			}
			setLinks(virtual.Link{Cut: true})
			time.AfterFunc(3*time.Second, func() { setLinks(virtual.Link{}) })
			each(c, (*virtual.Machine).Start, 0, 1, 2)
			for err := error(nil); err == nil; _, err = disk.Stat(filepath.Join(c.DataDir(second), node.FoundingPermitFile)) {
				time.Sleep(time.Millisecond)
			}
			c.Machines[first].ReplaceDisk(virtual.NewDisk())
			time.Sleep(10 * time.Second)
			c.Machines[first].Start()
			c.AwaitReady()
			time.Sleep(40 * time.Second)
			if status, said := c.Request(second, http.MethodGet, "/v1/regions", token, nil); status != http.StatusOK {
				t.Errorf("without n%d, a restored token gets %d %s", first+1, status, said)
			}
			if book := ask[logbook.Page](t, c, second, "GET /v1/logbook?kind=change", "", http.StatusOK); len(book.Entries) != first+1 {
				t.Fatalf("without n%d, the logbook has %d entries of %d", first+1, len(book.Entries), first+1)
			}
		}
	})
}

// justRestored returns as soon as the awaited node is ready, after a restore from a backup that was made some time after five zones.
func justRestored(t *testing.T, nodes, awaited int, after, delay time.Duration) *bubble.Cluster {
	c := bubble.Start(t, bubble.Plan{Coast: bay, Nodes: nodes})
	reportFor(t, c, 32)
	for zone := range 5 {
		ask[any](t, c, 0, fmt.Sprint("PUT /v1/zones/z", zone), `{"polygon": [[-1.4, 50.6], [-1.3, 50.6], [-1.3, 50.65]]}`, http.StatusOK)
	}
	time.Sleep(after)
	restoreAll(t, c)
	time.Sleep(12 * time.Second)
	delayLinks(c, delay)
	for _, m := range c.Machines {
		m.Start()
	}
	for began := time.Now(); launch.Ready(t.Context(), c.Nodes[awaited].URL) != nil; time.Sleep(5 * time.Millisecond) {
		if time.Since(began) > 30*time.Second {
			t.Fatal("it is not ready")
		}
	}
	return c
}

func TestARestoredNodeIsReadyOnlyWithTheLastZones(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		if got := ask[struct{ Zones []any }](t, justRestored(t, 3, 0, 3*time.Second, 100*time.Millisecond), 0, "GET /v1/zones", "", http.StatusOK); len(got.Zones) != 5 {
			t.Errorf("it has %d zones of 5", len(got.Zones))
		}
	})
}

func TestARestoredNodeWithoutAReplicaIsReadyOnlyWithTheLastZones(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		c := justRestored(t, 5, 4, 3*time.Second, 100*time.Millisecond)
		if got := ask[struct{ Zones []any }](t, c, 4, "GET /v1/zones", "", http.StatusOK); len(got.Zones) != 5 {
			t.Errorf("it has %d zones of 5", len(got.Zones))
		}
	})
}

func TestARestoredNodeIsReadyOnlyWithItsLogbook(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		if got := ask[logbook.Page](t, justRestored(t, 3, 0, 35*time.Second, 0), 0, "GET /v1/logbook?kind=change", "", http.StatusOK); len(got.Entries) == 0 {
			t.Error("its logbook is empty")
		}
	})
}

func TestARestoredNodeNeverAnswersWithoutTheLastActs(t *testing.T) {
	t.Parallel()
	checkFirstAnswersAfterRestore(t, 0)
}

func TestARestoredNodeThatWaitedLongForAnotherNeverAnswersWithoutTheLastActs(t *testing.T) {
	t.Parallel()
	checkFirstAnswersAfterRestore(t, 65*time.Second)
}

func TestNoNodeAnswersWithoutTheLastActsThoughOneIsRestoredLate(t *testing.T) {
	t.Parallel()
	for n := range 4 { // whichever leads the sector and the logbook
		t.Run(fmt.Sprint("n", n+1), func(t *testing.T) {
			t.Parallel()
			checkFirstAnswersAfterRestore(t, 0, n)
		})
	}
}

func TestNoNodeAnswersWithoutTheLastActsThoughTwoAreRestoredLateAndAnotherStartsLate(t *testing.T) {
	t.Parallel()
	checkFirstAnswersAfterRestore(t, 65*time.Second, 0, 1)
}

func checkFirstAnswersAfterRestore(t *testing.T, lastStartsAfter time.Duration, leftEmpty ...int) {
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, bubble.Plan{Coast: bay, Nodes: 4})
		reportFor(t, c, 32)
		sleepIntoStretch(1000)
		ask[any](t, c, 0, "PUT /v1/zones/newest", `{"polygon": [[-1.4, 50.6], [-1.3, 50.6], [-1.3, 50.65]]}`, http.StatusOK)
		ask[any](t, c, 0, "PUT /v1/sites/newest", `{"kind": "ais", "lat": 50.6, "lon": -1.3, "range_m": 30000}`, http.StatusOK)
		time.Sleep(3 * time.Second)
		backup := restoreAll(t, c)
		if leftEmpty != nil {
			restoreLate(t, c, backup, leftEmpty...)
		}
		time.Sleep(12 * time.Second)
		delayLinks(c, 50*time.Millisecond)
		var asking sync.WaitGroup
		for n, m := range c.Machines {
			if n == len(c.Machines)-1 {
				time.Sleep(lastStartsAfter)
			}
			m.Start()
			for _, path := range listsOfActs {
				asking.Go(func() {
					var status int
					var said []byte
					for began := time.Now(); status != http.StatusOK && time.Since(began) < lastStartsAfter+time.Minute; time.Sleep(200 * time.Millisecond) {
						status, said = c.Request(n, http.MethodGet, path, c.AdminToken, nil)
					}
					if !strings.Contains(string(said), `newest"`) {
						t.Errorf("%s at n%d gives %d %.200s", path, n+1, status, said)
					}
				})
			}
		}
		asking.Wait()
	})
}

func TestANodeFromWhichTheLogbookHasMovedDoesNotPassForOneThatHoldsIt(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, bubble.Plan{Coast: bay, Nodes: 4})
		backup := t.TempDir()
		passes := func(into string, n int) bool { // as backup and verify judge it
			if err := logbook.Join(filepath.Join(c.DataDir(n), logbook.CopyDir), filepath.Join(into, logbook.CopyDir)); err != nil {
				t.Fatal(err)
			}
			return logbook.CheckReaches(filepath.Join(into, logbook.CopyDir), time.Now().Add(-folder.MostBehind).UnixMilli()) == nil
		}
		time.Sleep(10 * time.Second)
		var from, to int
		for n := range c.Machines {
			if passes(t.TempDir(), n) {
				from = n
			} else {
				to = n
			}
		}
		if !passes(backup, from) {
			t.Fatal("a backup of a holder fails")
		}
		if err := endOf(t, direct(t, c, fmt.Sprintf("/v1/move?sector=%s&from=n%d&to=n%d", logbook.LogName, from+1, to+1))); err != nil {
			t.Fatal(err)
		}
		time.Sleep(5 * time.Second)
		if passes(t.TempDir(), from) || passes(backup, from) {
			t.Error("a backup of it passes, with a logbook that ends at the move")
		}
		if !passes(backup, to) || !passes(backup, from) {
			t.Error("a backup of the new holder too fails")
		}
		time.Sleep(folder.MostBehind + 10*time.Second)
		if passes(backup, from) {
			t.Error("a backup passes long after that of the new holder has stopped")
		}
		if !passes(backup, to) {
			t.Error("a quiet logbook fails")
		}
		if err := endOf(t, direct(t, c, fmt.Sprintf("/v1/move?sector=%s&from=n%d&to=n%d", logbook.LogName, to+1, from+1))); err != nil {
			t.Fatal(err)
		}
		if time.Sleep(5 * time.Second); !passes(t.TempDir(), from) {
			t.Error("a node to which the logbook has come back fails")
		}
	})
}
