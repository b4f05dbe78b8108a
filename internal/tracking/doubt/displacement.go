package doubt

import (
	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/nearby"
	"coastpic/internal/tracking/scene"
	"coastpic/internal/tracking/state"
)

// Satellite spoofing moves all the fixes of an area alike. In a lane, one of them can lie on another vessel's echo and keep station
// there, and nothing about that fix gives it away. Its neighbours do: they show the way back to its sender.

// A displacement is looked for this far around the broadcasts that show it, and so many must show it, beyond the share that may by chance.
const displacedWithinM, fewestDisplaced, byChance = 2000, 2.5, 0.1

// displacements are the ways from doubted broadcasts to their likeliest senders, where several nearby are alike.
type displacements struct {
	ways  []gaussian.Vector
	index nearby.Index // of the ways, by where the broadcast is
}

func displacementsOf(vessels []state.Vessel, s *scene.Scene) (shared displacements) {
	var all displacements
	var fixes []*scene.Group
	for g := range vessels {
		v, group := &vessels[g], &s.Groups[g]
		if sender := likeliestSender(v); sender != scene.None && group.MMSI != 0 && s.Groups[sender].Voices > 0 {
			all.add(group, s.Groups[sender].From(&group.Point, group.Scale))
			fixes = append(fixes, group)
		}
	}
	all.index.Sort()
	for k, fix := range fixes {
		var sum gaussian.Vector
		alike, asked := 0.0, 0.0
		for other := range all.index.Within(&fix.Point, fix.Scale, displacedWithinM, displacedWithinM) {
			if asked++; isSameWay(all.ways[k], all.ways[other]) {
				sum, alike = sum.Plus(1, all.ways[other]), alike+1
			}
		}
		if alike >= fewestDisplaced+float64(byChance*asked) {
			shared.add(fix, gaussian.Vector{}.Plus(1/alike, sum))
		}
	}
	shared.index.Sort()
	return shared
}

// likeliestSender returns the echo that a broadcast has left, or if it is in doubt, the vessel that keeps station with it best; or none.
func likeliestSender(v *state.Vessel) int32 {
	switch {
	case v.Echo != scene.None:
		return v.Echo
	case v.Told.IsInDoubt():
		return v.Likeliest
	}
	return scene.None
}

func (d *displacements) add(fix *scene.Group, way gaussian.Vector) {
	d.index.Add(&fix.Point, int32(len(d.ways)))
	d.ways = append(d.ways, gaussian.Vector{E: way.E, N: way.N})
}

// sameWayM allows for where on their hulls the radars see two vessels.
const sameWayM = 70

func isSameWay(a, b gaussian.Vector) bool { return a.Plus(-1, b).LengthM2() < sameWayM*sameWayM }

// addDisplacedSender allows for the vessel that keeps station best with a broadcast, at the end of its neighbours' way back.
func (q *inquiry) addDisplacedSender(odds *state.Suspicion, g int32) {
	const mostTried, prior, surely = 8, 4, 0.2
	group, sender, best, tried := &q.Groups[g], int32(scene.None), 0.0, 0
	for k := range q.displaced.index.Within(&group.Point, group.Scale, displacedWithinM, displacedWithinM) {
		if tried++; tried > mostTried {
			break
		}
		place := group.Point
		place.Move(q.displaced.ways[k], group.Scale)
		for h := range q.Around(&place, group.Scale, sameWayM, sameWayM) {
			if h == g || q.vessels[h].Sightings == 0 {
				continue
			}
			if fit, _ := q.compareCourses(g, h); fit > best {
				sender, best = h, fit
			}
		}
	}
	if sender == scene.None {
		return
	}
	addSuspicion(odds, prior*best, q.Groups[sender].From(&group.Point, group.Scale))
	if best > surely && q.vessels[g].Told.IsInDoubt() && maySendAnother(&q.vessels[sender], &q.Groups[sender]) {
		odds.Twin = sender
	}
}
