package tracking

import (
	"math"

	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/nearby"
	"coastpic/internal/tracking/scene"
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

func displacementsOf(vessels []vessel, s *scene.Scene) (shared displacements) {
	var all displacements
	var fixes []*scene.Group
	for g := range vessels {
		v, group := &vessels[g], &s.Groups[g]
		if sender := v.likeliestSender(); sender != none && group.MMSI != 0 && s.Groups[sender].Voices > 0 {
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
func (v *vessel) likeliestSender() int32 {
	switch {
	case v.echo != none:
		return v.echo
	case v.told.isInDoubt():
		return v.likeliest
	}
	return none
}

func (d *displacements) add(fix *scene.Group, way gaussian.Vector) {
	d.index.Add(&fix.Point, int32(len(d.ways)))
	d.ways = append(d.ways, gaussian.Vector{E: way.E, N: way.N})
}

// sameWayM allows for where on their hulls the radars see two vessels.
const sameWayM = 70

func isSameWay(a, b gaussian.Vector) bool { return a.Plus(-1, b).LengthM2() < sameWayM*sameWayM }

// addDisplacedSender allows for the vessel that keeps station best with a broadcast, at the end of its neighbours' way back.
func (q *inquiry) addDisplacedSender(odds *suspicion, g int32) {
	const mostTried, prior, surely = 8, 4, 0.2
	group, sender, best, tried := &q.Groups[g], int32(none), 0.0, 0
	for k := range q.displaced.index.Within(&group.Point, group.Scale, displacedWithinM, displacedWithinM) {
		if tried++; tried > mostTried {
			break
		}
		place := group.Point
		place.Move(q.displaced.ways[k], group.Scale)
		for h := range q.Around(&place, group.Scale, sameWayM, sameWayM) {
			if h == g || q.vessels[h].sightings == 0 {
				continue
			}
			if fit, _ := q.compareCourses(g, h); fit > best {
				sender, best = h, fit
			}
		}
	}
	if sender == none {
		return
	}
	odds.add(prior*best, q.Groups[sender].From(&group.Point, group.Scale))
	if best > surely && q.vessels[g].told.isInDoubt() && q.vessels[sender].maySendAnother(&q.Groups[sender]) {
		odds.twin = sender
	}
}

// DisplacedM returns, by MMSI, how far each broadcast lies from the echo that it has left, or has leapt to where radars miss it.
// Most `disputed` tracks have no such thing against them, and the flag does not say which do.
func (s *Step) DisplacedM() map[uint32]float64 {
	displaced, berths := map[uint32]float64{}, map[uint32]*vessel{}
	var unsettled []int // no other is in any doubt
	for k := range s.memory.outlines {
		if !s.memory.outlines[k].isSettled() {
			unsettled = append(unsettled, k)
		}
	}
	for _, k := range unsettled {
		if v := s.memory.vessels[k]; v.restedMMSI != 0 && v.dark && v.shown {
			berths[v.restedMMSI] = v
		}
	}
	for _, k := range unsettled {
		var way gaussian.Vector
		switch v := s.memory.vessels[k]; {
		case v.told.mmsi == 0:
			continue
		case v.echo != none:
			way = v.wayTo(s.memory.vessels[v.echo])
		case v.hasLeapt() && v.silence > v.sightings:
			way = v.leap.back()
		case berths[v.told.mmsi] != nil && v.isSuspect() && v.sightings == 0:
			way = v.wayTo(berths[v.told.mmsi])
		default:
			continue
		}
		mmsi := s.memory.vessels[k].told.mmsi
		displaced[mmsi] = max(displaced[mmsi], math.Sqrt(way.LengthM2()))
	}
	return displaced
}

func (v *vessel) wayTo(other *vessel) gaussian.Vector {
	return v.fix.wayTo(&other.fix, float64(other.fix.timeMs-v.fix.timeMs)/1000)
}
