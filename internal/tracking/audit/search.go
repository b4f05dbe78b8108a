package audit

import (
	"math"
	"slices"

	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/geo"
)

// A site that is far enough out passes no gate, so association gives the audit nothing to compare.
// Its tracks are then a displaced copy of the others' picture, and the displacement is found by
// letting every plausible pairing propose one, and all the samples vote (as in RANSAC).
const (
	// The largest offsets that are looked for.
	maxBearing, maxRangeM = 2.5 * geo.RadiansPerDegree, 400
	maxCandidates         = 24
	maxProposals          = 96
	maxMasts              = 6
	// A sample agrees with a proposal within this squared distance, allowing for a clock that is off
	// by clockAllowance seconds and for the error of the sample that made the proposal.
	agreeDistance, clockAllowance = 9, 2.5
)

// candidate is a group that a sample might belong to.
type candidate struct {
	sample int
	reference
	tolerance gaussian.Plane // the inverse of the covariance within which the two agree
}

// recoverLost finds references for a site that has lost many of its vessels to the other feeds. They are guesses, and an inflation
// that rests on them joins the tracks, whether or not they are one vessel. So a few vessels are left to the doubt, which only widens.
func (e *examination) recoverLost() {
	const fewest = 3
	lost := 0
	for k := range e.samples {
		if s := &e.samples[k]; !s.found || s.group != e.Scene.Sources[s.source].Group {
			lost++
		}
	}
	if e.lostMany = lost >= fewest && 5*lost >= len(e.samples); !e.lostMany || len(e.samples) < manyVessels {
		return
	}
	if e.site.rotates() {
		e.displace(e.candidates())
	}
}

// candidates lists, sample by sample, its own group and the nearby ones that move like it.
func (e *examination) candidates() (all []candidate) {
	for k := range e.samples {
		s, first := &e.samples[k], len(all)
		source := &e.Scene.Sources[s.source]
		add := func(r reference) {
			drift := gaussian.Outer(s.point.Ve, s.point.Vn)
			within := r.cov.Position().Plus(2, s.cov.Position()).Plus(clockAllowance*clockAllowance, drift).Plus(1, gaussian.Round(100))
			all = append(all, candidate{k, r, within.Inverse()})
		}
		if s.found {
			add(s.reference)
		}
		reachM := e.searchedM(s)
		for g := range e.Scene.Around(&s.point, source.Scale, reachM, reachM) {
			group := &e.Scene.Groups[g]
			if len(all)-first >= maxCandidates {
				break
			}
			if g == source.Group || !moveAlike(s, &group.Point, &group.Cov) {
				continue
			}
			if r, found := e.refer(s, g, nil); found {
				add(r)
			}
		}
	}
	return all
}

// searchedM is the furthest that an offset could have moved a sample.
func (e *examination) searchedM(s *sample) float64 {
	across := effectsAt(&s.point, e.site.Mast, e.Scene.Sources[s.source].Scale)[bearing]
	const furthestM = 40_000
	return maxRangeM + float64(maxBearing*min(math.Sqrt(across.LengthM2()), furthestM))
}

func moveAlike(s *sample, p *gaussian.Point, cov *gaussian.Matrix) bool {
	const gate = 10
	within := cov.Speed().Plus(1, s.cov.Speed()).Plus(1, gaussian.Round(0.5))
	return within.Inverse().Quadratic(s.point.Ve-p.Ve, s.point.Vn-p.Vn) < gate
}

// displace looks for offsets that far more samples agree with than with the present ones. If there
// are such, it pairs the samples accordingly. A copy of a feed turns about the original's mast.
func (e *examination) displace(candidates []candidate) {
	best := e.site.Correction
	if !best.registered() {
		best.Mast = e.site.Mast
	}
	present := e.support(e.effects(best.Mast), candidates, &best.Offsets, nil)
	most := present + max(3, 0.25*float64(len(e.samples)))
	for _, mast := range e.masts() {
		effects := e.effects(mast)
		for k := 0; k < len(candidates); k += len(candidates)/maxProposals + 1 {
			offsets, plausible := propose(candidates[k].offset, &effects[candidates[k].sample])
			if !plausible {
				continue
			}
			if support := e.support(effects, candidates, &offsets, nil); support > most {
				best.Offsets, best.Mast, most, e.moved = offsets, mast, support, true
			}
		}
	}
	if e.moved {
		for k := range e.samples {
			e.samples[k].found = false
		}
		clear(e.reliance)
		e.support(e.effects(best.Mast), candidates, &best.Offsets, e.pair)
		e.next.Offsets, e.next.Mast = best.Offsets, best.Mast
	}
}

func (e *examination) pair(c *candidate) {
	s := &e.samples[c.sample]
	s.reference, s.found = e.refer(s, c.group, e.reliance)
}

func (e *examination) masts() []Mast {
	masts := []Mast{e.site.Mast}
	for place, shares := range e.sharing {
		if other := &e.Sites[place]; shares && other.rotates() && len(masts) < maxMasts && !slices.Contains(masts, other.Mast) {
			masts = append(masts, other.Mast)
		}
	}
	return masts
}

func (e *examination) effects(mast Mast) []effects {
	all := make([]effects, len(e.samples))
	for k := range e.samples {
		all[k] = effectsAt(&e.samples[k].point, mast, e.Scene.Sources[e.samples[k].source].Scale)
	}
	return all
}

// propose returns the offsets of bearing and range that would displace a track by exactly so much.
func propose(d gaussian.Vector, effect *effects) (offsets Offsets, plausible bool) {
	for k := range clock {
		along := &effect[k]
		offsets[k] = (float64(d.E*along.E) + float64(d.N*along.N)) / (along.LengthM2() + 1e-9)
	}
	return offsets, math.Abs(offsets[bearing]) < maxBearing && math.Abs(offsets[distance]) < maxRangeM
}

// support is the number of samples that agree with some offsets, each counting more the closer it is.
// It calls agreed, if given, with each one's closest candidate.
func (e *examination) support(effects []effects, candidates []candidate, offsets *Offsets, agreed func(*candidate)) float64 {
	total := 0.0
	for k := 0; k < len(candidates); {
		sample := candidates[k].sample
		shift := effects[sample].of(offsets)
		var closest *candidate
		least := float64(agreeDistance)
		for ; k < len(candidates) && candidates[k].sample == sample; k++ {
			c := &candidates[k]
			if squared := c.tolerance.Quadratic(c.offset.E-shift.E, c.offset.N-shift.N); squared < least {
				closest, least = c, squared
			}
		}
		if total += 1 - least/agreeDistance; closest != nil && agreed != nil {
			agreed(closest)
		}
	}
	return total
}
