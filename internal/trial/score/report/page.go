package report

import (
	_ "embed"
	"fmt"
	"html/template"
	"io"

	"coastpic/internal/trial/score"
)

//go:embed page.html
var pageText string

var page = template.Must(template.New("page").Parse(pageText))

type plotGroup struct {
	Title string
	Plots []template.HTML
}

// WritePage writes one HTML page, which needs no other file, for runs of one scenario.
func WritePage(w io.Writer, runs []*score.Result) error {
	var plots []plotGroup
	misses := 0
	for _, run := range runs {
		misses += len(run.Misses())
		for _, revision := range run.Revisions {
			group := plotGroup{Title: fmt.Sprintf("Seed %d, %s", run.Seed, revision.Name)}
			for _, p := range timelinePlots(revision.Timeline) {
				group.Plots = append(group.Plots, template.HTML(svg(p))) //nolint:gosec // draw escapes its text
			}
			plots = append(plots, group)
		}
	}
	pooled := score.Pool(runs)
	return page.Execute(w, map[string]any{
		"Pooled": pooled, "Misses": misses, "Plots": plots, "Examples": exampleGroups(runs),
		"Tables": append([]table{limitsTable(Sheets(runs))}, detailTables(pooled)...),
	})
}
