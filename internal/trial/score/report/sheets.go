package report

import (
	"fmt"
	"math"
	"slices"
	"strings"

	"coastpic/internal/trial/score"
)

// Sheets returns each run's sheet.
func Sheets(runs []*score.Result) []score.Sheet {
	sheets := make([]score.Sheet, len(runs))
	for i, run := range runs {
		sheets[i] = run.Sheet()
	}
	return sheets
}

// measuresOf returns one check for each measure that some sheet has a value for, or misses.
func measuresOf(sheets []score.Sheet) (measures []score.Check) {
	for _, sheet := range sheets {
		for _, check := range sheet.Checks {
			known := slices.ContainsFunc(measures, func(c score.Check) bool { return c.Name == check.Name })
			if !known && !isBlank(check) {
				measures = append(measures, check)
			}
		}
	}
	return measures
}

func isBlank(check score.Check) bool   { return check.Met && math.IsNaN(float64(check.Value)) }
func isLimited(check score.Check) bool { return !math.IsNaN(float64(check.Limit)) }

// revisionsOf names the revisions that the sheets score.
func revisionsOf(sheets []score.Sheet) (names []string) {
	for _, sheet := range sheets {
		for _, check := range sheet.Checks {
			if check.Revision != "" && !slices.Contains(names, check.Revision) {
				names = append(names, check.Revision)
			}
		}
	}
	return names
}

// worst returns the worst that any sheet measured in a revision. A figure of no one revision is in each.
func worst(sheets []score.Sheet, revision string, measure score.Measure) score.Check {
	found := measure.Check(revision, math.NaN(), score.NoLimit)
	for _, sheet := range sheets {
		for _, check := range sheet.Checks {
			applies := check.Revision == revision || check.Revision == ""
			if applies && check.Name == measure.Name && badness(check) > badness(found) {
				found = check
			}
		}
	}
	return found
}

func badness(check score.Check) float64 {
	value := float64(check.Value)
	switch {
	case isBlank(check):
		return math.Inf(-1)
	case math.IsNaN(value):
		return math.Inf(1)
	case check.AtLeast:
		return -value
	}
	return value
}

// Limits has a row for each limit and a column for each run of one scenario. A limit is met only if every run meets it.
func Limits(sheets []score.Sheet) string {
	t := limitsTable(sheets)
	return t.text()
}

func limitsTable(sheets []score.Sheet) table {
	t := table{Title: "Limits", Columns: []string{"", "limit"}}
	for _, sheet := range sheets {
		t.Columns = append(t.Columns, fmt.Sprintf("seed %d", sheet.Seed))
	}
	t.Columns = append(t.Columns, "")
	for _, revision := range revisionsOf(sheets) {
		for _, measure := range measuresOf(sheets) {
			if !isLimited(measure) {
				continue
			}
			row, verdict := []cell{{Text: revision + ": " + measure.Name}, {Text: limitText(measure)}}, cell{Text: "met"}
			for i := range sheets {
				check := worst(sheets[i:i+1], revision, measure.Measure)
				row = append(row, cell{Text: valueText(check), Missed: !check.Met})
				if !check.Met {
					verdict = cell{Text: "MISSED", Missed: true}
				}
			}
			t.Rows = append(t.Rows, append(row, verdict))
		}
	}
	return t
}

// Terse has a line for each run and revision of one scenario, under a line of limits. A star marks a miss.
func Terse(sheets []score.Sheet) string {
	measures := measuresOf(sheets)
	t := table{Title: sheets[0].Scenario, Columns: []string{""}}
	limits := []string{"limit"}
	for _, measure := range measures {
		t.Columns = append(t.Columns, measure.Short)
		limits = append(limits, strings.ReplaceAll(limitText(measure), " ", ""))
	}
	t.add(limits...)
	for _, revision := range revisionsOf(sheets) {
		for i, sheet := range sheets {
			row := []string{fmt.Sprintf("%s, seed %d", revision, sheet.Seed)}
			for _, measure := range measures {
				row = append(row, marked(worst(sheets[i:i+1], revision, measure.Measure), "*%s"))
			}
			t.add(row...)
		}
	}
	var out strings.Builder
	out.WriteString(t.text())
	for _, sheet := range sheets {
		if sheet.Drawn != "" {
			fmt.Fprintf(&out, "seed %d drew %s\n", sheet.Seed, sheet.Drawn)
		}
	}
	return out.String()
}

// worstRevision returns a measure's worst check. One that misses goes first, since revisions may have different limits.
func worstRevision(sheet score.Sheet, short string) score.Check {
	found := score.Measure{}.Check("", math.NaN(), score.NoLimit)
	for _, check := range sheet.Checks {
		if check.Short == short && (found.Met && !check.Met || found.Met == check.Met && badness(check) > badness(found)) {
			found = check
		}
	}
	return found
}

// WorstOf writes the figure of a measure in a sheet's worst revision.
func WorstOf(sheet score.Sheet, short string) string { return valueText(worstRevision(sheet, short)) }

// Rows has a line for each sheet, with its worst revision's figure for some measures, given by their short names. A miss is starred, and
// followed by its limit.
func Rows(title string, sheets []score.Sheet, shorts []string) string {
	measures := slices.DeleteFunc(measuresOf(sheets), func(c score.Check) bool { return !slices.Contains(shorts, c.Short) })
	t := table{Title: title, Columns: []string{""}}
	for _, measure := range measures {
		t.Columns = append(t.Columns, measure.Short)
	}
	for _, sheet := range sheets {
		row := []string{sheet.Scenario}
		for _, measure := range measures {
			found := worstRevision(sheet, measure.Short)
			row = append(row, marked(found, "*%s"+strings.NewReplacer(" ", "", "%", "", "≤", ">", "≥", "<").Replace(limitText(found))))
		}
		t.add(row...)
	}
	return t.text()
}

// Worst returns a Markdown table for each scenario, with the worst seed's figure for each limit, and
// beside it the baseline's, if there is one. A miss is in bold.
func Worst(sheets, baseline []score.Sheet) string {
	var scenarios []string
	for _, sheet := range sheets {
		if !slices.Contains(scenarios, sheet.Scenario) {
			scenarios = append(scenarios, sheet.Scenario)
		}
	}
	tables := make([]string, len(scenarios))
	for i, scenario := range scenarios {
		isOther := func(s score.Sheet) bool { return s.Scenario != scenario }
		tables[i] = worstTable(slices.DeleteFunc(slices.Clone(sheets), isOther), slices.DeleteFunc(slices.Clone(baseline), isOther))
	}
	return strings.Join(tables, "\n")
}

func worstTable(sheets, baseline []score.Sheet) string {
	var out strings.Builder
	line := func(cells ...string) { fmt.Fprintf(&out, "| %s |\n", strings.Join(cells, " | ")) }
	revisions := revisionsOf(sheets)
	head := append([]string{fmt.Sprintf("%s, worst of %d", sheets[0].Scenario, len(sheets)), "limit"}, revisions...)
	subjects := [][]score.Sheet{sheets}
	if len(baseline) > 0 {
		subjects = append(subjects, baseline)
		for _, revision := range revisions {
			head = append(head, fmt.Sprintf("baseline's %s, of %d", revision, len(baseline)))
		}
	}
	line(head...)
	line(slices.Repeat([]string{"---"}, len(head))...)
	for _, measure := range measuresOf(sheets) {
		row := []string{measure.Name, limitText(measure)}
		for _, subject := range subjects {
			for _, revision := range revisions {
				row = append(row, marked(worst(subject, revision, measure.Measure), "**%s**"))
			}
		}
		line(row...)
	}
	return out.String()
}

func marked(check score.Check, ifMissed string) string {
	if check.Met {
		return valueText(check)
	}
	return fmt.Sprintf(ifMissed, valueText(check))
}

func limitText(check score.Check) string {
	limit, sign, suffix := float64(check.Limit), "≤", ""
	if !isLimited(check) {
		return ""
	}
	if check.Unit == score.Share {
		limit, suffix = 100*limit, "%"
	}
	if check.AtLeast {
		sign = "≥"
	}
	return fmt.Sprintf("%s %.4g%s", sign, limit, suffix)
}

func valueText(check score.Check) string {
	switch check.Unit {
	case score.Share:
		return percent(float64(check.Value))
	case score.Count:
		return number(float64(check.Value), 0)
	default:
		return number(float64(check.Value), 3)
	}
}
