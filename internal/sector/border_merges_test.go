package sector_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"coastpic/api"
)

// mistake is two boats that are merged, and what befalls one of them before that is undone.
type mistake struct {
	boats                                 [2]*boat
	which                                 int
	crossesS, renumberedS, goneS, undoneS int
}

const mergedS = 35

func drawMistake(chance *rand.Rand, lane, longestS int) (m mistake) {
	m.crossesS, m.which = 60+chance.IntN(longestS-100), chance.IntN(2)
	m.undoneS = max(80, m.crossesS-20+chance.IntN(longestS-m.crossesS+20))
	first := drawBoat(chance, lane, m.crossesS)
	second := *first
	if second.label, second.northM = first.label+"b", first.northM+200; first.mmsi != 0 {
		second.mmsi++
	}
	if m.boats = [2]*boat{first, &second}; chance.IntN(4) > 0 {
		m.goneS = 50 + chance.IntN(m.undoneS-70)
	}
	if chance.IntN(4) == 0 {
		m.renumberedS = 40 + chance.IntN(max(m.goneS, 50)-45)
	}
	return m
}

func undoMistakes(t *testing.T, seed uint64, bordered bool) *channel {
	c, chance, all := newChannel(bordered), rand.New(rand.NewPCG(seed, 12)), make([]mistake, lanes)
	longestS := []int{200, 420}[seed%2]
	for lane := range all {
		all[lane] = drawMistake(chance, lane, longestS)
		c.boats = append(c.boats, all[lane].boats[:]...)
	}
	c.runUntil(30)
	faults := map[*boat]string{}
	for c.noteAll(); c.second < longestS+50; c.runUntil(c.second + 1) {
		for lane := range all {
			all[lane].befall(c, fmt.Sprint("merge-", lane))
			for _, b := range all[lane].boats {
				if sinceS := c.second - all[lane].undoneS; sinceS >= 5 && faults[b] == "" {
					if faults[b] = all[lane].fault(c, b); faults[b] != "" {
						t.Errorf("%s, %d s after the undo: %+v, %+v", faults[b], sinceS, *b, all[lane])
					}
				}
			}
		}
	}
	return c
}

func (m *mistake) befall(c *channel, merge string) {
	switch c.second {
	case mergedS:
		c.act(api.Act{ID: merge, Kind: api.Merge, Operation: api.Operation{Tracks: []api.Sighting{c.sightings(m.boats[0])[0], c.sightings(m.boats[1])[0]}}})
	case m.renumberedS:
		m.boats[m.which].label += "n"
	case m.goneS:
		m.boats[m.which].unseen = true
	case m.undoneS:
		c.act(api.Act{ID: "undo-" + merge, Kind: api.Undo, Operation: api.Operation{Undoes: merge}})
	}
}

func (m *mistake) fault(c *channel, b *boat) string {
	if fault := c.fault(b, m.goneS); fault != "" {
		return fault
	}
	gone, shown := min(m.goneS, 1), 0
	for _, cut := range c.newestWatched() {
		for _, tile := range cut.Tiles {
			for _, track := range tile.Tracks() {
				if laneAt(track.Lat) == b.lane() {
					shown++
				}
			}
		}
	}
	if lost := len(c.sought(b)); b == m.boats[0] && (lost != gone || shown != 2-gone) {
		return fmt.Sprint(shown, " are shown and ", lost, " lost")
	}
	return ""
}

func TestEachBoatOfAnUndoneMergeIsShownOrLostWithItsOwnNote(t *testing.T) {
	for _, bordered := range []bool{false, true} {
		t.Run(fmt.Sprint("bordered ", bordered), func(t *testing.T) {
			eachChannelSeed(t, func(t *testing.T, seed uint64) { undoMistakes(t, seed, bordered) })
		})
	}
}
