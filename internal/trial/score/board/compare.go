package board

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"text/tabwriter"

	"coastpic/internal/trial/score"
)

// Verdict is what a comparison makes of one figure.
type Verdict string

// The verdicts. Those in capitals fail.
const (
	Same       Verdict = ""
	Better     Verdict = "better"
	Within     Verdict = "within"
	OtherSeeds Verdict = "other seeds" // chance alone moves a pool by more than the limits, so nothing is held
	Worse      Verdict = "WORSE"
	Broken     Verdict = "BROKEN"
	Unknown    Verdict = "NOT IN THE BASELINE"
	Gone       Verdict = "NOT MEASURED"
)

// Line is a figure beside its baseline.
type Line struct {
	Figure
	Before  score.Figure
	Verdict Verdict
}

// Fails reports whether the line fails the scoreboard.
func (l Line) Fails() bool {
	return slices.Contains([]Verdict{Worse, Broken, Unknown, Gone}, l.Verdict)
}

// Compare holds figures to a baseline. Its rows that were not run are left out.
func Compare(figures, baseline []Figure) (lines []Line) {
	blank := score.Figure(math.NaN())
	for _, f := range figures {
		line := Line{f, blank, Unknown}
		if at := slices.IndexFunc(baseline, f.measuresAs); at >= 0 {
			line.Before, line.Verdict = baseline[at].Value, judge(f, baseline[at])
		}
		if f.Kind == Contract && f.Value != 0 {
			line.Verdict = Broken
		}
		lines = append(lines, line)
	}
	for _, before := range baseline {
		if hasRow(figures, before.Row) && !slices.ContainsFunc(figures, before.measuresAs) {
			line := Line{before, before.Value, Gone}
			line.Value = blank
			lines = append(lines, line)
		}
	}
	return lines
}

func judge(now, before Figure) Verdict {
	switch {
	case now.From != before.From:
		return OtherSeeds
	case now.Value == before.Value, now.isBlank() && before.isBlank():
		return Same
	case now.isBlank(): // an empty picture must not pass
		return Gone
	case before.isBlank():
		return Unknown
	case now.Value < before.Value:
		return Better
	case float64(now.Value) <= before.limit():
		return Within
	}
	return Worse
}

func hasRow(figures []Figure, row int) bool {
	return slices.ContainsFunc(figures, func(f Figure) bool { return f.Row == row })
}

// Renewed returns the baseline with the rows that were run replaced.
func Renewed(baseline, figures []Figure) []Figure {
	all := slices.DeleteFunc(slices.Clone(baseline), func(f Figure) bool { return hasRow(figures, f.Row) })
	all = append(all, figures...)
	slices.SortStableFunc(all, func(a, b Figure) int { return cmp.Compare(a.Row, b.Row) })
	return all
}

// Text writes lines as a table.
func Text(lines []Line) string {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "row\tpool\tfigure\tkind\tbaseline\tnow\t")
	for _, l := range lines {
		verdict := string(l.Verdict)
		if change := float64(l.Value/l.Before) - 1; l.Before > 0 && math.Abs(change) > 0 {
			verdict = fmt.Sprintf("%+.1f%% %s", 100*change, verdict)
		}
		fmt.Fprintf(table, "%d\t%s\t%s\t%s\t%s\t%s\t%s\n", l.Row, l.Pool, l.Name, l.Kind, number(l.Before), number(l.Value), verdict)
	}
	table.Flush()
	return text.String()
}

func number(value score.Figure) string {
	if math.IsNaN(float64(value)) {
		return "-"
	}
	return fmt.Sprintf("%.5g", float64(value))
}
