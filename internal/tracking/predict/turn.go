package predict

import (
	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/local"
	"coastpic/internal/tracking/scan"
	"coastpic/internal/tracking/scene"
	"coastpic/internal/tracking/state"
)

// Process noise covers turns on average, and no hard one. After that an old fix, a slow site's track and a tracker that has lost
// the craft all run straight on, as sure as ever. They would take the weight, or leave and be shown as a second vessel.
// But the vessel's newest measurements show the turn.

// LatestOf returns the velocity that a group's newest measurements give.
func LatestOf(g *scene.Group, s *scene.Scene, nowMs int64) state.Latest {
	const freshMs = 1500
	newestMs := int32(scan.DormantMs)
	for source := range s.Voices(g) {
		newestMs = min(newestMs, source.SeenAgoMs)
	}
	var east, north, info, worth float64
	for source := range s.Voices(g) {
		if source.SeenAgoMs-newestMs <= freshMs {
			say := 2 * float64(source.Worth) / (source.Cov[gaussian.UU] + source.Cov[gaussian.VV])
			east, north, info, worth = east+float64(say*source.Ve), north+float64(say*source.Vn), info+say, worth+float64(source.Worth)
		}
	}
	if info == 0 {
		return state.Latest{}
	}
	return state.Latest{Ve: east / info, Vn: north / info, Variance: min(1, worth) / info, FromMs: nowMs - int64(newestMs) - freshMs}
}

// widenForTurn adds to a local track's estimate the turn that its vessel has made since the local track last measured it, as the white
// acceleration that would make such a turn. It adds no more than a vessel of its speed can have turned.
func widenForTurn(c *state.Latest, e *Estimate, t *local.Track, timeMs int64) {
	const usualSurprise, hardestTurn, aboutTurn = 5, 0.3, 2 // turns are in speeds, and speeds a second
	const anyWay = 0.4                                      // the turn may not be over
	if t.MeasuredMs() >= min(c.FromMs, timeMs) {
		return
	}
	east, north, seconds := e.Ve-c.Ve, e.Vn-c.Vn, float64(timeMs-t.MeasuredMs())/1000
	surprise := e.Cov.Speed().Plus(1, gaussian.Round(c.Variance)).Distance(east, north)
	if !(surprise > usualSurprise) {
		return
	}
	change2, turn := float64(east*east)+float64(north*north), min(aboutTurn, hardestTurn*seconds)
	share := (1 - usualSurprise/surprise) * min(1, turn*turn*e.Speed2()/change2)
	var added gaussian.Matrix
	added.Predict(seconds, gaussian.Acceleration(gaussian.Round(anyWay*change2).Plus(1, gaussian.Outer(east, north))))
	e.Cov.AddScaled(share/seconds, &added)
}
