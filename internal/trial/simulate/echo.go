package simulate

import (
	"math"

	"coastpic/internal/trial/simulate/chance"
	"coastpic/internal/trial/simulate/plane"
	"coastpic/internal/trial/simulate/tracker"
	"coastpic/internal/trial/simulate/world"
	"coastpic/internal/trial/truth"
)

// echoes turns the hulls in view into what a radar or camera can make out of them, before its own
// errors: near sides, with close hulls merged, long ones split, and some hidden or reflected.
type echoes struct {
	mast
	random      chance.Stream
	key         uint64  // of what lasts from look to look
	beam        float64 // radians
	resolutionM float64
	nearness    float64 // 1 if it sees only the sides that face it; less from a high mast, which sees the deck
	bounceM     float64 // how much further a reflection travels

	inView   []echo
	grid     plane.Grid
	resolved []tracker.Detection
}

// echo is one hull in one look.
type echo struct {
	vessel   *world.Vessel
	centre   plane.Vector
	at       plane.Vector // the middle of what is seen of it, and of any that it has absorbed
	weight   float64
	merged   bool
	absorbed bool // or hidden
}

// shipM is the length from which a hull splits, casts a shadow and has reflections.
const shipM = 70

func newEchoes(m mast, seed uint64) *echoes {
	random := chance.New(seed, "echoes", m.index)
	return &echoes{
		mast: m, random: random, key: random.Uint64(),
		beam: random.In(m.model.BeamDeg) * plane.Radian, resolutionM: random.In(m.model.ResolutionM),
		nearness: random.Between(0.6, 1), bounceM: random.Between(200, 700),
	}
}

func (e *echoes) add(v *world.Vessel, centre plane.Vector, timeMs int64) {
	h := v.Hull
	sight, _ := centre.Minus(e.at).Polar()
	ahead, abeam := sight.Dot(h.Bow), sight.Dot(h.Bow.Right())
	// The side and the end that face the sensor each count by their width across the line of sight.
	shown := h.LengthM*math.Abs(abeam) + h.BeamM*math.Abs(ahead)
	near := sight.Times(-e.nearness * h.LengthM * h.BeamM / 2 / shown)
	// Cranes and deckhouses shine by turns, so the strongest part wanders along the hull.
	own := chance.Fraction(chance.Mix(e.key, uint64(v.ID)))
	wander := 0.1*math.Sin(float64(timeMs)/(6000+12_000*own)+1000*own) + 0.03*e.random.NormFloat64()
	e.inView = append(e.inView, echo{vessel: v, centre: centre, at: centre.Plus(near).Plus(h.Bow.Times(wander * h.LengthM)), weight: h.LengthM})
}

// resolve returns what becomes of the hulls added since the last look. It is valid until the next.
func (e *echoes) resolve(timeMs int64) []tracker.Detection {
	const cellM = 300
	e.grid.Reset(cellM)
	for i := range e.inView {
		e.grid.Add(e.inView[i].centre)
	}
	for i := range e.inView {
		e.absorbNeighbours(&e.inView[i])
	}
	e.resolved = e.resolved[:0]
	for i := range e.inView {
		e.resolved = e.appendDetections(e.resolved, &e.inView[i], timeMs)
	}
	e.inView = e.inView[:0]
	return e.resolved
}

// absorbNeighbours lets a hull swallow the smaller ones within a cell of it, and hide those behind it.
func (e *echoes) absorbNeighbours(large *echo) {
	const shadowLengths, hiddenShare = 1.5, 0.8
	h := large.vessel.Hull
	sight, rangeM := large.centre.Minus(e.at).Polar()
	blur := e.random.Between(0.6, 1.2) // so that a pair at the edge of a cell comes and goes
	deepM, wideM := blur*e.resolutionM+h.BeamM/2, blur*e.beam*rangeM+h.BeamM/2
	shadowM := 0.0
	if h.LengthM >= shipM {
		shadowM = shadowLengths * h.LengthM
	}
	reachM := h.LengthM/2 + max(deepM, wideM, shadowM)
	for i := range e.grid.Within(large.centre, plane.Vector{X: reachM, Y: reachM}) {
		small := &e.inView[i]
		if small == large || large.absorbed || small.absorbed || small.vessel.Hull.LengthM > h.LengthM {
			continue
		}
		apart := small.centre.Minus(large.centre)
		gap := apart.Minus(h.Bow.Times(max(-h.LengthM/2, min(h.LengthM/2, apart.Dot(h.Bow))))) // from the keel
		if math.Hypot(gap.Dot(sight)/deepM, gap.Dot(sight.Right())/wideM) < 1 {
			large.weight += small.weight
			large.at = large.at.Plus(small.at.Minus(large.at).Times(small.weight / large.weight))
			large.merged, small.absorbed = true, true
		} else if small.vessel.Hull.LengthM < shipM && behind(apart, sight, h, shadowM) {
			small.absorbed = e.random.Happens(hiddenShare)
		}
	}
}

// behind reports whether a point, taken from a hull's centre, lies in a shadow of some length.
func behind(point, sight plane.Vector, h *world.Hull, shadowM float64) bool {
	halfWidthM := (h.LengthM*math.Abs(h.Bow.Dot(sight.Right())) + h.BeamM*math.Abs(h.Bow.Dot(sight))) / 2
	beyondM := point.Dot(sight)
	return beyondM > 0 && beyondM < shadowM && math.Abs(point.Dot(sight.Right())) < halfWidthM
}

func (e *echoes) appendDetections(detections []tracker.Detection, one *echo, timeMs int64) []tracker.Detection {
	const splitsMostM, endShare, spreadShare = 250, 0.28, 0.05
	if one.absorbed {
		return detections
	}
	v, h := one.vessel, one.vessel.Hull
	whole := tracker.Detection{
		Position: one.at, Size: v.Size, Vessel: v.ID, SpreadM: spreadShare * h.LengthM,
		Echo: tracker.Echo{Offset: one.at.Minus(one.centre), Merged: one.merged},
	}
	if h.LengthM < shipM {
		return append(detections, whole)
	}
	sight, rangeM := one.at.Minus(e.at).Polar()
	if rangeM < e.rangeM/2 && e.inSpell(multipathMs, v, e.model.MultipathShare, timeMs) {
		detections = append(detections, tracker.Detection{
			Position: one.at.Plus(sight.Times(e.bounceM)), Size: v.Size - 1, Vessel: truth.Clutter, Echo: tracker.Echo{Multipath: true},
		})
	}
	if !e.inSpell(splitMs, v, e.model.SplitShare*min(h.LengthM/splitsMostM, 1), timeMs) {
		return append(detections, whole)
	}
	for _, end := range []float64{-endShare, endShare} {
		part, along := whole, h.Bow.Times(end*h.LengthM)
		part.Position, part.Offset = part.Position.Plus(along), part.Offset.Plus(along)
		part.Size, part.Part = part.Size-math.Ln2, true
		detections = append(detections, part)
	}
	return detections
}

// How long each kind of spell lasts.
const splitMs, multipathMs = 45_000, 30_000

// inSpell says whether a vessel is in one of the spells that take up a share of its time.
func (e *echoes) inSpell(spellMs int64, v *world.Vessel, share float64, timeMs int64) bool {
	own := chance.Mix(e.key+uint64(spellMs), uint64(v.ID))
	spell := (timeMs + warmUpMs + int64(own%uint64(spellMs))) / spellMs
	return chance.Fraction(chance.Mix(own, uint64(spell))) < share
}
