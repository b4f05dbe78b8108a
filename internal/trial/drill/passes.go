package drill

import (
	"cmp"
	"math"
	"slices"

	"coastpic/internal/trial/simulate/plane"
	"coastpic/internal/trial/truth"
)

// Passes are measured between hulls' centres.
const closeM, nearM = 50, 100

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
			if way.Y > nearM {
				break
			}
			if way.Length() <= nearM {
				p.note(timeMs, a, b, way)
			}
		}
	}
}

func (p *passes) note(timeMs int64, a, b truth.Vessel, way plane.Vector) {
	key := [2]int32{min(a.ID, b.ID), max(a.ID, b.ID)}
	spell := p.open[key]
	if spell == nil || timeMs-spell.lastMs > 1000 {
		spell = &pass{vessels: key, fromMs: timeMs, closestM: math.Inf(1)}
		p.open[key], p.all = spell, append(p.all, spell)
	}
	spell.lastMs = timeMs
	if way.Length() < spell.closestM {
		spell.closestM, spell.closestMs = way.Length(), timeMs
		spell.slowerMps, spell.closingMps = min(math.Hypot(a.Ve, a.Vn), math.Hypot(b.Ve, b.Vn)), math.Hypot(a.Ve-b.Ve, a.Vn-b.Vn)
	}
}

func wayBetween(a, b truth.Vessel) plane.Vector {
	const degreeM = 111_250
	return plane.Vector{X: math.Remainder(b.Lon-a.Lon, 360) * degreeM * math.Cos(a.Lat*plane.Radian), Y: (b.Lat - a.Lat) * degreeM}
}
