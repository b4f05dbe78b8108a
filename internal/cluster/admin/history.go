package admin

import (
	"cmp"
	"fmt"
	"io"
	"strconv"
	"time"

	"coastpic/internal/cluster/archive"
	"coastpic/internal/cluster/node"
)

const dayMs = 86_400_000

// printHistory prints each disk's room and forecast, and then whatever is wrong with the history on it.
func printHistory(out io.Writer, status node.Status) {
	var rows, warnings []string
	retentions, stores := map[int64]bool{}, map[string]bool{}
	for _, n := range status.Nodes {
		h := n.History
		if len(h.Sectors) == 0 {
			continue
		}
		retentions[h.RetentionMs], stores[h.Store] = true, true
		fromMs, repairs := status.NowMs, 0
		for _, r := range h.Sectors {
			fromMs, repairs = min(fromMs, r.FromMs), repairs+r.Repairs
			if r.Problem != "" {
				warnings = append(warnings, fmt.Sprintf("%s is NOT ARCHIVING %s: %s", n.Name, r.ID, r.Problem))
			}
			if r.StoreProblem != "" {
				warnings = append(warnings, fmt.Sprintf("%s CANNOT USE THE STORE for %s, and keeps new history on its disk meanwhile: %s",
					n.Name, r.ID, r.StoreProblem))
			}
			if r.Refilling {
				warnings = append(warnings, fmt.Sprintf("%s is STILL COPYING the history of %s, with %d stretches to go: replace no other disk until it is ready",
					n.Name, r.ID, r.Lacking))
			}
			if len(r.LostMs) > 0 {
				warnings = append(warnings, fmt.Sprintf("%s CANNOT REPAIR %d stretches of %s, the newest at %s: see docs/history.md",
					n.Name, len(r.LostMs), r.ID, minute(r.LostMs[0])))
			}
		}
		rows = append(rows, fmt.Sprintf("%s\t%s\t%.3g days\t%d\t%.1f GB\t%.2f GB a day\t%s", n.Name, minute(fromMs),
			float64(h.RetentionMs)/dayMs, repairs, float64(h.FreeBytes)/1e9, float64(h.BytesPerDay)/1e9, forecast(h, status.NowMs)))
	}
	if len(retentions) > 1 {
		warnings = append(warnings, `the nodes' RETENTIONS DIFFER: give all of them the same "retention_days"`)
	}
	if len(stores) > 1 {
		warnings = append(warnings, `the nodes' STORES DIFFER: give all of them the same "archive"`)
	}
	for _, u := range status.Unproven {
		warnings = append(warnings, fmt.Sprintf("%s is UNPROVEN from %s to %s (%s), and may lack what was confirmed then: see docs/history.md",
			cmp.Or(u.Log, "every log"), clock(u.FromMs), clock(u.ToMs), u.Why))
	}
	printTable(out, "NODE\tHISTORY FROM\tKEPT FOR\tREPAIRS\tFREE\tGROWS BY\tDISK FULL", rows)
	printStores(out, status)
	for _, warning := range append(warnings, printCopies(out, status)...) {
		fmt.Fprintln(out, warning)
	}
}

// printStores prints how far each node has found its history in the store, if it has one.
func printStores(out io.Writer, status node.Status) {
	var rows []string
	for _, n := range status.Nodes {
		for _, s := range n.History.Sectors {
			stored := "nothing yet"
			if s.StoredMs > 0 {
				stored = minute(s.StoredMs)
			}
			if n.History.Store != "" && s.LogFrom != 0 {
				rows = append(rows, fmt.Sprintf("%s\t%s\t%s\t%s", n.Name, s.ID, n.History.Store, stored))
			}
		}
	}
	if len(rows) > 0 {
		printTable(out, "NODE\tHISTORY OF\tSTORE\tSTORED UP TO", rows)
	}
}

// printCopies prints how many replicas have each sector's history, and returns what is wrong with that history on all of them.
func printCopies(out io.Writer, status node.Status) (warnings []string) {
	var histories []archive.Status
	for _, n := range status.Nodes {
		histories = append(histories, n.History)
	}
	var rows []string
	for _, s := range archive.Summarize(histories) {
		copies, unverifiedMs := strconv.Itoa(s.Copies), int64(0)
		if s.RecentCopies > s.Copies {
			copies += fmt.Sprintf(", and %d from %s", s.RecentCopies, minute(s.RecentFromMs))
		}
		for _, d := range s.Unverified {
			if unverifiedMs += d.ToMs - d.FromMs; d.DisputedBy != "" {
				warnings = append(warnings, fmt.Sprintf("%s DISPUTES the pictures of %s in stretch %d: see docs/history.md", d.DisputedBy, s.Sector, d.FromMs))
			}
		}
		rows = append(rows, fmt.Sprintf("%s\t%d\t%s\t%d\t%d s", s.Sector, s.Stretches, copies, len(s.Gaps), (unverifiedMs+999)/1000))
	}
	printTable(out, "HISTORY OF\tSTRETCHES\tCOPIES\tGAPS\tUNVERIFIED", rows)
	return warnings
}

func forecast(h archive.Status, nowMs int64) string {
	switch {
	case h.BytesPerDay == 0:
		return "not known yet"
	case h.FullAtMs == 0:
		return "never, at this rate"
	}
	return fmt.Sprintf("%s, IN %.1f DAYS", minute(h.FullAtMs), max(0, float64(h.FullAtMs-nowMs)/dayMs))
}

func minute(ms int64) string { return time.UnixMilli(ms).UTC().Format("2006-01-02 15:04Z") }
