package sector_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"coastpic/api"
	"coastpic/internal/coast"
)

// barAt is a zone 100 m wide and 2 km long, across the way of a boat that sails east.
func barAt(eastM, northM float64) api.Zone {
	zone := api.Zone{ID: "z"}
	for _, corner := range [][2]float64{{0, -1000}, {100, -1000}, {100, 1000}, {0, 1000}} {
		at := parseReport(fmt.Sprintf("x,e=%f,n=%f", eastM+corner[0], northM+corner[1]), 0)
		zone.Polygon = append(zone.Polygon, [2]float64{at.Lon, at.Lat})
	}
	return zone
}

// gapAtABorder has a boat sail east through the origin unseen, past a zone that is on its way or beside it.
func gapAtABorder(seed uint64, bordered bool, meanwhile func(*channel)) (c *channel, crosses bool) {
	chance := rand.New(rand.NewPCG(seed, 31))
	speed, goneS, gapS := 8+12*chance.Float64(), 30+chance.IntN(60), 60+chance.IntN(150)
	runM, northM := speed*float64(gapS), []float64{0, 0, 3000}[chance.IntN(3)]
	lastM := -runM * (0.2 + 0.6*chance.Float64())
	zone := barAt(lastM+runM*(0.2+0.4*chance.Float64()), northM)
	c = newChannel(bordered)
	zoned := c.layout.Coast
	zoned.Zones = []api.Zone{zone}
	c.pair = newPair(coast.NewLayout(zoned), promptly)
	c.boats = []*boat{{eastM: lastM - speed*float64(goneS), ve: speed, mmsi: []uint32{0, 235000100}[chance.IntN(2)], sites: channelSites, label: "1"}}
	c.runUntil(goneS)
	c.boats[0].unseen = true
	c.runUntil(goneS + 1 + chance.IntN(gapS-1))
	meanwhile(c)
	c.runUntil(goneS + gapS)
	c.boats[0].unseen = false
	c.runUntil(goneS + gapS + 45)
	return c, northM == 0
}

// restartSome opens no sector, one or both from their snapshots, as the seed's last two bits say.
func (p *pair) restartSome(seed uint64) {
	for index := range p.sectors {
		if seed>>index&1 == 1 {
			(&listeners{pair: p}).restart(index)
		}
	}
}

func TestAZoneThatIsCrossedInAGapAlertsOnTwoSectorsWheneverItDoesOnOne(t *testing.T) {
	t.Parallel()
	raised := 0
	for seed := range uint64(40) {
		whole, crosses := gapAtABorder(seed, false, func(*channel) {})
		halves, _ := gapAtABorder(seed, true, func(c *channel) { c.restartSome(seed) })
		one, two := whole.hasRaised(api.AlertZone), halves.hasRaised(api.AlertZone)
		if one && !two || two && !crosses {
			t.Errorf("seed %d: it crosses: %v. One sector alerts: %v. Two do: %v. %+v", seed, crosses, one, two, *halves.boats[0])
		}
		if one {
			raised++
		}
	}
	if raised < 15 {
		t.Errorf("only %d scenes alert on one sector", raised)
	}
}

// The ship is lost and found so far from the border that only its wake can tell the east of its way.
func TestAZoneThatIsCrossedInAGapAlertsThoughSectorsRestartOrDivideMeanwhile(t *testing.T) {
	t.Parallel()
	for _, divides := range []bool{false, true} {
		c := newChannel(!divides)
		zoned := c.layout.Coast
		zoned.Zones, zoned.SitesPerRegion = []api.Zone{barAt(1000, 0)}, 2
		c.pair = newPair(coast.NewLayout(zoned), promptly)
		ship := &boat{eastM: -4500, ve: 20, mmsi: 235000100, sites: []string{"ais-w"}, label: "1"}
		c.boats = []*boat{ship}
		c.runUntil(40)
		ship.sites = nil
		if c.runUntil(200); divides {
			c.act(api.Act{ID: "d", Kind: api.Divide, Sector: "s1"})
		} else {
			c.restartSome(0b11)
		}
		c.runUntil(450)
		ship.sites = []string{"ais-e"}
		if c.runUntil(480); len(c.sectors) != 2 || !c.hasRaised(api.AlertZone) {
			t.Errorf("it divides: %v. There are %d sectors, and a zone alert: %v", divides, len(c.sectors), c.hasRaised(api.AlertZone))
		}
	}
}

func TestAZoneThatIsCrossedInAGapAlertsOnceThoughTheMailIsStoppedAsTheShipIsLost(t *testing.T) {
	t.Parallel()
	for _, stoppedUntilS := range []float64{300, 560} { // before it is found again, and after
		c := newChannel(true)
		zoned := c.layout.Coast
		zoned.Zones = []api.Zone{barAt(1000, 0)}
		c.pair = newPair(coast.NewLayout(zoned), promptly)
		c.stalls = []stall{{0, 35, stoppedUntilS}, {1, 35, stoppedUntilS}}
		ship := &boat{eastM: -4500, ve: 20, mmsi: 235000100, sites: []string{"ais-w"}, label: "1"}
		c.boats = []*boat{ship}
		c.runUntil(40)
		ship.sites = nil
		c.runUntil(450)
		ship.sites = []string{"ais-e"}
		c.runUntil(680)
		raised := 0
		for _, cut := range c.newestWatched() {
			memory, _ := cut.Watch()
			raised += len(slices.DeleteFunc(memory.LatestAlerts(), func(a api.Alert) bool { return a.Kind != api.AlertZone }))
		}
		if raised != 1 {
			t.Errorf("with the mail stopped until %v s, it raised %d alerts", stoppedUntilS, raised)
		}
	}
}

// isDoubtedAtTheEnd has a ship fall silent at the western receiver, and be heard by the eastern one: far off, or on its course.
func isDoubtedAtTheEnd(seed uint64, bordered bool) (doubted, leaps bool) {
	chance, c := rand.New(rand.NewPCG(seed, 32)), newChannel(bordered)
	ship := &boat{eastM: -3500 - 5000*chance.Float64(), ve: 1 + 5*chance.Float64(), mmsi: 235000100, sites: []string{"ais-w"}, label: "1"}
	c.boats, leaps = []*boat{ship}, chance.IntN(3) > 0
	c.runUntil(30)
	ship.sites = nil
	c.runUntil(30 + chance.IntN(30))
	c.restartSome(seed)
	if ship.sites, ship.label = []string{"ais-e"}, "2"; leaps {
		ship.eastM = 3000 + 5000*chance.Float64() - ship.ve*float64(c.second)
	}
	c.runUntil(c.second + 45)
	for _, cut := range c.newestWatched() {
		doubted = doubted || slices.ContainsFunc(cut.LiveTracks(), func(t api.Track) bool { return t.Flags&(api.Disputed|api.MMSIConflict) != 0 })
	}
	return doubted, leaps
}

func TestALeapToAnotherReceiverIsDoubtedAlikeOnOneSectorAndOnTwo(t *testing.T) {
	t.Parallel()
	for seed := range uint64(30) {
		one, leaps := isDoubtedAtTheEnd(seed, false)
		if two, _ := isDoubtedAtTheEnd(seed, true); one != leaps || two != leaps {
			t.Errorf("seed %d: it leaps: %v. One sector doubts it: %v. Two do: %v", seed, leaps, one, two)
		}
	}
}
