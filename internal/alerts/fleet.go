package alerts

import (
	"cmp"
	"slices"
	"strings"
	"sync"

	"coastpic/api"
)

// fleet is the vessels of one step.
type fleet struct {
	timeMs  int64
	tracks  []api.Track
	vessels []vessel // one for each track
	lost    []*lost
	grid    *grid

	precedes func(*api.Track) bool // as in Second
	claimed  func(id string) bool
	// renamed gives the present id for each that went out of use, or was found again, in this step.
	renamed map[string]string
	// swallowed has those of them that went to a vessel with a past of its own, which may well be another.
	swallowed map[string]bool
	byMMSI    map[uint32]int // a track that has it: one that broadcasts it, if any does
	// namesakes are some of the other tracks that have it.
	namesakes map[uint32][]int
	// These are made when a note first needs them: the lost vessels by id, and the places of the tracks that have just appeared.
	lostByID func() map[string]*lost
	newborn  func() []int
}

// followVessels finds each vessel of the last step among the tracks: by its id, by a track that
// names it as a former id, by its MMSI, or by where it was heading. The rest are lost.
func followVessels(before *Memory, second Second, sensors *sensors) *fleet {
	f := &fleet{
		timeMs: second.TimeMs, tracks: second.Tracks, vessels: make([]vessel, len(second.Tracks)),
		grid: newGrid(second.Tracks), renamed: map[string]string{}, byMMSI: make(map[uint32]int, len(second.Tracks)),
		namesakes: map[uint32][]int{}, swallowed: map[string]bool{}, precedes: second.Precedes, claimed: second.Claimed,
	}
	vanished := f.matchIDs(before.Vessels)
	f.indexMMSIs()
	f.restoreSwallowed()
	f.lost = f.recognise(slices.Concat(before.Lost, vanished), before.mergedIDs(second.Acts))
	f.recogniseInherited(second.Inherited)
	f.lost = slices.DeleteFunc(f.lost, func(l *lost) bool { return l.Vessel.Foreign })
	f.linkAcrossShadows()
	f.lost = trimLost(f.lost)
	f.markJumps(before)
	for i := range f.tracks {
		f.vessels[i].observe(&f.tracks[i], sensors.testify(&f.tracks[i]), f.timeMs)
	}
	f.markForeign(second.Owns)
	f.takeAliases(second.Aliases)
	f.trustInherited(second.Inherited, sensors)
	f.markAdrift(second.Adrift)
	f.markSwitchedOff(second.SwitchedOff)
	f.lostByID, f.newborn = sync.OnceValue(f.indexLost), sync.OnceValue(f.findNewborn)
	f.restoreParted(before.partingSides(f.timeMs))
	for _, present := range f.renamed {
		i, _ := f.place(present)
		f.vessels[i].RenamedMs = f.timeMs
	}
	return f
}

func (f *fleet) indexMMSIs() {
	const mostNamesakes = 8
	for i := range f.tracks {
		t := &f.tracks[i]
		if t.MMSI == 0 {
			continue
		}
		other, taken := f.byMMSI[t.MMSI]
		if !taken || broadcasts(t) {
			f.byMMSI[t.MMSI] = i
		} else {
			other = i
		}
		if taken && len(f.namesakes[t.MMSI]) < mostNamesakes {
			f.namesakes[t.MMSI] = append(f.namesakes[t.MMSI], other)
		}
	}
}

func (f *fleet) indexLost() map[string]*lost {
	byID := make(map[string]*lost, len(f.lost))
	for _, l := range f.lost {
		byID[l.Vessel.ID] = l
	}
	return byID
}

func (f *fleet) findNewborn() (places []int) {
	for i := range f.vessels {
		if f.timeMs-f.vessels[i].BornMs <= partedForMs {
			places = append(places, i)
		}
	}
	return places
}

// matchIDs gives each track the vessel with its id, or a new one, and returns those left over.
func (f *fleet) matchIDs(before []vessel) (vanished []*lost) {
	for i := range f.tracks {
		id := f.tracks[i].ID
		for len(before) > 0 && before[0].ID < id {
			vanished, before = append(vanished, &lost{Vessel: before[0], LostMs: f.timeMs}), before[1:]
		}
		if len(before) > 0 && before[0].ID == id {
			f.vessels[i], before = before[0], before[1:]
		} else {
			f.vessels[i] = vessel{ID: id, BornMs: f.timeMs}
		}
	}
	for _, v := range before {
		vanished = append(vanished, &lost{Vessel: v, LostMs: f.timeMs})
	}
	return vanished
}

// recognise joins each missing vessel to the track that bears its id or its MMSI, and returns the rest.
func (f *fleet) recognise(missing []*lost, merged map[string]bool) []*lost {
	heirs := map[string][]int{}
	for i := range f.tracks {
		for _, id := range f.tracks[i].Was {
			heirs[id] = append(heirs[id], i)
		}
	}
	for i := range f.vessels {
		if f.vessels[i].BornMs == f.timeMs {
			heirs[f.vessels[i].ID] = []int{i}
		}
	}
	return slices.DeleteFunc(missing, func(l *lost) bool {
		heir, found := f.nearestOf(heirs[l.Vessel.ID], &l.Vessel)
		if !found || f.vessels[heir].hasOutlasted(l) || f.ranTogetherUnseen(heir, l) && !merged[l.Vessel.ID] {
			heir, found = f.heirByMMSI(l)
		}
		if found {
			f.join(heir, &l.Vessel)
		}
		return found
	})
}

// ranTogetherUnseen reports whether a vessel ended in an established neighbour's track while nothing measured either, or as
// they came out of a gap. That does not show that they are one, so it counts as lost.
func (f *fleet) ranTogetherUnseen(heir int, l *lost) bool {
	const unseenMs = 5000
	v, t := &f.vessels[heir], &f.tracks[heir]
	wereTwo := min(v.SeenMs, l.Vessel.SeenMs)-max(v.BornMs, l.Vessel.BornMs) >= establishedMs
	return wereTwo && f.timeMs-l.Vessel.SeenMs >= unseenMs && (f.timeMs-seenMsOf(t) >= unseenMs || t.Flags&api.Reacquired != 0)
}

// nearestOf chooses among the tracks that list a vessel's id. After a split, both halves may.
func (f *fleet) nearestOf(places []int, v *vessel) (place int, found bool) {
	if len(places) == 0 {
		return 0, false
	}
	awayM := func(i int) float64 { return positionOf(&f.tracks[i].State).distanceM(v.expected(f.timeMs)) }
	return slices.MinFunc(places, func(a, b int) int { return cmp.Compare(awayM(a), awayM(b)) }), true
}

// recogniseInherited follows the ids that earlier rules showed and that tracks list as former ones. A handover has
// no record of most vessels, though alerts and notes name them.
func (f *fleet) recogniseInherited(inherited func(id string) bool) {
	for i := 0; i < len(f.tracks) && inherited != nil; i++ {
		for _, id := range f.tracks[i].Was {
			if _, inUse := f.place(id); !inUse && inherited(id) && f.renamed[id] == "" && !f.vessels[i].answersTo(id) {
				f.vessels[i].Was, f.renamed[id] = append([]string{id}, f.vessels[i].Was...), f.tracks[i].ID
			}
		}
	}
}

// heirByMMSI finds a track with a missing vessel's MMSI, within its reach. One that was shown beside it must have been so from the
// moment of the loss, or else in time a vessel would reach any namesake.
func (f *fleet) heirByMMSI(l *lost) (heir int, found bool) {
	mmsi := l.Vessel.MMSI
	fits := func(i int) bool {
		return (l.LostMs == f.timeMs || !f.vessels[i].wasThereAt(mmsi, l.Vessel.SeenMs)) && l.couldHaveReached(&f.tracks[i], f.timeMs)
	}
	if heir, found = f.byMMSI[mmsi]; !found || fits(heir) {
		return heir, found
	}
	if k := slices.IndexFunc(f.namesakes[mmsi], fits); k >= 0 {
		return f.namesakes[mmsi][k], true
	}
	return 0, false
}

func (f *fleet) join(heir int, former *vessel) {
	v := &f.vessels[heir]
	if f.swallowed[former.ID] = f.timeMs-v.BornMs > oldestMs; f.swallowed[former.ID] {
		v.Swallowed = new(*former)
		v.Swallowed.Swallowed = nil
	}
	v.absorb(former, f.timeMs)
	f.renamed[former.ID] = f.tracks[heir].ID
}

// restoreSwallowed gives its past back to each vessel that had ended in a neighbour's track, and is shown again under its own id.
// Only the last has its past kept, but any takes its id back.
func (f *fleet) restoreSwallowed() {
	appeared := map[string]bool{}
	for i := range f.vessels {
		if f.vessels[i].BornMs == f.timeMs {
			appeared[f.vessels[i].ID] = true
		}
	}
	for i := range f.vessels {
		v := &f.vessels[i]
		if v.disown(func(id string) bool { return appeared[id] }); v.Swallowed == nil {
			continue
		}
		if back, shown := f.place(v.Swallowed.ID); shown && f.vessels[back].BornMs == f.timeMs {
			f.vessels[back].absorb(v.giveBack(), f.timeMs)
			f.vessels[back].disown(func(id string) bool { _, inUse := f.place(id); return inUse })
		} else if f.timeMs-v.Swallowed.SeenMs > searchMs {
			v.Swallowed = nil
		}
	}
}

// restoreParted does the same for a vessel that an operator had merged away, and that has come back under another id.
func (f *fleet) restoreParted(sides []api.Sighting) {
	holders := map[string]int{}
	for i := 0; i < len(f.vessels) && len(sides) > 0; i++ {
		for _, former := range f.vessels[i].Was {
			holders[former] = i
		}
	}
	for _, side := range sides {
		merged, held := holders[side.ID]
		if _, inUse := f.place(side.ID); inUse || !held {
			continue
		}
		back, parted := f.partedFrom(merged, side.Reports)
		if !parted {
			continue
		}
		v := &f.vessels[merged]
		if v.Swallowed != nil && v.Swallowed.answersTo(side.ID) {
			f.vessels[back].absorb(v.giveBack(), f.timeMs)
		} else {
			v.disown(func(id string) bool { return id == side.ID })
		}
		if returned := &f.vessels[back]; !returned.answersTo(side.ID) {
			returned.Was = append([]string{side.ID}, returned.Was...)
		}
		f.renamed[side.ID] = f.tracks[back].ID
	}
}

// place returns the index of the track with an id.
func (f *fleet) place(id string) (int, bool) { return placeOf(f.vessels, id) }

func placeOf(vessels []vessel, id string) (int, bool) {
	return slices.BinarySearchFunc(vessels, id, func(v vessel, id string) int { return strings.Compare(v.ID, id) })
}
