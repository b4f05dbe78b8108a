package bubble_test

import (
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"coastpic/internal/cluster/admin"
	"coastpic/internal/cluster/disk"
	"coastpic/internal/cluster/mirror"
	"coastpic/internal/cluster/node"
	"coastpic/internal/cluster/settings"
	"coastpic/internal/coast"
	"coastpic/internal/directory"
	"coastpic/internal/trial/bubble"
	"coastpic/internal/trial/rig"
	"coastpic/internal/trial/virtual"
)

func direct(t *testing.T, c *bubble.Cluster, path string) <-chan error {
	client, err := admin.NewClient([]string{c.Nodes[0].URL}, c.AdminToken, "")
	if err != nil {
		t.Fatal(err)
	}
	ended := make(chan error, 1)
	go func() { ended <- client.Direct(t.Context(), path, io.Discard) }()
	return ended
}

func endOf(t *testing.T, command <-chan error) error {
	t.Helper()
	select {
	case err := <-command:
		return err
	case <-time.After(time.Minute):
		t.Fatal("the command has not ended")
		return nil
	}
}

func TestADivisionThatFailsAsAMachineDiesBlocksNeitherItsDrainNorTheNext(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, bubble.Plan{Coast: sound, Nodes: 5})
		time.Sleep(3 * time.Second)
		c.Machines[2].Kill() // it holds the sector, and so is chosen
		ask[any](t, c, 0, "POST /v1/sectors/s1/divide", "", http.StatusServiceUnavailable)
		if err := endOf(t, direct(t, c, "/v1/nodes/n3/drain")); err != nil {
			t.Fatal(err)
		}
		made := ask[coast.Division](t, c, 0, "POST /v1/sectors/s1/divide", "", http.StatusOK)
		time.Sleep(time.Until(time.UnixMilli(made.AtMs + 5000)))
		c.AwaitReady(0, 1, 3, 4)
		if status := ask[node.Status](t, c, 0, "GET /v1/status", "", http.StatusOK); len(status.Sectors) != 2 || status.Warnings != nil {
			t.Errorf("there are %d sectors, and the warnings %q", len(status.Sectors), status.Warnings)
		}
	})
}

func TestAMoveSaysSoWhenItsDirectingNodeFreezes(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, bubble.Plan{Coast: bay, Nodes: 4})
		command := direct(t, c, "/v1/move?sector=s1&from=n2&to=n4")
		time.Sleep(500 * time.Millisecond)
		c.Machines[0].Pause()
		defer c.Machines[0].Resume()
		if err := endOf(t, command); !strings.Contains(fmt.Sprint(err), "run the command again") {
			t.Errorf("it ends with %v", err)
		}
	})
}

func TestAGatewayOutlastsTheLossOfACentreWithHalfOfTheVoters(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, bubble.Plan{
			Coast: sound, Nodes: 5, Centres: strings.Fields("north south west north south"), Configure: func(c *settings.Node) { c.Nodes[4].Log = "" },
		})
		if said := ask[node.Status](t, c, 1, "GET /v1/status", "", http.StatusOK).Warnings; len(said) > 0 {
			t.Errorf("status says %q", said)
		}
		each(c, (*virtual.Machine).CutPower, 0, 3)
		for _, restarted := range [][]int{nil, {1}, {2}, {4}, {1, 2, 4}} {
			each(c, (*virtual.Machine).Kill, restarted...)
			each(c, (*virtual.Machine).Start, restarted...)
			time.Sleep(10 * time.Second)
			status, said := c.Request(4, http.MethodPost, "/v1/scans", c.SiteTokens["west"], scanOf("west", -0.5).AppendJSON(nil))
			if status != http.StatusOK {
				t.Errorf("after the restart of %v, a scan gets %d %s", restarted, status, said)
			}
			ask[any](t, c, 4, "GET /v1/regions/r01/pictures/latest", "", http.StatusOK)
		}
	})
}

func TestASiteWhoseSavedChangeAwaitsItsSectorIsNotSettled(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, bubble.Plan{Coast: sound, Nodes: 5})
		each(c, (*virtual.Machine).Kill, 0, 1)
		time.Sleep(3 * time.Second)
		ask[any](t, c, 4, "PUT /v1/sites/west", `{"kind": "ais", "lat": 50.6, "lon": -0.5, "range_m": 20000}`, http.StatusServiceUnavailable)
		if sites := ask[coast.Coast](t, c, 4, "GET /v1/coast?sites=settled", "", http.StatusOK).Sites; !slices.Equal(sites, sound.Sites[1:]) {
			t.Errorf("apply-sites would skip %+v", sites)
		}
	})
}

func TestANewSiteIsNotSettledUntilItHasHadAToken(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		const site = `{"kind": "ais", "lat": 50.6, "lon": -0.5, "range_m": 20000}`
		c := bubble.Start(t, bubble.Plan{Coast: sound, Nodes: 5})
		each(c, (*virtual.Machine).Kill, 0, 1)
		time.Sleep(3 * time.Second)
		ask[any](t, c, 4, "PUT /v1/sites/newest", site, http.StatusServiceUnavailable)
		each(c, (*virtual.Machine).Start, 0, 1)
		c.AwaitReady()
		rig.Await(t, "the site to be in force", func() error {
			if status, said := c.Request(4, http.MethodGet, "/v1/coast", c.AdminToken, nil); !strings.Contains(string(said), `"newest"`) {
				return fmt.Errorf("%d %s", status, said)
			}
			return nil
		})
		settled := func() []coast.Site {
			return ask[coast.Coast](t, c, 4, "GET /v1/coast?sites=settled", "", http.StatusOK).Sites
		}
		if sites := settled(); len(sites) != len(sound.Sites) {
			t.Errorf("apply-sites would skip %+v", sites)
		}
		if ask[node.PutSite](t, c, 4, "PUT /v1/sites/newest", site, http.StatusOK).Token == "" {
			t.Error("it gets no token")
		}
		if sites := settled(); len(sites) != len(sound.Sites)+1 {
			t.Errorf("apply-sites would skip only %+v", sites)
		}
	})
}

func TestARefusedPutOfASiteDoesNotChooseItsSector(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		halved := sound
		halved.SitesPerSector = 1
		c := bubble.Start(t, bubble.Plan{Coast: halved})
		at := func(lon float64) string {
			return fmt.Sprintf(`{"kind": "ais", "lat": 50.6, "lon": %g, "range_m": 20000}`, lon)
		}
		for i, want := range []int{http.StatusOK, http.StatusConflict} {
			request, _ := http.NewRequestWithContext(t.Context(), http.MethodPut, fmt.Sprint(c.Nodes[0].URL, "/v1/sites/new-", i), strings.NewReader(at(-0.5)))
			request.Header = http.Header{"Authorization": {"Bearer " + c.AdminToken}, "Idempotency-Key": {"used twice"}}
			response, err := http.DefaultClient.Do(request)
			if err != nil || response.StatusCode != want {
				t.Fatalf("got %+v, %v", response, err)
			}
			response.Body.Close()
		}
		if put := ask[node.PutSite](t, c, 0, "PUT /v1/sites/new-1", at(0.5), http.StatusOK); put.Sector != "s2" {
			t.Errorf("a site in the east joins %s", put.Sector)
		}
	})
}

func TestARollingUpgradeHardlyPausesThePicture(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		c := startFerries(t, 2, 3)
		go func() {
			for n, wait := range []time.Duration{2 * time.Second, 6 * time.Second, 25 * time.Second} {
				time.Sleep(wait)
				c.Machines[n].Stop()
				c.Machines[n].Install("-new")
				c.Machines[n].Start()
			}
		}()
		if silence := longestSilence(t, c); silence > 3*time.Second {
			t.Errorf("a console got nothing for %v", silence)
		}
	})
}

func TestAnUpgradeWaitsWhileHistoryHasNoRoomAndNoKeptProgramTakesThat(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, bubble.Plan{Coast: bay})
		leave := func(mebibytes int64) {
			each(c, func(m *virtual.Machine) { m.SetDiskFault(virtual.DiskFault{FreeBytes: mebibytes << 20}) }, 0, 1, 2)
		}
		reportFor(t, c, 17)
		leave(40)
		each(c, func(m *virtual.Machine) { m.Stop(); m.Install("-new"); m.Start() }, 0, 1)
		reportFor(t, c, 40)
		leave(100)
		c.AwaitReady(0, 1)
		if kept, err := disk.ReadDir(filepath.Join(c.DataDir(0), "programs")); len(kept) != 1 {
			t.Errorf("it keeps %d programs: %v", len(kept), err)
		}
	})
}

func TestADrainEndsOnlyOnceEveryNodeInReachHasSavedItsRevocations(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, bubble.Plan{Coast: bay, Nodes: 5})
		time.Sleep(5 * time.Second)
		for _, from := range c.Machines[:3] {
			c.Network.SetLink(from, c.Machines[3], virtual.Link{Delay: 100 * time.Millisecond})
		}
		if _, said := c.Request(0, http.MethodPost, "/v1/nodes/n5/drain", c.AdminToken, nil); !strings.Contains(string(said), `"done":true`) {
			t.Fatalf("the drain says %s", said)
		}
		for n := range 4 {
			kept, err := mirror.ReadCopy(c.DataDir(n))
			if !slices.ContainsFunc(kept.Facts, func(f *directory.Fact) bool { return f.Kind == directory.Credential && f.Rank == directory.Revoked }) {
				t.Errorf("n%d has saved no revocation: %v", n+1, err)
			}
		}
	})
}
