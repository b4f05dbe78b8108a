package bubble_test

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/known"
	"coastpic/internal/sector"
	"coastpic/internal/trial/bubble"
	"coastpic/internal/trial/virtual"
)

func TestOverSlowLinksTheLossOfOneNodeMissesNoMail(t *testing.T) {
	for node := range 3 {
		t.Run(fmt.Sprint(node), func(t *testing.T) {
			t.Parallel()
			bubble.Test(t, func(t *testing.T) {
				c := startFerries(t, 2, 3)
				for delay := 20 * time.Millisecond; delay <= 180*time.Millisecond; delay += 40 * time.Millisecond {
					delayLinks(c, delay)
					time.Sleep(8 * time.Second)
				}
				c.Machines[node].Kill()
				time.Sleep(2 * time.Second)
				c.Machines[node].Start()
				time.Sleep(30 * time.Second)
				checkNoMailMissed(t, c, 2)
			})
		})
	}
}

func checkNoMailMissed(t *testing.T, c *bubble.Cluster, regions int) {
	for region := range regions {
		if final := pictureAt(t, c, region, fmt.Sprint((time.Now().Unix()-16)*1000, "?revision=10")); final.MissedMs != 0 {
			t.Errorf("%s missed mail %d s ago", final.Region, time.Now().Unix()-final.MissedMs/1000)
		}
	}
}

// blackOutADivision has all the nodes down from 6 s before the last of one or two sectors is to divide, until 9 s after.
func blackOutADivision(t *testing.T, sectors int) *bubble.Cluster {
	row := rowOf(3)
	row.SitesPerSector, row.SitesPerRegion = 3, 1
	row.Borders = []coast.Border{{Lat: row.Sites[0].Lat, Lon: (row.Sites[0].Lon + row.Sites[1].Lon) / 2, Runs: coast.NorthSouth}}[:sectors-1]
	c := startFerriesOn(t, row, 3)
	time.Sleep(time.Duration(sector.DivisionEveryMs-time.Now().UnixMilli()%sector.DivisionEveryMs)*time.Millisecond + 10*time.Second)
	direct(t, c, fmt.Sprintf("/v1/sectors/s%d/divide", sectors))
	time.Sleep(14 * time.Second)
	each(c, (*virtual.Machine).Kill, 0, 1, 2)
	time.Sleep(15 * time.Second)
	each(c, (*virtual.Machine).Start, 0, 1, 2)
	return c
}

func TestANewHalfStartsSoonAfterAnOutageThatSpansItsDivision(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		c := blackOutADivision(t, 1)
		time.Sleep(10 * time.Second)
		checkSectorsShow(t, c, 2)
	})
}

func checkSectorsShow(t *testing.T, c *bubble.Cluster, want int) {
	t.Helper()
	regions := ask[struct{ Regions []struct{ ID, Sector string } }](t, c, 0, "GET /v1/regions", "", http.StatusOK).Regions
	sectors := map[string]bool{}
	for _, region := range regions {
		ask[api.Picture](t, c, 0, "GET /v1/regions/"+region.ID+"/pictures/latest", "", http.StatusOK)
		sectors[region.Sector] = true
	}
	if len(regions) != 3 || len(sectors) != want {
		t.Fatalf("the regions are %v", regions)
	}
}

func TestACutOffNodeCallsNoSiteSilent(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, bubble.Plan{Coast: sound})
		keepScanning(t, c, "east", 0.5)
		time.Sleep(5 * time.Second)
		each(c, (*virtual.Machine).Pause, 1, 2)
		time.Sleep(18 * time.Second)
		if state := stateOf(t, c, 0, "east"); state != "unknown 24000" {
			t.Errorf("the site is %s", state)
		}
		each(c, (*virtual.Machine).Resume, 1, 2)
	})
}

// The first sector's last node of the old rules is its courier. Its links to the other sector slow down as each stretch ends.
func TestARollingUpgradeMissesNoMailThatIsStillToGoAsTheRulesEnd(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		c := startFerries(t, 2, 6)
		delayAt := func(intoStretchMs int64, delay time.Duration) {
			time.Sleep(time.Duration(sector.StretchMs-(time.Now().UnixMilli()-intoStretchMs)%sector.StretchMs) * time.Millisecond)
			each(c, func(m *virtual.Machine) { c.Network.SetLink(c.Machines[2], m, virtual.Link{Delay: delay}) }, 3, 4, 5)
		}
		for node := range 4 {
			if node < 2 {
				each(c, func(m *virtual.Machine) { m.Stop(); m.Install("-new"); m.Start() }, node)
			}
			delayAt(13_900, 2300*time.Millisecond)
			delayAt(14_200, 0)
		}
		time.Sleep(20 * time.Second)
		checkNoMailMissed(t, c, 2)
	})
}

func TestAnOutageThatSpansADivisionMissesNoMail(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		c := blackOutADivision(t, 2)
		fromMs := time.Now().Unix()*1000 - 30_000
		time.Sleep(10 * time.Second)
		checkSectorsShow(t, c, 2)
		time.Sleep(30 * time.Second)
		checkSectorsShow(t, c, 3)
		checkNoMailMissed(t, c, 3)
		checkNoneUnheard(t, c, 3, fromMs)
	})
}

// In about half of such upgrades, the usual courier is too late for the last final of the old rules.
func TestARollingUpgradeOverSlowLinksLeavesNoSectorUnheard(t *testing.T) {
	t.Parallel()
	for attempt := range 6 {
		t.Run(fmt.Sprint(attempt), func(t *testing.T) {
			t.Parallel()
			bubble.Test(t, func(t *testing.T) { upgradeOverSlowLinks(t, 180*time.Millisecond) })
		})
	}
}

func TestARollingUpgradeOverVerySlowLinksLeavesNoSectorUnheard(t *testing.T) {
	t.Parallel()
	known.Bug(t, "S-335")
	bubble.Test(t, func(t *testing.T) {
		upgradeOverSlowLinks(t, 100*time.Millisecond, 200*time.Millisecond, 300*time.Millisecond)
	})
}

func upgradeOverSlowLinks(t *testing.T, delays ...time.Duration) {
	c := startFerries(t, 2, 5)
	for _, delay := range delays { // a sudden long one would itself stall the mail
		delayLinks(c, delay)
		time.Sleep(20 * time.Second)
	}
	began := time.Now().Unix()
	for _, m := range c.Machines {
		m.Stop()
		m.Install("-new")
		m.Start()
		time.Sleep(20 * time.Second)
	}
	time.Sleep(40 * time.Second)
	for region := range 2 {
		var unheard []int64
		for second := range int64(120) {
			if len(pictureAt(t, c, region, fmt.Sprint((began+second)*1000, "?revision=10")).Unheard) > 0 {
				unheard = append(unheard, second)
			}
		}
		if len(unheard) > 0 {
			t.Errorf("region %d says unheard in the finals of seconds %v", region, unheard)
		}
	}
}
