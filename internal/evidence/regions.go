package evidence

import (
	"context"
	"slices"

	"coastpic/internal/coast"
	"coastpic/internal/tracking/geo"
)

// cutWithinMs after its second, a revision 0 has been cut.
const cutWithinMs = 1000

// region is one of GET /v1/regions.
type region struct {
	ID, Sector string
	Bounds     coast.Bounds
}

// regions goes by the sectors as they were when the export was made, so that it is the same when it is made again after a division.
func (e *export) regions(ctx context.Context, wanted func(r region, all []region) bool) (ids []string, err error) {
	var listed struct {
		Regions   []region
		Divisions []coast.Division
	}
	err = e.source.decode(ctx, "/v1/regions", &listed)
	for _, d := range slices.Backward(listed.Divisions) {
		for i, r := range listed.Regions {
			if r.Sector == d.To && d.AtMs > e.AsOfMs+cutWithinMs && !e.seeksLater {
				listed.Regions[i].Sector = d.From
			}
		}
	}
	for _, r := range listed.Regions {
		if wanted(r, listed.Regions) {
			ids = append(ids, r.ID)
		}
	}
	return ids, err
}

// showsTracks reports whether a region's pictures can have a track in the area. At a border, that may lie a little beyond it.
func (e *export) showsTracks(r region, all []region) bool {
	return r.Bounds.Overlaps(e.Box) || !e.narrow && r.Bounds.MayShow(e.Box) && r.reach(all).Overlaps(e.Box)
}

// listsReports reports whether a region can list a report that is wanted. One is listed in its site's sector, however far away it lies.
func (e *export) listsReports(r region, all []region) bool {
	near := e.Box
	if !e.Stored {
		near = near.Widened(marginM)
	}
	return r.Bounds.Overlaps(near) || !e.narrow && r.reach(all).Overlaps(near)
}

// reach is the waters to which a region is the nearest of its sector's: it goes on wherever no other of them adjoins it.
func (r region) reach(all []region) coast.Bounds {
	b := r.Bounds
	open := func(adjoins func(other coast.Bounds) bool) bool {
		return !slices.ContainsFunc(all, func(other region) bool {
			return other.Sector == r.Sector && other.ID != r.ID && other.Bounds.Overlaps(b) && adjoins(other.Bounds)
		})
	}
	reach, farDeg := b, max(359-b.WidthDeg(), 0)/2
	if open(func(other coast.Bounds) bool { return other.East == b.West }) {
		reach.West = geo.WrapLon(b.West - farDeg)
	}
	if open(func(other coast.Bounds) bool { return other.West == b.East }) {
		reach.East = geo.WrapLon(b.East + farDeg)
	}
	if open(func(other coast.Bounds) bool { return other.North == b.South }) {
		reach.South = -90
	}
	if open(func(other coast.Bounds) bool { return other.South == b.North }) {
		reach.North = 90
	}
	return reach
}
