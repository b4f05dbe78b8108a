// Package marks holds what operators add to the pictures: vessels' classes, lists of MMSIs, and manual tracks.
//
// It is pure. A mark changes no estimate, and is no evidence for the tracker: it is laid over a step's tracks.
// Finals show marks too, so nothing here may depend on the live memory (journal/marks.md).
package marks

import (
	"cmp"
	"math"
	"slices"

	"coastpic/api"
)

// Now stands for a time after every other.
const Now = math.MaxInt64

// Kinds lists the kinds of act that make a mark.
var Kinds = []api.ActKind{api.PutClass, api.PutList, api.RemoveList, api.PutTrack, api.MergeTrack, api.RemoveTrack}

// Mark is one such act.
type Mark struct {
	api.Act
	UndoneMs int64 `json:"undone_ms,omitempty"`
	// Settled means that it is too old to be undone, so that what it replaced need not be kept.
	Settled bool `json:"settled,omitempty"`
}

// Marks are in the coast's order. The list is shared, and never changed in place.
type Marks []Mark

// The newest acts can be undone, up to this weight. An act weighs 1, and 1 more for each hundred members of a list.
const undoableWeight, membersPerWeight = 1024, 100

// With returns the marks after an operator's act of any kind. It forgets what no second after finalMs needs.
func (all Marks) With(act api.Act, finalMs int64) Marks {
	switch {
	case act.Kind == api.Undo:
		if i := all.index(act.Undoes); i >= 0 && !all[i].Settled && all[i].UndoneMs == 0 {
			all = slices.Clone(all)
			all[i].UndoneMs = act.EffectMs
		}
	case slices.Contains(Kinds, act.Kind):
		place, repeated := slices.BinarySearchFunc(all, &act, func(m Mark, act *api.Act) int { return m.Compare(act) })
		if !repeated {
			all = slices.Insert(slices.Clone(all), place, Mark{Act: completed(act)}).settle(finalMs)
		}
	}
	return all
}

// Needed returns those of some acts that With would keep, once they are all final.
func Needed(acts []api.Act) (all Marks) {
	undone := map[string]int64{}
	for _, act := range slices.Backward(acts) {
		if act.Kind == api.Undo {
			undone[act.Undoes] = act.Order
		} else if slices.Contains(Kinds, act.Kind) {
			all = append(all, Mark{Act: act, UndoneMs: undone[act.ID]})
		}
	}
	slices.SortFunc(all, func(a, b Mark) int { return a.Compare(&b.Act) })
	return all.settle(Now)
}

// completed gives an act its defaults, and its list an order to search in.
func completed(act api.Act) api.Act {
	switch act.Kind {
	case api.PutList:
		act.List = new(*act.List)
		act.List.MMSI = slices.Compact(slices.Sorted(slices.Values(act.List.MMSI)))
	case api.PutTrack:
		act.Manual = new(*act.Manual)
		act.Manual.ID, act.Manual.TimeMs = TrackID(act.ID), cmp.Or(act.Manual.TimeMs, act.EffectMs)
	}
	return act
}

func (all Marks) index(id string) int {
	return slices.IndexFunc(all, func(m Mark) bool { return m.ID == id })
}

// ByID returns the marks by their acts' ids.
func (all Marks) ByID() map[string]*Mark {
	byID := make(map[string]*Mark, len(all))
	for i := range all {
		byID[all[i].ID] = &all[i]
	}
	return byID
}

// settle reuses the list.
func (all Marks) settle(finalMs int64) Marks {
	settled := len(all)
	for weight := 0; settled > 0 && weight < undoableWeight; settled-- {
		if weight++; all[settled-1].Kind == api.PutList {
			weight += len(all[settled-1].List.MMSI) / membersPerWeight
		}
	}
	for i := range settled {
		all[i].Settled = true
	}
	final := 0
	for final < settled && max(all[final].EffectMs, all[final].UndoneMs) <= finalMs {
		final++
	}
	var kept Marks
	for _, m := range all[:final].At(Now) {
		kept = append(kept, *m)
	}
	return append(kept, all[final:]...)
}

// subject is what a mark is about. The newest on a subject replaces the others.
type subject struct {
	kind api.ActKind
	id   string
}

func (m *Mark) subject() subject {
	switch m.Kind {
	case api.PutClass:
		return subject{api.PutClass, m.Tracks[0].ID}
	case api.PutList, api.RemoveList:
		return subject{api.PutList, m.List.ID}
	case api.MergeTrack:
		return subject{api.MergeTrack, m.Manual.ID}
	}
	return subject{api.PutTrack, m.Manual.ID}
}

func (m *Mark) onlyRemoves() bool {
	return m.Kind == api.RemoveList || m.Kind == api.RemoveTrack || m.Kind == api.PutClass && m.Identity == ""
}

// Standing are the marks that are in force at one time, oldest first.
type Standing []*Mark

// At returns those that stand at a time.
func (all Marks) At(timeMs int64) (standing Standing) {
	decided, replaced := map[subject]bool{}, map[string]bool{}
	for i := len(all) - 1; i >= 0; i-- {
		m := &all[i]
		if m.EffectMs > timeMs || m.UndoneMs != 0 && m.UndoneMs <= timeMs {
			continue
		}
		if !decided[m.subject()] && !replaced[m.ID] && !m.onlyRemoves() {
			standing = append(standing, m)
		}
		if decided[m.subject()] = true; m.Kind == api.RemoveTrack {
			decided[subject{api.MergeTrack, m.Manual.ID}] = true
		}
		for _, id := range m.Replaces {
			replaced[id] = true
		}
	}
	slices.Reverse(standing)
	return standing
}

// Of returns those of one kind.
func (s Standing) Of(kind api.ActKind) Standing {
	return slices.DeleteFunc(slices.Clone(s), func(m *Mark) bool { return m.Kind != kind })
}

// Lists reports whether a mark is a list that has an MMSI.
func (m *Mark) Lists(mmsi uint32) bool {
	if m.Kind != api.PutList {
		return false
	}
	_, found := slices.BinarySearch(m.List.MMSI, mmsi)
	return found
}

// Emptied returns an act that no longer matters, without the members of its list.
func Emptied(act api.Act) api.Act {
	if act.List != nil && len(act.List.MMSI) > 0 {
		act.List = new(*act.List)
		act.List.MMSI = nil
	}
	return act
}
