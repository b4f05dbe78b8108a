package promises

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
)

// Text puts the results of some runs together: safety first, and apart from it the deadlines.
func Text(results ...*Result) string {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	writeSafety(table, results)
	writeCounted(table, results)
	writeDeadlines(table, results)
	_ = table.Flush() // into memory
	for i, r := range results {
		fmt.Fprintf(&text, "\nrun %d\n", i+1)
		for _, note := range r.Notes {
			fmt.Fprintf(&text, "  %s\n", note)
		}
		for _, f := range r.Findings {
			for _, example := range f.Examples {
				fmt.Fprintf(&text, "  BROKEN, %s: %s\n", f.Promise, example)
			}
		}
	}
	return text.String()
}

func writeSafety(table io.Writer, results []*Result) {
	fmt.Fprintln(table, "safety\texamined\tbroken\t")
	if len(results) == 0 {
		return
	}
	for _, row := range results[0].Findings {
		if row.Promise == owed[0] {
			fmt.Fprintln(table, "\nalso owed\texamined\tbroken\t")
		}
		var sum Finding
		word := "kept"
		for _, r := range results {
			f := r.finding(row.Promise)
			if sum.Examined, sum.Broken = sum.Examined+f.Examined, sum.Broken+f.Broken; !f.Kept() {
				word = "NOT KEPT"
			}
		}
		fmt.Fprintf(table, "%s\t%d\t%d\t%s\n", row.Promise, sum.Examined, sum.Broken, word)
	}
}

func writeCounted(table io.Writer, results []*Result) {
	if len(results) == 0 || results[0].Counted == nil {
		return
	}
	fmt.Fprintln(table, "\nonly counted\texamined\tbroken\t")
	var order []Promise
	sums := map[Promise]Finding{}
	for _, r := range results {
		for _, row := range r.Counted {
			sum, listed := sums[row.Promise]
			if !listed {
				order = append(order, row.Promise)
			}
			sums[row.Promise] = Finding{Examined: sum.Examined + row.Examined, Broken: sum.Broken + row.Broken}
		}
	}
	for _, promise := range order {
		fmt.Fprintf(table, "%s\t%d\t%d\t\n", promise, sums[promise].Examined, sums[promise].Broken)
	}
}

func writeDeadlines(table io.Writer, results []*Result) {
	costs, faults := map[string]Cost{}, 0
	for _, r := range results {
		r.addCosts(costs)
		faults += len(r.Faults)
	}
	if len(costs) == 0 {
		return
	}
	fmt.Fprintf(table, "\ndeadlines, in %d faults\tfaults\tworst picture\tat an ordinary console\tseconds skipped\tworst revision\tworst final\tsent within 8 s, not accepted\t\n", faults)
	for _, kind := range slices.Sorted(maps.Keys(costs)) {
		c, revision, word := costs[kind], "not watched", "missed"
		if c.RevisionMs > 0 {
			revision = fmt.Sprintf("%d ms", c.RevisionMs)
		}
		if c.OnTime() {
			word = "met"
		}
		fmt.Fprintf(table, "%s\t%d\t%d ms\t%d ms\t%d\t%s\t%d ms\t%d\t%s\n", kind, c.Faults, c.PictureMs, c.OrdinaryMs, c.Skipped, revision, c.FinalMs, c.TurnedAway, word)
	}
}
