package world

import (
	"coastpic/internal/trial/scenario"
	"coastpic/internal/trial/simulate/chance"
	"coastpic/internal/trial/simulate/plane"
)

// spoof moves the fixes of one vessel, or of all those in an area.
type spoof struct {
	scenario.Spell
	towards  plane.Vector
	offsetM  float64
	driftMps float64 // 0 if the offset comes all at once
	centre   plane.Vector
	radiusM  float64 // 0 if it follows its vessel everywhere
}

func newSpoof(deceit scenario.Deceit, random, drift chance.Stream) spoof {
	return spoof{Spell: deceit.Spell, towards: random.Direction(), offsetM: random.In(deceit.OffsetM), driftMps: drift.In(deceit.DriftMps)}
}

func (s spoof) displacement(at plane.Vector, timeMs int64) plane.Vector {
	switch {
	case !during(s.Spell, timeMs):
		return plane.Vector{}
	case s.radiusM > 0 && at.Minus(s.centre).Length() > s.radiusM:
		return plane.Vector{}
	case s.driftMps > 0:
		return s.towards.Times(min(s.offsetM, s.driftMps*float64(max(timeMs, 0)-s.FromS*1000)/1000))
	}
	return s.towards.Times(s.offsetM)
}

// during counts the warm-up as the run's first moment.
func during(spell scenario.Spell, timeMs int64) bool {
	return spell.Holds(max(timeMs, 0))
}

// displacement is how far a fix taken at some place and time is moved.
func (t *transponder) displacement(at plane.Vector, timeMs int64) plane.Vector {
	return displacementBy(t.spoofs, at, timeMs)
}

// AreaSpoofAt is the same for a satellite receiver that is no vessel's.
func (w *World) AreaSpoofAt(at plane.Vector, timeMs int64) plane.Vector {
	return displacementBy(w.areaSpoofs, at, timeMs)
}

func displacementBy(spoofs []spoof, at plane.Vector, timeMs int64) (sum plane.Vector) {
	for _, s := range spoofs {
		sum = sum.Plus(s.displacement(at, timeMs))
	}
	return sum
}

func (t *transponder) sharesAt(timeMs int64) bool {
	return t.sharedMMSI != 0 && during(t.sharing, timeMs)
}

func (t *transponder) mmsiAt(timeMs int64) uint32 {
	if t.sharesAt(timeMs) {
		return t.sharedMMSI
	}
	return t.mmsi
}

// deceive picks the vessels that lie, for as long as there are honest ones left to pick.
func (w *World) deceive(deceits []scenario.Deceit, seed uint64) {
	random, drift := chance.New(seed, "deceit", 0), chance.New(seed, "deceit", 1)
	var honest []*transponder
	for _, i := range random.Perm(len(w.vessels)) {
		if t := w.vessels[i].transponder; t != nil {
			honest = append(honest, t)
		}
	}
	for _, deceit := range deceits {
		if deceit.AreaM > 0 {
			w.spoofArea(newSpoof(deceit, random, drift), deceit.AreaM, random)
		}
		for range min(deceit.Spoofers, len(honest)) {
			honest[0].spoofs = append(honest[0].spoofs, newSpoof(deceit, random, drift))
			honest = honest[1:]
		}
		for range min(deceit.SharedMMSIs, len(honest)/2) {
			for _, t := range honest[:2] {
				t.sharing, t.sharedMMSI = deceit.Spell, honest[0].mmsi
			}
			honest = honest[2:]
		}
	}
}

func (w *World) spoofArea(s spoof, radiusM float64, random chance.Stream) {
	b := w.Strait
	s.centre = w.Chart.Point(b.South+(b.North-b.South)*random.Between(0.3, 0.7), b.West+b.WidthDeg()*random.Between(0.2, 0.8))
	s.radiusM = radiusM
	w.areaSpoofs = append(w.areaSpoofs, s)
	for i := range w.vessels {
		if t := w.vessels[i].transponder; t != nil {
			t.spoofs = append(t.spoofs, s)
		}
	}
}
