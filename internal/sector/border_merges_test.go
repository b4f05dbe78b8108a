package sector_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"coastpic/api"
	"coastpic/internal/alerts"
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
	m.undoneS = max(80, m.crossesS-20+chance.IntN(longestS-m.crossesS+20)-150*(lane/6))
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

func (c *channel) mergeAndUndo(m *mistake, untilS int) {
	c.boats = m.boats[:]
	c.runUntil(30)
	for c.noteAll(); c.second < untilS; c.runUntil(c.second + 1) {
		m.befall(c, "merge")
	}
}

func darkBoats(eastM, ve, apartM float64) [2]*boat {
	return [2]*boat{{eastM: eastM, ve: ve, sites: channelSites, label: "1"}, {eastM: eastM, northM: apartM, ve: ve, sites: channelSites, label: "2"}}
}

func TestMailFromBeforeAnUndoJoinsNothingAgain(t *testing.T) {
	for _, ve := range []float64{2, 6, 20} {
		for _, undoneS := range []int{172, 194} {
			c, m := newChannel(true), mistake{boats: darkBoats(-175*ve, ve, 200), which: 1, goneS: 109, undoneS: undoneS}
			c.stalls = []stall{{0, 151, 200}, {1, 151, 200}}
			c.mergeAndUndo(&m, 260)
			if fault := m.fault(c, m.boats[0]) + m.fault(c, m.boats[1]); fault != "" {
				t.Errorf("at %v m/s, and undone at %d s, %s", ve, undoneS, fault)
			}
		}
	}
}

func TestAnOldMergeOfTracksFarApartHoldsAcrossABorder(t *testing.T) {
	c := newChannel(true)
	c.mergeAndUndo(&mistake{boats: darkBoats(-4500, 10, 600)}, 520)
	for at, byLane := range c.outline().tracks {
		if count := len(byLane[lanes/2]); count != 1 && at.second > mergedS {
			t.Fatalf("%+v has %d tracks", at, count)
		}
	}
}

func TestABoatThatCrossesLongAfterAnUndoHasOnlyItsOwnNote(t *testing.T) {
	for which := range 2 {
		c, m := newChannel(true), mistake{boats: darkBoats(-5000, 20, 200), which: which, goneS: 50, undoneS: 80}
		c.mergeAndUndo(&m, 280)
		if fault := m.fault(c, m.boats[0]) + m.fault(c, m.boats[1]); fault != "" {
			t.Errorf("boat %d has gone, and %s", which, fault)
		}
	}
}

func TestAMergeThatIsUndoneJustAfterAnOutageLeavesTheBoatThatHasGoneLost(t *testing.T) {
	c, m := newChannel(false), mistake{boats: darkBoats(0, 2, 200), goneS: 64, undoneS: 169}
	c.outages = []stall{{0, 126, 159}}
	c.mergeAndUndo(&m, 210)
	if fault := m.fault(c, m.boats[0]) + m.fault(c, m.boats[1]); fault != "" {
		t.Error(fault)
	}
}

func TestAMergedBoatThatHasComeOutOfAGapHasItsNoteOnceThatIsUndone(t *testing.T) {
	c, m := newChannel(false), mistake{boats: darkBoats(0, 10, 200), which: 1, goneS: 50, renumberedS: 60, undoneS: 150}
	c.mergeAndUndo(&m, 85)
	for m.boats[1].unseen = false; c.second < 190; c.runUntil(c.second + 1) {
		m.befall(c, "merge")
	}
	if fault := c.fault(m.boats[1], 0); fault != "" {
		t.Error(fault)
	}
}

func TestAMergeThatIsUndoneInALongStallStaysUndone(t *testing.T) {
	c, m := newChannel(true), mistake{boats: darkBoats(384, -2, 200), goneS: 90, undoneS: 183}
	for _, b := range m.boats {
		b.sites = []string{"radar-e"}
	}
	c.stalls = []stall{{0, 164, 209}, {1, 164, 209}}
	c.mergeAndUndo(&m, 270)
	if fault := m.fault(c, m.boats[0]) + m.fault(c, m.boats[1]); fault != "" {
		t.Error(fault)
	}
}

func TestAMergeThatIsUndoneWhileAStallHidesBothBoatsStaysUndone(t *testing.T) {
	c, m := newChannel(true), mistake{boats: darkBoats(2460, -20, 200), goneS: 57, undoneS: 80}
	for _, b := range m.boats {
		b.sites = []string{"radar-w"}
	}
	c.stalls = []stall{{0, 59, 99}, {1, 59, 99}}
	c.mergeAndUndo(&m, 200)
	if fault := m.fault(c, m.boats[0]) + m.fault(c, m.boats[1]); fault != "" {
		t.Error(fault)
	}
}

func TestAMergedPairThatVanishesBeyondABorderHasItsOwnNotesOnceThatIsUndone(t *testing.T) {
	for _, goneS := range []int{60, 80} {
		c, m := newChannel(true), mistake{boats: darkBoats(-450, 10, 150), undoneS: 110}
		c.mergeAndUndo(&m, goneS)
		for m.boats[0].unseen, m.boats[1].unseen = true, true; c.second < 155; c.runUntil(c.second + 1) {
			m.befall(c, "merge")
		}
		for index, cut := range c.newestWatched() {
			memory, _ := cut.Watch()
			if notes := memory.Notes(alerts.Now); len(notes) != 2 || notes[0].Text != notes[0].Track || notes[1].Text != notes[1].Track {
				t.Errorf("they went at %d s, and sector %d has %+v", goneS, index, notes)
			}
		}
	}
}

func TestEitherShipThatSinksWhileMergedIsMissedOnceThatIsUndone(t *testing.T) {
	for k := range 2 {
		for _, afterS := range []int{4, 20, 70} {
			c := mergedConvoy(t, true)
			c.run(110)
			c.vanish(k)
			c.run(afterS)
			c.undo()
			c.wantLostWhereItVanished(k)
			c.wantMissed(k)
		}
	}
}
