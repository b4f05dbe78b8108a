package fleet

import (
	"slices"
	"sort"
	"strings"
	"sync"

	"coastpic/api"
	"coastpic/internal/identity"
	"coastpic/internal/tracking/lookup"
	"coastpic/internal/tracking/prefetch"
)

// Fleet is the vessels of one step.
type Fleet struct {
	TimeMs int64
	Tracks []api.Track
	// There is one of each of these for each track. A vessel that dozes is shared with earlier steps, so edit must come before any change.
	Vessels []*Vessel
	Glances []Glance
	keys    []uint64 // of the ids
	// waking and roused are for awake.
	waking, roused []int
	LongestM       float64 // of the hulls
	owners         []owner // are the last step's vessels that do not doze now, and whose MMSIs are their own

	Lost     []*Lost
	Slips    []Slip
	GoneIDs  []GoneID
	Grid     *grid
	allOwn   bool // none is Foreign. It is set once the vessels are settled
	Register identity.Register
	// Forgotten counts the vessels that are still searched for, and that there was no room for.
	Forgotten int

	Precedes    func(*api.Track) bool // as in Second
	claimed     func(id string) bool
	HasNamesake func(*api.Track) bool
	// Renamed gives the present id for each that went out of use, or was found again, in this step.
	Renamed map[string]string
	// Left has the ids that have been taken back from a track in this step, for vessels that are lost.
	Left []string
	// ended has the missing vessels that have joined a track in this step.
	ended []*Lost
	// Swallowed has those of the renamed that went to a vessel with a past of its own, which may well be another.
	Swallowed map[string]bool
	ByMMSI    *lookup.Table[uint32] // a track that has it: one that broadcasts it, if any does
	// Namesakes are some of the other tracks that have it.
	Namesakes map[uint32][]int
	partedMs  func() map[string]int64
	partners  func() map[string][]string
	LostByID  func() map[string]*Lost // made when a note first needs it
}

// Follow finds each vessel of the last step among the tracks: by its id, or by what has become of that. The rest are lost.
func Follow(before Last, second Second, sensors *Sensors) *Fleet {
	f := &Fleet{
		TimeMs: second.TimeMs, Tracks: second.Tracks, Renamed: map[string]string{},
		Namesakes: map[uint32][]int{}, Swallowed: map[string]bool{}, Register: before.Register,
		Precedes: second.Precedes, claimed: second.Claimed,
		HasNamesake: second.HasNamesake, partedMs: sync.OnceValue(before.PartedMs),
		partners: sync.OnceValue(before.Partners),
	}
	born, vanished := f.matchIDs(before.Vessels, sensors)
	f.Slips = slices.Clone(before.Slips)
	f.noteVanished(vanished, second.Events, sensors)
	f.Grid = newGrid(f.Glances)
	f.keepGoneIDs(before.GoneIDs, vanished)
	f.indexMMSIs()
	f.welcome(born)
	f.Lost = f.joinMissing(slices.Concat(before.Lost, vanished), born, second)
	f.joinReturned(second.Events)
	f.missAgain()
	f.trimLost(second.Established)
	f.joinFromAbroad(second)
	f.observe(before.Lost, &second, sensors)
	f.missAbroad()
	f.markFound(second.Found)
	f.markSighted(second.Sighted)
	f.takeAliases(second.Aliases)
	f.trustInherited(second.Inherited, sensors)
	f.markAdrift(second.Adrift)
	f.markSwitchedOff(second.SwitchedOff)
	f.LostByID = sync.OnceValue(f.indexLost)
	f.restoreParted(before.PartingSides)
	f.loseAbsent(second.Unmerged)
	f.LostByID = sync.OnceValue(f.indexLost) // more may have been lost since
	f.followSlips(sensors)
	return f
}

// Last is what the last step has left of the vessels, and what its book says of the operators' merges.
type Last struct {
	Vessels  []*Vessel
	Lost     []*Lost
	Slips    []Slip
	GoneIDs  []GoneID
	Register identity.Register
	// These are the book's methods of the same names, for this step.
	PartedMs     func() map[string]int64
	Partners     func() map[string][]string
	PartingSides []api.Sighting
}

// observe brings each vessel that is awake up to date with its track, on all the cores.
func (f *Fleet) observe(lost []*Lost, second *Second, sensors *Sensors) {
	type findings struct {
		lessons
		anyForeign bool
	}
	awake, ownerOf := f.Awake(), f.indexOwners(lost)
	f.allOwn = true
	for _, found := range InBatches(len(awake), func(first, end int) (found findings) {
		for k := first; k < end; k++ {
			i := f.PrefetchAfter(awake[k:end])
			t, v := &f.Tracks[i], f.Vessels[i]
			if t.Flags&api.Reacquired != 0 && second.Shared != nil && second.Shared(v.ID) { // the tracker has given it a neighbour's id back
				v.CameOver = true
			}
			f.markJump(v, t, ownerOf(t.MMSI))
			v.observe(t, sensors.testify(t, &found.lessons), f.TimeMs)
			// A note may have been written since an earlier doubt about a track that is still flagged.
			if v.Flagged && second.UnsureMs != nil && second.UnsureMs(v.ID) > v.ReacquiredMs {
				v.reacquire(f.TimeMs)
			}
			f.markForeign(v, t, second)
			found.anyForeign = found.anyForeign || v.Foreign
			if second.ShownAs != nil {
				v.noteShownID(second.ShownAs(t), f.TimeMs)
			}
		}
		return found
	}) {
		sensors.learn(found.lessons)
		f.allOwn = f.allOwn && !found.anyForeign
	}
}

// PrefetchAfter returns the first of some places, and asks memory for the tracks and vessels of later ones.
func (f *Fleet) PrefetchAfter(places []int) int {
	if len(places) > fetchedAhead {
		prefetch.Value(&f.Tracks[places[fetchedAhead]])
		prefetch.Value(f.Vessels[places[fetchedAhead]])
		prefetchParts(&f.Tracks[places[fetchedAhead/2]])
	}
	return places[0]
}

// indexMMSIs also rouses the vessels that have namesakes.
func (f *Fleet) indexMMSIs() {
	const mostNamesakes = 8
	f.ByMMSI = lookup.New[uint32](len(f.Glances))
	for i := range f.Glances {
		f.ByMMSI.Expect(f.Glances[min(i+fetchedAhead, len(f.Glances)-1)].MMSI)
		g := &f.Glances[i]
		if g.MMSI == 0 {
			continue
		}
		other, taken := f.ByMMSI.Get(g.MMSI)
		if taken {
			f.Edit(other)
			f.Edit(i)
		}
		if !taken || g.Heard {
			f.ByMMSI.Put(g.MMSI, i)
		} else {
			other = i
		}
		if taken && len(f.Namesakes[g.MMSI]) < mostNamesakes {
			f.Namesakes[g.MMSI] = append(f.Namesakes[g.MMSI], other)
		}
	}
}

// BearerOf returns the place of a track with an MMSI that some track has.
func (f *Fleet) BearerOf(mmsi uint32) int {
	i, _ := f.ByMMSI.Get(mmsi)
	return i
}

func (f *Fleet) indexLost() map[string]*Lost {
	byID := make(map[string]*Lost, len(f.Lost))
	for _, l := range f.Lost {
		byID[l.Vessel.ID] = l
	}
	return byID
}

// Place returns the index of the track with an id.
func (f *Fleet) Place(id string) (int, bool) {
	key := keyOf(id)
	i, found := slices.BinarySearch(f.keys, key)
	if !found || f.Tracks[i].ID == id {
		return i, found
	}
	return PlaceOf(f.Vessels, id)
}

// PlaceOf returns the place of an id among some vessels, which are in order of id, or where it would be.
func PlaceOf(vessels []*Vessel, id string) (int, bool) {
	return sort.Find(len(vessels), func(i int) int { return strings.Compare(id, vessels[i].ID) })
}
