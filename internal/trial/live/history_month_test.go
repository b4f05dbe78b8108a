package live_test

import (
	"flag"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"coastpic/api"
	"coastpic/internal/cluster/archive/archivetest"
	"coastpic/internal/cluster/bucket/buckettest"
	"coastpic/internal/cluster/disk"
	"coastpic/internal/cluster/node"
	"coastpic/internal/trial/rig"
)

var historyDays = flag.Int64("history-days", 0, "time a cluster that has so many days of small files; 30 take about 3 GB")

var historyInStore = flag.Bool("history-in-store", false, "and keep all but the last minutes of those in an S3 store")

// unsynced spares the writing of half a million files their syncs.
type (
	unsynced     struct{ disk.FileSystem }
	unsyncedFile struct{ disk.File }
)

func (u unsynced) OpenFile(path string, flags int, mode fs.FileMode) (disk.File, error) {
	file, err := u.FileSystem.OpenFile(path, flags, mode)
	return unsyncedFile{file}, err
}

func (unsyncedFile) Sync() error { return nil }

// It checks the answers, and only logs the times.
func TestTimesWithALongHistory(t *testing.T) {
	if *historyDays == 0 {
		t.Skip("give -history-days")
	}
	var server *buckettest.Server
	var settings []string
	if *historyInStore {
		server = buckettest.Start(t)
		settings = []string{"--settings", settingsFor(t, server)}
	}
	c := rig.Start(t, sound, 3, settings...)
	c.Kill(0, 1, 2)
	for n := range c.Nodes {
		removeData(t, c, n)
	}
	history := filepath.Join(t.TempDir(), "history")
	unmount := disk.Mount(history, unsynced{disk.At(history)})
	fromMs := must(archivetest.Write(filepath.Join(history, "s1"), *historyDays*5760-240, time.Now().UnixMilli()))
	unmount()
	for _, n := range c.Nodes {
		must(0, node.PermitFounding(n.DataDir))
		must(0, exec.Command("cp", "-al", history, n.DataDir).Run())
	}
	must(0, os.RemoveAll(history))
	timed := func(what string, do func()) {
		began := time.Now()
		do()
		t.Logf("%6.2f s  %s", time.Since(began).Seconds(), what)
	}
	trailOf := func(mmsi, least int) error {
		status, said := c.Request(0, http.MethodGet, fmt.Sprintf("/v1/trail?mmsi=%d&from_ms=%d&to_ms=%d", mmsi, fromMs, time.Now().UnixMilli()), c.AdminToken, nil)
		if status != http.StatusOK {
			return fmt.Errorf("%d %s", status, said)
		}
		trail := decode[struct {
			Points         []api.TrailPoint
			CompleteFromMs int64 `json:"complete_from_ms"`
		}](t, said)
		if len(trail.Points) < least || trail.CompleteFromMs != 0 {
			return fmt.Errorf("it has %d points, and is complete from %d", len(trail.Points), trail.CompleteFromMs)
		}
		return nil
	}

	c.Restart(0, 1, 2)
	timed("a cluster without a catalogue accepts reports", func() { rig.Await(t, "a verdict", func() error { return acceptsScanAged(c, 0, 0) }) })
	timed("and is then ready", func() { c.AwaitReady(0, 1, 2) })
	if *historyInStore {
		rig.Await(t, "an upload", func() error { _, err := os.Stat(filepath.Join(server.Dir, "coast")); return err })
	}
	timed("and has then indexed its vessels", func() {
		for began := time.Now(); trailOf(archivetest.VisitorMMSI, 1) != nil && time.Since(began) < 10*time.Minute; {
			time.Sleep(5 * time.Second)
		}
	})
	time.Sleep(10 * time.Second) // for the last hours' indexes
	if *historyInStore {
		c.Kill(0, 1, 2)
		server.Stop()
		moveToStore(c, server, time.Now().Add(-20*time.Minute).UnixMilli())
		server.Restart()
		c.Restart(0, 1, 2)
		c.AwaitReady(0, 1, 2)
	}
	for range 3 {
		timed("a trail of a brief visit", func() { must(0, trailOf(archivetest.VisitorMMSI, 1)) })
		timed("a trail of a vessel that is always there", func() { must(0, trailOf(archivetest.ResidentMMSI, 24)) })
		c.Kill(1)
		timed("a node starts", func() { c.Restart(1); c.AwaitReady(1) })
	}
	timed("an export of the last minutes", func() {
		must(c.Client(c.ConsoleToken, 0).Reports(t.Context(), regions[0], time.Now().UnixMilli()-600_000, time.Now().UnixMilli()))
	})
	c.Kill(2)
	removeData(t, c, 2)
	timed("an emptied node is ready", func() { c.Restart(2); c.AwaitReady(2) })
	addNode(t, c, "n4")
	timed("the sector moves", func() { coastpic(t, "move", "--cluster", c.Dir, "s1", "n3", "n4") })
	t.Log(coastpic(t, "status", "--cluster", c.Dir))
}
