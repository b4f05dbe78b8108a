package sweep

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"coastpic/internal/trial/score"
	"coastpic/internal/trial/score/report"
)

// tables has every measure that a sweep limits.
var tables = []struct{ title, shorts string }{
	{"Consistency", "coasts alone oracle gross/M anees anees4 in inC aneesX inX reach floor wts src twice"},
	{"Width and completeness", "aneesLo err area areaX errDS miss crossed dbl wrongD part asPart mixed false"},
	{"Bounds and sites", "unbound out unch bound2 boundU accused caught"},
}

// Text shows each kind's worst revision.
func Text(sheets []score.Sheet) string {
	parts := make([]string, len(tables))
	for i, t := range tables {
		parts[i] = report.Rows(t.title, sheets, strings.Fields(t.shorts))
	}
	return strings.Join(parts, "\n")
}

// Cases lists each run that misses by itself or has a gross error, with the flags that make `coastpic score` repeat it.
func Cases(runs []*Run) string {
	var out strings.Builder
	for _, run := range runs {
		// A build that states no bounds would have every run listed.
		isUnbound := run.missesBound() && run.inAnyRevision(score.Unexcused, func(t *score.Tally) bool { return t.OutOfBound < t.Tracks.Count })
		isGross := run.inAnyRevision(score.Unexcused, func(t *score.Tally) bool { return t.Tracks.Gross > 0 })
		if !run.misses() && !isUnbound && !isGross {
			continue
		}
		fmt.Fprintf(&out, "--scenario %s --seeds %d  %s\n ", run.Scenario, run.seed, run.Drawn)
		for _, short := range []string{"anees", "anees4", "in", "reach", "out"} {
			fmt.Fprintf(&out, " %s %s", short, report.WorstOf(sheetOf(*run.Result), short))
		}
		fmt.Fprintln(&out, either(run.oracleMisses(), "; the oracle misses too", ""))
		writeGrossCases(&out, run)
	}
	return out.String()
}

// writeGrossCases lists the longest of the revision that has most. One wrong site can displace hundreds of vessels.
func writeGrossCases(out *strings.Builder, run *Run) {
	const most = 3
	revision := slices.MaxFunc(run.Revisions, func(a, b *score.Revision) int { return cmp.Compare(len(a.GrossCases), len(b.GrossCases)) })
	cases := slices.SortedStableFunc(slices.Values(revision.GrossCases), func(a, b score.GrossCase) int { return cmp.Compare(b.Count, a.Count) })
	for _, c := range cases[:min(most, len(cases))] {
		fmt.Fprintf(out, "  --follow %d  gross errors in %s: %s\n", c.Vessel, revision.Name, c)
	}
	if len(cases) > most {
		fmt.Fprintf(out, "  and %d more vessels, which score --json lists\n", len(cases)-most)
	}
}
