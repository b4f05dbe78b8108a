package remote

import (
	"iter"
	"slices"

	"coastpic/api"
)

// A live step reads a final that is 11 s old, or minutes while the finals lag. A track may begin and end in that time.
// So the live steps keep live fixes of their own, for the few remote vessels of which the final's are missing or stale.

const (
	// A final's live fix is stale if its track has been measured this much later.
	staleAfterMs = 12_000
	// No live step rests on a final for longer, so by then the finals have had the track, or never will.
	confirmedWithinMs = 31 * 60_000
)

// AheadOf returns the live steps' list after one that shows some tracks, and has read a final's list.
func (all LiveFixes) AheadOf(final LiveFixes, timeMs int64, r *Register, view View, shown iter.Seq[*api.Track]) LiveFixes {
	if r.IsEmpty() {
		return nil
	}
	hasSeen := func(mmsi uint32, seenMs int64) bool {
		return slices.ContainsFunc(final.of(mmsi), func(l *LiveFix) bool { return l.SeenMs >= seenMs })
	}
	ahead := func(yield func(*api.Track) bool) {
		for t := range shown {
			isKnown := func(l *LiveFix) bool { return l.ID == t.ID && l.SeenMs >= t.SeenMs-staleAfterMs }
			if t.MMSI != 0 && !slices.ContainsFunc(final.of(t.MMSI), isKnown) && len(r.vesselsAt(t.MMSI, timeMs, view)) > 0 && !yield(t) {
				return
			}
		}
	}
	return slices.DeleteFunc(all.After(timeMs, r, view, ahead, nil), func(l *LiveFix) bool {
		return hasSeen(l.MMSI, l.SeenMs) || l.ShownMs < timeMs-confirmedWithinMs
	})
}

// With returns a final's list with those of the live steps' that a picture of some second can have.
func (all LiveFixes) With(ahead LiveFixes, timeMs int64) LiveFixes {
	var news LiveFixes
	for _, l := range ahead {
		if l.StateMs <= timeMs {
			news = append(news, new(*l))
		}
	}
	if len(news) == 0 {
		return all
	}
	return all.merge(news, func(_, _ LiveFixes) {})
}
