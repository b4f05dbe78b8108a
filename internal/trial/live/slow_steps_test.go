package live_test

import (
	"bytes"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"coastpic/internal/trial/rig"
)

// startWithSlowSteps runs testdata/slow_steps.go on some nodes, and sets it off for 12 s. It returns the seconds from then to 20 s later.
func startWithSlowSteps(t *testing.T, nodes ...int) (c *rig.Cluster, secondsMs []int64) {
	program := rig.BuildWith(t, map[string][]byte{must(filepath.Abs("../../sector/slow_steps.go")): must(os.ReadFile("testdata/slow_steps.go"))})
	c = rig.Start(t, sitesInARow(1, 0), 3)
	upgrade(c, program, syscall.SIGTERM, nodes...)
	c.AwaitReady(0, 1, 2)
	site := c.Client(c.SiteTokens["a"])
	for second := range 20 {
		time.Sleep(time.Second)
		scan := mooredAlongTheRow("a", time.Now().UnixMilli(), 0.2)
		if second < 12 {
			scan.Tracks[0].Label = "slow"
		}
		post(t, site, scan)
		secondsMs = append(secondsMs, scan.TimeMs/1000*1000)
	}
	return c, secondsMs
}

// firstRevisionAt asks until the node does not say that it is busy.
func firstRevisionAt(t *testing.T, c *rig.Cluster, node int, secondMs int64) (status int, answer []byte) {
	rig.Await(t, "an answer about a revision 0", func() error {
		status, answer = c.Request(node, http.MethodGet, fmt.Sprintf("/v1/regions/r01/pictures/%d?revision=0", secondMs), c.ConsoleToken, nil)
		if status == 0 || status >= http.StatusInternalServerError {
			return fmt.Errorf("status %d: %s", status, answer)
		}
		return nil
	})
	return status, answer
}

func TestEveryNodeHasEverySecondsRevision0ThoughAllAreTooSlow(t *testing.T) {
	takesLong(t)
	t.Parallel()
	c, secondsMs := startWithSlowSteps(t, 0, 1, 2)
	final(t, c, 0, "r01", slices.Max(secondsMs))
	for _, secondMs := range secondsMs {
		digest := final(t, c, 0, "r01", secondMs).Digest
		_, answer := firstRevisionAt(t, c, 0, secondMs)
		for node := range 3 {
			if status, said := firstRevisionAt(t, c, node, secondMs); status != http.StatusOK || !bytes.Equal(said, answer) {
				t.Errorf("of revision 0 of %d, n1 says %.100s and %s says %d %.100s", secondMs, answer, c.Nodes[node].Name, status, said)
			}
			if final(t, c, node, "r01", secondMs).Digest != digest {
				t.Errorf("the finals of %d differ", secondMs)
			}
		}
	}
	if status, answer := firstRevisionAt(t, c, 0, thisSecondMs()+3_600_000); bytes.Contains(answer, []byte("never published")) {
		t.Errorf("a second that is yet to come gets %d %s", status, answer)
	}
}

func TestOneSlowReplicaCostsNoSecondItsRevision0(t *testing.T) {
	takesLong(t)
	t.Parallel()
	c, secondsMs := startWithSlowSteps(t, 0)
	for _, secondMs := range secondsMs {
		final(t, c, 1, "r01", secondMs)
		if status, answer := firstRevisionAt(t, c, 1, secondMs); status != http.StatusOK {
			t.Errorf("revision 0 of %d: %d %s", secondMs, status, answer)
		}
	}
}
