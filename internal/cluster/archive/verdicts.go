package archive

import (
	"slices"

	"coastpic/api"
)

// verdictRuns is a record's verdicts as they wait for the writer. Nearly every record has only one kind.
type verdictRuns []verdictRun

type verdictRun struct {
	verdict api.Verdict
	reports int
}

func runsOf(verdicts []api.Verdict) (runs verdictRuns) {
	for _, verdict := range verdicts {
		if len(runs) == 0 || runs[len(runs)-1].verdict != verdict {
			runs = append(runs, verdictRun{verdict: verdict})
		}
		runs[len(runs)-1].reports++
	}
	return runs
}

func (runs verdictRuns) list() (verdicts []api.Verdict) {
	for _, run := range runs {
		verdicts = slices.Grow(verdicts, run.reports)
		for range run.reports {
			verdicts = append(verdicts, run.verdict)
		}
	}
	return verdicts
}

func (runs verdictRuns) allAccepted() bool {
	return len(runs) == 0 || len(runs) == 1 && runs[0].verdict == api.Accepted
}
