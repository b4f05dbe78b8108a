package alerts

import (
	"slices"
	"strings"

	"coastpic/api"
)

// fleet is the vessels of one step.
type fleet struct {
	timeMs  int64
	tracks  []api.Track
	vessels []vessel // one for each track
	lost    []*lost
	grid    *grid
	// renamed gives the present id for each that went out of use, or was found again, in this step.
	renamed map[string]string
	byMMSI  map[uint32]int // a track that has it: one that broadcasts it, if any does
}

// followVessels finds each vessel of the last step among the tracks: by its id, by a track that
// names it as a former id, by its MMSI, or by where it was heading. The rest are lost.
func followVessels(before *Memory, second Second, sensors *sensors) *fleet {
	f := &fleet{
		timeMs: second.TimeMs, tracks: second.Tracks, vessels: make([]vessel, len(second.Tracks)),
		grid: newGrid(second.Tracks), renamed: map[string]string{}, byMMSI: make(map[uint32]int, len(second.Tracks)),
	}
	vanished := f.matchIDs(before.Vessels)
	for i := range f.tracks {
		t := &f.tracks[i]
		if _, taken := f.byMMSI[t.MMSI]; !taken || broadcasts(t) {
			f.byMMSI[t.MMSI] = i
		}
	}
	delete(f.byMMSI, 0)
	f.lost = f.recognise(slices.Concat(before.Lost, vanished))
	f.lost = slices.DeleteFunc(f.lost, func(l *lost) bool { return l.Vessel.Foreign })
	f.linkAcrossShadows()
	f.lost = trimLost(f.lost)
	f.markJumps(before)
	for i := range f.tracks {
		f.vessels[i].observe(&f.tracks[i], sensors.testify(&f.tracks[i]), f.timeMs)
	}
	f.markForeign(second.Owns)
	return f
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
func (f *fleet) recognise(missing []*lost) []*lost {
	heirs := map[string]int{}
	for i := range f.tracks {
		for _, id := range f.tracks[i].Was {
			heirs[id] = i
		}
	}
	for i := range f.vessels {
		if f.vessels[i].BornMs == f.timeMs {
			heirs[f.vessels[i].ID] = i
		}
	}
	return slices.DeleteFunc(missing, func(l *lost) bool {
		heir, found := heirs[l.Vessel.ID]
		if !found {
			heir, found = f.byMMSI[l.Vessel.MMSI]
			found = found && l.couldHaveReached(&f.tracks[heir], f.timeMs)
		}
		if found {
			f.join(heir, &l.Vessel)
		}
		return found
	})
}

func (f *fleet) join(heir int, former *vessel) {
	f.vessels[heir].absorb(former, f.timeMs)
	f.renamed[former.ID] = f.tracks[heir].ID
}

// place returns the index of the track with an id.
func (f *fleet) place(id string) (int, bool) { return placeOf(f.vessels, id) }

func placeOf(vessels []vessel, id string) (int, bool) {
	return slices.BinarySearchFunc(vessels, id, func(v vessel, id string) int { return strings.Compare(v.ID, id) })
}
