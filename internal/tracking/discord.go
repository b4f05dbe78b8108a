package tracking

import (
	"math"

	"coastpic/internal/tracking/fuse"
	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/hull"
	"coastpic/internal/tracking/portable"
	"coastpic/internal/tracking/scene"
)

// Fusion takes it that all of a track's sources follow one point. They may not. Two bearings cross sharply whether or not they are
// of one vessel, and echoes that agree well enough may be of two ends of a hull, or of a ship and its tug. The track then lies
// between them, where nothing is. This is allowed for after fusion, so it moves no track.

// mispairing returns what to add for the chance that a group is only where the bearings of two vessels cross.
// A source that places it by itself rules that out, and so do further feeds, or a sea with no other vessel near those bearings.
func mispairing(g int32, feeds float64, shown []bool, s *scene.Scene) (spread gaussian.Plane) {
	const alike, vague = 3, 6 // how many times a source's variance is the group's
	const mostChance, checkedFeeds, falloff, gate = 0.25, 3.5, 6, 25
	group, chance := &s.Groups[g], mostChance*ramp(feeds, checkedFeeds, 2)
	if chance == 0 || group.Voices < 2 {
		return spread
	}
	sharpestM2 := math.Inf(1)
	for source := range s.Voices(group) {
		sharpestM2 = min(sharpestM2, source.Cov[gaussian.EE]+source.Cov[gaussian.NN])
	}
	if chance *= ramp(sharpestM2/(group.Cov[gaussian.EE]+group.Cov[gaussian.NN]), alike, vague); chance == 0 {
		return spread
	}
	rivals := 0.0
	for source := range s.Voices(group) {
		for h := range s.Around(&source.Point, source.Scale, math.Sqrt(gate*source.Cov[gaussian.EE]), math.Sqrt(gate*source.Cov[gaussian.NN])) {
			if h == g || !shown[h] {
				continue
			}
			sum := source.Cov
			sum.AddScaled(1, &s.Groups[h].Cov)
			if distance, _ := sum.Distance(s.Groups[h].From(&source.Point, source.Scale)); distance < gate {
				rivals += float64(float64(source.Worth) * portable.Exp(-distance/falloff))
			}
		}
	}
	return spread.Plus(chance*min(1, rivals), spreadOf(group, s))
}

// tugOfWar returns the scatter of the pulls that some estimates have on their fusion, if that is more than usual. A vague one pulls little, however far off it is.
func tugOfWar(estimates []fuse.Estimate, weights []float64, mean gaussian.Vector, cov *gaussian.Matrix) (scatter gaussian.Plane) {
	const slight = 0.005
	for k, weight := range weights {
		if e := &estimates[k]; weight > slight && weight < 1 {
			pull := cov.Times(e.Info.Times(e.Mean.Plus(-1, mean)))
			scatter = scatter.Plus(weight, gaussian.Outer(pull.E, pull.N))
		}
	}
	const usual, plain = 1.0, 1.3 // the mean of their squared distances
	return gaussian.Plane{}.Plus(ramp(scatter.TraceWith(cov.Position().Inverse()), usual, plain), scatter)
}

// wayToFix returns what to add for the chance that echoes which have drawn a track far from its broadcast are a neighbour's.
// A fix that is old or in a turn is vague enough to fit them, but the track still bears that sender's name.
func (p *painter) wayToFix(v *vessel, mean gaussian.Vector) gaussian.Plane {
	const chance, usualM, farM = 0.12, 80, 160 // beyond its length
	way, leastM2 := gaussian.Vector{}, math.Inf(1)
	for k := range p.inputs {
		if in := &p.inputs[k]; in.broadcast && in.fused != none {
			if d := p.estimates[in.fused].Mean.Plus(-1, mean); d.LengthM2() < leastM2 {
				way, leastM2 = d, d.LengthM2()
			}
		}
	}
	return gaussian.Plane{}.Plus(chance*ramp(math.Sqrt(way.LengthM2())-v.hull.LengthM, usualM, farM), gaussian.Outer(way.E, way.N))
}

// wayToShip returns what to add for a dark group that lies on the hull of a ship that broadcasts, and moves with it. The sites may
// all vote it a vessel of its own, and it may still be the ship's end, or a relay's nameless copy of its fix, which lies at the antenna.
func wayToShip(g int32, vessels []vessel, s *scene.Scene) (spread gaussian.Plane) {
	const chance, reachM, asideGate = 0.15, 0.75 * hull.LongestM, 12
	const misdescribed = 0.1 * 0.1 // of its squared length
	group := &s.Groups[g]
	for h := range s.Around(&group.Point, group.Scale, reachM, reachM) {
		ship, other := &vessels[h].shape, &s.Groups[h]
		if other.MMSI == 0 || !ship.stated || ship.hull.LengthM < shipM {
			continue
		}
		d := group.From(&other.Point, group.Scale)
		neededM, aside := ship.hull.Place(d.E, d.N, group.Cov.Position().Plus(1, other.Cov.Position()))
		lengthM := ship.hull.LengthM
		if ship.misplaced.EE+ship.misplaced.NN > misdescribed*lengthM*lengthM { // then its track may lie at the other end
			lengthM *= 2
		}
		if neededM <= lengthM && aside <= asideGate && moveAlike(d, &group.Cov, &other.Cov) {
			spread = spread.Plus(chance, gaussian.Outer(d.E, d.N))
		}
	}
	return spread
}

// wayToHeaviest returns what to add for the chance that a bearing with the most weight is of another vessel than the rest.
// It is vague enough in range to be joined to echoes that lie far from its own vessel, and which then place the track.
func wayToHeaviest(estimates []fuse.Estimate, weights []float64, mean gaussian.Vector) gaussian.Plane {
	const chance, usualM, farM = 0.12, 100, 160
	const closeFit, looseFit = 1, 3 // squared distances, in the source's own covariance
	heaviest := 0
	for k, weight := range weights {
		if weight > weights[heaviest] {
			heaviest = k
		}
	}
	e := &estimates[heaviest]
	if !e.IsSlender() {
		return gaussian.Plane{}
	}
	way := e.Mean.Plus(-1, mean)
	share := ramp(way.LengthM2(), usualM*usualM, farM*farM) * ramp(e.Info.Quadratic(way), closeFit, looseFit)
	return gaussian.Plane{}.Plus(chance*share, gaussian.Outer(way.E, way.N))
}
