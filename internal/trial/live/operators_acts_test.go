package live_test

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"coastpic/api"
	"coastpic/internal/cluster/launch"
	"coastpic/internal/trial/rig"
)

// writeUnderKey sends one request under an Idempotency-Key.
func writeUnderKey(c *rig.Cluster, node int, token, key, line, body string) (status int, answer []byte) {
	method, path, _ := strings.Cut(line, " ")
	request := must(http.NewRequest(method, c.Nodes[node].URL+path, strings.NewReader(body)))
	request.Header.Set("Authorization", "Bearer "+token)
	request.Header.Set("Idempotency-Key", key)
	response, err := (&http.Client{Timeout: 20 * time.Second}).Do(request)
	if err != nil {
		return 0, []byte(err.Error())
	}
	defer response.Body.Close()
	answer, _ = io.ReadAll(response.Body)
	return response.StatusCode, bytes.TrimSpace(answer)
}

// awaitLastingTracks waits until the vessels of startTraffic have ids that last.
func awaitLastingTracks(t *testing.T, c *rig.Cluster) (tracks []api.Track) {
	startTraffic(t, c).awaitMore(t, 4*17)
	for _, region := range regions {
		tracks = append(tracks, decode[api.Picture](t, c.Get(0, "/v1/regions/"+region+"/pictures/latest")).Tracks...)
	}
	return tracks
}

// latticeScan is a scan of still vessels 200 m apart, away from those of startTraffic.
func latticeScan(site string, first, count int, describe func(k int, r *api.Report)) *api.Scan {
	scan := &api.Scan{Site: site, TimeMs: time.Now().UnixMilli()}
	for k := first; k < first+count; k++ {
		r := api.Report{Label: fmt.Sprint("x", k), Existence: 0.99, State: api.State{
			Lat: 50.34 + 0.0018*float64(k/300), Lon: -0.45 + 0.003*float64(k%300), Cov: [10]float64{0: 100, 4: 100, 7: 0.04, 9: 0.04},
		}}
		describe(k, &r)
		scan.Tracks = append(scan.Tracks, r)
	}
	return scan
}

// Two operators' programs each number their requests from 1.
func TestAWriteThatIsConfirmedIsSavedWhateverItsKey(t *testing.T) {
	t.Parallel()
	c := rig.Start(t, sound, 3)
	tracks := awaitLastingTracks(t, c)
	_, issued := c.Request(2, http.MethodPost, "/v1/credentials", c.AdminToken, []byte(`{"role": "operator", "name": "ben"}`))
	other := decode[struct{ Token string }](t, issued).Token
	if status, text := writeUnderKey(c, 0, c.OperatorToken, "1", "PUT /v1/zones/south", southernZone); status != http.StatusOK {
		t.Fatalf("%d %s", status, text)
	}
	path := "/v1/tracks/" + tracks[0].ID + "/note"
	status, text := writeUnderKey(c, 2, other, "1", "PUT "+path, `{"text": "crew is armed"}`)
	if again, read := c.Request(2, http.MethodGet, path, c.ConsoleToken, nil); status == http.StatusOK && again != http.StatusOK {
		t.Errorf("the note was answered %d %s, and reading it gives %d %s", status, text, again, read)
	}
	status, text = writeUnderKey(c, 2, c.AdminToken, "1", "POST /v1/sites/west/quarantine", "")
	if sites := c.Get(2, "/v1/sites"); status == http.StatusOK && !bytes.Contains(sites, []byte(`"quarantined"`)) {
		t.Errorf("the administrator's quarantine was answered %d %s, and no site is in quarantine", status, text)
	}
}

// The first answer was lost, as when a node dies, and the console sends the same request to the next node.
func TestARetryOfAnActThatWasSavedSaysSo(t *testing.T) {
	takesLong(t)
	t.Parallel()
	c := rig.Start(t, sound, 3)
	tracks := awaitLastingTracks(t, c)
	administer(t, c, http.MethodPut, "/v1/zones/south", southernZone)
	requests := [][2]string{
		{"DELETE /v1/zones/south", ""},
		{"POST /v1/tracks/merge", fmt.Sprintf(`{"tracks": [{"id": %q}, {"id": %q}]}`, tracks[0].ID, tracks[1].ID)},
	}
	for key, request := range requests {
		first, _ := writeUnderKey(c, 0, c.OperatorToken, fmt.Sprint("key-", key), request[0], request[1])
		time.Sleep(2 * time.Second)
		if second, text := writeUnderKey(c, 1, c.OperatorToken, fmt.Sprint("key-", key), request[0], request[1]); first != http.StatusOK || second != http.StatusOK {
			t.Errorf("%s gets %d, and its retry %d %s", request[0], first, second, text)
		}
	}
}

// One node's watch goes wrong, as bad memory or a bad build would make it. A final that differed would stand the node down.
func TestANodeWhoseAlertsDifferDoesNotServeThem(t *testing.T) {
	takesLong(t)
	t.Parallel()
	deaf := rig.BuildWith(t, map[string][]byte{
		must(filepath.Abs("../../alerts/detect/deaf.go")): []byte("package detect\n\nfunc init() { detectors = nil }\n"),
	})
	c := rig.Start(t, sound, 3)
	traffic := startTraffic(t, c)
	upgrade(c, deaf, syscall.SIGTERM, 2)
	c.AwaitReady(2)
	writeUnderKey(c, 0, c.OperatorToken, "south", "PUT /v1/zones/south", southernZone)
	rig.Await(t, "n1 to list an alert", func() error {
		if len(decode[lists](t, c.Get(0, "/v1/alerts?kind=zone")).Alerts) == 0 {
			return os.ErrNotExist
		}
		return nil
	})
	traffic.awaitMore(t, 4*30)
	if status, text := c.Request(2, http.MethodGet, "/v1/alerts?kind=zone", c.ConsoleToken, nil); status == http.StatusOK && len(decode[lists](t, text).Alerts) == 0 {
		t.Errorf("n1 has listed an alert for 30 s, and n3 answers %s. Its /readyz has the error %v", bytes.TrimSpace(text), launch.Ready(t.Context(), c.Nodes[2].URL))
	}
}

func TestMergesSplitsAndUndosOutlastFaultsAndAnUpgrade(t *testing.T) {
	takesLong(t)
	t.Parallel()
	program, c := otherRules(t), rig.Start(t, sound, 3)
	tracks := awaitLastingTracks(t, c)
	merge := func(a, b api.Track) string {
		return decode[api.Act](t, administer(t, c, http.MethodPost, "/v1/tracks/merge", fmt.Sprintf(`{"tracks": [{"id": %q}, {"id": %q}]}`, a.ID, b.ID))).ID
	}
	merge(tracks[0], tracks[1])
	merge(tracks[2], tracks[3])
	undone, source := merge(tracks[4], tracks[5]), tracks[6].Sources[0]
	administer(t, c, http.MethodPost, "/v1/tracks/"+tracks[6].ID+"/split", fmt.Sprintf(`{"reports": [{"site": %q, "label": %q, "time_ms": %d}]}`, source.Site, source.Label, source.TimeMs))
	administer(t, c, http.MethodPost, "/v1/acts/"+undone+"/undo", "")
	check := func(when string) {
		c.AwaitReady(0, 1, 2)
		timeMs := thisSecondMs() + 8000
		time.Sleep(18 * time.Second)
		for node := range c.Nodes {
			if shown := len(tracksAt(t, c, node, timeMs)); shown != vessels-2+1 {
				t.Errorf("%s, %s shows %d tracks of %d vessels, with two merges and a split in force", when, c.Nodes[node].Name, shown, vessels)
			}
		}
	}
	wiped := leader(t, c, 0)
	c.Kill(wiped)
	must(0, os.RemoveAll(c.Nodes[wiped].DataDir))
	c.Restart(wiped)
	check("after the leader has lost its disk")
	c.Kill(0, 1, 2)
	time.Sleep(15 * time.Second)
	c.Restart(0, 1, 2)
	check("after an outage")
	upgrade(c, program, syscall.SIGTERM, 0)
	upgrade(c, program, syscall.SIGTERM, 1)
	c.AwaitReady(0, 1)
	upgrade(c, program, syscall.SIGTERM, 2)
	check("after an upgrade")
}

// Operators draw zones while the sector forks. Each holds a ship in the eastern waters, which go to the new half.
func TestAZoneThatIsDrawnDuringADivisionHoldsInBothHalves(t *testing.T) {
	takesLong(t)
	t.Parallel()
	const operators, most = 24, 8
	c := rig.Start(t, sound, 3)
	go func() {
		for site := c.Client(c.SiteTokens["east"]); t.Context().Err() == nil; time.Sleep(time.Second) {
			_, _ = site.Post(t.Context(), latticeScan("east", 250, 1, func(_ int, r *api.Report) { r.MMSI = 235_000_001 }))
		}
	}()
	forkMs := decode[struct {
		AtMs int64 `json:"at_ms"`
	}](t, administer(t, c, http.MethodPost, "/v1/sectors/s1/divide", "")).AtMs
	var mu sync.Mutex
	var confirmed []string
	var tasks sync.WaitGroup
	for operator := range operators {
		tasks.Go(func() {
			time.Sleep(time.Until(time.UnixMilli(forkMs - 3000 + 40*int64(operator))))
			for k := 0; k < most && time.Now().UnixMilli() < forkMs+3000; k++ {
				id := fmt.Sprint(operator, "-", k)
				if status, _ := writeUnderKey(c, operator%3, c.OperatorToken, id, "PUT /v1/zones/"+id, `{"polygon": [[0.2, 50.3], [0.4, 50.3], [0.4, 50.4], [0.2, 50.4]]}`); status == http.StatusOK {
					mu.Lock()
					confirmed = append(confirmed, id)
					mu.Unlock()
				}
				time.Sleep(time.Duration(40*operator) * time.Millisecond)
			}
		})
	}
	tasks.Wait()
	time.Sleep(20 * time.Second)
	c.AwaitReady(0, 1, 2)
	all, raised := len(confirmed), decode[lists](t, c.Get(0, "/v1/alerts?kind=zone")).Alerts
	idle := slices.DeleteFunc(confirmed, func(id string) bool {
		return slices.ContainsFunc(raised, func(a api.Alert) bool { return a.Zone == id && a.EndedMs == 0 })
	})
	if all == 0 || len(idle) > 0 {
		t.Errorf("%d of %d confirmed zones have no open alert for the ship in them: %v", len(idle), all, idle)
	}
}
