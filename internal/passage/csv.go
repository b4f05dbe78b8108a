package passage

import (
	"encoding/csv"
	"fmt"
	"io"
	"regexp"
	"time"

	"coastpic/api"
)

// formulaStart also finds one after a semicolon, a tab or a line's end, where some spreadsheets begin a new cell.
var formulaStart = regexp.MustCompile(`(^|[;\t\r\n])([\s"]*[-=+@＝＋－＠])`)

// numberLike is what a spreadsheet would turn into a number, a date or a time.
var numberLike = regexp.MustCompile(`^[\d\s.,:/%-]+([Ee]\d+)?$`)

// asText keeps a spreadsheet from running or converting a text. Anyone can broadcast a name.
func asText(text string) string {
	if numberLike.MatchString(text) {
		text = "'" + text
	}
	return formulaStart.ReplaceAllString(text, "$1'$2")
}

// WriteCSV writes a row for each passage. Each gap has one too, so that a file that lacks some time says so itself.
func WriteCSV(to io.Writer, all api.Passages) error {
	clock := func(ms int64) string { return time.UnixMilli(ms).UTC().Format(time.RFC3339) }
	rows := [][]string{{"id", "mmsi", "name", "identity", "entered", "left", "entered_ms", "left_ms", "gap"}}
	add := func(p api.Passage, gap api.GapCause) {
		mmsi := ""
		if p.MMSI != 0 {
			mmsi = fmt.Sprintf("%09d", p.MMSI)
		}
		rows = append(rows, []string{
			asText(p.ID), mmsi, asText(p.Name), string(p.Identity),
			clock(p.EnteredMs), clock(p.LeftMs), fmt.Sprint(p.EnteredMs), fmt.Sprint(p.LeftMs), string(gap),
		})
	}
	for _, gap := range all.Gaps {
		add(api.Passage{EnteredMs: gap.FromMs, LeftMs: gap.ToMs}, gap.Why)
	}
	for _, p := range all.Passages {
		add(p, "")
	}
	return csv.NewWriter(to).WriteAll(rows)
}
