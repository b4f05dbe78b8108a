package bubble_test

import (
	"flag"
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"coastpic/internal/cluster/admin"
	"coastpic/internal/cluster/disk"
	"coastpic/internal/cluster/node"
	"coastpic/internal/cluster/settings"
	"coastpic/internal/trial/bubble"
	"coastpic/internal/trial/rig"
	"coastpic/internal/trial/virtual"
)

var absence = flag.Duration("absence", 8*time.Minute, "how long a full replica is down beside a witness")

func statusAt(t *testing.T, c *bubble.Cluster, at int) node.Status {
	t.Helper()
	return ask[node.Status](t, c, at, "GET /v1/status", "", http.StatusOK)
}

// awaitStatus waits until what `coastpic status` prints has every phrase, but for those that begin with "!".
func awaitStatus(t *testing.T, c *bubble.Cluster, at int, phrases ...string) {
	t.Helper()
	rig.Await(t, fmt.Sprintf("status to say %q", phrases), func() error {
		var printed strings.Builder
		status, _ := get[node.Status](c, at, "/v1/status")
		admin.PrintStatus(&printed, status)
		for _, phrase := range phrases {
			if text, unwanted := strings.CutPrefix(phrase, "!"); strings.Contains(printed.String(), text) == unwanted {
				return fmt.Errorf("it says:\n%s", &printed)
			}
		}
		return nil
	})
}

// isolate cuts the links between some nodes and the rest.
func isolate(c *bubble.Cluster, nodes ...int) (heal func()) {
	set := func(link virtual.Link) {
		for index, other := range c.Machines {
			for _, one := range nodes {
				if !slices.Contains(nodes, index) {
					c.Network.SetLink(c.Machines[one], other, link)
					c.Network.SetLink(other, c.Machines[one], link)
				}
			}
		}
	}
	set(virtual.Link{Cut: true})
	return func() { set(virtual.Link{}) }
}

func directUntil(t *testing.T, c *bubble.Cluster, command, phrase string) {
	t.Helper()
	rig.Await(t, command, func() error { // a long one outlasts the request, and can be given again
		if _, said := c.Request(0, http.MethodPost, command, c.AdminToken, nil); !strings.Contains(string(said), phrase) {
			return fmt.Errorf("it says %s", said)
		}
		return nil
	})
}

func postFor(t *testing.T, c *bubble.Cluster, length time.Duration) {
	t.Helper()
	for began := time.Now(); time.Since(began) < length; time.Sleep(time.Second) {
		if ack := post(t, c, time.Now().UnixMilli()); ack.Counts.Accepted+ack.Counts.Duplicate != 1 {
			t.Fatalf("a timely report got %+v", ack)
		}
	}
}

func TestAWitnessAnswersLikeAnyNodeAndKeepsNoHistory(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		plan := inCentres("north south third")
		plan.Coast = sound
		c, fromMs := bubble.Start(t, plan), (time.Now().Unix()+5)*1000
		for range 45 {
			if status, said := c.Request(2, http.MethodPost, "/v1/scans", c.SiteTokens["west"], scanOf("west", -0.5).AppendJSON(nil)); status != http.StatusOK {
				t.Fatalf("a scan gets %d %s", status, said)
			}
			time.Sleep(time.Second)
		}
		span := fmt.Sprintf("from_ms=%d&to_ms=%d", fromMs, fromMs+5000)
		for _, path := range []string{
			"/v1/regions", "/v1/coast", "/v1/alerts", fmt.Sprint("/v1/regions/r01/pictures/", fromMs), "/v1/regions/r01/reports?" + span, "/v1/regions/r01/changes",
		} {
			_, wanted := c.Request(0, http.MethodGet, path, c.AdminToken, nil)
			if status, said := c.Request(2, http.MethodGet, path, c.AdminToken, nil); status != http.StatusOK || !slices.Equal(said, wanted) {
				t.Errorf("%s: the witness says %d %s, and a replica %s", path, status, said, wanted)
			}
		}
		for _, path := range []string{"/v1/sites", "/v1/history", "/v1/logbook", "/v1/regions/r01/pictures/latest", "/v1/evidence?bbox=-1,50,1,51&" + span} {
			if status, said := c.Request(2, http.MethodGet, path, c.AdminToken, nil); status != http.StatusOK {
				t.Errorf("%s: %d %s", path, status, said)
			}
		}
		if _, said := c.Request(2, http.MethodGet, "/metrics", "", nil); !strings.Contains(string(said), `coastpic_witness_current{sector="s1"} 1`) {
			t.Error("its metrics do not say that it is current")
		}
		ask[any](t, c, 2, "POST /v1/credentials", `{"role": "console"}`, http.StatusCreated)
		ask[any](t, c, 2, "POST /v1/sectors/s1/divide", "", http.StatusOK)
		time.Sleep(time.Minute)
		c.AwaitReady()
		awaitStatus(t, c, 2, "2 of 2", "n3 (witness)", "!WARNING", "!DOWN")
		sectors := statusAt(t, c, 2).Sectors
		for _, s := range sectors {
			if len(sectors) != 2 || fmt.Sprint(s.Replicas, s.Witnesses) != "[n1 n2] [n3]" || s.Leader == "n3" || len(s.Heard) != 2 {
				t.Errorf("of %d sectors, one is %+v", len(sectors), s)
			}
			if files, _ := disk.ReadDir(filepath.Join(settings.Node{DataDir: c.DataDir(2)}.HistoryDir(), s.ID)); len(files) > 0 {
				t.Errorf("the witness keeps %v of %s", files, s.ID)
			}
		}
	})
}

func TestAWitnessHandsOnTheReportsThatOnlyItHas(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, inCentres("north south third"))
		heal, timeMs := isolate(c, 1), time.Now().UnixMilli()
		post(t, c, timeMs)
		time.Sleep(90 * time.Second) // with three full replicas, the log would be trimmed past it
		c.Machines[0].CutPower()
		heal()
		if again := post(t, c, timeMs); again.Counts.Duplicate != 1 {
			t.Errorf("the report was forgotten: its repeat got %+v", again)
		}
		awaitStatus(t, c, 1, "s1      n2")
	})
}

func TestTheLogIsKeptAndStatusSaysSoWhileOneReplicaWritesHistory(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, inCentres("north south third"))
		logFrom := func() uint64 { return statusAt(t, c, 0).Nodes[0].History.Sectors[0].LogFrom }
		postFor(t, c, 20*time.Second)
		c.Machines[1].CutPower()
		postFor(t, c, *absence)
		if awaitStatus(t, c, 0, "its log is not trimmed, and grows"); logFrom() != 1 {
			t.Errorf("the log was trimmed to %d, and only one disk has the history", logFrom())
		}
		began := time.Now()
		c.Machines[1].Start()
		c.AwaitReady()
		if t.Log("ready after", time.Since(began)); time.Since(began) > 45*time.Second {
			t.Error("it has not taken the other replica's history")
		}
		postFor(t, c, 45*time.Second)
		if awaitStatus(t, c, 0, "2 of 2", "!WARNING"); logFrom() < uint64(absence.Seconds()) {
			t.Errorf("the log still begins at %d", logFrom())
		}
	})
}

func TestAWitnessHasAVoteOnAnUpgrade(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, inCentres("north south third"))
		install := func(edition string, nodes ...int) {
			each(c, func(m *virtual.Machine) { m.Stop(); m.Install(edition); m.Start(); time.Sleep(5 * time.Second) }, nodes...)
		}
		install("-new", 0)
		postFor(t, c, 35*time.Second)
		awaitStatus(t, c, 1, "n1 WAITING", "!n2 WAITING")
		install("-new", 2)
		c.AwaitReady(0, 2)
		install("-new", 1)
		c.AwaitReady()

		c.Machines[1].CutPower()
		install("-newer", 2, 0)
		c.AwaitReady(0, 2)
		postFor(t, c, 20*time.Second)
		install("-newer", 1)
		c.AwaitReady()
	})
}

func TestAWitnessThatJoinsTwoCentresGetsEveryLogAndCanBeDrained(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		plan := inCentres("north north south south third third")
		plan.Configure = func(config *settings.Node) {
			if config.Name < "n5" {
				config.Nodes = config.Nodes[:4]
			}
		}
		c := bubble.Install(t, plan)
		if err := node.PermitFounding(c.DataDir(0)); err != nil {
			t.Fatal(err)
		}
		each(c, (*virtual.Machine).Start, 0, 1, 2, 3)
		awaitStatus(t, c, 0, "4 of 4", "losing either centre stops")
		c.Machines[4].Start()
		c.AwaitReady(4)
		directUntil(t, c, "/v1/rebalance", `"done":true`)
		awaitStatus(t, c, 0, "2 of 2", "n5 (witness)", "!WARNING")
		c.Machines[5].Start()
		directUntil(t, c, "/v1/move?sector=s1&to=n6&from="+statusAt(t, c, 0).Sectors[0].Replicas[0], "may have only one")
		directUntil(t, c, "/v1/nodes/n5/drain", `"done":true`)
		awaitStatus(t, c, 0, "2 of 2", "n6 (witness)", "!WARNING")

		c.Machines[5].CutPower()
		c.Machines[0].Stop()
		c.Machines[0].Start() // its own file lists no witness
		c.AwaitReady(0)
		awaitStatus(t, c, 0, "2 of 2", "n6 (witness)")
		directUntil(t, c, "/v1/nodes/n6/drain", `"done":true`)
		awaitStatus(t, c, 0, "4 of 4", "losing either centre stops")
	})
}

// Two copies of each report must be somewhere, so nothing can bound the log. What is owed is a warning, and that nothing is lost.
func TestADiskThatFillsBesideAWitnessStopsTheSectorAndLosesNothing(t *testing.T) {
	for name, full := range map[string]int{"replica": 0, "witness": 2} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			bubble.Test(t, func(t *testing.T) {
				c := bubble.Start(t, inCentres("north south third"))
				c.Machines[1].CutPower()
				firstMs := time.Now().UnixMilli()
				post(t, c, firstMs)
				postFor(t, c, 40*time.Second)
				awaitStatus(t, c, 0, "hours the disk of")
				c.Machines[full].SetDiskFault(virtual.DiskFault{Full: true})
				time.Sleep(10 * time.Second)
				scan := scanOf("ais", -1.3)
				scan.Tracks[0].Lat = 50.7
				if status, said := c.Request(0, http.MethodPost, "/v1/scans", c.SiteTokens["ais"], scan.AppendJSON(nil)); status != http.StatusServiceUnavailable {
					t.Errorf("a scan that only one disk can take gets %d %s", status, said)
				}
				c.Machines[1].Start()
				c.Machines[full].SetDiskFault(virtual.DiskFault{})
				if c.AwaitReady(); post(t, c, firstMs).Counts.Duplicate != 1 {
					t.Error("a report was forgotten")
				}
				if postFor(t, c, 45*time.Second); statusAt(t, c, 0).Nodes[0].History.Sectors[0].LogFrom == 1 {
					t.Error("the log is still not trimmed")
				}
			})
		})
	}
}
