package bubble_test

import (
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"coastpic/internal/cluster/node"
	"coastpic/internal/cluster/settings"
	"coastpic/internal/coast"
	"coastpic/internal/trial/bubble"
	"coastpic/internal/trial/virtual"
)

// These hold all that counts replicas to the log's own test of what is saved, in two centres.

func twoCentres(t *testing.T, centres string) *bubble.Cluster {
	t.Helper()
	plan := inCentres(centres)
	plan.Coast = sound
	return bubble.Start(t, plan)
}

// joinedByLast founds a cluster without its last node, which then joins. That is first configured by adjust.
func joinedByLast(t *testing.T, centres string, adjust func(*settings.Node)) *bubble.Cluster {
	t.Helper()
	plan := inCentres(centres)
	last := plan.Nodes - 1
	plan.Coast, plan.Configure = sound, func(config *settings.Node) {
		if config.Name != config.Nodes[last].Name {
			config.Nodes = config.Nodes[:last]
		} else {
			adjust(config)
		}
	}
	c := bubble.Install(t, plan)
	for i, m := range c.Machines[:last] {
		if err := node.PermitFounding(c.DataDir(i)); err != nil {
			t.Fatal(err)
		}
		m.Start()
	}
	c.AwaitReady(0, last-1)
	c.Machines[last].Start()
	c.AwaitReady()
	return c
}

func scanAt(c *bubble.Cluster, at int) (status int) {
	status, _ = c.Request(at, http.MethodPost, "/v1/scans", c.SiteTokens["west"], scanOf("west", -0.5).AppendJSON(nil))
	return status
}

// L-1000.
func TestTheLargerCentreTrimsNothingThatTheOtherHasNotStored(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		c := twoCentres(t, "north north south")
		c.Machines[2].SetDiskFault(virtual.DiskFault{FreeBytes: 55 << 20})
		acknowledged := postEverywhere(t, c)
		time.Sleep(2 * time.Minute)
		each(c, (*virtual.Machine).CutPower, 0, 1)
		c.Machines[2].SetDiskFault(virtual.DiskFault{})
		takeOver(t, c, 2, true, "s1 has been taken over")
		checkExported(t, c, acknowledged(), 2)
	})
}

// L-1009.
func TestAWitnessThatHasNoCopyYetDoesNotEndTheRuleOfTwoCentres(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		c := joinedByLast(t, "north north south third", func(config *settings.Node) { // as if a firewall closed its log port, both ways
			config.Listen.Log = "127.0.1.4:9"
			for i := range config.Nodes[:3] {
				config.Nodes[i].Log += "0"
			}
		})
		acknowledged := postEverywhere(t, c)
		go c.Request(0, http.MethodPost, "/v1/rebalance", c.AdminToken, nil)
		time.Sleep(10 * time.Second)
		awaitStatus(t, c, 0, "n4", "losing either centre stops the logs s1")
		isolate(c, 0, 1)
		time.Sleep(3 * time.Second)
		if status := scanAt(c, 0); status != http.StatusServiceUnavailable {
			t.Errorf("a scan in the north alone gets %d", status)
		}
		each(c, (*virtual.Machine).CutPower, 0, 1)
		takeOver(t, c, 2, true, "s1 has been taken over")
		checkExported(t, c, acknowledged(), 2)
	})
}

func TestAWitnessThatVotesEndsTheRuleOfTwoCentres(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		c := joinedByLast(t, "north north south third", func(*settings.Node) {})
		directUntil(t, c, "/v1/rebalance", `"done":true`)
		awaitStatus(t, c, 0, "!losing")
		c.Machines[2].CutPower()
		time.Sleep(3 * time.Second)
		if status := scanAt(c, 0); status != http.StatusOK {
			t.Errorf("without the south, a scan gets %d", status)
		}
	})
}

// L-1007.
func TestASectorThatDividesAfterATakeoverReturnsToBothCentres(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		c := twoCentres(t, "north north north south south south")
		each(c, (*virtual.Machine).Kill, 3, 4, 5)
		takeOver(t, c, 0, true, "s1 has been taken over")
		c.AwaitReady(0, 1, 2)
		division := ask[coast.Division](t, c, 0, "POST /v1/sectors/s1/divide", "", http.StatusOK)
		time.Sleep(time.Until(time.UnixMilli(division.AtMs)) + 5*time.Second)
		each(c, (*virtual.Machine).Start, 3, 4, 5)
		c.AwaitReady()
		time.Sleep(20 * time.Second)
		for _, inNorth := range []int{3, 2} {
			sectors := ask[node.Status](t, c, 0, "GET /v1/status", "", http.StatusOK).Sectors
			for _, s := range sectors {
				if slices.Sort(s.Replicas); len(sectors) != 2 || len(s.Replicas) != inNorth+2 || s.Replicas[inNorth-1] > "n3" || s.Replicas[inNorth] < "n4" {
					t.Errorf("%s, of %d sectors, is on %v", s.ID, len(sectors), s.Replicas)
				}
			}
			directUntil(t, c, "/v1/rebalance", `"done":true`)
		}
	})
}

// P-2005.
func TestACentreOfThreeThatHasTakenOverCanSpareANode(t *testing.T) {
	t.Parallel()
	for _, centres := range []string{"north north north south", "north north north south south south"} {
		t.Run(centres, func(t *testing.T) {
			t.Parallel()
			bubble.Test(t, func(t *testing.T) {
				c, south := twoCentres(t, centres), []int{3, 4, 5}
				south = south[:len(c.Nodes)-3]
				each(c, (*virtual.Machine).Kill, south...)
				takeOver(t, c, 0, true, "s1 has been taken over")
				time.Sleep(10 * time.Second)
				c.Machines[0].Kill()
				time.Sleep(3 * time.Second)
				if status := scanAt(c, 1); status != http.StatusOK {
					t.Errorf("without n1, a scan gets %d", status)
				}
				each(c, (*virtual.Machine).Start, append(south, 0)...)
				awaitStatus(t, c, 1, "losing either centre stops the logs s1, credentials, directory")
			})
		})
	}
}

// L-1006.
func TestTheLargerCentreDoesNotAnswerForTheDirectoryAlone(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		c := twoCentres(t, "north north south")
		isolate(c, 2)
		takeOver(t, c, 2, true, "directory has been taken over")
		c.AwaitReady(2)
		issued := ask[struct{ Token string }](t, c, 2, "POST /v1/credentials", `{"role": "console"}`, http.StatusCreated)
		if status, said := c.Request(0, http.MethodGet, "/v1/me", issued.Token, nil); status != http.StatusServiceUnavailable {
			t.Errorf("in the north, the south's new token gets %d %s", status, said)
		}
	})
}

// L-1003.
func TestANodeWithoutLogsFollowsADirectoryThatOneNodeHasTakenOver(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		plan := inCentres("north north south south")
		plan.Configure = func(config *settings.Node) { config.Nodes[3].Log = "" }
		c := bubble.Start(t, plan)
		each(c, (*virtual.Machine).CutPower, 0, 1)
		takeOver(t, c, 2, true, "directory has been taken over")
		c.AwaitReady(2)
		issued := ask[struct{ Token string }](t, c, 2, "POST /v1/credentials", `{"role": "console"}`, http.StatusCreated)
		if status, said := c.Request(3, http.MethodGet, "/v1/me", issued.Token, nil); status != http.StatusOK {
			t.Errorf("at the gateway, a new token gets %d %s", status, said)
		}
	})
}

// L-1002.
func TestARunningNodeIsDrainedFromACentreOfTwo(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		c := twoCentres(t, "north north south south")
		if _, said := c.Request(0, http.MethodPost, "/v1/nodes/n3/drain", c.AdminToken, nil); !strings.Contains(string(said), `"done":true`) {
			t.Errorf("the drain says %s", said)
		}
	})
}

// L-1010.
func TestATakeoverSaysToStopACentreWhoseDiskIsFull(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		c := twoCentres(t, "north north south")
		c.Machines[2].SetDiskFault(virtual.DiskFault{Full: true})
		time.Sleep(5 * time.Second)
		takeOver(t, c, 0, false, "the disks of [n3] take no writes")
		c.Machines[2].Kill()
		takeOver(t, c, 0, true, "s1 has been taken over")
	})
}

// L-1001, L-1008.
func TestOneBrokenLinkBetweenTheCentresStopsNoNode(t *testing.T) {
	t.Parallel()
	for centres, links := range map[string][][2]int{"north north south": {{0, 2}, {1, 2}}, "north south third": {{0, 1}}} {
		t.Run(centres, func(t *testing.T) {
			t.Parallel()
			bubble.Test(t, func(t *testing.T) {
				plan := inCentres(centres)
				plan.Coast = sound
				plan.Coast.SitesPerSector = 1
				c := bubble.Start(t, plan)
				for _, ends := range links {
					a, b := c.Machines[ends[0]], c.Machines[ends[1]]
					set := func(link virtual.Link) { c.Network.SetLink(a, b, link); c.Network.SetLink(b, a, link) }
					time.Sleep(10 * time.Second)
					set(virtual.Link{Cut: true})
					time.Sleep(10 * time.Second)
					third := 3 - ends[0] - ends[1]
					for _, s := range ask[node.Status](t, c, third, "GET /v1/status", "", http.StatusOK).Sectors {
						if s.Leader != c.Nodes[third].Name {
							t.Errorf("with the link %v broken, %s is led by %q", ends, s.ID, s.Leader)
						}
					}
					set(virtual.Link{})
				}
			})
		})
	}
}
