package audit

import (
	"cmp"
	"math"
	"slices"

	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/portable"
)

// ladder is the inflations that are tried. Each is judged on the uncorrected reports, so the verdict
// does not depend on the inflation in force, and a site that recovers is trusted again.
var ladder = [...]float64{1, 1.5, 2.5, 5, 12, 40, 150, 1e3, 1e4, 1e6}

// spread holds, for position and for speed and for each inflation k, the two sides of Helmert's
// equation for a variance component: Σ u'(kP)u against Σ tr(S⁻¹kP), with S = kP + C and u = S⁻¹d.
// Their ratio is 1 if kP is the site's true covariance. Unlike a plain χ², it looks only in the
// directions and at the vessels where the reference C is sharp enough to tell.
type spread [2][len(ladder)]struct{ Seen, Expected float64 }

const (
	// One sample counts for at most this ratio, since some are of the wrong vessel.
	cappedRatio = 6
	// Honest sites show about this ratio: less than 1, since errors that all share cancel.
	honestRatio = 0.7
	// A site is inflated above the first ratio, and trusted again below the second.
	suspectRatio, trustedRatio = 1.15, 0.95
	// Where radars quarrel a little with a satellite fix, they are the likelier to be wrong, by this much.
	broadcastAllowance = 1.3
)

// inflate pools the disagreement that the site's offsets leave, and sets its inflation.
func (e *examination) inflate(keep, independent float64) {
	next := &e.next
	for part := range next.Spread {
		for rung := range ladder {
			sums := &next.Spread[part][rung]
			sums.Seen, sums.Expected = float64(keep*sums.Seen), float64(keep*sums.Expected)
		}
	}
	e.weighBoldClaims()
	inLoop := e.relatesTo(func(r *Record) bool { return r.Inflation > 0 && r.Bold })
	registration := Correction{Offsets: next.Offsets, Unknown: next.Unknown, Mast: next.Mast}
	for k := range e.samples {
		s := &e.samples[k]
		point, cov, scale := s.point, s.cov, e.Scene.Sources[s.source].Scale
		registration.Apply(&point, &cov, scale)
		d := point.From(&s.point, scale)
		d = d.Plus(1, s.offset)
		// What the correction adds is not the site's own claim, so it is not multiplied.
		cov.AddScaled(-1, &s.cov)
		cov.AddScaled(1, &s.reference.cov)
		if !inLoop && e.restsOnBroadcast(s) {
			cov.Scale(broadcastAllowance)
		}
		next.Spread.add(&d, &s.cov, &cov, s.weight)
	}

	const sigmas, usualRange = 3, 0.3
	limit := max(1, min(suspectRatio, e.typicalRatio()+usualRange)) + sigmas/math.Sqrt(independent)
	if e.site.Inflation > 0 {
		limit = trustedRatio
	} else if e.relatesTo(func(r *Record) bool { return r.Inflation > 0 }) {
		limit = suspectRatio // it takes less evidence, once a related feed has been found overconfident
	}
	next.Inflation = 0
	if next.Spread.ratio(0) > limit {
		// The more wrong a site is, the less one factor describes it, so the further it is set back.
		const distrust = 1.25
		next.Inflation = portable.Exp(distrust * next.Spread.logInflationFor(honestRatio))
	}
	next.Inflation = max(next.Inflation, 2*e.boast())
	next.Floor = [2]float64{}
	if next.Inflation > 0 {
		e.setFloor()
	}
}

// restsOnBroadcast reports whether a sample seems to be a vessel's own fix, heard or passed on.
func (e *examination) restsOnBroadcast(s *sample) bool {
	own := &e.Scene.Sources[s.source]
	return own.Broadcast || own.MMSI != 0 && !e.next.Bold && s.cov.PositionDet() < s.reference.cov.PositionDet()
}

// typicalRatio is the middle site's. Where sites are timid on the whole, one that is not stands out sooner.
func (e *examination) typicalRatio() float64 {
	var levels []float64
	for place := range e.Sites {
		switch site := &e.Sites[place]; {
		case len(e.Scene.Sites[place].Sources) == 0:
		case site.corrects():
			levels = append(levels, 1)
		default:
			levels = append(levels, site.level())
		}
	}
	slices.Sort(levels)
	return levels[len(levels)/2]
}

// relatesTo reports whether the site, or one with a related feed, has a record of some sort.
func (e *examination) relatesTo(matches func(*Record) bool) bool {
	for place := range e.Sites {
		if e.Scene.Likeness.Relate(e.place, int32(place)) && matches(&e.Sites[place].Record) {
			return true
		}
	}
	return false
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
func (r *Record) level() float64 {
	const enough, least, inflatedLevel = 30, 0.3, 0.5
	switch {
	case r.Evidence < enough:
		return 1
	case r.Inflation > 0:
		// It is set back far more than its usual track needs. Taken at that word, it would excuse any neighbour.
		return inflatedLevel
	}
	return max(least, min(1, r.Spread[0][0].Seen/r.Spread[0][0].Expected))
}

func (s *spread) add(d *gaussian.Vector, claimed, others *gaussian.Matrix, weight float64) {
	offsets := [...]struct{ x, y float64 }{{d.E, d.N}, {d.U, d.V}}
	for part, block := range parts {
		own, rest := block(claimed), block(others)
		for rung, k := range ladder {
			precision := rest.Plus(k, own).Inverse()
			seen := own.Quadratic(precision.Times(offsets[part].x, offsets[part].y))
			s[part][rung].Seen += float64(weight * min(seen/precision.TraceWith(own), cappedRatio))
			s[part][rung].Expected += weight
		}
	}
}

// ratio is the worse of position's and speed's. Speeds are allowed more, since on a weaving vessel the
// trackers of the reference all lag together.
func (s *spread) ratio(rung int) float64 {
	const speedAllowance = 1.5
	return max(s[0][rung].Seen/s[0][rung].Expected, s[1][rung].Seen/s[1][rung].Expected/speedAllowance)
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

// followClaims moves the sharpest claim that is believed towards what the site, or failing that its
// kind, usually claims. An error of a metre or two is beneath what any reference can see, so a claim
// that stands alone is not believed in full; and since the limit comes down slowly, nor is a sudden one.
func (e *examination) followClaims() {
	const allowance, fall, rise, smoothing = 0.5, 1.05, 1.25, 0.2
	// A vessel close to a vague sensor is seen far better than the others, so the limit stays modest.
	const leastM2, mostForKindM2, mostM2 = 0.25, 7, 16
	if e.next.Inflation > 0 {
		return
	}
	sharpest := math.Inf(1)
	for k := range e.samples {
		sharpest = min(sharpest, math.Sqrt(max(0, e.samples[k].cov.PositionDet())))
	}
	usual := cmp.Or(e.site.UsualM2, sharpest)
	e.next.UsualM2 = usual + float64(smoothing*(min(sharpest, 2*usual)-usual))

	kind := []float64{e.next.UsualM2}
	for place := range e.Sites {
		if other := &e.Sites[place]; place != int(e.place) && other.Kind == e.site.Kind && other.UsualM2 > 0 {
			kind = append(kind, other.UsualM2)
		}
	}
	slices.Sort(kind)
	target := max(min(allowance*e.next.UsualM2, mostM2), min(allowance*kind[len(kind)/2], mostForKindM2), leastM2)
	e.next.SharpestM2 = max(e.site.SharpestM2/fall, min(target, e.site.SharpestM2*rise))
}
