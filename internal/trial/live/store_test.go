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
	"coastpic/internal/cluster/logbook"
	"coastpic/internal/cluster/node"
	"coastpic/internal/trial/rig"
)

// settingsFor returns a file for `up --settings` that keeps only the last minutes on the disks.
func settingsFor(t *testing.T, server *buckettest.Server) string {
	path := filepath.Join(t.TempDir(), "settings.yaml")
	must(0, os.WriteFile(path, must(yaml.Marshal(map[string]node.Archive{"archive": {Config: server.Config, LocalDays: new(0.0)}})), 0o600))
	return path
}

func TestHistoryAndBackupsGoToARealStoreAndComeBack(t *testing.T) {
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
			command.Env = server.Environment()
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
			if status, said := c.Request(0, http.MethodGet, path, c.AdminToken, nil); onDisk == nil || status != http.StatusOK || len(decode[struct{ Points []api.TrailPoint }](t, said).Points) != 1 {
				return fmt.Errorf("it is on the disk: %t; the trail gives %d %s", onDisk == nil, status, said)
			}
			return nil
		})
	}
	awaitVisit()

	server.Stop()
	awaitSaid("CANNOT USE THE STORE", "status", "--cluster", c.Dir)
	awaitStatus(t, c, 0, http.MethodGet, path, c.AdminToken, nil, http.StatusServiceUnavailable)
	c.Kill(0)
	c.Restart(0)
	c.AwaitReady(0)
	server.Restart()
	awaitVisit()

	awaitStatus(t, c, 0, http.MethodGet, "/v1/logbook", c.ConsoleToken, nil, http.StatusForbidden)
	rig.Await(t, "the backup to hold the refusal", func() error {
		awaitSaid("the copy reaches", "backup", "--dir", dir, "--to", "s3://history/backup")
		return exec.Command("grep", "-rq", "refusal", filepath.Join(server.Dir, "backup", logbook.CopyDir)).Run()
	})
	c.Kill(0)
	removeData(t, c, 0)
	awaitSaid("the copy reaches", "restore", "--from", "s3://history/backup", "--dir", dir)
	c.Restart(0)
	awaitVisit()
	awaitSaid(`"status":403`, "logbook", "--json", "--cluster", c.Dir)
}
