package naming

import (
	"sync"

	"coastpic/internal/tracking/scene"
	"coastpic/internal/tracking/state"
	"coastpic/internal/tracking/trackid"
)

// claimKnown claims, for each vessel whose broadcast has only just been heard, the id under which late fixes show it.
// A radar may have had it as a dark track until now. The two are then one, and the older id stands. No id is taken from another vessel.
func claimKnown(claims []claim, vessels []state.Vessel, s *scene.Scene, now *state.Moment) {
	if now.Known == nil {
		return
	}
	held := sync.OnceValue(func() map[trackid.ID]bool {
		held := make(map[trackid.ID]bool, len(vessels))
		for g := range vessels {
			held[vessels[g].ID], held[claims[g].id] = true, true
		}
		return held
	})
	for g := range vessels {
		v := &vessels[g]
		if !v.Shown || v.HeardFromMs == 0 || now.TimeMs-v.HeardFromMs > state.YoungMs || claims[g].strength >= byName {
			continue
		}
		lat, lon := now.Place(&s.Groups[g].Point)
		id := trackid.Parse(now.Known(v.MMSI, lat, lon))
		if id != 0 && (id == v.ID || !held()[id] && placeAsleep(now.Excerpt, id) == scene.None) {
			claims[g], held()[id] = claim{id, now.TimeMs - state.YoungMs, byName}, true
		}
	}
}
