package audit

import (
	"math"
	"slices"

	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/portable"
)

// ladder is the inflations that are tried. Each is judged on the uncorrected reports, so the verdict
// does not depend on the inflation in force, and a site that recovers is trusted again.
var ladder = [...]float64{1, 1.5, 2.5, 5, 12, 40, 150, 1e3, 1e4, 1e6}

// spread sums, for position and for speed and for each inflation k, the ratio of the two sides of Helmert's equation for a
// variance component: u'(kP)u over tr(S⁻¹kP), with S = kP + C and u = S⁻¹d. Its mean is 1 if kP is the site's true covariance.
// Unlike a plain χ², it looks only in the directions where the reference C is sharp enough to tell.
type spread struct {
	Ratios [2][len(ladder)]float64
	Count  float64
}

const (
	// One sample counts for at most this ratio, since some are of the wrong vessel.
	cappedRatio = 6
	// Honest sites show about this ratio: less than 1, since errors that all share cancel.
	honestRatio = 0.7
	// A site is inflated once it is plainly above this ratio, and trusted again below it. An exact filter reads 1.
	suspectRatio = 1.15
)

// limitFor returns the ratio above which so many independent samples show that a site is overconfident.
func limitFor(independent float64) float64 {
	const sigmas = 3
	return suspectRatio + sigmas/math.Sqrt(independent)
}

// inflate pools the disagreement that the site's offsets leave, and sets its inflation.
func (e *examination) inflate(keep, independent float64) {
	next := &e.next
	next.Spread.scale(keep)
	registration := Correction{Offsets: next.Offsets, Unknown: next.Unknown, Mast: next.Mast, Mixture: next.Mixture, Own: next.Own, Carried: next.Carried}
	for k := range e.samples {
		s := &e.samples[k]
		point, cov, scale := s.point, s.cov, e.Scene.Sources[s.source].Scale
		shift, _ := registration.Apply(&point, &cov, scale)
		joining, _ := registration.Doubted(&point, shift, scale)
		cov.AddPosition(joining)
		d := point.From(&s.point, scale)
		d = d.Plus(1, s.offset)
		// What the correction adds is not the site's own claim, so it is not multiplied.
		cov.AddScaled(-1, &s.cov)
		cov.AddScaled(1, &s.reference.cov)
		next.Spread.add(&d, &s.cov, &cov)
	}

	// The more wrong a site is, the less one factor describes it, so the further it is set back.
	const distrust = 1.25
	limit := limitFor(independent)
	if e.site.Inflation > 0 || e.site.Restless { // so it needs no margin for chance
		limit = suspectRatio
	}
	next.Inflation, next.Floor = 0, [2]float64{}
	if next.Spread.ratio(0) > limit {
		next.Inflation = portable.Exp(distrust * next.Spread.logInflationFor(honestRatio))
		e.setFloor()
	}
}

// hold keeps the variance that a plainly overconfident site really has on its middle track. Once the site is mended that is about
// what it claims, so the floor costs little while it fades.
func (e *examination) hold() {
	const plainlyFrom, mostM2 = 4, 30 * 30
	if e.next.Inflation < plainlyFrom || e.next.Spread.ratio(0) <= 1 || !e.next.isSuspect() {
		return
	}
	claims := make([]float64, len(e.samples))
	for k := range e.samples {
		claims[k] = math.Sqrt(max(0, e.samples[k].cov.PositionDet()))
	}
	slices.Sort(claims)
	factor := min(e.next.Inflation, portable.Exp(e.next.Spread.logInflationFor(1)))
	e.next.HeldM2 = max(e.next.HeldM2, min(mostM2, factor*claims[len(claims)/2]))
}

// release lets the held floor fade for a second. It halves in a little over two minutes.
func (r *Record) release() {
	const kept, leastM2 = 0.995, 1
	if r.HeldM2 *= kept; r.HeldM2 < leastM2 {
		r.HeldM2 = 0
	}
}

// setFloor keeps an overconfident site from claiming more than the check that caught it. A loop of
// relays is far more wrong about some vessels than about others, which no one factor covers.
func (e *examination) setFloor() {
	const fullAt, margin = 4, 3
	for part, block := range parts {
		variances := make([]float64, len(e.samples))
		for k := range e.samples {
			p := block(&e.samples[k].reference.cov)
			variances[k] = (p.EE + p.NN) / 2
		}
		slices.Sort(variances)
		e.next.Floor[part] = float64(margin * min(1, (e.next.Inflation-1)/fullAt) * variances[len(variances)/2])
	}
}

var parts = [...]func(*gaussian.Matrix) gaussian.Plane{(*gaussian.Matrix).Position, (*gaussian.Matrix).Speed}

// level is the share of its stated position variance that a site really shows, as far as that is known.
func (r *Site) level() float64 {
	const enough, least, inflatedLevel = 30, 0.3, 0.5
	switch {
	case r.Slips:
		return inflatedLevel
	case r.Evidence < enough:
		return 1
	case r.Inflation > 0 && r.Unproven:
		// It is one word against another, so each is held against what the other claims, and both are inflated.
		return 1 / r.Inflation
	case r.Inflation > 0:
		// It is set back far more than its usual track needs. Taken at that word, it would excuse any neighbour.
		return inflatedLevel
	}
	return max(least, min(1, r.Spread.Ratios[0][0]/r.Spread.Count))
}

func (s *spread) scale(k float64) {
	s.Count = float64(k * s.Count)
	for part := range s.Ratios {
		for rung := range ladder {
			s.Ratios[part][rung] = float64(k * s.Ratios[part][rung])
		}
	}
}

func (s *spread) add(d *gaussian.Vector, claimed, others *gaussian.Matrix) {
	s.Count++
	offsets := [...]struct{ x, y float64 }{{d.E, d.N}, {d.U, d.V}}
	for part, block := range parts {
		own, rest := block(claimed), block(others)
		for rung, k := range ladder {
			precision := rest.Plus(k, own).Inverse()
			seen := own.Quadratic(precision.Times(offsets[part].x, offsets[part].y))
			s.Ratios[part][rung] += min(seen/precision.TraceWith(own), cappedRatio)
		}
	}
}

// ratio is the worse of position's and speed's. Speeds are allowed more, since on a weaving vessel the
// trackers of the reference all lag together.
func (s *spread) ratio(rung int) float64 {
	const speedAllowance = 1.5
	return max(s.Ratios[0][rung], s.Ratios[1][rung]/speedAllowance) / s.Count
}

// logInflationFor returns the logarithm of the inflation that brings the ratio down to a target,
// which it is above without any.
func (s *spread) logInflationFor(target float64) float64 {
	for rung := 1; rung < len(ladder); rung++ {
		if above, below := s.ratio(rung-1), s.ratio(rung); below <= target {
			share := portable.Log(above/target) / portable.Log(above/max(below, 1e-9))
			return portable.Log(ladder[rung-1]) + float64(share*portable.Log(ladder[rung]/ladder[rung-1]))
		}
	}
	return portable.Log(ladder[len(ladder)-1])
}
