package live_test

import (
	"bytes"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"coastpic/api"
	"coastpic/internal/trial/rig"
)

// startWithAGlitch runs testdata/one_glitch.go on the first node, and sends one scan with a label that sets it off.
func startWithAGlitch(t *testing.T, label string, mmsi uint32) (c *rig.Cluster, secondMs int64) {
	program := rig.BuildWith(t, map[string][]byte{must(filepath.Abs("../../sector/one_glitch.go")): must(os.ReadFile("testdata/one_glitch.go"))})
	c = rig.Start(t, sitesInARow(1, 0), 3)
	upgrade(c, program, syscall.SIGTERM, 0)
	c.AwaitReady(0, 1, 2)
	scan := mooredAlongTheRow("a", time.Now().UnixMilli(), 0.2)
	scan.Tracks[0].Label, scan.Tracks[0].MMSI = label, mmsi
	post(t, c.Client(c.SiteTokens["a"]), scan)
	return c, scan.TimeMs/1000*1000 + 2000
}

func TestAReplicaThatWasOutvotedNoLongerServesItsWrongFinal(t *testing.T) {
	takesLong(t)
	t.Parallel()
	c, secondMs := startWithAGlitch(t, "final", 235_000_001)
	want := final(t, c, 1, "r01", secondMs-1000)
	rig.Await(t, "the odd replica to stand down", func() error {
		if !bytes.Contains(readFile(t, c.Dir, "n1", "node.log"), []byte("stood_down")) {
			return errors.New("it has not")
		}
		return nil
	})
	c.AwaitReady(0)
	if got := final(t, c, 0, "r01", secondMs-1000); got.Digest != want.Digest {
		t.Errorf("n1 has stood down and recovered, and its version %d still has %d tracks, where n2's has %d", got.Version, len(got.Tracks), len(want.Tracks))
	}
}

func TestAReplicaWithOtherAlertsThanTheMajorityDoesNotGoOnServingThem(t *testing.T) {
	takesLong(t)
	t.Parallel()
	c, secondMs := startWithAGlitch(t, "live", 970_000_001) // a search and rescue transponder
	final(t, c, 1, "r01", secondMs+15_000)
	alertsAt := func(node int) (status int, kinds []api.AlertKind) {
		status, answer := c.Request(node, http.MethodGet, "/v1/alerts", c.ConsoleToken, nil)
		if status == http.StatusOK {
			for _, alert := range decode[struct{ Alerts []api.Alert }](t, answer).Alerts {
				kinds = append(kinds, alert.Kind)
			}
		}
		return status, kinds
	}
	_, want := alertsAt(1)
	if status, got := alertsAt(0); status == http.StatusOK && !slices.Equal(got, want) {
		t.Errorf("after 25 s, n1 lists the alerts %v and n2 %v", got, want)
	}
}
