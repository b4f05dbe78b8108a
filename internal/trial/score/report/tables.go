// Package report shows scores to people: as tables on a terminal, and as a page with plots.
package report

import (
	"fmt"
	"math"
	"slices"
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

// detailTables show the runs put together.
func detailTables(pooled *score.Result) (tables []table) {
	for _, revision := range pooled.Revisions {
		tables = append(tables, strataTable(revision), referencesTable(revision, pooled.Troubles.Lies()), existenceTable(revision))
	}
	return append(tables, flagsTable(pooled))
}

func strataTable(revision *score.Revision) table {
	t := table{Title: "Strata, " + revision.Name, Columns: []string{
		"", "due", "ANEES", "4-D", "in 99%", "gross", "RMSE m", "× oracle", "area m²", "× oracle", "oracle ANEES",
		"missed", "doubled", "wrong MMSI", "flagged", "ambiguous", "ids/h", "late",
	}}
	for s := range revision.Strata {
		tally := &revision.Strata[s]
		oracle := tally.InformedOracle()
		if tally.Due > 0 {
			t.add(tally.Stratum, strconv.Itoa(tally.Due),
				number(tally.Tracks.PositionANEES(), 2), number(tally.Tracks.StateANEES(), 2), percent(tally.Tracks.Coverage()),
				strconv.Itoa(tally.Tracks.Gross), number(oracle.Service.RMSEM(), 2), number(oracle.RMSERatio(), 3),
				number(oracle.Service.AreaM2(), 0), number(oracle.AreaRatio(), 2), number(oracle.Reference.PositionANEES(), 2),
				percent(tally.Share(tally.Missed)), percent(tally.Share(tally.Doubled)), percent(tally.Share(tally.WrongMMSI)),
				percent(tally.Share(tally.Flagged)), percent(tally.Share(tally.Ambiguous)),
				number(tally.PerHour(tally.Renamed), 2), number(tally.PerHour(tally.RenamedLate), 2))
		}
	}
	return t
}

func existenceTable(revision *score.Revision) table {
	t := table{Title: "Existence, " + revision.Name, Columns: []string{"", "tracks", "stated", "real"}}
	edges := slices.Concat([]float64{0}, score.ExistenceEdges[:], []float64{1})
	for i, band := range revision.Existence {
		if tracks := float64(band.Tracks); tracks > 0 {
			t.add(fmt.Sprintf("%g to %g", edges[i], edges[i+1]), strconv.Itoa(band.Tracks), percent(band.Stated/tracks), percent(float64(band.Real)/tracks))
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
			number(a.RMSEM(), 2), number(a.AreaM2(), 0), number(inStrait.RMSEM(), 2), number(gospaM, 1))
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
