package bubble_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"coastpic/internal/cluster/admin"
	"coastpic/internal/cluster/credential"
	"coastpic/internal/cluster/log"
	"coastpic/internal/cluster/node"
	"coastpic/internal/cluster/settings"
	"coastpic/internal/coast"
	"coastpic/internal/trial/bubble"
	"coastpic/internal/trial/virtual"
)

var sound = coast.Coast{
	Name: "sound", Bounds: coast.Bounds{West: -1, South: 50, East: 1, North: 51}, SitesPerRegion: 1,
	Sites: []coast.Site{{ID: "west", Kind: coast.AIS, Lat: 50.5, Lon: -0.5, RangeM: 20_000}, {ID: "east", Kind: coast.AIS, Lat: 50.5, Lon: 0.5, RangeM: 20_000}},
}

func TestANewSiteThatIsPutInTwoSectorsAtOnceJoinsOneAndGetsOneToken(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		halved := sound
		halved.SitesPerSector = 1
		c := bubble.Start(t, bubble.Plan{Coast: halved, Nodes: 5})
		for round := range 12 {
			id := fmt.Sprint("new-", round)
			var puts [2]node.PutSite
			var putting sync.WaitGroup
			for side := range puts {
				putting.Go(func() {
					body := fmt.Appendf(nil, `{"kind": "ais", "lat": 50.5, "lon": %v, "range_m": 5000}`, float64(side)-0.5)
					status, said := c.Request((round+side)%5, http.MethodPut, "/v1/sites/"+id, c.AdminToken, body)
					if status != http.StatusOK || json.Unmarshal(said, &puts[side]) != nil {
						t.Errorf("%s: %d %s", id, status, said)
					}
				})
			}
			if putting.Wait(); puts[0].Sector != puts[1].Sector || (puts[0].Token == "") == (puts[1].Token == "") {
				t.Errorf("%s was answered with %+v", id, puts)
			}
			time.Sleep(time.Second)
			all, _ := get[node.Credentials](c, 0, "/v1/credentials")
			if good := slices.DeleteFunc(all.Credentials, func(c credential.Credential) bool { return c.Site != id || c.Revoked }); len(good) != 1 {
				t.Errorf("%s has the credentials %+v", id, good)
			}
		}
	})
}

func TestAdmitOnALoneSurvivorSaysWhyNotAndGoesOnBesideAnEmptyNode(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, bubble.Plan{Coast: bay})
		dir := settings.Node{DataDir: c.DataDir(0)}.LogDir()
		admit := func(acceptLoss, succeeds bool, phrases ...string) {
			t.Helper()
			var said strings.Builder
			err := admin.Admit(t.Context(), dir, acceptLoss, &said)
			fmt.Fprint(&said, err)
			t.Log(&said)
			if (err == nil) != succeeds || log.Admitting(dir) || slices.ContainsFunc(phrases, func(p string) bool { return !strings.Contains(said.String(), p) }) {
				t.Fatalf("it should have said %q; its word still holds: %v", phrases, log.Admitting(dir))
			}
		}
		admit(false, true, "nothing to give up")
		admit(true, true, "s1 had no need")
		sentAt := time.Now()
		post(t, c, sentAt.UnixMilli())
		time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(1200 * time.Millisecond))) // after a tick; a leader that survives logs for 0.5 s more
		lostAt := time.Now().UTC().Format(time.RFC3339)
		c.Machines[1].Kill()
		c.Machines[2].Kill()
		admit(true, false, "s1 cannot go on") // the beats still name leaders
		admit(true, false, "nothing was given up", "only [n1] can be heard", "empty disk")

		c.Machines[1].ReplaceDisk(virtual.NewDisk())
		c.Machines[1].Start()
		admit(false, false, "--accept-loss", "s1 has no leader. The running nodes have its records up to about "+lostAt, "that n3 may still have")
		admit(true, true, "s1 has given up")
		if again := post(t, c, sentAt.UnixMilli()); again.Counts.Duplicate != 1 {
			t.Errorf("the survivor's last report is answered with %+v", again)
		}
		c.Machines[0].Kill()
		dir = settings.Node{DataDir: c.DataDir(0)}.LogDir()
		admit(true, false, "not running")
	})
}

func TestStatusAndPicturesSayHowManyReplicasAgree(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, bubble.Plan{Coast: bay, Configure: func(config *settings.Node) { config.AlwaysComputes = true }})
		for _, running := range []int{3, 2} {
			time.Sleep(10 * time.Second)
			status, _ := get[node.Status](c, 0, "/v1/status")
			var printed strings.Builder
			if admin.PrintStatus(&printed, status); !strings.Contains(printed.String(), fmt.Sprint(running, " of 3  100%")) {
				t.Errorf("with %d running, it says:\n%s", running, &printed)
			}
			request, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, status.Nodes[0].URL+"/v1/regions/r01/pictures/latest", nil)
			request.Header.Set("Authorization", "Bearer "+c.AdminToken)
			response, err := http.DefaultClient.Do(request)
			if err != nil {
				t.Fatal(err)
			}
			_ = response.Body.Close()
			if header := response.Header.Get("Coastpic-Agreement"); !strings.HasPrefix(header, fmt.Sprintf("agreeing=%d, replicas=3", running)) {
				t.Errorf("with %d running, the header is %q", running, header)
			}
			c.Machines[2].Kill()
		}
	})
}

func TestDivideIsRefusedWhileHistoryHasNoRoom(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, bubble.Plan{Coast: sound})
		each(c, func(m *virtual.Machine) { m.SetDiskFault(virtual.DiskFault{FreeBytes: 60 << 20}) }, 1, 2)
		ask[any](t, c, 0, "POST /v1/sectors/s1/divide", "", http.StatusConflict)
		c.Machines[1].SetDiskFault(virtual.DiskFault{})
		ask[any](t, c, 0, "POST /v1/sectors/s1/divide", "", http.StatusOK)
	})
}
