package sector_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
)

var (
	channelFirstSeed = flag.Uint64("channel-seed", 1, "the first seed of the random gaps and merges in a channel")
	channelSeeds     = flag.Uint64("channel-seeds", 4, "how many of those to try")
)

func eachChannelSeed(t *testing.T, try func(*testing.T, uint64)) {
	for seed := *channelFirstSeed; seed < *channelFirstSeed+*channelSeeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { try(t, seed) })
	}
}

// absence is when a boat vanishes, and perhaps returns and vanishes again.
type absence struct {
	goneS, backS, againS int
	renumbered           bool
	asideM               float64
}

func drawBoat(chance *rand.Rand, lane int, crossesS int) *boat {
	b := &boat{northM: float64((lane - lanes/2) * laneWidthM), label: fmt.Sprint(lane)}
	b.ve = []float64{2, 6, 12, 20}[chance.IntN(4)] * float64(2*chance.IntN(2)-1)
	b.eastM = -b.ve * float64(crossesS)
	b.sites = [][]string{channelSites, channelSites, {"radar-w", "ais-w"}, {"radar-e", "ais-e"}}[chance.IntN(4)]
	if chance.IntN(3) == 0 {
		b.mmsi = uint32(235_000_100 + 2*lane)
	}
	return b
}

func sailWithGaps(seed uint64, bordered bool) (*channel, []absence) {
	c, chance, gaps := newChannel(bordered), rand.New(rand.NewPCG(seed, 11)), make([]absence, lanes)
	c.lateS[0] = []int{0, 5, 5, 8}[seed%4]
	for lane := range gaps {
		crossesS, gap := 35+chance.IntN(45), &gaps[lane]
		c.boats = append(c.boats, drawBoat(chance, lane, crossesS))
		if gap.goneS = max(42, crossesS-15+chance.IntN(50)); chance.IntN(5) > 0 {
			gap.backS, gap.renumbered = gap.goneS+13+chance.IntN(33), chance.IntN(2) == 0
			if gap.asideM = float64(chance.IntN(3) / 2 * chance.IntN(300)); chance.IntN(3) == 0 {
				gap.againS = gap.backS + 1 + chance.IntN(20)
			}
		}
	}
	c.sail(gaps, 240)
	return c, gaps
}

func (c *channel) sail(gaps []absence, untilS int) {
	c.runUntil(30)
	for c.noteAll(); c.second < untilS; c.runUntil(c.second + 1) {
		for lane, b := range c.boats {
			switch gap := gaps[lane]; c.second {
			case gap.goneS, gap.againS:
				b.unseen = true
			case gap.backS:
				if b.unseen, b.northM = false, b.northM+gap.asideM; gap.renumbered {
					b.label += "n"
				}
			}
		}
	}
}

func compareGaps(t *testing.T, seed uint64) {
	one, gaps := sailWithGaps(seed, false)
	two, _ := sailWithGaps(seed, true)
	for lane, b := range two.boats {
		vanishedS := max(gaps[lane].goneS, gaps[lane].againS)
		fault := two.fault(b, vanishedS)
		if oneEcho := gaps[lane].againS == gaps[lane].backS+1; oneEcho && two.fault(b, gaps[lane].goneS) == "" {
			fault = ""
		}
		if found, _ := two.identify(b.id); found.ID == "" || fault != "" && one.fault(one.boats[lane], vanishedS) == "" {
			t.Errorf("%s: %+v, %+v", fault, *b, gaps[lane])
		} else if got, want := two.sought(b), one.sought(b); len(got) > len(want) || len(got) == 0 && b.unseen {
			t.Errorf("%d are lost, and without a border %d: %+v, %+v", len(got), len(want), *b, gaps[lane])
		}
	}
}

func TestABorderLosesNoBoatOrNoteInAGap(t *testing.T) { eachChannelSeed(t, compareGaps) }

func TestABoatThatIsBackForSomeSecondsAtABorderIsLostOnce(t *testing.T) {
	for _, seed := range []uint64{118, 134, 153, 210, 278, 354, 360, 405} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { compareGaps(t, seed) })
	}
}

// lateReturn has dark boats cross unseen, and come out some hundred metres beyond the border, while the western sites are 5 s late.
func lateReturn(seed uint64, bordered bool) *channel {
	c, chance, gaps := newChannel(bordered), rand.New(rand.NewPCG(seed, 13)), make([]absence, lanes)
	c.lateS[0], c.noise = 5, chance
	for lane := range gaps {
		crossesS := 42 + chance.IntN(30)
		b := drawBoat(chance, lane, crossesS)
		b.mmsi, b.label, c.boats = 0, fmt.Sprint(chance.Uint32()), append(c.boats, b)
		gaps[lane] = absence{goneS: crossesS - 3 + chance.IntN(7), backS: crossesS + 15 + chance.IntN(22), renumbered: chance.IntN(2) == 0}
	}
	c.sail(gaps, 160)
	return c
}

func TestADarkBoatThatCrossesUnseenKeepsItsNoteThoughSitesAreLate(t *testing.T) {
	eachChannelSeed(t, wantLateReturns)
}

func wantLateReturns(t *testing.T, seed uint64) {
	for _, bordered := range []bool{false, true} {
		c := lateReturn(seed, bordered)
		for _, b := range c.boats {
			if fault := c.fault(b, 0); fault != "" || c.sought(b) != nil {
				t.Errorf("on %d sectors %s, and %v are lost: %+v", len(c.sectors), fault, c.sought(b), *b)
			}
		}
	}
}
