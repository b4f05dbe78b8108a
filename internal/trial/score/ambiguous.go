package score

import (
	"math"
	"slices"

	"coastpic/api"
)

func (t *track) isAmbiguous() bool { return t.Flags&api.Ambiguous != 0 }

// markCovered finds the missed vessels of which the picture warns: they lie within the bound of a track that is ambiguous.
// They still count as missed.
func (g *grader) markCovered() {
	const leastMPerDeg = 110_000 // of latitude
	var flagged []*track
	for i := range g.tracks {
		if t := &g.tracks[i]; t.isAmbiguous() {
			flagged = append(flagged, t)
		}
	}
	for _, v := range g.present {
		v.covered = v.due && (len(v.tracks) == 0 || v.tracks[0].isPart()) && slices.ContainsFunc(flagged, func(t *track) bool {
			return leastMPerDeg*math.Abs(t.Lat-v.truth.Lat) <= t.BoundM && math.Hypot(v.plane.OffsetM(t.Lat, t.Lon)) <= t.BoundM
		})
	}
}

// unflaggedDoubles counts a vessel's tracks that are neither ambiguous nor parts, but for the first.
func (v *vessel) unflaggedDoubles() int {
	plain := 0
	for _, t := range v.tracks {
		plain += oneIf(!t.isAmbiguous() && !t.isPart())
	}
	return max(0, plain-1)
}
