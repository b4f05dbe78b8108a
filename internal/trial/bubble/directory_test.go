package bubble_test

import (
	"encoding/json"
	"net/http"
	"strings"
	"testing"
	"time"

	"coastpic/api"
	"coastpic/internal/cluster/credential"
	"coastpic/internal/trial/bubble"
	"coastpic/internal/trial/virtual"
)

// ask makes an administrator's request, which must get some status.
func ask[T any](t *testing.T, c *bubble.Cluster, at int, line, body string, want int) (answer T) {
	t.Helper()
	method, path, _ := strings.Cut(line, " ")
	status, said := c.Request(at, method, path, c.AdminToken, []byte(body))
	if status != want || json.Unmarshal(said, &answer) != nil {
		t.Fatalf("%s at n%d: %d %s, want %d", line, at+1, status, said, want)
	}
	return answer
}

func revokeToken(t *testing.T, c *bubble.Cluster, token string) {
	t.Helper()
	ask[any](t, c, 0, "DELETE /v1/credentials/"+credential.Of(token, credential.Credential{}).ID, "", http.StatusOK)
}

// startHalves has the west on the first three nodes, the east on the next three, and the directory on the first five.
// With the seventh, either half has most of the clocks.
func startHalves(t *testing.T) *bubble.Cluster {
	halved := sound
	halved.SitesPerSector = 1
	return bubble.Start(t, bubble.Plan{Coast: halved, Nodes: 7})
}

func each(c *bubble.Cluster, do func(*virtual.Machine), nodes ...int) {
	for _, n := range nodes {
		do(c.Machines[n])
	}
}

func scanOf(site string, lon float64) *api.Scan {
	state := api.State{Lat: 50.5, Lon: lon, Cov: [10]float64{0: 100, 4: 100, 7: 0.04, 9: 0.04}}
	return &api.Scan{Site: site, TimeMs: time.Now().UnixMilli(), Tracks: []api.Report{{Label: "1", MMSI: uint32(235_000_100 + 10*lon), Existence: 0.99, State: state}}}
}

func TestASectorRestartsAndWorksWhileTheDirectoryIsDownAndNoRevokedTokenReturns(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		c := startHalves(t)
		old := c.Machines[5].DiskImage()
		revokeToken(t, c, c.ConsoleToken)
		each(c, (*virtual.Machine).Kill, 0, 1, 2, 4)
		c.Machines[4].Start()
		time.Sleep(10 * time.Second)
		c.Machines[5].CutPower()
		c.Machines[5].ReplaceDisk(old)
		c.Machines[5].Start()
		for range 150 {
			if status, _ := c.Request(5, http.MethodGet, "/v1/regions", c.ConsoleToken, nil); status == http.StatusOK {
				t.Fatal("the node with an old disk honours the revoked token")
			}
			time.Sleep(100 * time.Millisecond)
		}
		for at := 3; at < 6; at++ {
			scan, began := scanOf("east", 0.5), time.Now()
			scan.Tracks[0].Status = api.Some[uint8](14)
			if status, said := c.Request(at, http.MethodPost, "/v1/scans", c.SiteTokens["east"], scan.AppendJSON(nil)); status != http.StatusOK || time.Since(began) > 100*time.Millisecond {
				t.Fatalf("after %v, n%d answers a scan with %d %s", time.Since(began), at+1, status, said)
			}
			time.Sleep(time.Second)
		}
		ask[any](t, c, 5, "POST /v1/alerts/"+distressAt(t, c, 5)[0].ID+"/acknowledge", "", http.StatusOK)
		ask[any](t, c, 5, "POST /v1/sectors/s2/skip", "", http.StatusServiceUnavailable)
	})
}

func TestTheDirectoryOutlastsTwoNodesOfFiveAndLetsOneBeDrained(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, bubble.Plan{Coast: bay, Nodes: 5})
		each(c, (*virtual.Machine).Kill, 0, 1)
		time.Sleep(3 * time.Second)
		issued := ask[credential.Issued](t, c, 4, "POST /v1/credentials", `{"role": "admin"}`, http.StatusCreated)
		each(c, (*virtual.Machine).Start, 0, 1)
		c.AwaitReady()
		if _, said := c.Request(0, http.MethodPost, "/v1/nodes/n5/drain", issued.Token, nil); !strings.Contains(string(said), `"done":true`) {
			t.Fatalf("%s", said)
		}
		each(c, (*virtual.Machine).Kill, 4, 3)
		time.Sleep(3 * time.Second)
		revokeToken(t, c, issued.Token)
	})
}
