package alerts

import (
	"cmp"

	"coastpic/api"
)

// settleMs is how long a vessel must lie still, stating that it is at anchor, before its place is taken as its own.
const settleMs = 30_000

// bringUpMs is how long it may take to stop. An anchor that has not held by then is dragging.
const bringUpMs = 120_000

// anchorage is where a vessel brought up. It is zero unless the vessel says that it is at anchor.
type anchorage struct {
	At      point
	SinceMs int64
	SaidMs  int64 // since when it has said so, and not been under way
}

func (a *anchorage) observe(t *api.Track, timeMs int64) {
	speed := speedOf(&t.State)
	settled := a.SinceMs != 0 && timeMs-a.SinceMs >= settleMs
	switch {
	case !hasStatus(t, statusAtAnchor), speed > underWayMps+sigmaMps(&t.State): // crews forget to change their status
		*a = anchorage{}
	case settled:
	case a.SinceMs == 0, speed > stoppedMps && timeMs-cmp.Or(a.SaidMs, timeMs) < bringUpMs:
		*a = anchorage{positionOf(&t.State), timeMs, cmp.Or(a.SaidMs, timeMs)}
	}
}

// cableM is how far a vessel lies from its anchor.
const cableM = 75

// hasLeftItsAnchor is true long before a vessel can be dragging, so that none gets there while it dozes.
func (s *scene) hasLeftItsAnchor(i int) bool {
	a := &s.vessels[i].Anchorage
	return a.SinceMs != 0 && (s.glances[i].speed > stoppedMps || a.At.distanceM(s.position(i)) > cableM+s.glances[i].lengthM)
}

// detectDragging finds anchored vessels that have drifted further than a swing can take them.
func detectDragging(s *scene) {
	const proofMs = 20_000
	for _, i := range s.concerned[mayDrag] {
		t, v := &s.tracks[i], s.vessels[i]
		if s.isDoubtful(i) {
			continue
		}
		// When the tide turns, the hull's centre crosses the whole circle round the anchor.
		swingM := cableM + cableM + lengthM(t)
		driftM := v.Anchorage.At.distanceM(s.position(i))
		const widestM = 30 // more than this is doubt about where on the hull its antenna is, which does not drift
		if driftM > swingM+float64(2*min(sigmaM(&t.State), widestM)) {
			s.hold(about(api.AlertAnchor, t.ID), proofMs, s.position(i), func() api.Alert {
				return reason(api.Warning, "%s says that it is at anchor, but has drifted %.0f m. Its swing allows %.0f m.", v.name(), driftM, swingM)
			})
		}
	}
}
