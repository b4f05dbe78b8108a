package score

import (
	"math"
	"slices"
	"strings"
)

// The trial binds a limit in one of three ways. Any that is not listed here binds the mean of a scenario's seeds, since errors last
// for minutes and even the oracle misses on single runs (journal/scoreboard.md).
var (
	contractRules = strings.Fields("floor wts src twice")
	onEveryRun    = append(strings.Fields("anees anees4 gross asPart missB"), contractRules...)
	// These are set by an oracle that is told the answer, or ask for what no report shows. They stay as targets.
	onScoreboard = strings.Fields("err area areaX errDS areaDS dbl dblL flagL part false ids ids15 caught")
)

// IsContract reports whether the check counts tracks that break the contract.
func (c Check) IsContract() bool { return slices.Contains(contractRules, c.Short) }

// IsOfASample reports whether the check is of the revisions in between, of which one is scored for each second.
func (c Check) IsOfASample() bool { return c.Revision == revisionsBetween.name }

// Failure is a limit that fails the trial.
type Failure struct {
	Scenario string
	Seeds    []uint64 // one, or those whose mean it is
	Check
}

// Gate returns the limits that fail a trial of these runs.
func Gate(sheets []Sheet) (failures []Failure) {
	var sums []Failure
	for _, sheet := range sheets {
		for _, check := range sheet.Checks {
			isBlank := math.IsNaN(float64(check.Value)) // and then it is met only if there was nothing to measure
			switch {
			case isBlank || slices.Contains(onEveryRun, check.Short):
				if !check.Met {
					failures = append(failures, Failure{sheet.Scenario, []uint64{sheet.Seed}, check})
				}
			case !math.IsNaN(float64(check.Limit)) && !slices.Contains(onScoreboard, check.Short):
				sums = addToSum(sums, sheet, check)
			}
		}
	}
	for _, sum := range sums {
		sum.Check = sum.Measure.Check(sum.Revision, float64(sum.Value)/float64(len(sum.Seeds)), float64(sum.Limit))
		if !sum.Met {
			failures = append(failures, sum)
		}
	}
	return failures
}

func addToSum(sums []Failure, sheet Sheet, check Check) []Failure {
	at := slices.IndexFunc(sums, func(sum Failure) bool {
		return sum.Scenario == sheet.Scenario && sum.Revision == check.Revision && sum.Short == check.Short && sum.Limit == check.Limit
	})
	if at < 0 {
		return append(sums, Failure{sheet.Scenario, []uint64{sheet.Seed}, check})
	}
	sums[at].Seeds, sums[at].Value = append(sums[at].Seeds, sheet.Seed), sums[at].Value+check.Value
	return sums
}
