package audit

import (
	"slices"

	"coastpic/internal/tracking/scene"
)

// weighBoldClaims sets the samples' weights. A loop that multiplies passes on many honest, vague tracks
// too, but it is the bold ones that capture the picture. So a site that often claims to be sharper
// than all the other feeds together is judged mainly on those claims. A few such claims are left
// alone: any sensor makes them close to its mast, and so few would be judged on noise.
func (e *examination) weighBoldClaims() {
	const boldWeight, often = 10, 0.2
	bold := 0.0
	for k := range e.samples {
		if e.samples[k].weight = 1; e.isBold(&e.samples[k]) {
			e.samples[k].weight = boldWeight
			bold++
		}
	}
	if e.next.Bold = bold >= often*float64(len(e.samples)); !e.next.Bold {
		for k := range e.samples {
			e.samples[k].weight = 1
		}
	}
}

// isBold reports whether a sample outclaims a reference of several witnesses, with no broadcast to explain that.
func (e *examination) isBold(s *sample) bool {
	const several, farSharper = 3, 0.6
	own, claimed := &e.Scene.Sources[s.source], s.cov.PositionDet()
	if own.Broadcast || s.witnesses < several || claimed > s.reference.cov.PositionDet() {
		return false
	}
	return own.MMSI == 0 || slices.ContainsFunc(e.Scene.Groups[s.group].Members, func(i int32) bool {
		fix := &e.Scene.Sources[i]
		return fix.Broadcast && fix.Standing == scene.Current && claimed < farSharper*farSharper*fix.Cov.PositionDet()
	})
}
