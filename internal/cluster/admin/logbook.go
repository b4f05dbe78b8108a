package admin

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"coastpic/internal/cluster/logbook"
)

// Logbook returns the newest entries that a query selects, up to a limit, however many pages that takes.
func (c *Client) Logbook(ctx context.Context, query url.Values, limit int) (all logbook.Page, err error) {
	for {
		var page logbook.Page
		wanted := limit - len(all.Entries)
		query.Set("limit", strconv.Itoa(min(wanted, logbook.MaxLimit)))
		if err := c.Ask(ctx, http.MethodGet, "/v1/logbook?"+query.Encode(), nil, &page); err != nil {
			return all, err
		}
		// A page may begin among the entries of one millisecond, so those are left to the next.
		later := slices.IndexFunc(page.Entries, func(e logbook.Entry) bool { return e.TimeMs > page.Entries[0].TimeMs })
		if page.Older == 0 || wanted <= logbook.MaxLimit || later < 0 {
			page.Entries = append(page.Entries, all.Entries...)
			return page, nil
		}
		query.Set("to_ms", strconv.FormatInt(page.Entries[0].TimeMs, 10))
		all.Entries = slices.Concat(page.Entries[later:], all.Entries)
	}
}

// PrintLogbook prints a page of the logbook.
func PrintLogbook(out io.Writer, page logbook.Page) {
	var rows []string
	for _, e := range page.Entries {
		what := Printable(e.Request + " " + e.Detail)
		if e.Count > 1 {
			what = fmt.Sprintf("%d until %s, the first: %s", e.Count, clock(e.UntilMs), what)
		}
		rows = append(rows, fmt.Sprintf("%s\t%s\t%s\t%s\t%s\t%d\t%s", clock(e.TimeMs), e.Kind, Printable(cmp.Or(e.Who, "-")), e.From, e.Node, e.Status, what))
	}
	printTable(out, "TIME\tKIND\tWHO\tFROM\tNODE\tSTATUS\tREQUEST", rows)
	fmt.Fprintf(out, "\nThe logbook begins at %s.\n", clock(page.KeptFromMs))
	if page.Older > 0 {
		fmt.Fprintf(out, "%d older entries are not shown: use --to, or --limit.\n", page.Older)
	}
}

// Printable keeps a client's text from forging a row, or steering the terminal.
func Printable(text string) string {
	return strings.Join(strings.FieldsFunc(text, func(r rune) bool { return !unicode.IsPrint(r) || r == ' ' }), " ")
}
