package report

import (
	"fmt"
	"strings"
	"unicode/utf8"

	"coastpic/internal/trial/score"
)

// Text returns the tables for runs of one scenario: the details unless it is to be brief, and last the limits.
func Text(runs []*score.Result, brief bool) string {
	pooled := score.Pool(runs)
	all := &pooled.Revisions[0].Strata[score.All]
	parts := []string{fmt.Sprintf("%s: %d seconds, %d vessel-seconds due in revision 0\n", pooled.Scenario, pooled.Seconds, all.Due)}
	if all.Excused > 0 {
		parts[0] += fmt.Sprintf("%d more are excused, and have strata of their own\n", all.Excused)
	}
	if !brief {
		for _, t := range detailTables(pooled) {
			parts = append(parts, t.text())
		}
	}
	return strings.Join(append(parts, Limits(Sheets(runs))), "\n")
}

// Examples returns the cases that the runs described, of the groups whose titles hold some words.
func Examples(runs []*score.Result, words string) string {
	var out strings.Builder
	for _, group := range exampleGroups(runs) {
		if strings.Contains(group.Title, words) {
			fmt.Fprintf(&out, "=== %s\n%s\n\n", group.Title, group.Text)
		}
	}
	return out.String()
}

// text aligns the first column to the left and the others to the right.
func (t *table) text() string {
	rows := [][]string{append([]string{t.Title}, t.Columns[1:]...)}
	for _, row := range t.Rows {
		texts := make([]string, len(row))
		for i, c := range row {
			texts[i] = c.Text
		}
		rows = append(rows, texts)
	}
	widths := make([]int, len(t.Columns))
	for _, row := range rows {
		for i, text := range row {
			widths[i] = max(widths[i], utf8.RuneCountInString(text))
		}
	}
	var out strings.Builder
	for _, row := range rows {
		row[0] = fmt.Sprintf("%-*s", widths[0], row[0])
		for i := range row {
			row[i] = fmt.Sprintf("%*s", widths[i], row[i])
		}
		out.WriteString(strings.TrimRight(strings.Join(row, "  "), " ") + "\n")
	}
	return out.String()
}

// exampleGroup is the worst cases of one defect in one revision of one run.
type exampleGroup struct{ Title, Text string }

func exampleGroups(runs []*score.Result) (groups []exampleGroup) {
	for _, run := range runs {
		for _, revision := range run.Revisions {
			if len(revision.Followed) > 0 {
				title := fmt.Sprintf("seed %d, %s: followed", run.Seed, revision.Name)
				groups = append(groups, exampleGroup{title, strings.Join(revision.Followed, "\n\n")})
			}
			for _, defect := range score.Defects {
				var cases []string
				for _, example := range revision.Examples[defect] {
					cases = append(cases, fmt.Sprintf("%s (%.4g), %s", example.Subject, example.Severity, example.Text))
				}
				if len(cases) > 0 {
					title := fmt.Sprintf("seed %d, %s: %s", run.Seed, revision.Name, defect)
					groups = append(groups, exampleGroup{title, strings.Join(cases, "\n\n")})
				}
			}
		}
		if run.Revisions[0].Examples != nil && len(run.Sites.Mistakes) > 0 {
			groups = append(groups, exampleGroup{fmt.Sprintf("seed %d: misjudged sites", run.Seed), misjudged(run.Sites.Mistakes)})
		}
	}
	return groups
}

func misjudged(records []score.SiteRecord) string {
	lines := make([]string, len(records))
	for i, r := range records {
		verdict := fmt.Sprintf("honest, but suspect for %d s", r.SuspectSeconds)
		if len(r.Faults) > 0 {
			verdict = fmt.Sprintf("suspect for %d of %d s, with", r.CaughtSeconds, r.WrongSeconds)
		}
		for _, fault := range r.Faults {
			verdict += fmt.Sprintf(" %s=%.3g", fault.Kind, fault.Size)
		}
		lines[i] = fmt.Sprintf("%s: %s; its audit: evidence %.0f, inflation %.2f, bearing %.2f°, range %.0f m, clock %.0f ms %s", r.Site, verdict,
			r.Audit.Evidence, r.Audit.Inflation, r.Audit.BearingOffsetDeg, r.Audit.RangeOffsetM, r.Audit.ClockOffsetMs, r.Audit.Reason)
	}
	return strings.Join(lines, "\n")
}
