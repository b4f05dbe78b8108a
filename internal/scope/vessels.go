package scope

import (
	"maps"
	"slices"

	"coastpic/api"
	"coastpic/internal/kin"
)

// Vessels names some vessels, by every id and MMSI that they are known to have had.
type Vessels struct {
	IDs  []string `json:",omitempty"`
	MMSI []uint32 `json:",omitempty"`
	// During has the ids that only may have stood for one of them, each with the time in which it may.
	During map[string]api.Period `json:",omitempty"`
	// KnownFromMs is the time before which they may have had yet other ids.
	KnownFromMs int64 `json:",omitempty"`
}

// With returns the union, in order.
func (v Vessels) With(more Vessels) Vessels {
	all := Vessels{slices.Concat(v.IDs, more.IDs), slices.Concat(v.MMSI, more.MMSI), map[string]api.Period{}, max(v.KnownFromMs, more.KnownFromMs)}
	slices.Sort(all.IDs)
	slices.Sort(all.MMSI)
	all.IDs, all.MMSI = slices.Compact(all.IDs), slices.Compact(all.MMSI)
	maps.Copy(all.During, v.During)
	for id, period := range more.During {
		all.During[id] = kin.Span(all.During[id], period)
	}
	return all
}

// WithKin adds the ids that some links lead to. Like When, it is for vessels that With has returned.
func (v Vessels) WithKin(links []kin.Link) Vessels {
	more := Vessels{During: kin.Of(links, v.When)}
	for id, period := range kin.Of(slices.DeleteFunc(slices.Clone(links), func(l kin.Link) bool { return !l.IsCertain() }), v.When) {
		if period == kin.Always {
			more.IDs = append(more.IDs, id)
			delete(more.During, id)
		}
	}
	return v.With(more)
}

// WithLinked adds the tracks that a picture hides for their links to the vessels, so that no other route shows them.
func (v Vessels) WithLinked(tracks []api.Track) Vessels {
	sight, more := Sight{hidden: v}, Vessels{During: map[string]api.Period{}}
	for i := range tracks {
		if sight.isLinked(&tracks[i]) {
			more.During[tracks[i].ID] = kin.Always
		}
	}
	return v.With(more)
}

// When gives the time in which an MMSI or an id may have stood for one of the vessels. For any other it is empty.
func (v Vessels) When(mmsi uint32, id string) api.Period {
	if _, found := slices.BinarySearch(v.MMSI, mmsi); found && mmsi != 0 {
		return kin.Always
	}
	if _, found := slices.BinarySearch(v.IDs, id); found {
		return kin.Always
	}
	return v.During[id]
}
