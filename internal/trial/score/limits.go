package score

import "math"

// Check is one limit, and what a run measured against it.
type Check struct {
	Revision string `json:"revision"` // empty for the audit of sites
	Measure  string `json:"measure"`
	Unit     Unit   `json:"unit"`
	Value    Figure `json:"value"` // NaN where the run has no such stratum
	Limit    Figure `json:"limit"`
	AtLeast  bool   `json:"at_least"`
	Where    string `json:"where,omitempty"` // the stratum or reference that gave the value
	Met      bool   `json:"met"`
}

// Unit says how a value is written.
type Unit string

// The units.
const (
	Ratio Unit = "ratio"
	Share Unit = "share"
	Count Unit = "count"
)

func atMost(measure string, unit Unit, value, limit float64) Check {
	return Check{Measure: measure, Unit: unit, Value: Figure(value), Limit: Figure(limit), Met: value <= limit}
}

func atLeast(measure string, value, limit float64) Check {
	return Check{Measure: measure, Unit: Share, Value: Figure(value), Limit: Figure(limit), AtLeast: true, Met: value >= limit}
}

func (c Check) in(where string) Check {
	c.Where = where
	return c
}

// ifAny excuses a check that had nothing to measure. Any other check fails on NaN, so that an empty run cannot pass.
func (c Check) ifAny(count int) Check {
	c.Met = c.Met || count == 0
	return c
}

// Checks holds the run to the project's limits: those for wrong sites if it has any, or else the stricter ones.
func (r *Result) Checks() []Check {
	var all []Check
	for _, revision := range r.Revisions {
		checks := revision.honestChecks()
		if r.Faulty {
			checks = revision.faultyChecks()
		}
		for _, check := range append(checks, revision.contractChecks()...) {
			check.Revision = revision.Name
			all = append(all, check)
		}
	}
	if sites := &r.Sites; sites.Audited {
		all = append(all,
			atLeast("wrong sites suspect", share(sites.CaughtSeconds, sites.WrongSeconds), 0.95).ifAny(sites.WrongSeconds),
			atMost("honest sites ever suspect", Share, share(sites.Accused, sites.Honest), 0.02).ifAny(sites.Honest))
	}
	return all
}

// Misses returns the checks that the run fails.
func (r *Result) Misses() (misses []Check) {
	for _, check := range r.Checks() {
		if !check.Met {
			misses = append(misses, check)
		}
	}
	return misses
}

func (r *Revision) honestChecks() []Check {
	all, hardest := &r.Strata[All], &r.Strata[DarkInStrait]
	worstANEES, worstStratum := r.worstStratum()
	return []Check{
		atMost("ANEES, position", Ratio, all.Tracks.PositionANEES(), 1),
		atMost("ANEES, 4-D", Ratio, all.Tracks.StateANEES(), 1),
		atMost("ANEES, worst stratum", Ratio, worstANEES, 1.1).in(worstStratum),
		atLeast("inside the 99% ellipse", all.Tracks.Coverage(), 0.985),
		atMost("median area / oracle's", Ratio, all.Against[Oracle].AreaRatio(), 1.2),
		atMost("RMSE / oracle's", Ratio, all.Against[Oracle].RMSERatio(), 1),
		atMost("the same, dark in the strait", Ratio, hardest.Against[Oracle].RMSERatio(), 0.92).ifAny(hardest.Due),
		atMost("missed", Share, all.Share(all.Missed), 0.005),
		atMost("doubled", Share, all.Share(all.Doubled), 0.002),
		atMost("false", Share, all.FalseShare(), 0.01),
		atMost("id changes per vessel-hour", Ratio, all.RenamesPerHour(), 1),
	}
}

func (r *Revision) faultyChecks() []Check {
	all := &r.Strata[All]
	informed := all.InformedOracle()
	return []Check{
		atMost("ANEES, position", Ratio, all.Tracks.PositionANEES(), 1.1),
		atMost("ANEES, 4-D", Ratio, all.Tracks.StateANEES(), 1.1),
		atLeast("inside the 99% ellipse", all.Tracks.Coverage(), 0.98),
		atMost("median area / informed oracle's", Ratio, informed.AreaRatio(), 1.3).in(informed.Name),
		atMost("RMSE / informed oracle's", Ratio, informed.RMSERatio(), 1.1).in(informed.Name),
		atMost("missed", Share, all.Share(all.Missed), 0.01),
		atMost("doubled", Share, all.Share(all.Doubled), 0.01),
	}
}

func (r *Revision) contractChecks() []Check {
	b := r.Breaches
	return []Check{
		atMost("tracks below the floor", Count, float64(b[BelowFloor]), 0),
		atMost("bad weights", Count, float64(b[BadWeights]), 0),
		atMost("unknown or stale sources", Count, float64(b[UnknownSource]+b[StaleSource]), 0),
		atMost("ids twice in one second", Count, float64(b[RepeatedID]), 0),
	}
}

// InformedOracle returns the comparison with whichever informed oracle is the harder to match in RMSE.
func (t *Tally) InformedOracle() *Comparison {
	dropping, correcting := &t.Against[DroppingOracle], &t.Against[CorrectingOracle]
	if dropping.RMSERatio() > correcting.RMSERatio() {
		return dropping
	}
	return correcting
}

func (r *Revision) worstStratum() (anees float64, name string) {
	anees = math.NaN()
	for s := range r.Strata {
		tracks := &r.Strata[s].Tracks
		if worse := max(tracks.PositionANEES(), tracks.StateANEES()); tracks.Count > 0 && (name == "" || worse > anees) {
			anees, name = worse, r.Strata[s].Stratum
		}
	}
	return anees, name
}
