package live_test

import (
	"bytes"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"coastpic/api"
	"coastpic/internal/cluster/node"
	"coastpic/internal/trial/rig"
)

// sourcedBy counts the tracks of a final that have a site among their sources, and all its tracks.
func sourcedBy(t *testing.T, c *rig.Cluster, site string, timeMs int64) (sourced, all int) {
	t.Helper()
	for _, region := range regions {
		for _, track := range final(t, c, 0, region, timeMs).Tracks {
			if all++; slices.ContainsFunc(track.Sources, func(s api.Source) bool { return s.Site == site }) {
				sourced++
			}
		}
	}
	return sourced, all
}

func awaitState(t *testing.T, c *rig.Cluster, at int, site, state string) {
	t.Helper()
	rig.Await(t, site+" to be "+state, func() error {
		sites := decode[node.Sites](t, c.Get(at, "/v1/sites")).Sites
		if !slices.ContainsFunc(sites, func(s node.Site) bool { return s.ID == site && s.State == state }) {
			return fmt.Errorf("the sites are %+v", sites)
		}
		return nil
	})
}

func TestASiteIsQuarantinedReleasedLimitedAndRemoved(t *testing.T) {
	t.Parallel()
	c := rig.Start(t, sound, 3)
	tr := startTraffic(t, c)
	tr.awaitMore(t, 16)
	if status, _ := c.Request(0, http.MethodPost, "/v1/sites/west/quarantine", c.OperatorToken, nil); status != http.StatusForbidden {
		t.Errorf("an operator who quarantines a site gets %d", status)
	}
	_, text := c.Request(0, http.MethodPost, "/v1/sites/west/quarantine", c.AdminToken, nil)
	quarantine := decode[api.Act](t, text)
	if waitMs := quarantine.EffectMs - time.Now().UnixMilli(); quarantine.EffectMs == 0 || waitMs > 1000 {
		t.Fatalf("it takes effect in %d ms: %s", waitMs, text)
	}
	saved := tr.scans()[slices.IndexFunc(tr.scans(), func(s *api.Scan) bool { return s.Site == "west" })]
	checkRefused := func() {
		for at := range c.Nodes {
			west := c.Client(c.SiteTokens["west"], at)
			if counts := post(t, west, scanAt("west", time.Now().UnixMilli())); counts.Invalid != vessels {
				t.Errorf("a new scan through node %d gets %+v", at, counts)
			}
			if counts := post(t, west, saved); counts.Duplicate != vessels {
				t.Errorf("a repeat through node %d gets %+v", at, counts)
			}
			awaitState(t, c, at, "west", "quarantined")
		}
	}
	checkRefused()
	c.Kill(0, 1, 2)
	c.Restart(0, 1, 2)
	c.AwaitReady(0, 1, 2)
	checkRefused()

	time.Sleep(time.Until(time.UnixMilli(quarantine.EffectMs + 1000))) // a release in the same second would leave it no time in force
	coastpic(t, "release", "--cluster", c.Dir, "west")
	coastpic(t, "limits", "--cluster", c.Dir, "east", "--reports", "5")
	releasedMs := thisSecondMs() + 3000
	for timeMs, want := range map[int64]int{quarantine.EffectMs - 1000: vessels, quarantine.EffectMs: 0, releasedMs: vessels} {
		if sourced, all := sourcedBy(t, c, "west", timeMs); sourced != want || all != vessels {
			t.Errorf("%d ms after the quarantine, the site is a source of %d tracks of %d", timeMs-quarantine.EffectMs, sourced, all)
		}
	}
	post(t, c.Client(c.SiteTokens["east"], 1), scanAt("east", time.Now().UnixMilli()))
	if !bytes.Contains(c.Get(1, "/metrics"), []byte(`coastpic_reports_over_limit_total{limit="reports",site="east"}`)) {
		t.Error("no report is counted as over its limit")
	}

	coastpic(t, "remove-site", "--cluster", c.Dir, "east")
	ack, err := c.Client(c.SiteTokens["east"], 0).Post(t.Context(), scanAt("east", time.Now().UnixMilli()))
	if err != nil || ack.Counts.Invalid != vessels || !strings.Contains(ack.Refused[0].Reason, "removed") {
		t.Errorf("a removed site gets %+v, %v", ack, err)
	}
	if listed := c.Get(0, "/v1/coast"); bytes.Contains(listed, []byte(`"id":"east"`)) {
		t.Errorf("the coast is still %s", listed)
	}
}
