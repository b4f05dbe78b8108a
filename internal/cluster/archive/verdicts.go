package archive

import (
	"slices"

	"coastpic/api"
)

// verdictRuns is a record's verdicts as they wait for the writer. Nearly every record has only one kind.
type verdictRuns []verdictRun

type verdictRun struct {
	Verdict api.Verdict `json:"verdict"`
	Reports int         `json:"reports"`
}

func runsOf(verdicts []api.Verdict) (runs verdictRuns) {
	for _, verdict := range verdicts {
		if len(runs) == 0 || runs[len(runs)-1].Verdict != verdict {
			runs = append(runs, verdictRun{Verdict: verdict})
		}
		runs[len(runs)-1].Reports++
	}
	return runs
}

func (runs verdictRuns) list() (verdicts []api.Verdict) {
	for _, run := range runs {
		verdicts = slices.Grow(verdicts, run.Reports)
		for range run.Reports {
			verdicts = append(verdicts, run.Verdict)
		}
	}
	return verdicts
}

func (runs verdictRuns) allAccepted() bool {
	return len(runs) == 0 || len(runs) == 1 && runs[0].Verdict == api.Accepted
}
