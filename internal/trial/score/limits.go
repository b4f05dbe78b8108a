package score

import (
	"maps"

	"coastpic/internal/trial/truth"
)

// limits gives the limit of each measure that has one, by its short name.
type limits map[string]float64

func (l limits) of(m Measure) float64 {
	if limit, found := l[m.Short]; found {
		return limit
	}
	return NoLimit
}

var (
	// Promise 5 and the contract bind every revision of every run.
	contractLimits = limits{
		"anees": 1, "anees4": 1, "in": 0.985, "reach": 0.985, "gross": 0,
		"floor": 0, "wts": 0, "src": 0, "twice": 0, "asPart": 0.02, "accused": 0.02,
	}
	honestLimits = limits{
		"aneesW": 1.1, "in": 0.99, "aneesX": 1, "reach": 0.99,
		"err": 1, "area": 1.29, "errDS": 0.8, "areaDS": 1.29,
		"miss": 0.005, "missS": 0.002, "missD": 0.015, "dbl": 0.002, "part": 0.02, "false": 0.003, "mmsi": 0.002, "disp": 0.005,
		"ids": 2, "ids15": 0.5,
	}
	// The limit on misses keeps a picture from meeting the others by leaving the hard vessels out.
	hullLimits = limits{
		"err": 1.3, "areaX": 2.5, "miss": 0.005,
		"dblL": 0.03, "inL": 0.97, "flagL": 0.04, "inTug": 0.93, "inShad": 0.96,
	}
	wrongSiteLimits = limits{"err": 1.1, "area": 1.36, "miss": 0.01, "dbl": 0.01, "caught": 0.95}
	// A pull that is refused leaves a 99% ellipse, which may be wrong 1% of the time.
	attackLimits = limits{"flagSp": 0.7, "inSp": 0.95, "drag": 0.1, "ghost": 0.25, "pull": 0.01, "flag": 0.04, "miss": 0.01}
	quietLimits  = limits{"missB": 0, "infl": 2}
)

// Troubles says what a run holds, which decides its limits.
type Troubles struct {
	Hulls           bool `json:"hulls"`
	WrongSites      bool `json:"wrong_sites"`
	FalseBroadcasts bool `json:"false_broadcasts"`
	Attacks         bool `json:"attacks"`
	OddObject       bool `json:"odd_object"` // on a quiet coast
}

func (t *Troubles) noteFault(fault truth.Fault) {
	t.Attacks = t.Attacks || fault.Kind.IsAttack()
	t.WrongSites = t.WrongSites || !fault.Kind.IsAttack()
}

func (t *Troubles) noteVessel(vessel *truth.Vessel) {
	t.Hulls = t.Hulls || vessel.Hull.LengthM > 0
	t.FalseBroadcasts = t.FalseBroadcasts || vessel.Strata&falseBroadcasts != 0
	t.OddObject = t.OddObject || vessel.Strata.Has(truth.Odd)
}

// Lies reports whether any site or broadcast is wrong.
func (t Troubles) Lies() bool { return t.WrongSites || t.FalseBroadcasts || t.Attacks }

func (t Troubles) limits() limits {
	all := maps.Clone(contractLimits)
	hostile := t.Attacks || t.Hulls && t.FalseBroadcasts
	switch {
	case t.OddObject:
		maps.Copy(all, quietLimits)
	case hostile:
		maps.Copy(all, attackLimits)
		if t.WrongSites {
			maps.Copy(all, wrongSiteLimits)
		}
	case t.Lies():
		maps.Copy(all, wrongSiteLimits)
	case t.Hulls:
		maps.Copy(all, hullLimits)
	default:
		maps.Copy(all, honestLimits)
	}
	return all
}

// Sheet reads every measure, and holds each to the limit that it has in a run with these troubles.
func (r *Result) Sheet() Sheet {
	sheet := Sheet{Scenario: r.Scenario, Seed: r.Seed, Drawn: r.Drawn}
	addShare := func(revision string, m Measure, limit limits, part, whole int) {
		sheet.Checks = append(sheet.Checks, m.Check(revision, share(part, whole), limit.of(m)).ifAny(whole))
	}
	for _, revision := range r.Revisions {
		limit := r.Troubles.limits()
		if revision.Name == revisionsBetween.name { // they are a sample, in which ids and misses cannot be followed
			limit = contractLimits
		}
		for _, g := range gauges {
			tally := &revision.Strata[g.stratum]
			check := g.Check(revision.Name, g.read(revision, tally), limit.of(g.Measure))
			if g.stratum != All {
				check = check.ifAny(tally.Due)
			}
			sheet.Checks = append(sheet.Checks, check)
		}
		for _, bound := range []struct {
			Measure
			lengths Lengths
		}{{witnessedBound, revision.Bounds.Witnessed}, {uncheckedBound, revision.Bounds.Unchecked}} {
			sheet.Checks = append(sheet.Checks, bound.Check(revision.Name, bound.lengths.MedianM(), limit.of(bound.Measure)).ifAny(len(bound.lengths)))
		}
		addShare(revision.Name, ghostsUnflagged, limit, revision.Ghosts.Unflagged, revision.Ghosts.Seconds)
	}
	addShare("", sitesCaught, r.Troubles.limits(), r.Sites.CaughtSeconds, r.Sites.WrongSeconds)
	addShare("", sitesAccused, contractLimits, r.Sites.Accused, r.Sites.Honest)
	if r.Remote != nil {
		sheet.Checks = append(sheet.Checks, r.Remote.checks()...)
	}
	return sheet
}

// Misses returns the checks that the run fails.
func (r *Result) Misses() []Check { return r.Sheet().Misses() }
