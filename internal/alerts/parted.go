package alerts

import (
	"slices"

	"coastpic/api"
)

// Merged vessels keep their own ids, but a neighbouring sector is told only the track's, and so was an earlier release. When
// such a merge ends, one vessel comes out under an id that nobody knows. The labels in the act say which it is.

// PartedForMs is how long it is known by those.
const PartedForMs = 30_000

// MergeActs returns the merges that the book has, undone or not.
func (b *Book) MergeActs() (acts []api.Act) {
	for i := range b.Entries {
		if e := &b.Entries[i]; e.Kind == api.Merge {
			acts = append(acts, e.Act)
		}
	}
	return acts
}

// partedMs gives, for the ids of each merge that has been undone, by when every sector has parted the two.
func (b *Book) partedMs(unread []api.Act) map[string]int64 {
	partedMs := map[string]int64{}
	for i := range b.Entries {
		e := &b.Entries[i]
		if e.Kind != api.Merge {
			continue
		}
		undoneMs := e.UndoneMs
		if k := slices.IndexFunc(unread, func(act api.Act) bool { return act.Undoes == e.ID }); k >= 0 {
			undoneMs = unread[k].EffectMs
		}
		for k := 0; k < len(e.Tracks) && undoneMs != 0; k++ {
			partedMs[e.Tracks[k].ID] = max(partedMs[e.Tracks[k].ID], undoneMs+PartedForMs)
		}
	}
	return partedMs
}

// partners gives, for the ids of each merge that has been undone, the ids that they were merged with.
func (b *Book) partners() map[string][]string {
	partners := map[string][]string{}
	for i := range b.Entries {
		if e := &b.Entries[i]; e.Kind == api.Merge && e.UndoneMs != 0 {
			one, other := e.Tracks[0].ID, e.Tracks[1].ID
			partners[one], partners[other] = append(partners[one], other), append(partners[other], one)
		}
	}
	return partners
}

// wouldRejoin reports whether to take a track for a vessel would give it both ids of an undone merge. No guess may do that.
func (f *fleet) wouldRejoin(id, heir string) bool {
	if len(f.partners()) == 0 {
		return false
	}
	leadsToHeir := func(partner string) bool { return f.register.Leads(partner, heir) }
	return slices.ContainsFunc(append(f.register.Former(id), id), func(own string) bool { return slices.ContainsFunc(f.partners()[own], leadsToHeir) })
}

// isOutdated reports whether a neighbour's word that an id leads to another may be from before an undo. Mail can be held up for long.
func (f *fleet) isOutdated(id, heir string, toldMs int64) bool {
	return len(f.partedMs()) > 0 && slices.ContainsFunc(f.register.Line(id), func(id string) bool { return toldMs < f.partedMs()[id] }) && !f.register.Leads(id, heir)
}

// partingSides returns the two tracks of each merge that has just been undone, or that a split has just followed.
func (b *Book) partingSides(timeMs int64) (sides []api.Sighting) {
	split := false
	for e := range b.inForce(Now, api.Split) {
		split = split || timeMs-e.EffectMs <= PartedForMs
	}
	for i := range b.Entries {
		if e := &b.Entries[i]; e.Kind == api.Merge && (e.UndoneMs == 0 && split || e.UndoneMs != 0 && timeMs-e.UndoneMs <= PartedForMs) {
			sides = append(sides, e.Tracks...)
		}
	}
	return sides
}

// restoreParted gives its id and its past back to a vessel that an operator had merged away, and that has come out under another id.
func (f *fleet) restoreParted(sides []api.Sighting) {
	for _, side := range sides {
		merged, shown := f.place(f.register.Present(side.ID))
		if !shown || f.tracks[merged].ID == side.ID {
			continue
		}
		if back, parted := f.partedFrom(merged, side.Reports); parted {
			f.part(side.ID, merged, back)
		}
	}
}

// partedFrom finds the track that has taken some labels away from a merged one. It need not have got its old id back, nor
// be new, if it was split off before the merge. But it must then be close by, since labels are used again.
func (f *fleet) partedFrom(merged int, labels []api.ReportID) (place int, parted bool) {
	if len(labels) == 0 || labelsShared(&f.tracks[merged], labels) > 0 {
		return 0, false
	}
	const withinM, closeM = 5000, 1000
	from := positionOf(&f.tracks[merged].State)
	takes := func(i int, radiusM float64) bool {
		return labelsShared(&f.tracks[i], labels) > 0 && positionOf(&f.tracks[i].State).distanceM(from) < radiusM
	}
	for i := range f.vessels {
		if f.timeMs-f.vessels[i].BornMs <= PartedForMs && takes(i, withinM) {
			return i, true
		}
	}
	for i := range f.grid.near(from, closeM) {
		if takes(i, closeM) {
			return i, true
		}
	}
	return 0, false
}
