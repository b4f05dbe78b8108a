package tether

import (
	"math"

	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/scene"
	"coastpic/internal/tracking/state"
)

// One second's velocities cannot tell a source that has gone wrong from a boat that slowly leaves a buoy. But a wrong source moves
// off by more than its velocity says, and a boat by just that. So every group that is tied to another is asked again each second.

// followPartings brings each vessel's parting up to date, with the group that it was last tied to.
func followPartings(vessels []state.Vessel, s *scene.Scene, nowMs int64) {
	for g := range vessels {
		v, group := &vessels[g], &s.Groups[g]
		from := v.Parting.From
		for _, tie := range [...]int32{v.Twin, v.Parent, v.Echo} {
			if tie != scene.None {
				from = tie
			}
		}
		if from == scene.None || group.Voices == 0 || s.Groups[from].Voices == 0 {
			v.Parting = state.Parting{From: scene.None}
			continue
		}
		other := &s.Groups[from]
		d := group.From(&other.Point, group.Scale)
		if from != v.Parting.From {
			v.Parting = state.Parting{From: from, SinceMs: nowMs, UntilMs: nowMs, FirstM: [2]float64{d.E, d.N}}
		}
		noteParting(&v.Parting, d, group.Cov.Position().Plus(1, other.Cov.Position()), math.Sqrt(min(group.Speed2(), other.Speed2())), nowMs)
	}
}

// noteParting takes in the present difference of the two, its covariance, and the speed that both make.
func noteParting(p *state.Parting, d gaussian.Vector, cov gaussian.Plane, commonMps float64, nowMs int64) {
	const leastM, gate, unexplained = 40, 9, 0.5
	const creepMps, mostForCommonWayM = 0.7, 400 // two vessels seldom sail together by chance, and a dragged track may state its drag
	seconds := float64(nowMs-p.UntilMs) / 1000
	p.SailedM[0], p.SailedM[1], p.UntilMs = p.SailedM[0]+float64(seconds*d.U), p.SailedM[1]+float64(seconds*d.V), nowMs
	grown := gaussian.Vector{E: d.E - p.FirstM[0], N: d.N - p.FirstM[1]}
	if grown.LengthM2() < leastM*leastM || cov.Distance(grown.E, grown.N) < gate {
		return
	}
	slipped := grown.Plus(-1, gaussian.Vector{E: p.SailedM[0], N: p.SailedM[1]})
	p.Steers = slipped.LengthM2() < unexplained*unexplained*grown.LengthM2() && d.LengthM2() > grown.LengthM2()
	neededM := leastM + min(mostForCommonWayM, max(0, commonMps-creepMps)*float64(nowMs-p.SinceMs)/1000)
	if grown.LengthM2() >= neededM*neededM {
		*p = state.Parting{From: p.From, SinceMs: nowMs, UntilMs: nowMs, FirstM: [2]float64{d.E, d.N}, Steers: p.Steers, Parted: p.Parted || p.Steers}
	}
}

// leavesAfterMeeting reports whether a vessel has come out of a track in which two had lately met, and its stated velocity has
// carried it away. That is expected of it, so it need not wait until its positions have proved the move.
func leavesAfterMeeting(v *state.Vessel, other *state.Vessel, its int32) bool {
	const leastM = 20
	p := &v.Parting
	first := gaussian.Vector{E: p.FirstM[0], N: p.FirstM[1]}
	away := float64(p.SailedM[0]*first.E)+float64(p.SailedM[1]*first.N) > leastM*math.Sqrt(first.LengthM2())
	return p.From == its && (p.Steers || away) && other.MayHoldTwo(v.FoundedMs)
}
