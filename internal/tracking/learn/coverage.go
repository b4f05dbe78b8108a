package learn

import (
	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/parallel"
	"coastpic/internal/tracking/scene"
	"coastpic/internal/tracking/state"
	"coastpic/internal/tracking/view"
)

// landmark is a vessel that is surely there.
type landmark struct {
	gaussian.Point
	group  int32
	backed bool    // by more than one feed
	weight float32 // of a look at it
}

// landmarksOf has a look after a rest stand for the turns that were left out, or fields of view would be learned five times slower.
func landmarksOf(vessels []state.Vessel, s *scene.Scene, now *state.Moment) []landmark {
	const sure = 0.9
	turns := float32(1)
	for g := range vessels {
		turns = max(turns, float32(now.StepS(g))/state.ReviewEveryS)
	}
	return parallel.Gather(len(vessels), state.Grain, func(found []landmark, g int) []landmark {
		if v, group := &vessels[g], &s.Groups[g]; v.Shown && v.Existence >= sure && v.Falseness < 1-sure && !v.HasLeapt() && group.Standing == scene.Current {
			return append(found, landmark{group.Point, int32(g), v.Feeds >= state.Corroborated, float32(turns * weightAsLandmark(v))})
		}
		return found
	})
}

// weightAsLandmark is low for a broadcast that radars should see and do not. It may be false, and must not soon teach them that they are blind there.
// One feed's dark track that more feeds miss teaches nothing, or an invented vessel would clear itself.
func weightAsLandmark(v *state.Vessel) float32 {
	const doubtful = 0.1
	switch {
	case !v.Dark && v.IsOutvoted():
		return doubtful
	case v.Dark && v.UnseenS >= state.UnseenForS/2:
		return 0
	}
	return 1
}

// survey returns a site's field of view after one more look at the landmarks. Those that only it sees teach nothing.
func survey(w *state.Watcher, landmarks []landmark, s *scene.Scene) *view.Field {
	field, seen := *w.Field, make([]bool, len(s.Groups))
	for _, i := range s.Sites[w.Site].Sources {
		if source := &s.Sources[i]; source.Standing == scene.Current {
			seen[source.Group] = true
		}
	}
	for k := range landmarks {
		l := &landmarks[k]
		if cell, within := w.CellOf(&l.Point); within && (l.backed || !seen[l.group]) {
			field.Note(cell, seen[l.group], l.weight)
		}
	}
	return &field
}
