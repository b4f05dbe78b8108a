package naming

import (
	"slices"
	"testing"

	"coastpic/internal/tracking/local"
	"coastpic/internal/tracking/scan"
	"coastpic/internal/tracking/scene"
	"coastpic/internal/tracking/state"
	"coastpic/internal/tracking/trackid"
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

// followMoves follows the homes of a scene's local tracks, each of which has long been listed where it was.
func followMoves(before, vessels []state.Vessel, s *scene.Scene) {
	sites := local.Sites{{}}
	for i := range s.Sources {
		former := &before[s.Sources[i].Former]
		if s.Sources[i].Track = int32(i); former.Host != scene.None {
			former = &before[former.Host]
		}
		sites[0].Tracks = append(sites[0].Tracks, local.Track{History: &local.History{Home: former.ID}})
		vessels[s.Sources[i].Group].Lineage = state.Lineage{ListedAs: vessels[s.Sources[i].Group].ID, HasMigrants: true}
	}
	followHomes(vessels, nil, s, sites, func(int) uint8 { return 1 }, 100_000)
}

func TestATrackListsTheIDOfANeighbourOnceItHasMostOfItsTracks(t *testing.T) {
	type named struct{ id, was trackid.ID }
	for name, c := range map[string]struct {
		moves [][2]int32
		want  [2]named
	}{
		"one strays":         {[][2]int32{{0, 0}, {0, 0}, {0, 1}, {1, 1}, {1, 1}, {1, 0}}, [2]named{{1, 0}, {2, 0}}},
		"most go over":       {[][2]int32{{0, 0}, {0, 1}, {0, 1}, {1, 1}, {1, 1}, {1, 1}}, [2]named{{1, 0}, {2, 1}}},
		"they are exchanged": {[][2]int32{{0, 0}, {0, 1}, {0, 1}, {1, 1}, {1, 0}, {1, 0}}, [2]named{{1, 2}, {2, 1}}},
	} {
		vessels := []state.Vessel{{Naming: state.Naming{ID: 1}, Host: scene.None, Verdict: state.Verdict{Shown: true}}, {Naming: state.Naming{ID: 2}, Host: scene.None, Verdict: state.Verdict{Shown: true}}}
		s := regrouped(2, scene.Current, c.moves...)
		followMoves(vessels, vessels, s)
		if got := [2]named{{vessels[0].ID, vessels[0].Was[0]}, {vessels[1].ID, vessels[1].Was[0]}}; got != c.want {
			t.Errorf("%s: the ids and former ids are %v, want %v", name, got, c.want)
		}
	}
}

func TestANewTrackListsTheVesselThatMostOfItsTracksCameFrom(t *testing.T) {
	const nowMs = 100_000
	vessels := []state.Vessel{{Naming: state.Naming{ID: 1}, Host: scene.None}, {Naming: state.Naming{ID: 2}, Host: scene.None}, {Parent: 0, Host: scene.None, FoundedMs: nowMs}}
	bequeath(vessels, regrouped(3, scene.Current, [2]int32{0, 0}, [2]int32{1, 1}, [2]int32{0, 2}, [2]int32{1, 2}, [2]int32{1, 2}), nowMs)
	if !slices.Contains(vessels[2].Was[:], 2) || vessels[1].ID != 2 {
		t.Errorf("it was %v, and the other has the id %d", vessels[2].Was, vessels[1].ID)
	}
}

func TestAGroupThatIsEmptiedHandsOnItsIDThoughItsReportsAreOverdue(t *testing.T) {
	for _, standing := range []scene.Standing{scene.Current, scene.Missed, scene.Ended} {
		vessels := []state.Vessel{{Naming: state.Naming{ID: 1}, Host: scene.None}, {Naming: state.Naming{ID: 2}, Host: scene.None}}
		bequeath(vessels, regrouped(2, standing, [2]int32{0, 1}, [2]int32{1, 1}), 100_000)
		if !slices.Contains(vessels[1].Was[:], 1) {
			t.Errorf("with the standing %d, it was %v", standing, vessels[1].Was)
		}
	}
}

// A false broadcast has lain on a dark vessel for a moment. It keeps the group, and is then taken for its sender's.
func TestAnIDGoesWithMostOfItsTracksAndNotToTheHostOfTheRest(t *testing.T) {
	const nowMs = 100_000
	vessels := []state.Vessel{{Naming: state.Naming{ID: 1}, Host: 1}, {Naming: state.Naming{ID: 2}, Host: scene.None}, {Parent: 0, Host: scene.None, FoundedMs: nowMs}}
	bequeath(vessels, regrouped(3, scene.Current, [2]int32{0, 0}, [2]int32{1, 1}, [2]int32{0, 2}, [2]int32{0, 2}), nowMs)
	if vessels[2].ID != 1 || vessels[1].Was[0] != 0 {
		t.Errorf("the vessel has the id %d, and the sender was %v", vessels[2].ID, vessels[1].Was)
	}
}

// Its group has taken a stray local track of its neighbour's in the same step, and is too doubtful to show.
func TestAVesselListsAHiddenNeighbourWhoseTracksItHasTaken(t *testing.T) {
	vessels := []state.Vessel{{Naming: state.Naming{ID: 1}, Host: scene.None}, {Naming: state.Naming{ID: 2}, Host: scene.None, Verdict: state.Verdict{Shown: true}}}
	followMoves(vessels, vessels, regrouped(2, scene.Current, [2]int32{0, 1}, [2]int32{0, 1}, [2]int32{1, 1}, [2]int32{1, 0}))
	if vessels[1].ID != 2 || vessels[1].Was[0] != 1 || vessels[0].ID != 1 {
		t.Errorf("it is %d and was %v, and the hidden one is %d", vessels[1].ID, vessels[1].Was, vessels[0].ID)
	}
}

func TestAVesselIsAmbiguousWhileANeighbourThatItListsIsHiddenAndReported(t *testing.T) {
	for _, standing := range []scene.Standing{scene.Current, scene.Ended} {
		vessels := []state.Vessel{{Naming: state.Naming{ID: 1}, Host: scene.None}, {Naming: state.Naming{ID: 2, Was: [3]trackid.ID{1}}, Host: scene.None, Verdict: state.Verdict{Shown: true}}}
		vessels[0].EverShown = true
		if flagAbsorbers(vessels, regrouped(2, standing, [2]int32{0, 0}, [2]int32{1, 1})); vessels[1].Ambiguous != (standing == scene.Current) {
			t.Errorf("beside a neighbour of the standing %v, ambiguous is %v", standing, vessels[1].Ambiguous)
		}
	}
}

// Or else, if it vanished within a minute, it would be taken to have merged with that neighbour, and not be missed.
func TestAVesselThatIsShownAgainIsNoLongerListedByItsNeighbour(t *testing.T) {
	before := []state.Vessel{{Naming: state.Naming{ID: 1}, Host: scene.None}, {Naming: state.Naming{ID: 2, Was: [3]trackid.ID{1, 7}}, Host: scene.None, Verdict: state.Verdict{Shown: true}}}
	vessels := slices.Clone(before)
	if unlistShownAgain(pointersTo(before), vessels, nil, 0); vessels[1].Was != before[1].Was {
		t.Errorf("while it is hidden, the neighbour was %v", vessels[1].Was)
	}
	vessels[0].Shown = true
	if unlistShownAgain(pointersTo(before), vessels, nil, 0); vessels[1].Was != [3]trackid.ID{7} {
		t.Errorf("the neighbour was %v", vessels[1].Was)
	}
}

// The host has gone into a third vessel, or has been hidden.
func TestAGuestThatOutlastsItsHostListsItIfItWasMostOfTheTrack(t *testing.T) {
	before := []state.Vessel{{Naming: state.Naming{ID: 1}, Host: scene.None}, {Host: 0}, {Naming: state.Naming{ID: 2}, Host: scene.None}}
	for want, moves := range map[trackid.ID][][2]int32{1: {{0, 2}, {1, 1}, {1, 1}}, 0: {{0, 2}, {0, 2}, {1, 1}}} {
		vessels := []state.Vessel{{Host: scene.None}, {Naming: state.Naming{ID: 3}, Host: scene.None, Verdict: state.Verdict{Shown: true}}, before[2]}
		if followMoves(before, vessels, regrouped(3, scene.Current, moves...)); vessels[1].Was[0] != want {
			t.Errorf("after the moves %v, it was %v", moves, vessels[1].Was)
		}
	}
}

func pointersTo(vessels []state.Vessel) (pointers []*state.Vessel) {
	for g := range vessels {
		pointers = append(pointers, &vessels[g])
	}
	return pointers
}

// joinsAfter takes a step that shows some vessels, in order of id, and returns its memory and the heir of each id that it has joined.
func joinsAfter(before *state.Memory, nowMs int64, vessels ...state.Vessel) (*state.Memory, map[trackid.ID]trackid.ID) {
	m := &state.Memory{Vessels: pointersTo(vessels)}
	m.Restore()
	NoteHandings(m, before.Handings, nowMs, func(id trackid.ID) *state.Vessel {
		if g := slices.IndexFunc(vessels, func(v state.Vessel) bool { return v.ID == id }); g >= 0 {
			return &vessels[g]
		}
		return nil
	})
	heirs := map[trackid.ID]trackid.ID{}
	for _, e := range Events(m, nowMs-scan.SecondMs, nowMs) {
		heirs[trackid.Parse(e.ID)] = trackid.Parse(e.Other)
	}
	return m, heirs
}

// After a split both halves may list an id, for a minute.
func TestAnIDThatTwoTracksListGoesToTheOneWithMostOfItsTracks(t *testing.T) {
	for _, most := range []int32{0, 1} {
		before := []state.Vessel{{Naming: state.Naming{ID: 1}, Host: scene.None}, {Naming: state.Naming{ID: 2}, Host: scene.None}, {Naming: state.Naming{ID: 3}, Host: scene.None}}
		vessels := []state.Vessel{before[0], before[1], {Host: scene.None}}
		for g := range 2 {
			vessels[g].Shown = true
			noteFormer(&vessels[g].Naming, 3, 100_000)
		}
		followMoves(before, vessels, regrouped(3, scene.Current, [2]int32{2, 0}, [2]int32{2, 1}, [2]int32{2, most}))
		if _, heirs := joinsAfter(new(state.Memory), 100_000, vessels[:2]...); heirs[3] != vessels[most].ID {
			t.Errorf("%d has most of its local tracks, and its heir is %d", vessels[most].ID, heirs[3])
		}
	}
}

func TestATrackThatHasPartedFromAnotherIsItsHeirUnlessThatFadesBesideIt(t *testing.T) {
	for endMs, want := range map[int64]trackid.ID{111_000: 2, 120_000: 0} {
		old, parted := state.Vessel{Naming: state.Naming{ID: 1}, SeenMs: 100_000}, state.Vessel{Naming: state.Naming{ID: 2}}
		noteFormer(&parted.Naming, 1, 100_000)
		m, early := joinsAfter(new(state.Memory), 100_000, old, parted)
		old.SeenMs = 110_000
		m, _ = joinsAfter(m, 110_000, old, *m.Vessels[1])
		if _, heirs := joinsAfter(m, endMs, *m.Vessels[1]); len(early) > 0 || heirs[1] != want {
			t.Errorf("the heirs are %v while it is shown, and %v when it ends at %d", early, heirs, endMs)
		}
	}
}

// The ship's local tracks are most of the track that the two have shared, but the id was the craft's.
func TestACraftThatLeavesItsIDOnAShipListsIt(t *testing.T) {
	shown := state.Verdict{Shown: true}
	vessels := []state.Vessel{{Naming: state.Naming{ID: 1}, Host: scene.None, Verdict: shown}, {Host: scene.None}}
	sites := local.Sites{{Tracks: []local.Track{{History: &local.History{Home: 1}}, {History: &local.History{Home: 2}, Vessel: 1}, {History: &local.History{Home: 2}, Vessel: 1}}}}
	step := func(moves ...[2]int32) {
		s := regrouped(2, scene.Current, moves...)
		for i := range s.Sources {
			s.Sources[i].Track, sites[0].Tracks[i].Vessel = int32(i), moves[i][0]
		}
		followHomes(vessels, nil, s, sites, func(int) uint8 { return 1 }, 100_000)
	}
	step([2]int32{0, 0}, [2]int32{1, 0}, [2]int32{1, 0})
	vessels[1] = state.Vessel{Naming: state.Naming{ID: 3}, Host: scene.None, Verdict: shown}
	if step([2]int32{0, 1}, [2]int32{0, 0}, [2]int32{0, 0}); vessels[0].Was[0] != 2 || vessels[1].Was[0] != 1 {
		t.Errorf("the ship was %v, and the craft %v", vessels[0].Was, vessels[1].Was)
	}
}

func TestAShipGoesOnListingItsFormerIDWhileItTakesInPieces(t *testing.T) {
	before := []state.Vessel{{Naming: state.Naming{ID: 1}, Host: scene.None}, {Naming: state.Naming{ID: 2}, Host: scene.None, Verdict: state.Verdict{Shown: true}}}
	vessels := []state.Vessel{{Host: scene.None}, before[1]}
	followMoves(before, vessels, regrouped(2, scene.Current, [2]int32{0, 1}, [2]int32{0, 1}, [2]int32{1, 1}))
	for piece := trackid.ID(10); piece < 15; piece++ {
		noteFormer(&vessels[1].Naming, piece, 101_000)
	}
	if vessels[1].Was != [3]trackid.ID{14, 13, 1} {
		t.Errorf("it was %d", vessels[1].Was)
	}
}
