package tracking

import (
	"cmp"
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

// DisplacedM returns, by MMSI, how far each broadcast lies from the echo that it has left, or has leapt to where radars miss it,
// if no honest one would. Most `disputed` tracks have no such thing against them, and the flag does not say which do.
func (s *Step) DisplacedM() map[uint32]float64 {
	// Beyond its hull, an honest broadcast lies up to the first from an echo that is plainly its own, and up to the second from a neighbour's.
	const fromOwnM, fromNeighboursM = 60, 150
	displaced := map[uint32]float64{}
	for k := range s.memory.vessels {
		v := &s.memory.vessels[k]
		note := func(way gaussian.Vector, honestM, lengthM float64) {
			if apartM := math.Sqrt(way.LengthM2()); apartM > honestM+float64(lengthM/2) {
				displaced[v.told.mmsi] = max(displaced[v.told.mmsi], apartM)
			}
		}
		switch left := v.left(); {
		case v.told.mmsi == 0:
			continue
		case left != none:
			echo := &s.memory.vessels[left]
			way := v.fix.wayTo(&echo.fix, float64(echo.fix.timeMs-v.fix.timeMs)/1000)
			lengthM, _ := cmp.Or(v.particulars, echo.particulars).SizeM()
			if v.isPlainlyOff(echo) {
				note(way, fromOwnM, 2*max(lengthM, echo.hull.LengthM)) // its antenna may be at one end, and the echo at the other
			}
			if v.echo != none {
				note(way, fromNeighboursM, lengthM)
			}
		}
		if v.echo == none && v.hasLeapt() && v.silence > v.sightings {
			lengthM, _ := v.particulars.SizeM()
			note(v.leap.back(), fromNeighboursM, lengthM)
		}
	}
	return displaced
}

// isPlainlyOff reports whether no mix-up explains that a broadcast is off its echo: several feeds see that echo, with nothing near
// to take it for, and none of those that look sees anything under the broadcast.
func (v *vessel) isPlainlyOff(echo *vessel) bool {
	return v.sightings == 0 && v.silence > unseenVotes && echo.isBorneOut() && echo.host == none && !echo.crowded && !echo.ambiguous
}
