package score

import (
	"cmp"
	"math"
	"slices"

	"coastpic/api"
	"coastpic/internal/trial/score/reference"
	"coastpic/internal/trial/truth"
)

// rounding is the relative error that the checks of weights and of the floor forgive.
const rounding = 1e-6

// Warnings are the flags that tell an operator not to believe a track.
const Warnings = api.Disputed | api.MMSIConflict

// track is one track of the second in hand.
type track struct {
	*api.Track
	region   string
	reports  []*report // by source; nil for one that was never saved
	vessel   *vessel   // nil for a false track
	support  int       // how many of its sources that vessel fed
	mixed    bool      // no one vessel fed half of its weight
	sample   sample
	bare     sample // the same without its extent
	reaches  bool   // the 99% ellipse without its extent holds some part of the hull
	bornMs   int64  // when its id was first shown
	breaches []Defect
}

// examine checks a track against the contract, and matches it to its vessel.
func (g *grader) examine(t *track) {
	t.reports = make([]*report, len(t.Sources))
	for i := range t.Sources {
		if one := g.scorer.sitesByID[t.Sources[i].Site]; one != nil && t.Sources[i].TimeMs <= g.timeMs {
			t.reports[i] = one.find(&t.Sources[i])
		}
	}
	if !t.hasProperWeights() {
		t.breaches = append(t.breaches, BadWeights)
	}
	bare := t.WithoutExtent()
	cov := reference.FromTriangle(&bare.Cov)
	_, determinant := cov.Inverse()
	if slices.Contains(t.reports, nil) {
		t.breaches = append(t.breaches, UnknownSource)
	} else if determinant == 0 || !t.hasProperExtent() || !t.clearsFloor(cov, g.timeMs) {
		t.breaches = append(t.breaches, BelowFloor)
	}
	if t.Flags&api.Coasting == 0 && slices.ContainsFunc(t.reports, g.isStale) {
		t.breaches = append(t.breaches, StaleSource)
	}
	id, support := g.match(t)
	if v := g.vessel(id); v != nil && determinant > 0 {
		t.vessel, t.support, t.sample = v, support, sampleOf(v.plane.Error(v.plane.Place(&t.State)))
		offset, hull := v.plane.Error(v.plane.Place(&bare)), v.truth.Hull
		t.bare, t.reaches = sampleOf(offset), offset.NEESToHull(hull.LengthM, hull.BeamM, hull.HeadingDeg) <= reference.ChiSquare99
	}
}

func (t *track) isPart() bool    { return t.PartOf != "" }
func (t *track) isFlagged() bool { return t.Flags&Warnings != 0 }
func (t *track) misleads() bool  { return !t.isFlagged() && !t.sample.isInside() }

// inflation is the greatest of any source that has weight.
func (t *track) inflation() float64 {
	most := 1.0
	for i := range t.Sources {
		if source := &t.Sources[i]; source.Weight > 0 {
			most = max(most, source.Inflation)
		}
	}
	return most
}

func (t *track) hasProperWeights() bool {
	total := 0.0
	for _, source := range t.Sources {
		if source.Weight < 0 || source.Inflation != 0 && source.Inflation < 1 {
			return false
		}
		total += source.Weight
	}
	return math.Abs(total-1) <= rounding
}

// hasProperExtent reports whether the extent takes nothing from the covariance in any direction, so that the whole keeps any floor that the rest does.
func (t *track) hasProperExtent() bool {
	e := t.Extent
	return e[0]+e[2]-math.Hypot(e[0]-e[2], 2*e[1]) >= -rounding*(t.Cov[0]+t.Cov[4])
}

// clearsFloor reports whether a covariance is, in every direction of the four, at least the
// intersection of the sources. They are predicted without process noise: any would raise the floor.
func (t *track) clearsFloor(cov reference.Matrix, timeMs int64) bool {
	var total reference.Information
	for i, source := range t.Sources {
		if source.Weight > 0 {
			estimate := reference.Gaussian{Cov: reference.FromTriangle(&t.reports[i].Cov)}
			estimate.Predict(float64(timeMs-source.TimeMs)/1000, 0)
			information := estimate.Information()
			total.Add(source.Weight/cmp.Or(source.Inflation, 1), &information)
		}
	}
	floor, margin := total.Gaussian().Cov, cov
	margin.AddScaled(rounding-1, &floor)
	_, determinant := margin.Inverse()
	return determinant > 0
}

// isStale reports whether a source's label had a newer report that the picture was bound to use.
func (g *grader) isStale(r *report) bool {
	if r == nil {
		return false
	}
	return r.label.newest(g.timeMs, g.boundMs()).timeMs > r.timeMs
}

// match returns the track's vessel, and how many of the sources that vessel fed. A track that bears the MMSI of a broadcast that it
// rests on is the sender's, as an operator would take it: a tug's track may have most of its weight from the ship's echoes.
// If no vessel fed half the weight, the weights do not say whose it is, and it is the nearest's of those that fed any.
func (g *grader) match(t *track) (vessel int32, support int) {
	vessel, sent := t.vote(func(r *report) bool { return r != nil && r.mmsi == t.MMSI && r.isBroadcast() })
	if sent == 0 {
		vessel, _ = t.vote(func(r *report) bool { return r != nil })
		if t.mixed = g.vessel(vessel) != nil && t.isMixed(vessel); t.mixed {
			vessel = g.nearestFeeder(t)
		}
	}
	for _, r := range t.reports {
		support += oneIf(r != nil && r.vessel == vessel)
	}
	return vessel, support
}

// isMixed reports whether another vessel has weight, and the heaviest has under half.
func (t *track) isMixed(heaviest int32) bool {
	_, own := t.vote(func(r *report) bool { return r != nil && r.vessel == heaviest })
	_, rival := t.vote(func(r *report) bool { return r != nil && r.vessel != heaviest && r.vessel != truth.Clutter })
	return rival > 0 && own < 0.5-rounding
}

func (g *grader) nearestFeeder(t *track) (nearest int32) {
	leastM := math.Inf(1)
	for i, r := range t.reports {
		if r == nil || t.Sources[i].Weight == 0 || g.vessel(r.vessel) == nil {
			continue
		}
		if apartM := math.Hypot(g.vessel(r.vessel).plane.OffsetM(t.Lat, t.Lon)); apartM < leastM {
			nearest, leastM = r.vessel, apartM
		}
	}
	return nearest
}

// vote returns the vessel, or the clutter, that fed the greatest weight of some of the sources, and that weight. A tie goes to the one that fed more.
func (t *track) vote(counts func(*report) bool) (winner int32, weight float64) {
	type ballot struct {
		vessel  int32
		weight  float64
		sources int
	}
	ballots := append(make([]ballot, 0, 8), ballot{vessel: truth.Clutter})
	for i, r := range t.reports {
		if !counts(r) {
			continue
		}
		at := slices.IndexFunc(ballots, func(b ballot) bool { return b.vessel == r.vessel })
		if at < 0 {
			at, ballots = len(ballots), append(ballots, ballot{vessel: r.vessel})
		}
		ballots[at].weight += t.Sources[i].Weight
		ballots[at].sources++
	}
	best := slices.MaxFunc(ballots, func(a, b ballot) int {
		return cmp.Or(cmp.Compare(a.weight, b.weight), cmp.Compare(a.sources, b.sources))
	})
	return best.vessel, best.weight
}
