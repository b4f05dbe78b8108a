package tracking

import (
	"maps"
	"slices"

	"coastpic/internal/tracking/scene"
)

// The vessels that an operator has merged are shown under one id, which goes with whichever is best seen. The merge may be
// a mistake, so each remembers the id that it came with.

// ownName is what a vessel was called before it was merged. It is zero for one that is not.
type ownName struct {
	id       ID
	namedMs  int64
	mergedMs int64 // the last step in which it was
}

func (n *naming) noteMerged(nowMs int64) {
	if n.own.mergedMs == 0 {
		n.own.id, n.own.namedMs = n.id, n.namedMs
	}
	n.own.mergedMs = nowMs
}

// takeBackOwnIDs gives its id back to each vessel that has parted from those that it was merged with. One that is no longer
// reported leaves its id to them.
func takeBackOwnIDs(vessels []vessel, s *scene.Scene, nowMs int64) {
	var merged []int32
	for g := range int32(len(vessels)) {
		if vessels[g].own.mergedMs != 0 {
			merged = append(merged, g)
		}
	}
	if len(merged) == 0 {
		return
	}
	passOnOwnIDs(vessels, s)
	holders := make(map[ID]int32, len(vessels))
	for g := range int32(len(vessels)) {
		holders[vessels[g].id] = g
	}
	shownAs := func(g int32) int32 {
		if host := vessels[g].host; host != none {
			return host
		}
		return g
	}
	hasLentIt := func(g int32) bool {
		v := &vessels[g]
		return v.own.id != 0 && v.id == 0 && len(s.Groups[g].Members) > 0 && s.Groups[g].Standing != scene.Ended
	}
	for _, g := range merged {
		v := &vessels[g]
		if h, held := holders[v.own.id]; held && hasLentIt(g) && shownAs(h) != shownAs(g) && vessels[h].own.mergedMs != 0 && vessels[h].own.id != v.own.id {
			vessels[h].id = 0
			_ = slices.DeleteFunc(vessels[h].was[:], func(id ID) bool { return id == vessels[h].own.id }) // which clears the end
			vessels[h].renamedMs, holders[v.own.id] = nowMs, g
			v.takeOwnID(nowMs)
		}
	}
	for _, g := range merged {
		v := &vessels[g]
		if v.own.mergedMs == nowMs {
			continue
		}
		if _, held := holders[v.own.id]; !held && hasLentIt(g) && v.host == none {
			holders[v.own.id] = g
			v.takeOwnID(nowMs)
		}
		v.own = ownName{}
	}
}

// passOnOwnIDs lets the older id stand when a group ends in one that is merged, as when a split is undone.
func passOnOwnIDs(vessels []vessel, s *scene.Scene) {
	heirs := heirsOf(s)
	for _, g := range slices.Sorted(maps.Keys(heirs)) {
		from, own := vessels[g].own, &vessels[heirs[g].winner()].own
		if from.mergedMs == 0 {
			from.id, from.namedMs = vessels[g].id, vessels[g].namedMs
		}
		if own.mergedMs != 0 && from.id != 0 && (own.id == 0 || from.namedMs < own.namedMs) {
			own.id, own.namedMs, vessels[g].own.id = from.id, from.namedMs, 0
		}
	}
}

// takeOwnID counts as a renaming, so that the live memory holds to it until the final has seen the parting too.
func (n *naming) takeOwnID(nowMs int64) {
	n.id, n.namedMs, n.renamedMs, n.provisional = n.own.id, n.own.namedMs, nowMs, false
}
