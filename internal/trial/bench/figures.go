package bench

import (
	"cmp"
	"fmt"
	"math"
	"slices"
)

// figure is one row of the table.
type figure struct {
	name     string
	decimals int
	limit    float64 // NaN if it has none
	atLeast  bool    // more is better
}

var (
	offlineSpeed    = figure{name: "offline: reports per core-second", limit: 300_000, atLeast: true}
	offlineMemory   = figure{name: "offline: peak memory, MiB", limit: math.NaN()}
	pictureDelay    = figure{name: "live: picture delay p99, ms", limit: 500}
	straitDelay     = figure{name: "live: the same, strait's consoles", limit: 500}
	worstPicture    = figure{name: "live: latest picture, ms", limit: 2000}
	worstFinal      = figure{name: "live: latest final, ms", limit: 12_000}
	acknowledgement = figure{name: "live: acknowledgement p99, ms", limit: 100}
	retried         = figure{name: "live: retry, %", decimals: 4, limit: 0.01}
	unanswered      = figure{name: "live: reports unanswered, %", decimals: 3, limit: 0.01}
	nodeCores       = figure{name: "live: busiest node's cores", decimals: 2, limit: 2}
	nodeMemory      = figure{name: "live: largest node's memory, MiB", limit: 2048}
	darkError       = figure{name: "accuracy: dark in the strait, RMSE / oracle's", decimals: 3, limit: 0.92}
	honesty         = figure{name: "accuracy: ANEES of position", decimals: 2, limit: 1}
	missedChecks    = figure{name: "accuracy: the scorer's limits missed"}
)

const leastTimesStoneSoup = 200

func straitCost(vessels int) figure {
	return figure{name: fmt.Sprintf("offline: core-µs a report, strait of %d", vessels), decimals: 2, limit: math.NaN()}
}

// summary returns the median, which of two is the worse, and the worst. NaN is worse than any number.
func (f figure) summary(s *subject) (median, worst float64) {
	sign := -1.0
	if f.atLeast {
		sign = 1
	}
	worstFirst := slices.SortedFunc(slices.Values(s.samples[f.name]), func(a, b float64) int { return cmp.Compare(sign*a, sign*b) })
	return worstFirst[(len(worstFirst)-1)/2], worstFirst[0]
}

func (f figure) text(value float64) string {
	switch {
	case math.IsNaN(value):
		return "-"
	case math.IsInf(value, 1):
		return "never came"
	}
	return fmt.Sprintf("%.*f", f.decimals, value)
}

// verdict holds the worst run to the limit.
func (f figure) verdict(s *subject) string {
	_, worst := f.summary(s)
	switch {
	case math.IsNaN(f.limit):
		return ""
	case math.IsNaN(worst):
		return "not measured"
	case f.atLeast && worst >= f.limit, !f.atLeast && worst <= f.limit:
		return "met"
	}
	return "MISSED"
}
