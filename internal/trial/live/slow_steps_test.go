package live_test

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"coastpic/internal/coast"
	"coastpic/internal/trial/rig"
)

func withSlowSteps(t *testing.T) (program string) {
	return rig.BuildWith(t, map[string][]byte{must(filepath.Abs("../../sector/slow_steps.go")): must(os.ReadFile("testdata/slow_steps.go"))})
}

// startWithSlowSteps runs testdata/slow_steps.go on some nodes, and sets it off for 12 s. It returns the seconds from then to 20 s later.
func startWithSlowSteps(t *testing.T, nodes ...int) (c *rig.Cluster, secondsMs []int64) {
	program := withSlowSteps(t)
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

// Every replica is too slow. A reader must be able to tell a picture that a stall has passed over from one that is yet to come, or has expired.
func TestEveryNodeGivesTheSameAnswersOfTheSecondsInWhichAllWereSlow(t *testing.T) {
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

func TestANewHalfGivesVerdictsThoughTheWholeFellBehindAfterAgreeing(t *testing.T) {
	needsFullLoad(t)
	program, c, all := withSlowSteps(t), rig.Start(t, sitesInARow(2, 0), 6), []int{0, 1, 2, 3, 4, 5}
	upgrade(c, program, syscall.SIGTERM, all...)
	c.AwaitReady(all...)
	made := decode[coast.Division](t, administer(t, c, http.MethodPost, "/v1/sectors/s1/divide", ""))
	for site := c.Client(c.SiteTokens["a"]); time.Now().UnixMilli() < made.AtMs; time.Sleep(500 * time.Millisecond) {
		scan := mooredAlongTheRow("a", time.Now().UnixMilli(), 0.2)
		scan.Tracks[0].Label = "slow"
		post(t, site, scan)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	if _, err := c.Client(c.SiteTokens["b"]).Post(ctx, mooredAlongTheRow("b", time.Now().UnixMilli(), 0.6)); err != nil {
		t.Errorf("a site of the new half has no verdict after 5 s: %v", err)
	}
}
