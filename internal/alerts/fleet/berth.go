package fleet

import (
	"coastpic/api"
	"coastpic/internal/alerts/plane"
)

// berth is the place that a vessel keeps to. It tells one that has come from somewhere else, however slowly, from one that swings at anchor.
type berth struct {
	At      plane.Point
	SinceMs int64
	// NewUntilMs is the time up to which the vessel has only just come.
	NewUntilMs int64
}

// A vessel has only just come for as long as its last leg took, but within these times.
const shortestArrivalMs, longestArrivalMs = 300_000, 1_800_000

func (b *berth) observe(t *api.Track, timeMs int64) {
	const swingM = 150
	at := plane.PositionOf(&t.State)
	if plane.IsUnderWay(&t.State) || b.At.DistanceM(at) > swingM+plane.LengthM(t)+float64(2*plane.SigmaM(&t.State)) {
		legMs := timeMs - b.SinceMs
		*b = berth{At: at, SinceMs: timeMs, NewUntilMs: timeMs + min(max(legMs, shortestArrivalMs), longestArrivalMs)}
	}
}

// HasJustCome reports whether a vessel has lately been under way, or has crept further than a swing could take it.
func (v *Vessel) HasJustCome(timeMs int64) bool { return timeMs <= v.Berth.NewUntilMs }
