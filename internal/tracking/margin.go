package tracking

import (
	"math"

	"coastpic/internal/tracking/gaussian"
)

// Intersection holds if each source is honest, and all are of one vessel. These two margins are for when that is not quite so.
// They are added after fusion, so they move no track.

// misassociation returns p Σ wᵢ²dᵢdᵢ' over the sources that lie far from a fusion, where dᵢ is the way to each, for the chance p that
// such a one alone is of this vessel. Two bearings cross sharply whether or not they are of one vessel, and an old fix is vague enough
// to fit a neighbour's echoes. The track bears its sender's name all the same, so the nearest fix counts in full.
func (p *painter) misassociation(v *vessel, weights []float64, mean gaussian.Vector, fused gaussian.Plane) (spread gaussian.Plane) {
	const chance, usualM, farM = 0.12, 80, 160 // beyond the hull
	const covered, uncovered = 9, 25           // squared distances
	add := func(weight float64, d gaussian.Vector) {
		if d.LengthM2() > usualM*usualM {
			weight *= ramp(fused.Distance(d.E, d.N), covered, uncovered)
			spread = spread.Plus(chance*weight*ramp(math.Sqrt(d.LengthM2())-float64(v.hull.LengthM/2), usualM, farM), gaussian.Outer(d.E, d.N))
		}
	}
	const fewFeeds, manyFeeds = 3, 5 // which outvote any one
	doubt := ramp(v.feeds, manyFeeds, fewFeeds)
	toFix, leastM2 := gaussian.Vector{}, math.Inf(1)
	for k := range p.inputs {
		if in := &p.inputs[k]; in.fused != none {
			d, weight := p.estimates[in.fused].Mean.Plus(-1, mean), weights[in.fused]
			if add(doubt*weight*weight, d); in.broadcast && d.LengthM2() < leastM2 {
				toFix, leastM2 = d, d.LengthM2()
			}
		}
	}
	add(1, toFix)
	return spread
}

// marginForTails returns the share that is added to a track's variance, since among hulls errors have long tails. Intersection leaves several
// feeds some room, as their errors partly cancel, so they wait for a sign of hulls. One feed has none.
func (m *moment) marginForTails(v *vessel) float64 {
	const margin = 0.15
	if v.feeds < corroborated {
		return margin * m.known.solidity.assumed()
	}
	return margin * m.known.solidity.suspected()
}

// weightOfSensors returns the share of the weights that is on sources with any sign of a sensor behind them: corrections,
// a filter's covariance, or being reckoned on between looks. A script has no noise to allow for.
func (p *painter) weightOfSensors(weights []float64) (share float64) {
	for k := range p.inputs {
		in := &p.inputs[k]
		if in.fused != none && (p.memory.sites[in.site].origin.tracker || in.idleness.corrections > 0 || in.report.filtering() > 0 || in.updatedMs < in.timeMs) {
			share += weights[in.fused]
		}
	}
	return min(1, share)
}
