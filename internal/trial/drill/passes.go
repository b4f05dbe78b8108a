package drill

import (
	"cmp"
	"math"
	"slices"

	"coastpic/internal/trial/simulate/plane"
	"coastpic/internal/trial/truth"
)

// Passes are measured between hulls.
const closeM, nearM = 50, 100

const longestHullM = 460

// pass is a spell in which two vessels were within nearM.
type pass struct {
	vessels        [2]int32
	fromMs, lastMs int64
	closestM       float64
	closestMs      int64
	slowerMps      float64 // at the closest, the speed of the slower vessel
	closingMps     float64
}

// passes finds them, second by second.
type passes struct {
	all       []*pass
	open      map[[2]int32]*pass
	lastKnown map[int32]truth.Vessel
}

func (p *passes) follow(timeMs int64, vessels []truth.Vessel) {
	if p.open == nil {
		p.open, p.lastKnown = map[[2]int32]*pass{}, map[int32]truth.Vessel{}
	}
	slices.SortFunc(vessels, func(a, b truth.Vessel) int { return cmp.Compare(a.Lat, b.Lat) })
	for i, a := range vessels {
		p.lastKnown[a.ID] = a
		for _, b := range vessels[i+1:] {
			way := wayBetween(a, b)
			if way.Y > nearM+longestHullM {
				break
			}
			if way.Length() > nearM+(a.Hull.LengthM+b.Hull.LengthM)/2 {
				continue
			}
			if gapM := gapM(a.Hull, b.Hull, way); gapM <= nearM {
				p.note(timeMs, a, b, gapM)
			}
		}
	}
}

func (p *passes) note(timeMs int64, a, b truth.Vessel, gapM float64) {
	key := [2]int32{min(a.ID, b.ID), max(a.ID, b.ID)}
	spell := p.open[key]
	if spell == nil || timeMs-spell.lastMs > 1000 {
		spell = &pass{vessels: key, fromMs: timeMs, closestM: math.Inf(1)}
		p.open[key], p.all = spell, append(p.all, spell)
	}
	spell.lastMs = timeMs
	if gapM < spell.closestM { // so hulls that overlap are closest when they first touch
		spell.closestM, spell.closestMs = gapM, timeMs
		spell.slowerMps, spell.closingMps = min(math.Hypot(a.Ve, a.Vn), math.Hypot(b.Ve, b.Vn)), math.Hypot(a.Ve-b.Ve, a.Vn-b.Vn)
	}
}

// gapM is the water between two hulls whose centres are some way apart. Each is a line, thickened to its beam.
// It tries points along the first, so that it shares no geometry with the detector that it judges.
func gapM(a, b truth.Hull, way plane.Vector) float64 {
	bowA, bowB := plane.Heading(a.HeadingDeg*plane.Radian), plane.Heading(b.HeadingDeg*plane.Radian)
	halfA, halfB, leastM := max(0, a.LengthM-a.BeamM)/2, max(0, b.LengthM-b.BeamM)/2, math.Inf(1)
	for alongM := -halfA; alongM <= halfA; alongM++ {
		fromB := bowA.Times(alongM).Minus(way)
		leastM = min(leastM, fromB.Minus(bowB.Times(max(-halfB, min(halfB, fromB.Dot(bowB))))).Length())
	}
	return max(0, leastM-(a.BeamM+b.BeamM)/2)
}

// bearsOut reports whether two of a collision alert's vessels came within nearM while it was open, or in the minute after.
func (p *passes) bearsOut(a *alert) bool {
	return slices.ContainsFunc(p.all, func(near *pass) bool {
		return a.concerns(a.Kind, near.vessels[:]...) && a.openBetween(near.fromMs-60_000, near.lastMs)
	})
}

func wayBetween(a, b truth.Vessel) plane.Vector {
	const degreeM = 111_250
	return plane.Vector{X: math.Remainder(b.Lon-a.Lon, 360) * degreeM * math.Cos(a.Lat*plane.Radian), Y: (b.Lat - a.Lat) * degreeM}
}
