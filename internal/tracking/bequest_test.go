package tracking

import (
	"slices"
	"testing"

	"coastpic/internal/tracking/scene"
)

// regrouped returns a scene whose sources have moved between groups, each given as where it was and where it is.
func regrouped(groups int, standing scene.Standing, moves ...[2]int32) *scene.Scene {
	s := &scene.Scene{Groups: make([]scene.Group, groups)}
	for i, move := range moves {
		s.Sources = append(s.Sources, scene.Source{Former: move[0], Group: move[1], Standing: standing})
		s.Groups[move[1]].Members, s.Groups[move[1]].Standing = append(s.Groups[move[1]].Members, int32(i)), standing
	}
	return s
}

// followMoves follows the homes of a scene's strands, each of which has long been listed where it was.
func followMoves(before, vessels []vessel, s *scene.Scene) {
	sites := siteList{{}}
	for i := range s.Sources {
		former := &before[s.Sources[i].Former]
		if s.Sources[i].Strand = int32(i); former.host != none {
			former = &before[former.host]
		}
		sites[0].strands = append(sites[0].strands, strand{history: &history{home: former.id}})
		vessels[s.Sources[i].Group].lineage = lineage{listedAs: vessels[s.Sources[i].Group].id, hasMigrants: true}
	}
	followHomes(vessels, nil, s, sites, func(int) uint8 { return 1 }, 100_000)
}

func TestATrackListsTheIDOfANeighbourOnceItHasMostOfItsStrands(t *testing.T) {
	type named struct{ id, was ID }
	for name, c := range map[string]struct {
		moves [][2]int32
		want  [2]named
	}{
		"one strays":         {[][2]int32{{0, 0}, {0, 0}, {0, 1}, {1, 1}, {1, 1}, {1, 0}}, [2]named{{1, 0}, {2, 0}}},
		"most go over":       {[][2]int32{{0, 0}, {0, 1}, {0, 1}, {1, 1}, {1, 1}, {1, 1}}, [2]named{{1, 0}, {2, 1}}},
		"they are exchanged": {[][2]int32{{0, 0}, {0, 1}, {0, 1}, {1, 1}, {1, 0}, {1, 0}}, [2]named{{1, 2}, {2, 1}}},
	} {
		vessels := []vessel{{naming: naming{id: 1}, host: none, verdict: verdict{shown: true}}, {naming: naming{id: 2}, host: none, verdict: verdict{shown: true}}}
		s := regrouped(2, scene.Current, c.moves...)
		followMoves(vessels, vessels, s)
		if got := [2]named{{vessels[0].id, vessels[0].was[0]}, {vessels[1].id, vessels[1].was[0]}}; got != c.want {
			t.Errorf("%s: the ids and former ids are %v, want %v", name, got, c.want)
		}
	}
}

func TestANewTrackListsTheVesselThatMostOfItsStrandsCameFrom(t *testing.T) {
	const nowMs = 100_000
	vessels := []vessel{{naming: naming{id: 1}, host: none}, {naming: naming{id: 2}, host: none}, {parent: 0, host: none, foundedMs: nowMs}}
	bequeath(vessels, regrouped(3, scene.Current, [2]int32{0, 0}, [2]int32{1, 1}, [2]int32{0, 2}, [2]int32{1, 2}, [2]int32{1, 2}), nowMs)
	if !slices.Contains(vessels[2].was[:], 2) || vessels[1].id != 2 {
		t.Errorf("it was %v, and the other has the id %d", vessels[2].was, vessels[1].id)
	}
}

func TestAGroupThatIsEmptiedHandsOnItsIDThoughItsReportsAreOverdue(t *testing.T) {
	for _, standing := range []scene.Standing{scene.Current, scene.Missed, scene.Ended} {
		vessels := []vessel{{naming: naming{id: 1}, host: none}, {naming: naming{id: 2}, host: none}}
		bequeath(vessels, regrouped(2, standing, [2]int32{0, 1}, [2]int32{1, 1}), 100_000)
		if !slices.Contains(vessels[1].was[:], 1) {
			t.Errorf("with the standing %d, it was %v", standing, vessels[1].was)
		}
	}
}

// A false broadcast has lain on a dark vessel for a moment. It keeps the group, and is then taken for its sender's.
func TestAnIDGoesWithMostOfItsStrandsAndNotToTheHostOfTheRest(t *testing.T) {
	const nowMs = 100_000
	vessels := []vessel{{naming: naming{id: 1}, host: 1}, {naming: naming{id: 2}, host: none}, {parent: 0, host: none, foundedMs: nowMs}}
	bequeath(vessels, regrouped(3, scene.Current, [2]int32{0, 0}, [2]int32{1, 1}, [2]int32{0, 2}, [2]int32{0, 2}), nowMs)
	if vessels[2].id != 1 || vessels[1].was[0] != 0 {
		t.Errorf("the vessel has the id %d, and the sender was %v", vessels[2].id, vessels[1].was)
	}
}

// Its group has taken a stray strand of its neighbour's in the same step, and is too doubtful to show.
func TestAVesselListsAHiddenNeighbourWhoseStrandsItHasTaken(t *testing.T) {
	vessels := []vessel{{naming: naming{id: 1}, host: none}, {naming: naming{id: 2}, host: none, verdict: verdict{shown: true}}}
	followMoves(vessels, vessels, regrouped(2, scene.Current, [2]int32{0, 1}, [2]int32{0, 1}, [2]int32{1, 1}, [2]int32{1, 0}))
	if vessels[1].id != 2 || vessels[1].was[0] != 1 || vessels[0].id != 1 {
		t.Errorf("it is %d and was %v, and the hidden one is %d", vessels[1].id, vessels[1].was, vessels[0].id)
	}
}

func TestAVesselIsAmbiguousWhileANeighbourThatItListsIsHiddenAndReported(t *testing.T) {
	for _, standing := range []scene.Standing{scene.Current, scene.Ended} {
		vessels := []vessel{{naming: naming{id: 1}, host: none}, {naming: naming{id: 2, was: [3]ID{1}}, host: none, verdict: verdict{shown: true}}}
		vessels[0].everShown = true
		if flagAbsorbers(vessels, regrouped(2, standing, [2]int32{0, 0}, [2]int32{1, 1})); vessels[1].ambiguous != (standing == scene.Current) {
			t.Errorf("beside a neighbour of the standing %v, ambiguous is %v", standing, vessels[1].ambiguous)
		}
	}
}

// Or else, if it vanished within a minute, it would be taken to have merged with that neighbour, and not be missed.
func TestAVesselThatIsShownAgainIsNoLongerListedByItsNeighbour(t *testing.T) {
	before := []vessel{{naming: naming{id: 1}, host: none}, {naming: naming{id: 2, was: [3]ID{1, 7}}, host: none, verdict: verdict{shown: true}}}
	vessels := slices.Clone(before)
	if unlistShownAgain(pointersTo(before), vessels, nil, 0); vessels[1].was != before[1].was {
		t.Errorf("while it is hidden, the neighbour was %v", vessels[1].was)
	}
	vessels[0].shown = true
	if unlistShownAgain(pointersTo(before), vessels, nil, 0); vessels[1].was != [3]ID{7} {
		t.Errorf("the neighbour was %v", vessels[1].was)
	}
}

// The host has gone into a third vessel, or has been hidden.
func TestAGuestThatOutlastsItsHostListsItIfItWasMostOfTheTrack(t *testing.T) {
	before := []vessel{{naming: naming{id: 1}, host: none}, {host: 0}, {naming: naming{id: 2}, host: none}}
	for want, moves := range map[ID][][2]int32{1: {{0, 2}, {1, 1}, {1, 1}}, 0: {{0, 2}, {0, 2}, {1, 1}}} {
		vessels := []vessel{{host: none}, {naming: naming{id: 3}, host: none, verdict: verdict{shown: true}}, before[2]}
		if followMoves(before, vessels, regrouped(3, scene.Current, moves...)); vessels[1].was[0] != want {
			t.Errorf("after the moves %v, it was %v", moves, vessels[1].was)
		}
	}
}

func pointersTo(vessels []vessel) (pointers []*vessel) {
	for g := range vessels {
		pointers = append(pointers, &vessels[g])
	}
	return pointers
}

// joinsAfter takes a step that shows some vessels, in order of id, and returns its memory and the heir of each id that it has joined.
func joinsAfter(before *Memory, nowMs int64, vessels ...vessel) (*Memory, map[ID]ID) {
	s := &Step{memory: &Memory{vessels: pointersTo(vessels)}, now: &moment{Second: Second{TimeMs: nowMs}}}
	for g := range vessels {
		s.shown = append(s.shown, placing{id: vessels[g].id, place: int32(g)})
	}
	s.memory.restore()
	s.noteHandings(before.handings)
	heirs := map[ID]ID{}
	for _, e := range s.Events(nowMs - secondMs) {
		heirs[parseID(e.ID)] = parseID(e.Other)
	}
	return s.memory, heirs
}

// After a split both halves may list an id, for a minute.
func TestAnIDThatTwoTracksListGoesToTheOneWithMostOfItsStrands(t *testing.T) {
	for _, most := range []int32{0, 1} {
		before := []vessel{{naming: naming{id: 1}, host: none}, {naming: naming{id: 2}, host: none}, {naming: naming{id: 3}, host: none}}
		vessels := []vessel{before[0], before[1], {host: none}}
		for g := range 2 {
			vessels[g].shown = true
			vessels[g].noteFormer(3, 100_000)
		}
		followMoves(before, vessels, regrouped(3, scene.Current, [2]int32{2, 0}, [2]int32{2, 1}, [2]int32{2, most}))
		if _, heirs := joinsAfter(new(Memory), 100_000, vessels[:2]...); heirs[3] != vessels[most].id {
			t.Errorf("%d has most of its strands, and its heir is %d", vessels[most].id, heirs[3])
		}
	}
}

func TestATrackThatHasPartedFromAnotherIsItsHeirUnlessThatFadesBesideIt(t *testing.T) {
	for endMs, want := range map[int64]ID{111_000: 2, 120_000: 0} {
		old, parted := vessel{naming: naming{id: 1}, seenMs: 100_000}, vessel{naming: naming{id: 2}}
		parted.noteFormer(1, 100_000)
		m, early := joinsAfter(new(Memory), 100_000, old, parted)
		old.seenMs = 110_000
		m, _ = joinsAfter(m, 110_000, old, *m.vessels[1])
		if _, heirs := joinsAfter(m, endMs, *m.vessels[1]); len(early) > 0 || heirs[1] != want {
			t.Errorf("the heirs are %v while it is shown, and %v when it ends at %d", early, heirs, endMs)
		}
	}
}

// The ship's strands are most of the track that the two have shared, but the id was the craft's.
func TestACraftThatLeavesItsIDOnAShipListsIt(t *testing.T) {
	shown := verdict{shown: true}
	vessels := []vessel{{naming: naming{id: 1}, host: none, verdict: shown}, {host: none}}
	sites := siteList{{strands: []strand{{history: &history{home: 1}}, {history: &history{home: 2}, vessel: 1}, {history: &history{home: 2}, vessel: 1}}}}
	step := func(moves ...[2]int32) {
		s := regrouped(2, scene.Current, moves...)
		for i := range s.Sources {
			s.Sources[i].Strand, sites[0].strands[i].vessel = int32(i), moves[i][0]
		}
		followHomes(vessels, nil, s, sites, func(int) uint8 { return 1 }, 100_000)
	}
	step([2]int32{0, 0}, [2]int32{1, 0}, [2]int32{1, 0})
	vessels[1] = vessel{naming: naming{id: 3}, host: none, verdict: shown}
	if step([2]int32{0, 1}, [2]int32{0, 0}, [2]int32{0, 0}); vessels[0].was[0] != 2 || vessels[1].was[0] != 1 {
		t.Errorf("the ship was %v, and the craft %v", vessels[0].was, vessels[1].was)
	}
}

func TestAShipGoesOnListingItsFormerIDWhileItTakesInPieces(t *testing.T) {
	before := []vessel{{naming: naming{id: 1}, host: none}, {naming: naming{id: 2}, host: none, verdict: verdict{shown: true}}}
	vessels := []vessel{{host: none}, before[1]}
	followMoves(before, vessels, regrouped(2, scene.Current, [2]int32{0, 1}, [2]int32{0, 1}, [2]int32{1, 1}))
	for piece := ID(10); piece < 15; piece++ {
		vessels[1].noteFormer(piece, 101_000)
	}
	if vessels[1].was != [3]ID{14, 13, 1} {
		t.Errorf("it was %d", vessels[1].was)
	}
}
