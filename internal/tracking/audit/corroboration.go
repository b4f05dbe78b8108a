package audit

import (
	"math"

	"coastpic/internal/tracking/scene"
)

// A site's own past can only suggest that it is overconfident: an honest relay's tracks are as smooth as those of a loop that lags,
// and its covariances do not fall by what its corrections say. Unrelated sensors measure its errors, and so can clear it.
//
// If the site errs by k times its claim P, and a witness by h times its claim C, their difference d has
//
//	E[d'S⁻¹d/2] = ks + h(1 − s),  where S = P + C and s = tr(S⁻¹P)/2.

// corroboration is the fading sums of those two measures, over so many comparisons.
type corroboration struct{ Count, Misfits, Shares float64 }

// IsBorneOut reports whether unrelated sensors show that the site errs by little more than it claims, at most.
func (r *Record) IsBorneOut() bool {
	const fewest, sigmas, leastOfWitness, most = 24, 2, 0.5, 2.2
	c := &r.Corroboration
	if c.Count < fewest || r.corrects() {
		return false
	}
	misfits := float64(c.Misfits * (1 + sigmas/math.Sqrt(c.Count)))
	return misfits-float64(leastOfWitness*(c.Count-c.Shares)) < most*c.Shares
}

// corroborate holds each sample against its sharpest independent witness, both as they were sent.
func (e *examination) corroborate() {
	const keep, mostMisfit = 0.9, 12
	c := &e.next.Corroboration
	*c = corroboration{float64(keep * c.Count), float64(keep * c.Misfits), float64(keep * c.Shares)}
	for k := range e.samples {
		s := &e.samples[k]
		i := e.sharpestIndependent(&e.Scene.Sources[s.source])
		if i == scene.None {
			continue
		}
		point, cov := e.Uncorrected(i)
		d, precision := s.point.From(&point, e.Scene.Sources[i].Scale), cov.Position().Plus(1, s.cov.Position()).Inverse()
		if misfit := precision.Quadratic(d.E, d.N) / 2; misfit >= 0 {
			c.Count, c.Misfits, c.Shares = c.Count+1, c.Misfits+min(misfit, mostMisfit), c.Shares+float64(precision.TraceWith(s.cov.Position())/2)
		}
	}
}

// sharpestIndependent returns the best source of a vessel that would not share another's error, or none.
func (e *examination) sharpestIndependent(own *scene.Source) int32 {
	best, least := int32(scene.None), math.Inf(1)
	members := e.Scene.Groups[e.Host(own.Group)].Members
	for _, i := range members[:min(len(members), 4*maxWitnesses)] {
		w := &e.Scene.Sources[i]
		related := own.Hearsay && w.Hearsay || e.Sites[w.Site].Smooth || e.Sites[w.Site].Moving || e.areKin(e.place, w.Site)
		if w.Area < least && w.Standing == scene.Current && !w.Stuck && !related && !e.Sites[w.Site].corrects() {
			best, least = i, w.Area
		}
	}
	return best
}
