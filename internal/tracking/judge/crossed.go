package judge

import (
	"math"

	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/local"
	"coastpic/internal/tracking/scene"
	"coastpic/internal/tracking/state"
)

// When boats pass closer than a radar's noise, its tracks take each other's echoes, and two may follow one boat while the next has none.
// No report says so, and an association that is told the true positions still errs there (journal/fleets.md). So a track is ambiguous
// while the source that says which vessel it is, its fix or its sharpest echo, would fit a neighbour too.

// MayBeCrossed reports whether a vessel may be a neighbour's double, or stand for a neighbour that has no track.
// Outside a crowd, many sources outvote one that has strayed.
func MayBeCrossed(v *state.Vessel, g int32, shown []bool, s *scene.Scene, sites local.Sites) bool {
	const fewVoices, gate = 3, 20 // the second is a squared distance
	group := &s.Groups[g]
	echo := s.SharpestEcho(group)
	if echo == nil || group.Voices > fewVoices && !sites.TrackOf(echo).InCrowd {
		return false
	}
	if echo.InCrowd && (v.Existence < ShowAbove || state.HasOther(group, s, echo)) {
		return true
	}
	if fitsANeighbour(echo, v.Confusion, gate, s, func(h int32) bool { return shown[h] || s.Reports(&s.Groups[h], echo.Site) }) {
		return true
	}
	for source := range s.Voices(group) {
		if source.Broadcast { // the other receivers heard the same
			return fitsANeighbour(source, gaussian.Plane{}, gate, s, func(h int32) bool { return shown[h] && s.Groups[h].MMSI == 0 })
		}
	}
	return false
}

// showUnexplained shows the doubtful groups of a crowd whose sharpest echo fits no vessel that is shown.
// If one is a boat, no other track would stand for it.
func showUnexplained(vessels []state.Vessel, s *scene.Scene) {
	const leastExistence, gate = 0.05, 12 // the second is a squared distance
	for _, g := range state.Where(vessels, func(v *state.Vessel, _ int32) bool { return !v.Shown && v.Host == scene.None }) {
		v, group := &vessels[g], &s.Groups[g]
		if v.Existence < leastExistence || group.Voices < 2 {
			continue
		}
		echo := s.SharpestEcho(group)
		if echo != nil && echo.InCrowd && !fitsANeighbour(echo, group.Spread, gate, s, func(h int32) bool { return vessels[h].Shown }) {
			v.Shown, v.EverShown = true, true
		}
	}
}

// fitsANeighbour reports whether a source, widened by some spread, lies within a squared distance of another group that counts.
// Velocities are left out, since those of tracks that slide are far more wrong than they state.
func fitsANeighbour(source *scene.Source, spread gaussian.Plane, gate float64, s *scene.Scene, counts func(group int32) bool) bool {
	ellipse := source.Cov.Position().Plus(1, spread)
	for h := range s.Around(&source.Point, source.Scale, math.Sqrt(2*gate*ellipse.EE), math.Sqrt(2*gate*ellipse.NN)) {
		other := &s.Groups[h]
		if h == source.Group || !counts(h) {
			continue
		}
		if d := other.From(&source.Point, source.Scale); ellipse.Plus(1, other.Cov.Position()).Distance(d.E, d.N) < gate {
			return true
		}
	}
	return false
}
