package live_test

import (
	"bytes"
	"errors"
	"fmt"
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

// Every replica is too slow, so the log may hurry. A reader must be able to tell a picture that was shed from one that is yet to come, or has expired.
func TestEveryNodeSaysThatARevision0WhichWasShedWasNeverPublished(t *testing.T) {
	takesLong(t)
	t.Parallel()
	c, secondsMs := startWithSlowSteps(t, 0, 1, 2)
	saysNever := func(status int, answer []byte) bool {
		return (status == http.StatusNotFound || status == http.StatusGone) && bytes.Contains(answer, []byte("never published"))
	}
	final(t, c, 0, "r01", slices.Max(secondsMs))
	unclear := map[string]int{}
	for _, secondMs := range secondsMs {
		digest := final(t, c, 0, "r01", secondMs).Digest
		status, answer := firstRevisionAt(t, c, 0, secondMs)
		if status != http.StatusOK && !saysNever(status, answer) {
			unclear[fmt.Sprintf("%d %s", status, bytes.TrimSpace(answer))]++
		}
		for _, node := range []int{1, 2} {
			if other, said := firstRevisionAt(t, c, node, secondMs); other != status || !bytes.Equal(said, answer) {
				t.Errorf("of revision 0 of %d, n1 says %d %.100s and %s says %d %.100s", secondMs, status, answer, c.Nodes[node].Name, other, said)
			}
			if final(t, c, node, "r01", secondMs).Digest != digest {
				t.Errorf("the finals of %d differ", secondMs)
			}
		}
	}
	status, answer := firstRevisionAt(t, c, 0, thisSecondMs()+3_600_000)
	if saysNever(status, answer) {
		t.Errorf("a second that is yet to come gets %d %s", status, answer)
	}
	for said, count := range unclear {
		t.Errorf("%d seconds have no revision 0, and the answer is %s. A second that is yet to come gets %d %s", count, said, status, answer)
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
