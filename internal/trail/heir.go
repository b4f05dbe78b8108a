package trail

import (
	"slices"

	"coastpic/api"
)

// Heir returns the last point of a trail by id, and reports whether that is under an id which the question does not know.
func (f Found) Heir(q Question) (last api.TrailPoint, isNew bool) {
	if q.MMSI != 0 {
		return last, false
	}
	points := join(q, f.Sightings)
	if len(points) == 0 {
		return last, false
	}
	last = points[len(points)-1]
	return last, !slices.Contains(q.IDs, last.ID) && last.TimeMs+1000 <= q.ToMs
}
