package judge

import (
	"slices"

	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/local"
	"coastpic/internal/tracking/portable"
	"coastpic/internal/tracking/prefetch"
	"coastpic/internal/tracking/scene"
	"coastpic/internal/tracking/state"
)

// Where a sensor's noise is as wide as the gaps between boats, its tracker takes the echoes of several for one. Its tracks then
// slide from boat to boat. Each still lies near some boat, but is of none in particular, and its velocity is far more wrong
// than it states. Such a track must not decide which tracks are one vessel, nor how many there are, nor take the weight.
//
// A source's mixing is the number of neighbours that its ellipse cannot tell from its vessel, where tracks are seen to slide.
// Ellipses alone do not say, since a tracker may tell boats apart by more than their places (journal/fleets.md).

// MeasureCrowding brings the local tracks' crowding up to date: at once in a group that is new or mixed, and otherwise in turn.
func MeasureCrowding(vessels []state.Vessel, s *scene.Scene, sites local.Sites, now *state.Moment) {
	const fewestCompanions = 3 // fewer may be the pieces of one hull
	certainties := make([]float64, len(sites))
	for number := range sites {
		certainties[number] = sites[number].Sliding.Certainty()
	}
	s.EachGroup(func(g int) {
		v, group := &vessels[g], &s.Groups[g]
		due := now.IsTurnOfGroup(g) || group.Mixing > 0 || v.FoundedMs == now.TimeMs || !now.Excerpt.Complete && now.IsReviewAt(&group.Point)
		if group.Standing != scene.Current || !due || !now.Excerpt.ShowsCrowds(g) {
			return
		}
		for _, i := range group.Members {
			prefetch.Head(&s.Sources[i])
		}
		var store [64]gaussian.Vector
		ways, certainty := appendWaysToCompanions(store[:0], int32(g), vessels, s), 0.0
		for _, i := range group.Members {
			certainty = max(certainty, certainties[s.Sources[i].Site])
			prefetch.Value(&sites.TrackOf(&s.Sources[i]).Crowding)
		}
		for _, i := range group.Members {
			source := &s.Sources[i]
			t := sites.TrackOf(source)
			if t.Crowding = (local.Crowding{InCrowd: len(ways) >= fewestCompanions}); !t.InCrowd || source.Broadcast || source.Standing == scene.Ended {
				continue
			}
			sent := (*gaussian.Matrix)(&t.Report.Cov) // so that no widening is evidence for itself
			if rivals := rivalsWithin(sent.Position(), ways); rivals > 0 {
				t.Rivals, t.Slides = float32(rivals), slides(source, sent.Speed(), ways, s)
				t.Mixing = float32(rivals * certainty * waywardness(source, sent.Speed(), group, ways))
			}
		}
	})
}

// appendWaysToCompanions appends the ways from a group to the shown vessels around it that move alike, while there is room.
// A group that is not shown may be only a sliding track, so its motion rules out none. Nor does that of one with few feeds rule out a mixed
// fleet's boats.
func appendWaysToCompanions(ways []gaussian.Vector, g int32, vessels []state.Vessel, s *scene.Scene) []gaussian.Vector {
	const reachM = 150
	group := &s.Groups[g]
	for h := range s.Around(&group.Point, group.Scale, reachM, reachM) {
		if h == g || !vessels[h].Shown || len(ways) == cap(ways) {
			continue
		}
		other := &s.Groups[h]
		maySlide := !vessels[g].Shown || vessels[g].Feeds < 2*state.Corroborated && other.Mixing > 0 && s.Sources[other.Members[0]].InCrowd && state.IsUnderWay(other)
		if d := other.From(&group.Point, group.Scale); maySlide || state.MoveAlike(d, &group.Cov, &other.Cov) {
			ways = append(ways, d)
		}
	}
	return ways
}

// rivalsWithin returns about how many of some ways an ellipse holds. A tracker's echoes scatter over twice as far as its tracks do.
func rivalsWithin(ellipse gaussian.Plane, ways []gaussian.Vector) (rivals float64) {
	const falloff, gate = 10, 40 // squared distances
	for _, d := range ways {
		if distance := ellipse.Distance(d.E, d.N); distance >= 0 && distance < gate {
			rivals += portable.Exp(-distance / falloff)
		}
	}
	return rivals
}

// waywardness returns a factor on a source's mixing. A track that keeps pace with the crowd is likely to hold one boat, and one that cuts
// across it to hold none.
func waywardness(source *scene.Source, speed gaussian.Plane, g *scene.Group, ways []gaussian.Vector) float64 {
	const least, perDistance, mostDistance = 0.5, 0.2, 30
	d := gaussian.Vector{U: source.Ve - g.Ve, V: source.Vn - g.Vn}
	for _, way := range ways {
		d = d.Plus(-1/float64(len(ways)+1), way)
	}
	if distance := speed.Distance(d.U, d.V); distance > 0 {
		return least + float64(perDistance*min(distance, mostDistance))
	}
	return least
}

// slides reports whether a source's velocity is further from the other sites' than its covariance allows.
// One that is left over is held against all its companions.
func slides(source *scene.Source, speed gaussian.Plane, ways []gaussian.Vector, s *scene.Scene) bool {
	const gate = 12
	var others scene.Consensus
	if s.Without(&others, &s.Groups[source.Group], source.Site); others.Voices == 0 {
		return !slices.ContainsFunc(ways, func(d gaussian.Vector) bool { return speed.Distance(d.U, d.V) <= gate })
	}
	return speed.Plus(1, others.Cov.Speed()).Distance(source.Ve-others.Ve, source.Vn-others.Vn) > gate
}
