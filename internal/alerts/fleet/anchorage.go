package fleet

import (
	"cmp"

	"coastpic/api"
	"coastpic/internal/alerts/plane"
)

// anchorage is where a vessel brought up. It is zero unless the vessel says that it is at anchor.
type anchorage struct {
	At      plane.Point
	SinceMs int64
	SaidMs  int64 // since when it has said so, and not been under way
}

func (a *anchorage) observe(t *api.Track, timeMs int64) {
	speed := plane.SpeedOf(&t.State)
	settled := a.SinceMs != 0 && timeMs-a.SinceMs >= settleMs
	switch {
	case !plane.HasStatus(t, plane.StatusAtAnchor), speed > plane.UnderWayMps+plane.SigmaMps(&t.State): // crews forget to change their status
		*a = anchorage{}
	case settled:
	case a.SinceMs == 0, speed > plane.StoppedMps && timeMs-cmp.Or(a.SaidMs, timeMs) < bringUpMs:
		*a = anchorage{plane.PositionOf(&t.State), timeMs, cmp.Or(a.SaidMs, timeMs)}
	}
}

// settleMs is how long a vessel must lie still, stating that it is at anchor, before its place is taken as its own.
const settleMs = 30_000

// bringUpMs is how long it may take to stop. An anchor that has not held by then is dragging.
const bringUpMs = 120_000
