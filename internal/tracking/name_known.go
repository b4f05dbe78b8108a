package tracking

import (
	"sync"

	"coastpic/internal/tracking/scene"
)

// claimKnown claims, for each vessel whose broadcast has only just been heard, the id under which late fixes show it.
// A radar may have had it as a dark track until now. The two are then one, and the older id stands. No id is taken from another vessel.
func claimKnown(claims []claim, vessels []vessel, s *scene.Scene, now *moment) {
	if now.Known == nil {
		return
	}
	held := sync.OnceValue(func() map[ID]bool {
		held := make(map[ID]bool, len(vessels))
		for g := range vessels {
			held[vessels[g].id], held[claims[g].id] = true, true
		}
		return held
	})
	for g := range vessels {
		v := &vessels[g]
		if !v.shown || v.heardFromMs == 0 || now.TimeMs-v.heardFromMs > youngMs || claims[g].strength >= byName {
			continue
		}
		lat, lon := now.place(&s.Groups[g].Point)
		id := parseID(now.Known(v.mmsi, lat, lon, v.id == 0 && claims[g].id == 0))
		if id != 0 && (id == v.id || !held()[id] && now.excerpt.placeAsleep(id) == none) {
			claims[g], held()[id] = claim{id, now.TimeMs - youngMs, byName}, true
		}
	}
}
