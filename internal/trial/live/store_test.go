package live_test

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"sigs.k8s.io/yaml"

	"coastpic/api"
	"coastpic/internal/cluster/archive"
	"coastpic/internal/cluster/archive/archivetest"
	"coastpic/internal/cluster/archive/shelf"
	"coastpic/internal/cluster/bucket/buckettest"
	"coastpic/internal/cluster/node"
	"coastpic/internal/cluster/settings"
	"coastpic/internal/trial/rig"
)

// settingsFor returns a file for `up --settings` that keeps only the last minutes on the disks.
func settingsFor(t *testing.T, server *buckettest.Server) string {
	path := filepath.Join(t.TempDir(), "settings.yaml")
	must(0, os.WriteFile(path, must(yaml.Marshal(map[string]settings.Archive{"archive": {Config: server.Config, LocalDays: new(0.0)}})), 0o600))
	return path
}

func TestHistoryGoesToARealStoreAndComesBack(t *testing.T) {
	takesLong(t)
	t.Parallel()
	server := buckettest.Start(t)
	c := rig.Start(t, sound, 1, "--settings", settingsFor(t, server))
	dir := c.Nodes[0].DataDir
	c.Kill(0)
	removeData(t, c, 0)
	const stretches = 60
	own := filepath.Join(archive.In(dir), "s1")
	fromMs := must(archivetest.Write(own, stretches, time.Now().UnixMilli()))
	must(0, node.PermitFounding(dir))
	c.Restart(0)

	awaitSaid := func(text string, arguments ...string) {
		t.Helper()
		rig.Await(t, fmt.Sprintf("%s to say %q", arguments[0], text), func() error {
			command := exec.Command(rig.Program, arguments...)
			if said, err := command.CombinedOutput(); !strings.Contains(string(said), text) || err != nil && arguments[0] != "status" {
				return errors.Join(err, errors.New(string(said)))
			}
			return nil
		})
	}
	path := fmt.Sprintf("/v1/trail?mmsi=%d&from_ms=%d", archivetest.VisitorMMSI, fromMs)
	awaitVisit := func() {
		t.Helper()
		rig.Await(t, "the visit to come from the store", func() error {
			_, onDisk := os.Stat(shelf.At(own).Path(fromMs+stretches/2*15_000, shelf.TracksFile))
			status, said := c.Request(0, http.MethodGet, path, c.AdminToken, nil)
			if onDisk == nil || status != http.StatusOK || len(decode[struct{ Points []api.TrailPoint }](t, said).Points) != 1 {
				return fmt.Errorf("it is on the disk: %t; the trail gives %d %s", onDisk == nil, status, said)
			}
			return nil
		})
	}
	awaitVisit()

	server.Stop()
	awaitStatus(t, c, 0, http.MethodGet, path, c.AdminToken, nil, http.StatusServiceUnavailable)
	c.Kill(0)
	c.Restart(0)
	c.AwaitReady(0)
	awaitSaid("CANNOT USE THE STORE", "status", "--cluster", c.Dir)
	rig.Await(t, "a verdict", func() error { return acceptsScanAged(c, 0, 0) })
	server.Restart()
	awaitVisit()
}

// moveToStore does to some stopped nodes' stretches what days of uploads would, in the files of a stopped server.
func moveToStore(c *rig.Cluster, server *buckettest.Server, beforeMs int64) {
	root := filepath.Join(server.Dir, "coast")
	folder := must(os.ReadDir(root))[0].Name()
	shelves := make([]*shelf.Shelf, len(c.Nodes))
	for k, n := range c.Nodes {
		shelves[k] = shelf.At(filepath.Join(archive.In(n.DataDir), "s1"))
	}
	for _, startMs := range must(shelves[0].ListFrom(0)) {
		if startMs >= beforeMs {
			return
		}
		local := must(shelves[0].WholeSeal(startMs))
		next := *local.Seal
		next.StoredIn = folder
		stored := must(local.Then(next))
		for file := range local.Files() {
			object := filepath.Join(root, stored.Object(file))
			must(0, errors.Join(os.MkdirAll(filepath.Dir(object), 0o750), os.Rename(shelves[0].Path(startMs, file), object)))
		}
		seal := filepath.Join(root, shelf.ObjectName(folder, "s1", startMs, shelf.SealFile, stored.Entry().ID().String()))
		must(0, os.WriteFile(seal, stored.File, 0o600))
		for _, s := range shelves {
			must(0, errors.Join(os.Remove(s.Path(startMs, shelf.SealFile)), os.Link(seal, s.Path(startMs, shelf.SealFile))))
			for file := range stored.Contents() {
				_ = os.Remove(s.Path(startMs, file)) // some have gone
			}
		}
	}
}
