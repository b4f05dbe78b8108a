package score

import (
	"math"
	"slices"

	"coastpic/internal/trial/score/reference"
	"coastpic/internal/trial/truth"
)

// Reference is an estimator that the service is compared with. Each is told the true association and which
// point of a hull each report follows, and has the newest report of each label, of those that were available to the revision.
type Reference int

// The references.
const (
	Oracle           Reference = iota // the intersection of least position area
	Naive                             // the product, as if the sites were independent
	BestSite                          // the one report of least position area
	DroppingOracle                    // the oracle without the reports of wrong sites, or spoofed or hostile ones
	CorrectingOracle                  // the oracle told each fault's size too: it drops only what it cannot undo
	ReferenceCount
)

var referenceNames = [ReferenceCount]string{"oracle", "naive product", "best single site", "dropping oracle", "correcting oracle"}

// workspace is one worker's memory for estimating vessels.
type workspace struct {
	estimates []reference.Information
	weights   []float64
}

// leastArea returns the oracle's fusion of the workspace's estimates, and leaves its weights there.
func (w *workspace) leastArea() reference.Gaussian {
	w.weights = slices.Grow(w.weights[:0], len(w.estimates))[:len(w.estimates)]
	reference.LeastAreaWeights(w.estimates, w.weights)
	return reference.Intersect(w.estimates, w.weights)
}

// treatment may change a report that has been placed in its vessel's plane. It returns the time
// that the report is taken to be of, and whether to use it.
type treatment func(r *report, plane *reference.Plane, estimate *reference.Gaussian) (timeMs int64, use bool)

// predict fills the workspace with a vessel's reports, as of the second in hand, and reports whether there are any.
func (g *grader) predict(v *vessel, treat treatment, w *workspace) bool {
	w.estimates = w.estimates[:0]
	for _, r := range v.reports {
		estimate := v.plane.Place(&r.State)
		if timeMs, use := treat(r, &v.plane, &estimate); use {
			estimate.Mean[0] -= r.offsetM[0]
			estimate.Mean[1] -= r.offsetM[1]
			estimate.Predict(float64(g.timeMs-timeMs)/1000, g.scorer.options.OracleNoise)
			w.estimates = append(w.estimates, estimate.Information())
		}
	}
	return len(w.estimates) > 0
}

// estimate makes each reference's estimate of a vessel.
func (g *grader) estimate(v *vessel, w *workspace) {
	if !g.predict(v, believe, w) {
		return
	}
	note := func(k Reference, estimate reference.Gaussian) { v.references[k] = sampleOf(v.plane.Error(estimate)) }
	note(Oracle, w.leastArea())
	note(Naive, reference.Product(w.estimates))
	note(BestSite, w.estimates[reference.Sharpest(w.estimates)].Gaussian())
	if !slices.ContainsFunc(v.reports, (*report).isWrong) {
		v.references[DroppingOracle], v.references[CorrectingOracle] = v.references[Oracle], v.references[Oracle]
		return
	}
	if g.predict(v, drop, w) {
		note(DroppingOracle, w.leastArea())
	}
	if g.predict(v, correct, w) {
		note(CorrectingOracle, w.leastArea())
	}
}

func (r *report) isForged() bool { return r.spoofed || r.attack != "" }

func (r *report) isWrong() bool {
	return r.isForged() || slices.ContainsFunc(r.label.site.truth.Faults, func(f truth.Fault) bool {
		return f.ActiveAt(r.madeMs) && !f.Kind.IsAttack()
	})
}

func believe(r *report, _ *reference.Plane, _ *reference.Gaussian) (timeMs int64, use bool) {
	return r.timeMs, true
}

func drop(r *report, _ *reference.Plane, _ *reference.Gaussian) (timeMs int64, use bool) {
	return r.timeMs, !r.isWrong()
}

func correct(r *report, plane *reference.Plane, estimate *reference.Gaussian) (timeMs int64, use bool) {
	from := r.label.site
	siteEastM, siteNorthM := plane.OffsetM(from.Lat, from.Lon)
	timeMs, use = r.timeMs, !r.isForged()
	for _, fault := range from.truth.Faults {
		if !fault.ActiveAt(r.madeMs) {
			continue
		}
		switch fault.Kind {
		case truth.ClockOffset:
			timeMs -= int64(fault.Size)
		case truth.Understated:
			estimate.Cov = estimate.Cov.Scaled(fault.Size)
		case truth.BearingOffset:
			use = use && !r.relayed // what it passes on was not measured from here
			estimate.Turn(-fault.Size*reference.Degree, siteEastM, siteNorthM)
		case truth.RangeOffset:
			use = use && !r.relayed
			east, north := estimate.Mean[0]-siteEastM, estimate.Mean[1]-siteNorthM
			excess := fault.Size / max(math.Hypot(east, north), 1)
			estimate.Mean[0] -= excess * east
			estimate.Mean[1] -= excess * north
		case truth.PositionOffset:
			use = use && !r.relayed
			east, north := math.Sincos(fault.TowardsDeg * reference.Degree)
			estimate.Mean[0] -= fault.Size * east
			estimate.Mean[1] -= fault.Size * north
		case truth.MultiplyingRelay:
			use = use && !r.relayed
		case truth.Frozen:
			use = false
		}
	}
	return timeMs, use
}
