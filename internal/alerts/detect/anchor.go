package detect

import (
	"coastpic/api"
	"coastpic/internal/alerts/conditions"
	"coastpic/internal/alerts/plane"
)

// cableM is how far a vessel lies from its anchor.
const cableM = 75

// hasLeftItsAnchor is true long before a vessel can be dragging, so that none gets there while it dozes.
func (s *scene) hasLeftItsAnchor(i int) bool {
	a := &s.Vessels[i].Anchorage
	return a.SinceMs != 0 && (s.Glances[i].Speed > plane.StoppedMps || a.At.DistanceM(s.position(i)) > cableM+s.Glances[i].LengthM)
}

// detectDragging finds anchored vessels that have drifted further than a swing can take them.
func detectDragging(s *scene) {
	const proofMs = 20_000
	for _, i := range s.concerned[mayDrag] {
		t, v := &s.Tracks[i], s.Vessels[i]
		if s.isDoubtful(i) {
			continue
		}
		// When the tide turns, the hull's centre crosses the whole circle round the anchor.
		swingM := cableM + cableM + plane.LengthM(t)
		driftM := v.Anchorage.At.DistanceM(s.position(i))
		const widestM = 30 // more than this is doubt about where on the hull its antenna is, which does not drift
		if driftM > swingM+float64(2*min(plane.SigmaM(&t.State), widestM)) {
			s.hold(conditions.About(api.AlertAnchor, t.ID), proofMs, s.position(i), func() api.Alert {
				return reason(api.Warning, "%s says that it is at anchor, but has drifted %.0f m. Its swing allows %.0f m.", v.Name(), driftM, swingM)
			})
		}
	}
}
