package live_test

import (
	"net/http"
	"os/exec"
	"testing"
	"time"

	"coastpic/api"
	"coastpic/internal/trial/rig"
)

// docs/history.md restores "every node that holds logs", and gateway nodes hold none.
func TestADividedCoastIsRestoredInAClusterWithGatewayNodes(t *testing.T) {
	takesLong(t)
	t.Parallel()
	c := rig.Start(t, sound, 3, "--gateway-nodes", "3")
	all := []int{0, 1, 2, 3, 4, 5}
	traffic := startTraffic(t, c)
	coastpic(t, "divide", "--cluster", c.Dir, "s1")
	oldestFile(t, c, 0, "s2", ".seal")
	traffic.awaitMore(t, 4*32)
	traffic.stop()
	backup := t.TempDir()
	coastpic(t, "backup", "--dir", c.Nodes[0].DataDir, "--to", backup)

	// It is a race, so the restore is tried several times.
	for try := 1; try <= 12; try++ {
		c.Kill(all...)
		for node := range 3 {
			removeData(t, c, node)
			coastpic(t, "restore", "--from", backup, "--dir", c.Nodes[node].DataDir)
		}
		c.Restart(all...)
		var status int
		var said []byte
		for began := time.Now(); status != http.StatusOK && time.Since(began) < 30*time.Second; time.Sleep(200 * time.Millisecond) {
			status, said = c.Request(0, http.MethodGet, "/readyz", "", nil)
		}
		if status != http.StatusOK {
			t.Fatalf("30 s after restore number %d, n1 says: %s", try, said)
		}
		fresh := scanAt("east", time.Now().UnixMilli())
		post(t, c.Client(c.SiteTokens["east"]), fresh)
		checkKept(t, c, 0, []*api.Scan{fresh})
	}
}

// Every disk is lost, and the service manager starts the node again on an empty one. So a new history begins, and the backup
// that runs every minute meets it before anybody has stopped either. That backup may fail, but must not spoil what is there.
func TestABackupIsNotSpoiledByANodeThatBeganAnew(t *testing.T) {
	takesLong(t)
	t.Parallel()
	c := rig.Start(t, sound, 1)
	traffic := startTraffic(t, c)
	traffic.awaitMore(t, 4*35)
	traffic.stop()
	awaitSealedStretch(t, c, 0)
	backup := t.TempDir()
	coastpic(t, "backup", "--dir", c.Nodes[0].DataDir, "--to", backup)

	c.Kill(0)
	removeData(t, c, 0)
	c.Restart(0)
	for began := time.Now(); len(sealsOnDisk(c, 0)) == 0 && time.Since(began) < 40*time.Second; { // it may also refuse to begin
		time.Sleep(200 * time.Millisecond)
	}
	said, err := exec.Command(rig.Program, "backup", "--dir", c.Nodes[0].DataDir, "--to", backup).CombinedOutput()
	t.Logf("the second backup says: %s%v", said, err)

	c.Kill(0)
	removeData(t, c, 0)
	coastpic(t, "restore", "--from", backup, "--dir", c.Nodes[0].DataDir)
	c.Restart(0)
	c.AwaitReady(0)
	if lacking, of, err := missingFromExports(t, c, 0, 0, traffic.scans()); err != nil {
		t.Errorf("after the restore, the export fails: %v", err)
	} else if lacking > 0 {
		t.Errorf("after the restore, the export answers 200, and lacks %d of the %d reports that were backed up", lacking, of)
	}
}
