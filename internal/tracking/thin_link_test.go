package tracking_test

import (
	"slices"
	"testing"

	"coastpic/api"
	"coastpic/api/compact"
)

// thinLink rounds one site's reports as client.Fit does.
type thinLink struct{ compact.Coasting }

func (l *thinLink) carry(reports []api.Report, timeMs int64) []api.Report {
	reports = slices.Clone(reports)
	for k := range reports {
		if !l.MayCoast(&reports[k], timeMs) {
			reports[k], _ = compact.RoundReport(&reports[k], timeMs)
		}
	}
	return reports
}

func TestASlowlyCoastingTrackIsDroppedOnAThinLink(t *testing.T) {
	onSeeds(t, func(w *waters) {
		w.thinLinks = true
		coastsSlowly(format{seenMs: 1})(w)
	})
}

func TestOnAThinLinkACraftIsShownWhileItIsMeasuredAndThenDropped(t *testing.T) {
	onMasts(t, func(w *waters, m *mast) {
		w.thinLinks = true
		w.sail(15)
		w.want("a track", 45, 0, w.boats, func(b *boat) bool { return len(w.tracksOf(b)) == 1 })
		m.lost = true
		w.sail(60)
		w.want("no track", 20, 0, w.boats, w.hasNoTrack)
	})
}
