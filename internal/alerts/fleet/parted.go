package fleet

import (
	"slices"

	"coastpic/api"
	"coastpic/internal/alerts/plane"
)

// PartedForMs is how long a vessel that comes out of an undone merge is known by the labels in the act.
const PartedForMs = 30_000

// wouldRejoin reports whether to take a track for a vessel would give it both ids of an undone merge. No guess may do that.
func (f *Fleet) wouldRejoin(id, heir string) bool {
	if len(f.partners()) == 0 {
		return false
	}
	leadsToHeir := func(partner string) bool { return f.Register.Leads(partner, heir) }
	return slices.ContainsFunc(append(f.Register.Former(id), id), func(own string) bool { return slices.ContainsFunc(f.partners()[own], leadsToHeir) })
}

// IsOutdated reports whether a neighbour's word that an id leads to another may be from before an undo. Mail can be held up for long.
func (f *Fleet) IsOutdated(id, heir string, toldMs int64) bool {
	return len(f.partedMs()) > 0 && slices.ContainsFunc(f.Register.Line(id), func(id string) bool { return toldMs < f.partedMs()[id] }) && !f.Register.Leads(id, heir)
}

// restoreParted gives its id and its past back to a vessel that an operator had merged away, and that has come out under another id.
func (f *Fleet) restoreParted(sides []api.Sighting) {
	for _, side := range sides {
		merged, shown := f.Place(f.Register.Present(side.ID))
		if !shown || f.Tracks[merged].ID == side.ID {
			continue
		}
		if back, parted := f.partedFrom(merged, side.Reports); parted {
			f.part(side.ID, merged, back)
		}
	}
}

// partedFrom finds the track that has taken some labels away from a merged one. It need not have got its old id back, nor
// be new, if it was split off before the merge. But it must then be close by, since labels are used again.
func (f *Fleet) partedFrom(merged int, labels []api.ReportID) (place int, parted bool) {
	if len(labels) == 0 || labelsShared(&f.Tracks[merged], labels) > 0 {
		return 0, false
	}
	const withinM, closeM = 5000, 1000
	from := plane.PositionOf(&f.Tracks[merged].State)
	takes := func(i int, radiusM float64) bool {
		return labelsShared(&f.Tracks[i], labels) > 0 && plane.PositionOf(&f.Tracks[i].State).DistanceM(from) < radiusM
	}
	for i := range f.Vessels {
		if f.TimeMs-f.Vessels[i].BornMs <= PartedForMs && takes(i, withinM) {
			return i, true
		}
	}
	for i := range f.Grid.Near(from, closeM) {
		if takes(i, closeM) {
			return i, true
		}
	}
	return 0, false
}
