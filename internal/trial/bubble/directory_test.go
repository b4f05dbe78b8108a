package bubble_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"coastpic/api"
	"coastpic/internal/cluster/credential"
	"coastpic/internal/cluster/disk"
	"coastpic/internal/cluster/mirror"
	"coastpic/internal/cluster/node"
	"coastpic/internal/sleep"
	"coastpic/internal/trial/bubble"
	"coastpic/internal/trial/rig"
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
		time.Sleep(time.Minute) // for which a new process waits to hear of every sector
		for at := 3; at < 6; at++ {
			if status, said := c.Request(at, http.MethodGet, "/readyz?for=reports", "", nil); status != http.StatusOK {
				t.Errorf("n%d tells a load balancer: %s", at+1, said)
			}
		}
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

const wholeSound = `{"polygon": [[-1, 50], [1, 50], [1, 51], [-1, 51]]}`

type lists struct {
	Zones   []api.Zone
	Notes   []api.Note
	Alerts  []api.Alert
	Missing []string `json:"missing_sectors"`
}

func keepScanning(t *testing.T, c *bubble.Cluster, site string, lon float64) {
	go func() {
		for sender := c.Client(c.SiteTokens[site]); sleep.For(t.Context(), time.Second); {
			_, _ = sender.Post(t.Context(), scanOf(site, lon))
		}
	}()
}

func stateOf(t *testing.T, c *bubble.Cluster, at int, site string) string {
	t.Helper()
	for _, s := range ask[node.Sites](t, c, at, "GET /v1/sites", "", http.StatusOK).Sites {
		if s.ID == site {
			return fmt.Sprint(s.State, " ", s.Limits.Reports)
		}
	}
	return "unknown"
}

func TestWhatIsWrittenWhileASectorIsDownReadsBackAtOnceAndHoldsThereOnItsReturn(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		c := startHalves(t)
		keepScanning(t, c, "east", 0.5)
		time.Sleep(3 * time.Second)
		each(c, (*virtual.Machine).Kill, 3, 4, 5)
		time.Sleep(3 * time.Second)
		ask[any](t, c, 6, "PUT /v1/zones/all", wholeSound, http.StatusOK)
		if listed := ask[lists](t, c, 0, "GET /v1/zones", "", http.StatusOK); len(listed.Zones) != 1 || len(listed.Missing) != 1 {
			t.Errorf("the zones are %+v", listed)
		}
		van := ask[node.PutSite](t, c, 6, "PUT /v1/sites/van", `{"kind": "ais", "lat": 50.5, "lon": -0.4, "range_m": 5000}`, http.StatusOK)
		if ack, err := c.Client(van.Token, 6).Post(t.Context(), scanOf("van", -0.4)); err != nil || ack.Counts.Accepted != 1 {
			t.Errorf("the new site gets %+v, %v", ack, err)
		}
		ask[any](t, c, 6, "PUT /v1/limits", `{"reports": 77}`, http.StatusOK)
		c.Machines[6].Kill() // the writer
		each(c, (*virtual.Machine).Start, 3, 4, 5)
		c.AwaitReady(3, 4, 5)
		rig.Await(t, "the east to raise an alert in the zone", func() error {
			if listed := ask[lists](t, c, 5, "GET /v1/alerts?kind=zone&bbox=0,50,1,51", "", http.StatusOK); len(listed.Alerts) != 1 {
				return fmt.Errorf("%+v", listed)
			}
			return nil
		})
		if state := stateOf(t, c, 5, "east"); state != "ok 77" {
			t.Errorf("the eastern site is %s", state)
		}
	})
}

func TestActsOutlastTheLossOfTheNewestHistoryOnEveryNode(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, bubble.Plan{Coast: sound})
		keepScanning(t, c, "west", -0.5)
		time.Sleep(40 * time.Second)
		var images []*virtual.Disk
		for _, m := range c.Machines {
			images = append(images, m.DiskImage())
		}
		ship := ask[api.Picture](t, c, 0, "GET /v1/regions/r01/pictures/latest", "", http.StatusOK).Tracks[0]
		ask[any](t, c, 0, "PUT /v1/tracks/"+ship.ID+"/note", `{"text": "boarded"}`, http.StatusOK)
		ask[any](t, c, 1, "PUT /v1/zones/all", wholeSound, http.StatusOK)
		ask[any](t, c, 2, "POST /v1/sites/east/quarantine", "", http.StatusOK)
		// Every log and all history go back to before the acts. One node's copy of the directory is all that is left of them.
		path := filepath.Join(c.DataDir(2), mirror.CopyFile)
		kept, err := disk.ReadFile(path)
		for n, m := range c.Machines {
			m.CutPower()
			m.ReplaceDisk(images[n])
		}
		if err := errors.Join(err, disk.WriteFile(filepath.Join(c.DataDir(2), mirror.CopyFile), kept, 0o600)); err != nil {
			t.Fatal(err)
		}
		each(c, (*virtual.Machine).Start, 0, 1, 2)
		c.AwaitReady()
		time.Sleep(3 * time.Second)
		zones, notes := ask[lists](t, c, 0, "GET /v1/zones", "", http.StatusOK).Zones, ask[lists](t, c, 0, "GET /v1/notes", "", http.StatusOK).Notes
		if state := stateOf(t, c, 0, "east"); len(zones) != 1 || len(notes) != 1 || notes[0].Text != "boarded" || !strings.HasPrefix(state, "quarantined") {
			t.Errorf("the zones are %+v, the notes %+v, and the site is %s", zones, notes, state)
		}
	})
}

func TestEveryNodeShowsAChangeOfASiteAtOnceAndAfterARestartWithoutItsSector(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		c := startHalves(t)
		ask[any](t, c, 0, "PUT /v1/sites/van", `{"kind": "ais", "lat": 50.5, "lon": 0.4, "range_m": 5000}`, http.StatusOK)
		ask[any](t, c, 1, "POST /v1/sites/van/quarantine", "", http.StatusOK)
		check := func(when string) {
			if state := stateOf(t, c, 6, "van"); !strings.HasPrefix(state, "quarantined") {
				t.Errorf("%s, the site is %s", when, state)
			}
		}
		check("at once")
		each(c, (*virtual.Machine).Kill, 3, 4, 5, 6)
		c.Machines[6].ReplaceDisk(virtual.NewDisk())
		c.Machines[6].Start()
		time.Sleep(3 * time.Second)
		check("on an empty disk, and without its sector")
	})
}

// The fourth node has no replica, and is paused while the log is trimmed past all that it has read.
func TestANodeCatchesUpWithADirectoryThatHasBeenTrimmed(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, bubble.Plan{Coast: sound, Nodes: 4})
		c.Machines[3].Pause()
		revokeToken(t, c, c.ConsoleToken)
		ask[any](t, c, 0, "POST /v1/sites/east/quarantine", "", http.StatusOK)
		var writers sync.WaitGroup
		for range 150 {
			writers.Go(func() {
				for range 14 {
					c.Request(0, http.MethodPost, "/v1/credentials", c.AdminToken, []byte(`{"role": "console"}`))
				}
			})
		}
		writers.Wait()
		rig.Await(t, "a trim", func() error {
			if time.Sleep(time.Second); !strings.Contains(c.Trace(), "trimmed the directory's log") {
				return errors.New("there has been none")
			}
			return nil
		})
		c.Machines[3].Resume()
		time.Sleep(3 * time.Second)
		if status, _ := c.Request(3, http.MethodGet, "/v1/regions", c.ConsoleToken, nil); status != http.StatusUnauthorized {
			t.Errorf("the revoked token gets %d", status)
		}
		ask[any](t, c, 3, "POST /v1/sites/east/release", "", http.StatusOK)
		if listed := ask[node.Credentials](t, c, 3, "GET /v1/credentials", "", http.StatusOK).Credentials; len(listed) < 150*14 {
			t.Errorf("it lists %d credentials", len(listed))
		}
	})
}

// After the outage the nodes hold their time back, until the sites have borne the new one out.
func TestNoScanIsCalledEarlyWhileTheNodesAgreeOnTheTime(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, bubble.Plan{Coast: sound, Nodes: 4})
		for range 3 {
			each(c, (*virtual.Machine).CutPower, 0, 1, 2, 3)
			time.Sleep(75 * time.Second)
			each(c, (*virtual.Machine).Start, 0, 1, 2, 3)
			var sending sync.WaitGroup
			for k := range 100 {
				sending.Go(func() {
					if _, said := c.Request(k%4, http.MethodPost, "/v1/scans", c.SiteTokens["west"], scanOf("west", -0.5).AppendJSON(nil)); strings.Contains(string(said), `"invalid":1`) {
						t.Errorf("%s", said)
					}
				})
				time.Sleep(20 * time.Millisecond)
			}
			sending.Wait()
			c.AwaitReady()
		}
	})
}
