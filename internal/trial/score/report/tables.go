// Package report shows scores to people: as tables on a terminal, and as a page with plots.
package report

import (
	"fmt"
	"math"
	"strconv"

	"coastpic/internal/trial/score"
)

// table is what the terminal and the page both show.
type table struct {
	Title   string
	Columns []string
	Rows    [][]cell
}

type cell struct {
	Text   string
	Missed bool
}

func (t *table) add(texts ...string) {
	row := make([]cell, len(texts))
	for i, text := range texts {
		row[i].Text = text
	}
	t.Rows = append(t.Rows, row)
}

// limitsTable has a row for each limit and a column for each run. A limit is met only if every run meets it.
func limitsTable(runs []*score.Result) table {
	t := table{Title: "Limits", Columns: []string{"", "limit"}}
	checks := make([][]score.Check, len(runs))
	for i, run := range runs {
		t.Columns = append(t.Columns, fmt.Sprintf("seed %d", run.Seed))
		checks[i] = run.Checks()
	}
	t.Columns = append(t.Columns, "")
	for k, first := range checks[0] {
		row := []cell{{Text: checkName(first)}, {Text: limitText(first)}}
		verdict := cell{Text: "met"}
		for i := range runs {
			check := checks[i][k]
			row = append(row, cell{Text: valueText(check), Missed: !check.Met})
			if !check.Met {
				verdict = cell{Text: "MISSED", Missed: true}
			}
		}
		t.Rows = append(t.Rows, append(row, verdict))
	}
	return t
}

func checkName(check score.Check) string {
	if check.Revision == "" {
		return check.Measure
	}
	return check.Revision + ": " + check.Measure
}

func limitText(check score.Check) string {
	limit, suffix := float64(check.Limit), ""
	if check.Unit == score.Share {
		limit, suffix = 100*limit, "%"
	}
	if check.AtLeast {
		return fmt.Sprintf("≥ %.4g%s", limit, suffix)
	}
	return fmt.Sprintf("≤ %.4g%s", limit, suffix)
}

func valueText(check score.Check) string {
	text := number(float64(check.Value), 3)
	switch check.Unit {
	case score.Share:
		text = percent(float64(check.Value))
	case score.Count:
		text = number(float64(check.Value), 0)
	case score.Ratio:
	}
	if check.Where != "" && !check.Met {
		return fmt.Sprintf("(%s) %s", check.Where, text)
	}
	return text
}

// detailTables show the runs put together.
func detailTables(pooled *score.Result) (tables []table) {
	for _, revision := range pooled.Revisions {
		tables = append(tables, strataTable(revision, pooled.Faulty), referencesTable(revision, pooled.Faulty))
	}
	return append(tables, flagsTable(pooled))
}

func strataTable(revision *score.Revision, faulty bool) table {
	t := table{Title: "Strata, " + revision.Name, Columns: []string{
		"", "due", "ANEES", "4-D", "in 99%", "RMSE m", "× oracle", "area m²", "× oracle", "oracle ANEES", "4-D", "missed", "doubled", "ids/h",
	}}
	for s := range revision.Strata {
		tally := &revision.Strata[s]
		oracle := &tally.Against[score.Oracle]
		if faulty {
			oracle = tally.InformedOracle()
		}
		if tally.Due > 0 {
			t.add(tally.Stratum, strconv.Itoa(tally.Due),
				number(tally.Tracks.PositionANEES(), 2), number(tally.Tracks.StateANEES(), 2), percent(tally.Tracks.Coverage()),
				number(oracle.Service.RMSEM(), 2), number(oracle.RMSERatio(), 3),
				number(oracle.Service.MedianAreaM2(), 0), number(oracle.AreaRatio(), 2),
				number(oracle.Reference.PositionANEES(), 2), number(oracle.Reference.StateANEES(), 2),
				percent(tally.Share(tally.Missed)), percent(tally.Share(tally.Doubled)), number(tally.RenamesPerHour(), 2))
		}
	}
	return t
}

func referencesTable(revision *score.Revision, faulty bool) table {
	t := table{Title: "References, " + revision.Name, Columns: []string{
		"", "ANEES", "4-D", "in 99%", "RMSE m", "area m²", "dark strait RMSE m", "GOSPA m",
	}}
	all, hardest := &revision.Strata[score.All], &revision.Strata[score.DarkInStrait]
	add := func(name string, a, inStrait *score.Accuracy, gospaM float64) {
		t.add(name, number(a.PositionANEES(), 2), number(a.StateANEES(), 2), percent(a.Coverage()),
			number(a.RMSEM(), 2), number(a.MedianAreaM2(), 0), number(inStrait.RMSEM(), 2), number(gospaM, 1))
	}
	add("coastpic, doubles too", &all.Tracks, &hardest.Tracks, revision.GOSPA.PerVesselM())
	add("coastpic", &all.Against[score.Oracle].Service, &hardest.Against[score.Oracle].Service, math.NaN())
	for k := range score.ReferenceCount {
		gospaM := math.NaN()
		if k == score.Oracle {
			gospaM = revision.OracleGOSPA.PerVesselM()
		}
		if faulty || k < score.DroppingOracle {
			add(all.Against[k].Name, &all.Against[k].Reference, &hardest.Against[k].Reference, gospaM)
		}
	}
	return t
}

func flagsTable(pooled *score.Result) table {
	t := table{Title: "Flags", Columns: []string{"", "deserved", "raised when deserved", "raised when not"}}
	for _, revision := range pooled.Revisions {
		for _, alarm := range revision.Flags {
			t.add(revision.Name+": "+alarm.Flag, strconv.Itoa(alarm.Deserved),
				percent(float64(alarm.Raised)/float64(alarm.Deserved)), percent(float64(alarm.Mistaken)/float64(alarm.Undeserved)))
		}
	}
	return t
}

func number(value float64, decimals int) string {
	switch {
	case math.IsNaN(value):
		return "-"
	case value >= 1e6:
		return fmt.Sprintf("%.2g", value)
	}
	return strconv.FormatFloat(value, 'f', decimals, 64)
}

func percent(share float64) string {
	if math.IsNaN(share) {
		return "-"
	}
	return number(100*share, 2) + "%"
}
