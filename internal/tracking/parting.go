package tracking

import (
	"math"

	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/scene"
)

// One second's velocities cannot tell a source that has gone wrong from a boat that slowly leaves a buoy. But a wrong source moves
// off by more than its velocity says, and a boat by just that. So every group that is tied to another is asked again each second.

// parting compares the change in the way from another group with what the two velocities add up to.
type parting struct {
	from             int32 // the other group, or none
	sinceMs, untilMs int64
	firstM, sailedM  [2]float64 // the way between them at first, and the sum of their relative velocity since. Both are east and north
	parted           bool
	steers           bool // the way has grown as they say, though not yet by enough for them to have parted
}

// hasSailedFrom reports whether a vessel has left another under its own way, and so is no wrong idea of that.
func (v *vessel) hasSailedFrom(other int32) bool { return v.parting.parted && v.parting.from == other }

// followPartings brings each vessel's parting up to date, with the group that it was last tied to.
func followPartings(vessels []vessel, s *scene.Scene, nowMs int64) {
	for g := range vessels {
		v, group := &vessels[g], &s.Groups[g]
		from := v.parting.from
		for _, tie := range [...]int32{v.twin, v.parent, v.echo} {
			if tie != none {
				from = tie
			}
		}
		if from == none || group.Voices == 0 || s.Groups[from].Voices == 0 {
			v.parting = parting{from: none}
			continue
		}
		other := &s.Groups[from]
		d := group.From(&other.Point, group.Scale)
		if from != v.parting.from {
			v.parting = parting{from: from, sinceMs: nowMs, untilMs: nowMs, firstM: [2]float64{d.E, d.N}}
		}
		v.parting.note(d, group.Cov.Position().Plus(1, other.Cov.Position()), math.Sqrt(min(group.Speed2(), other.Speed2())), nowMs)
	}
}

// note takes in the present difference of the two, its covariance, and the speed that both make.
func (p *parting) note(d gaussian.Vector, cov gaussian.Plane, commonMps float64, nowMs int64) {
	const leastM, gate, unexplained = 40, 9, 0.5
	const creepMps, mostForCommonWayM = 0.7, 400 // two vessels seldom sail together by chance, and a dragged track may state its drag
	seconds := float64(nowMs-p.untilMs) / 1000
	p.sailedM[0], p.sailedM[1], p.untilMs = p.sailedM[0]+float64(seconds*d.U), p.sailedM[1]+float64(seconds*d.V), nowMs
	grown := gaussian.Vector{E: d.E - p.firstM[0], N: d.N - p.firstM[1]}
	if grown.LengthM2() < leastM*leastM || cov.Distance(grown.E, grown.N) < gate {
		return
	}
	slipped := grown.Plus(-1, gaussian.Vector{E: p.sailedM[0], N: p.sailedM[1]})
	p.steers = slipped.LengthM2() < unexplained*unexplained*grown.LengthM2() && d.LengthM2() > grown.LengthM2()
	neededM := leastM + min(mostForCommonWayM, max(0, commonMps-creepMps)*float64(nowMs-p.sinceMs)/1000)
	if grown.LengthM2() >= neededM*neededM {
		*p = parting{from: p.from, sinceMs: nowMs, untilMs: nowMs, firstM: [2]float64{d.E, d.N}, steers: p.steers, parted: p.parted || p.steers}
	}
}

// steersFrom reports whether a vessel draws away from another as fast as it states, which a careful lie may do too.
func (v *vessel) steersFrom(other int32) bool { return v.parting.steers && v.parting.from == other }

// noteMeeting notes that a vessel takes in another, if the two had long been apart.
func (v *vessel) noteMeeting(other *vessel, nowMs int64) {
	if nowMs-max(v.foundedMs, other.foundedMs) >= 2*youngMs {
		v.metMs = nowMs
	}
}

// leavesAfterMeeting reports whether a vessel has come out of a track in which two had lately met, and its stated velocity has
// carried it away. That is expected of it, so it need not wait until its positions have proved the move.
func (v *vessel) leavesAfterMeeting(other *vessel, its int32) bool {
	const leastM = 20
	p := &v.parting
	first := gaussian.Vector{E: p.firstM[0], N: p.firstM[1]}
	away := float64(p.sailedM[0]*first.E)+float64(p.sailedM[1]*first.N) > leastM*math.Sqrt(first.LengthM2())
	return p.from == its && (p.steers || away) && other.mayHoldTwo(v.foundedMs)
}

func (p *parting) code(c *codec) {
	integers(c, &p.from)
	integers(c, &p.sinceMs, &p.untilMs)
	c.floats(&p.firstM[0], &p.firstM[1], &p.sailedM[0], &p.sailedM[1])
	c.flags(&p.parted, &p.steers)
}
