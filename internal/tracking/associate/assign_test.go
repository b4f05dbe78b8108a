package associate

import (
	"math"
	"testing"

	"pgregory.net/rapid"
)

func TestAssignmentIsAsCheapAsTryingEverything(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const groups = 5
		cost := rapid.Float64Range(-10, 30)
		var a assignment
		for range rapid.IntRange(1, 7).Draw(t, "rows") {
			r := row{first: int32(len(a.options)), fallback: cost.Draw(t, "fallback") + 10}
			for _, g := range rapid.SliceOfDistinct(rapid.Int32Range(0, groups-1), rapid.ID).Draw(t, "groups") {
				a.options = append(a.options, option{g, cost.Draw(t, "cost")})
			}
			r.end = int32(len(a.options))
			a.rows = append(a.rows, r)
		}
		a.solve(groups)

		total, taken := 0.0, 0
		for _, r := range a.rows {
			if r.chosen == none {
				total += r.fallback
				continue
			}
			o := a.options[r.chosen]
			if r.chosen < r.first || r.chosen >= r.end || taken>>o.group&1 == 1 {
				t.Fatalf("row %v took an option that it may not", r)
			}
			total, taken = total+o.cost, taken|1<<o.group
		}
		if want := cheapest(a.rows, a.options, 0); math.Abs(total-want) > 1e-9 {
			t.Fatalf("the assignment costs %v, and the best %v", total, want)
		}
	})
}

func cheapest(rows []row, options []option, taken int) float64 {
	if len(rows) == 0 {
		return 0
	}
	best := rows[0].fallback + cheapest(rows[1:], options, taken)
	for _, o := range options[rows[0].first:rows[0].end] {
		if taken>>o.group&1 == 0 {
			best = min(best, o.cost+cheapest(rows[1:], options, taken|1<<o.group))
		}
	}
	return best
}
