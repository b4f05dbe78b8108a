package live_test

import (
	"fmt"
	"net/http"
	"syscall"
	"testing"
	"time"

	"coastpic/api"
	"coastpic/internal/trial/rig"
)

func TestAcknowledgedReportsSurviveKills(t *testing.T) {
	t.Parallel()
	c := rig.Start(t, sound, 3, "--gateway-nodes", "1")
	traffic := startTraffic(t, c)
	for victim := range 3 {
		traffic.awaitMore(t, 4)
		c.Kill(victim)
		traffic.awaitMore(t, 4)
		checkKept(t, c, 3, traffic.scans()) // through the node without logs
		c.Restart(victim)
		c.AwaitReady(victim)
	}
	c.Kill(0, 1, 2, 3)
	before := traffic.scans()
	c.Restart(0, 1, 2, 3)
	c.AwaitReady(0, 1, 2, 3)
	traffic.awaitMore(t, 4)
	traffic.stop()
	for node := range c.Nodes {
		checkKept(t, c, node, traffic.scans())
	}
	last := before[len(before)-1]
	if counts := post(t, c.Client(c.SiteTokens[last.Site]), last); counts.Duplicate != vessels {
		t.Errorf("a scan from before the restart, sent again, got %+v", counts)
	}
}

func TestWithoutAMajorityNothingIsAcknowledgedOrShownAsCurrent(t *testing.T) {
	t.Parallel()
	c := rig.Start(t, sound, 3)
	c.Signal(syscall.SIGSTOP, 1, 2)
	scan := scanAt("west", time.Now().UnixMilli())
	status, body := c.Request(0, http.MethodPost, "/v1/scans", c.SiteTokens["west"], scan.AppendJSON(nil))
	if ack := decode[api.Acknowledgement](t, body); status != http.StatusServiceUnavailable || ack.Counts.Retry != vessels || len(ack.Refused) != vessels {
		t.Errorf("a lone node answered %d %s", status, body)
	}
	for _, path := range []string{"/readyz", "/v1/regions/r01/pictures/latest", "/v1/regions/r01/reports?from_ms=0&to_ms=9000000000000"} {
		rig.Await(t, "the lone node to refuse "+path, func() error {
			if status, _ := c.Request(0, http.MethodGet, path, c.ConsoleToken, nil); status != http.StatusServiceUnavailable {
				return fmt.Errorf("status %d", status)
			}
			return nil
		})
	}
	c.Signal(syscall.SIGCONT, 1, 2)
	c.AwaitReady(0, 1, 2)
	traffic := startTraffic(t, c)
	traffic.awaitMore(t, 2)
	traffic.stop()
	checkKept(t, c, 0, traffic.scans())
}
