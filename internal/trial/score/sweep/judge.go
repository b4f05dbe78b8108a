package sweep

import (
	"fmt"
	"slices"

	"coastpic/internal/trial/scenario"
	"coastpic/internal/trial/score"
)

// mostOutside is the share of one coast's tracks that may be outside their ellipses, or their bounds.
const mostOutside = 0.015

// The measures that only a pool has.
var (
	coasts        = score.Measure{Name: "coasts", Short: "coasts", Unit: score.Count}
	alone         = score.Measure{Name: "coasts that miss by themselves", Short: "alone", Unit: score.Share}
	oracleAlone   = score.Measure{Name: "coasts on which the oracle misses", Short: "oracle", Unit: score.Share}
	unbound       = score.Measure{Name: "coasts with over 1.5% outside the bound", Short: "unbound", Unit: score.Share}
	tooWide       = score.Measure{Name: "without the extent: ANEES, from below", Short: "aneesLo", Unit: score.Ratio, AtLeast: true}
	checkedInside = score.Measure{Name: "tracks that are not unchecked: inside", Short: "inC", Unit: score.Share, AtLeast: true}
	unflagged     = score.Measure{Name: "missed, and outside the bound of every ambiguous track", Short: "missU", Unit: score.Share}
	ambiguous     = score.Measure{Name: "ambiguous", Short: "ambig", Unit: score.Share}
	overstated    = score.Measure{Name: "existence: most by which a band overstates", Short: "existOver", Unit: score.Share}
	grossRate     = score.Measure{Name: "nothing excused: gross errors in a million", Short: "gross/M", Unit: score.Ratio}
)

func isOverconfident(a *score.Accuracy) bool {
	return max(a.PositionANEES(), a.StateANEES()) > 1 || a.Coverage() < 1-mostOutside || a.Gross > 0
}

func (r *Run) inAnyRevision(stratum score.Stratum, holds func(*score.Tally) bool) bool {
	return slices.ContainsFunc(r.Revisions, func(revision *score.Revision) bool { return holds(&revision.Strata[stratum]) })
}

// misses reports whether the run breaks promise 5 by itself, for the centre or for the hull.
func (r *Run) misses() bool {
	return r.inAnyRevision(score.All, func(t *score.Tally) bool {
		return isOverconfident(&t.Tracks) || t.TrackShare(t.Reaching) < 1-mostOutside
	})
}

func (r *Run) oracleMisses() bool {
	return r.inAnyRevision(score.All, func(t *score.Tally) bool { return isOverconfident(&t.InformedOracle().Reference) })
}

func (r *Run) missesBound() bool {
	return r.inAnyRevision(score.Unexcused, func(t *score.Tally) bool { return t.TrackShare(t.OutOfBound) > mostOutside })
}

// sheetOf leaves out the revisions in between if none was cut, as when no report is late.
func sheetOf(result score.Result) score.Sheet {
	const between = 2
	if len(result.Revisions) > between && result.Revisions[between].Strata[score.All].Due == 0 {
		result.Revisions = result.Revisions[:between]
	}
	sheet := result.Sheet()
	for _, revision := range result.Revisions {
		all, unexcused := &revision.Strata[score.All], &revision.Strata[score.Unexcused]
		if checked := all.Tracks.Count - all.Unchecked; checked > 0 {
			sheet.Checks = append(sheet.Checks, checkedInside.Check(revision.Name, float64(all.CheckedInside)/float64(checked), score.NoLimit))
		}
		sheet.Checks = append(sheet.Checks,
			grossRate.Check(revision.Name, 1e6*unexcused.TrackShare(unexcused.Tracks.Gross), score.NoLimit),
			unflagged.Check(revision.Name, all.Share(all.MissedUnflagged), score.NoLimit),
			ambiguous.Check(revision.Name, all.Share(all.Ambiguous), score.NoLimit),
			overstated.Check(revision.Name, revision.Existence.WorstOverstatement(), score.NoLimit),
			tooWide.Check(revision.Name, all.Bare.PositionANEES(), score.NoLimit))
	}
	return sheet
}

// Sheets pools scored runs by kind, and holds each kind to its limits.
func Sheets(runs []*Run) (sheets []score.Sheet) {
	for _, k := range sortIntoKinds(runs) {
		sheets = append(sheets, k.sheet())
	}
	return sheets
}

// Pooled puts scored runs together, whatever their kinds.
func Pooled(runs []*Run) score.Sheet { return kind{limits: everyLimits, runs: runs}.sheet() }

func (k kind) share(holds func(*Run) bool) float64 {
	others := slices.DeleteFunc(slices.Clone(k.runs), holds)
	return float64(len(k.runs)-len(others)) / float64(len(k.runs))
}

func (k kind) sheet() score.Sheet {
	results := make([]*score.Result, len(k.runs))
	for i, run := range k.runs {
		results[i] = run.Result
	}
	pooled, first := score.Pool(results), k.runs[0]
	sheet := score.Sheet{Scenario: k.name, Seed: first.seed, Drawn: fmt.Sprintf("%d of seeds %d to %d", len(k.runs), first.seed, k.runs[len(k.runs)-1].seed)}
	add := func(m score.Measure, value float64) {
		sheet.Checks = append(sheet.Checks, m.Check("", value, score.NoLimit))
	}
	add(coasts, float64(len(k.runs)))
	add(alone, k.share((*Run).misses))
	add(oracleAlone, k.share((*Run).oracleMisses))
	add(unbound, k.share((*Run).missesBound))
	sheet.Checks = append(sheet.Checks, sheetOf(*pooled).Checks...)
	held := k.limits
	if first.drawn.Honest {
		most := k.share((*Run).oracleMisses)
		if own, has := held[alone.Short]; has {
			most = min(most, own)
		}
		held = held.with(limits{alone.Short: most})
	}
	for i, check := range sheet.Checks {
		limit, has := held[check.Short]
		if !has {
			limit = score.NoLimit
		}
		sheet.Checks[i] = check.HeldTo(limit)
	}
	return sheet
}

// HoldToBaseline adds the limits that another build's sweep of the same plan sets. The whole ellipse may be no wider, except where
// broadcasts state no size, and the dark vessels of the straits no further off. Nor may fewer misses be bought with many more false tracks.
func HoldToBaseline(sheets, baseline []score.Sheet) error {
	for _, sheet := range sheets {
		at := slices.IndexFunc(baseline, func(b score.Sheet) bool { return b.Scenario == sheet.Scenario && b.Drawn == sheet.Drawn })
		if at < 0 {
			return fmt.Errorf("the baseline lacks %q on %s: make it with the same flags", sheet.Scenario, sheet.Drawn)
		}
		factors := factorsOnBaseline(sheet.Scenario)
		for _, before := range baseline[at].Checks {
			i := slices.IndexFunc(sheet.Checks, func(c score.Check) bool { return c.Revision == before.Revision && c.Short == before.Short })
			if factor, held := factors[before.Short]; held && i >= 0 {
				sheet.Checks[i] = sheet.Checks[i].HeldTo(factor * float64(before.Value))
			}
		}
	}
	return nil
}

func factorsOnBaseline(kind string) limits {
	switch kind {
	case "honest: " + string(scenario.Sizeless), "faulty: " + string(scenario.Sizeless):
		return nil
	case "strait", "strait-relays":
		return limits{"area": 1, "errDS": 1}
	case "honest", "faulty":
		return limits{"area": 1, "false": 1.1}
	}
	return limits{"area": 1}
}
