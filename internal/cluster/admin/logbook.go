package admin

import (
	"cmp"
	"fmt"
	"io"
	"strings"
	"unicode"

	"coastpic/internal/cluster/logbook"
)

// PrintLogbook prints a page of the logbook.
func PrintLogbook(out io.Writer, page logbook.Page) {
	var rows []string
	for _, e := range page.Entries {
		what := printable(e.Request + " " + e.Detail)
		if e.Count > 1 {
			what = fmt.Sprintf("%d until %s, the first: %s", e.Count, clock(e.UntilMs), what)
		}
		rows = append(rows, fmt.Sprintf("%s\t%s\t%s\t%s\t%s\t%d\t%s", clock(e.TimeMs), e.Kind, printable(cmp.Or(e.Who, "-")), e.From, e.Node, e.Status, what))
	}
	printTable(out, "TIME\tKIND\tWHO\tFROM\tNODE\tSTATUS\tREQUEST", rows)
	fmt.Fprintf(out, "\nThe logbook begins at %s.\n", clock(page.KeptFromMs))
	if page.Older > 0 {
		fmt.Fprintf(out, "%d older entries are not shown: use --to, or --limit.\n", page.Older)
	}
}

// printable keeps a client's text from forging a row, or steering the terminal.
func printable(text string) string {
	return strings.Join(strings.FieldsFunc(text, func(r rune) bool { return !unicode.IsPrint(r) || r == ' ' }), " ")
}
