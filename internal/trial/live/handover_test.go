package live_test

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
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

// For some seconds one site reports vessels with long names, within all its limits. It is then put in quarantine.
func TestAnUpgradeGoesThroughWhateverTheWatchHolds(t *testing.T) {
	takesLong(t)
	t.Parallel()
	program, c := otherRules(t), rig.Start(t, sound, 3)
	added := decode[struct{ Token string }](t, administer(t, c, http.MethodPut, "/v1/sites/rogue", `{"kind": "ais", "lat": 50.4, "lon": 0, "range_m": 60000}`))
	traffic := startTraffic(t, c)
	random := rand.New(rand.NewPCG(1, 1))
	text := func() string {
		letters := make([]byte, 256)
		for i := range letters {
			letters[i] = byte('(' + random.IntN('z'-'('))
		}
		return string(letters)
	}
	for part := range 4 {
		scan := latticeScan("rogue", 2048*part, 2048, func(k int, r *api.Report) {
			r.MMSI, r.Status, r.Particulars = uint32(236_000_000+k), api.Some[uint8](6), &api.Particulars{Name: text(), CallSign: text(), Destination: text()}
		})
		if counts := post(t, c.Client(added.Token), scan); counts.Accepted+counts.Duplicate != 2048 { // the client may have had to send it again
			t.Fatalf("the scan gets %+v", counts)
		}
		time.Sleep(1500 * time.Millisecond)
	}
	administer(t, c, http.MethodPost, "/v1/sites/rogue/quarantine", "")
	traffic.awaitMore(t, 4*20)
	traffic.stop()

	upgradeNodesInTurn(t, c, program)
}

func upgradeNodesInTurn(t *testing.T, c *rig.Cluster, program string) {
	for node := range c.Nodes {
		upgrade(c, program, syscall.SIGTERM, node)
		time.Sleep(8 * time.Second)
	}
	rig.Await(t, "the new rules to take over", func() error { return launch.Ready(t.Context(), c.Nodes[0].URL) })
}

// The new program has been installed, and the power fails before the nodes have been restarted. A beacon has been heard each second.
func TestAnUpgradeByAPowerCutKeepsEveryDistressAlert(t *testing.T) {
	takesLong(t)
	t.Parallel()
	program, c := otherRules(t), rig.Start(t, sound, 3)
	for k := range 15 {
		post(t, c.Client(c.SiteTokens["east"]), latticeScan("east", 10*k, 1, func(_ int, r *api.Report) { r.MMSI = uint32(972_000_000 + k) }))
		time.Sleep(time.Second)
	}
	before := decode[lists](t, c.Get(0, "/v1/alerts?kind=distress")).Alerts
	if len(before) == 0 {
		t.Fatal("the beacons raised nothing")
	}
	c.Signal(syscall.SIGKILL, 0, 1, 2)
	time.Sleep(15 * time.Second)
	for node := range c.Nodes {
		c.Nodes[node].Command[0] = program
	}
	c.AwaitGone(0, 1, 2)
	c.Restart(0, 1, 2)
	c.AwaitReady(0, 1, 2)
	time.Sleep(5 * time.Second)
	after, all := decode[lists](t, c.Get(0, "/v1/alerts?kind=distress")).Alerts, len(before)
	gone := slices.DeleteFunc(before, func(was api.Alert) bool {
		return slices.ContainsFunc(after, func(is api.Alert) bool { return is.Reason == was.Reason })
	})
	if len(gone) > 0 {
		t.Errorf("%d of %d emergencies that nobody had acknowledged are gone, such as %q", len(gone), all, gone[0].Reason)
	}
}

// A program moves one zone, such as the limit of a drifting slick, 400 times.
func TestAnUpgradeGoesThroughThoughAZoneWasOftenRedrawn(t *testing.T) {
	takesLong(t)
	t.Parallel()
	const programs, times, corners = 20, 20, 2000
	program, c := otherRules(t), rig.Start(t, sound, 3)
	var tasks sync.WaitGroup
	for p := range programs {
		tasks.Go(func() {
			for k := p * times; k < (p+1)*times; k++ {
				var polygon []string
				for corner := range corners {
					sin, cos := math.Sincos(2*math.Pi*float64(corner)/corners + float64(k))
					polygon = append(polygon, fmt.Sprintf("[%v,%v]", 0.1*cos, 50.4+0.05*sin))
				}
				rig.Await(t, "the zone to be saved", func() error {
					if status, text := writeUnderKey(c, k%3, c.OperatorToken, fmt.Sprint(k), "PUT /v1/zones/slick", `{"polygon": [`+strings.Join(polygon, ",")+`]}`); status != http.StatusOK {
						return fmt.Errorf("%d %s", status, text)
					}
					return nil
				})
			}
		})
	}
	tasks.Wait()
	upgradeNodesInTurn(t, c, program)
	if zones := decode[lists](t, c.Get(0, "/v1/zones")).Zones; len(zones) != 1 {
		t.Errorf("there are %d zones", len(zones))
	}
}

// The whole cluster is lost, and is rebuilt from its backup with the program of the day. That may refuse the backup, for its rules.
func TestARestoreUnderNewRulesKeepsWhatPeopleDid(t *testing.T) {
	takesLong(t)
	t.Parallel()
	program, c, backup := otherRules(t), rig.Start(t, sound, 3), t.TempDir()
	traffic := startTraffic(t, c)
	administer(t, c, http.MethodPut, "/v1/zones/south", southernZone)
	administer(t, c, http.MethodPut, "/v1/sites/added", `{"kind": "radar", "lat": 50.3, "lon": 0.3, "range_m": 60000}`)
	administer(t, c, http.MethodPost, "/v1/sites/added/quarantine", "")
	traffic.awaitMore(t, 4*50)
	traffic.stop()
	coastpic(t, "backup", "--dir", c.Nodes[0].DataDir, "--to", backup)
	c.Kill(0, 1, 2)
	for node := range c.Nodes {
		removeData(t, c, node)
		said, err := exec.Command(program, "restore", "--from", backup, "--dir", c.Nodes[node].DataDir).CombinedOutput()
		if err != nil && strings.Contains(string(said), "rules") {
			return
		} else if err != nil {
			t.Fatalf("%v: %s", err, said)
		}
		c.Nodes[node].Command[0] = program
	}
	c.Restart(0, 1, 2)
	c.AwaitReady(0, 1, 2)
	if zones := decode[lists](t, c.Get(0, "/v1/zones")).Zones; len(zones) != 1 {
		t.Errorf("the zones are %+v", zones)
	}
	type site struct{ ID, State string }
	if sites := decode[struct{ Sites []site }](t, c.Get(0, "/v1/sites")).Sites; !slices.Contains(sites, site{"added", "quarantined"}) {
		t.Errorf("a site was added and put in quarantine, and the sites are %v", sites)
	}
}

func TestAnUpgradeAfterEveryNodeIsKilledKeepsTheLastAlertsAndCutsTheLastFinals(t *testing.T) {
	takesLong(t)
	t.Parallel()
	program, c := otherRules(t), rig.Start(t, sound, 3)
	lastMs := checkLastSecondsOutlastAnUpgrade(t, c, program, syscall.SIGKILL)
	for timeMs := lastMs - 25_000; timeMs <= lastMs-14_000; timeMs += 1000 {
		if len(tracksAt(t, c, 0, timeMs)) == 0 {
			t.Errorf("the final of %d ms before the end was shown, and has no vessels now", lastMs-timeMs)
		}
	}
}

// checkLastSecondsOutlastAnUpgrade ends every node just after an alert is raised.
func checkLastSecondsOutlastAnUpgrade(t *testing.T, c *rig.Cluster, program string, signal syscall.Signal) (lastMs int64) {
	traffic := startTraffic(t, c)
	traffic.awaitMore(t, 4*26)
	administer(t, c, http.MethodPut, "/v1/zones/south", southernZone)
	var before []api.Alert
	rig.Await(t, "an alert", func() error {
		if before = decode[lists](t, c.Get(0, "/v1/alerts?kind=zone")).Alerts; len(before) == 0 {
			return os.ErrNotExist
		}
		return nil
	})
	lastMs = thisSecondMs()
	c.Signal(signal, 0, 1, 2)
	c.AwaitGone(0, 1, 2)
	goneMs := thisSecondMs()
	for node := range c.Nodes {
		c.Nodes[node].Command[0] = program
	}
	c.Restart(0, 1, 2)
	c.AwaitReady(0, 1, 2)
	traffic.awaitMore(t, 8)
	for node := range c.Nodes {
		after := decode[lists](t, c.Get(node, "/v1/alerts?kind=zone")).Alerts
		if !slices.EqualFunc(before, after, func(was, is api.Alert) bool { return is.ID == was.ID && is.EndedMs == 0 }) {
			t.Errorf("the alerts were %+v, and are %+v", before, after)
		}
		for timeMs := goneMs - 9000; timeMs <= lastMs; timeMs += 1000 {
			if len(tracksAt(t, c, node, timeMs)) < vessels {
				t.Errorf("the final of %d ms before the end lacks vessels", lastMs-timeMs)
			}
		}
	}
	traffic.stop()
	checkKept(t, c, 0, traffic.scans())
	return lastMs
}

// One node has been upgraded, and the second is slow to come back. The third carries on alone, and fails just before it does.
func TestAnUpgradeKeepsWhatTheLastOldNodeShowedBeforeItFailed(t *testing.T) {
	takesLong(t)
	t.Parallel()
	program, c := otherRules(t), rig.Start(t, sound, 3)
	time.Sleep(15 * time.Second) // for a first handover
	upgrade(c, program, syscall.SIGTERM, 0)
	time.Sleep(3 * time.Second)
	c.Signal(syscall.SIGTERM, 1)
	c.AwaitGone(1)
	time.Sleep(65 * time.Second)
	traffic := startTraffic(t, c)
	post(t, c.Client(c.SiteTokens["east"], 2), latticeScan("east", 0, 1, func(_ int, r *api.Report) { r.MMSI = 972_000_000 }))
	traffic.awaitMore(t, 4*25)
	before, calls := tracksAt(t, c, 2, thisSecondMs()-12_000), decode[lists](t, c.Get(2, "/v1/alerts?kind=distress")).Alerts
	maps.DeleteFunc(before, func(_ string, track api.Track) bool { return track.MMSI == 972_000_000 })

	c.Kill(2)
	c.Nodes[1].Command[0] = program
	c.Restart(1)
	c.AwaitReady(0, 1)
	traffic.awaitMore(t, 4*5)
	after := tracksAt(t, c, 0, thisSecondMs())
	if maps.DeleteFunc(before, func(id string, _ api.Track) bool { return after[id].ID == id }); len(before) > 0 || len(after) < vessels {
		t.Errorf("of %d vessels, %d have lost their ids", len(after), len(before))
	}
	kept := decode[lists](t, c.Get(0, "/v1/alerts?kind=distress")).Alerts
	if len(calls) != 1 || len(kept) != 1 || kept[0].ID != calls[0].ID {
		t.Errorf("the alerts were %+v, and are %+v", calls, kept)
	}
}

// The gateway is upgraded last, and sites go on sending through it.
func TestANodeLogsNothingWhileNoReplicaHasItsRules(t *testing.T) {
	takesLong(t)
	t.Parallel()
	program, c := otherRules(t), rig.Start(t, sound, 3, "--gateway-nodes", "1")
	startTraffic(t, c).awaitMore(t, 4*15)
	c.Signal(syscall.SIGTERM, 0, 1, 2)
	c.AwaitGone(0, 1, 2)
	goneMs := thisSecondMs()
	time.Sleep(3 * time.Second)
	for node := range 3 {
		c.Nodes[node].Command[0] = program
	}
	c.Restart(0, 1, 2)
	c.AwaitReady(0, 1, 2)
	for timeMs := goneMs - 9000; timeMs < goneMs-1000; timeMs += 1000 {
		if len(tracksAt(t, c, 0, timeMs)) < vessels {
			t.Errorf("the final of %d ms before the end lacks vessels", goneMs-timeMs)
		}
	}
}
