package admin

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"coastpic/internal/cluster/node"
	"coastpic/internal/cluster/replica"
)

// printTable prints rows, whose cells are parted by tabs, under a heading.
func printTable(out io.Writer, heading string, rows []string) {
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "%s\n%s\n", heading, strings.Join(rows, "\n"))
	_ = table.Flush() // there is nobody to tell
}

// PrintStatus prints the nodes and sectors.
func PrintStatus(out io.Writer, status node.Status) {
	fmt.Fprintf(out, "Coast %s, as %s sees it at %s\n\n", status.Coast, status.SeenBy, clock(status.NowMs))
	var rows []string
	for _, n := range status.Nodes {
		state, logs := "ready", "no"
		if !n.Reachable {
			state = "DOWN"
		} else if !n.Ready {
			state = "NOT READY"
		}
		if n.Witness {
			logs = "witness"
		} else if n.HoldsLogs {
			logs = "yes"
		}
		rows = append(rows, fmt.Sprintf("%s\t%s\t%s\t%s\t%+d ms\t%s", strings.TrimSuffix(n.Name+"@"+n.Centre, "@"), n.URL, state, logs, n.ClockOffsetMs, n.Reason))
	}
	printTable(out, "NODE\tURL\tSTATE\tLOGS\tCLOCK\t", rows)
	fmt.Fprintln(out)
	rows = nil
	for _, r := range status.Sectors {
		rows = append(rows, fmt.Sprintf("%s\t%s\t%d of %d\t%.0f%%\t%s", r.ID, cmp.Or(r.Leader, "NONE"),
			r.Agreement.Agreeing, r.Agreement.Replicas, 100*r.Spare, describeReplicas(r)))
	}
	printTable(out, "SECTOR\tLEADER\tAGREE\tSPARE\tREPLICAS, WITH THE AGE OF THEIR NEWEST RECORD", rows)
	fmt.Fprintln(out)
	printHistory(out, status)
	for _, warning := range status.Warnings {
		fmt.Fprintf(out, "\nWARNING: %s\n", warning)
	}
	if len(status.Unapplied) > 0 {
		fmt.Fprintf(out, "\nThe coast file of %s is NOT IN FORCE for %s: see `coastpic apply-sites --help`\n", status.SeenBy, strings.Join(status.Unapplied, ", "))
	}
}

func describeReplicas(r node.SectorStatus) string {
	var words []string
	for _, name := range r.Replicas {
		switch i := slices.IndexFunc(r.Heard, func(s replica.Status) bool { return s.Node == name }); {
		case i < 0:
			words = append(words, name+" DOWN")
		case r.Heard[i].Phase == replica.Current && r.Heard[i].Stalled != "":
			words = append(words, name+" STALLED")
		case r.Heard[i].Phase == replica.Current:
			words = append(words, fmt.Sprintf("%s %d ms", name, max(0, r.Heard[i].LagMs)))
		case r.Heard[i].Records():
			words = append(words, fmt.Sprintf("%s records %d ms", name, max(0, r.Heard[i].LagMs)))
		default:
			words = append(words, fmt.Sprintf("%s %s (%s)", name, strings.ToUpper(string(r.Heard[i].Phase)), r.Heard[i].Reason))
		}
	}
	for _, name := range r.Witnesses {
		words = append(words, name+" (witness)")
	}
	return strings.Join(words, ", ")
}

// troubledShown is how many sites are listed unasked, so that the nodes stay on the screen.
const troubledShown = 10

// PrintSites prints a count of the sites in each state, and then each site, or only the first few that are not ok.
func PrintSites(out io.Writer, sites node.Sites, all bool) {
	counts := map[string]int{}
	var rows, silent []string
	for _, s := range sites.Sites {
		counts[s.State]++
		if !all && s.State == "silent" {
			silent = append(silent, s.ID)
		} else if all || s.State != "ok" {
			refused := s.Counts.Late + s.Counts.Conflict + s.Counts.Invalid
			rows = append(rows, fmt.Sprintf("%s\t%s\t%d ms\t%d\t%d\t%.1f\t%+.2f°\t%+.0f m\t%+.0f ms\t%s", s.ID, s.State, s.DelayMs,
				s.Counts.Accepted, refused, s.Inflation, s.BearingOffsetDeg, s.RangeOffsetM, s.ClockOffsetMs, cmp.Or(s.Reason, s.LastRefusal)))
		}
	}
	fmt.Fprintf(out, "\nSites: %d ok, %d suspect, %d silent, %d quarantined\n", counts["ok"], counts["suspect"], counts["silent"], counts["quarantined"])
	var groups []string
	for _, group := range sites.Groups {
		groups = append(groups, "These appear to share inputs: "+strings.Join(group, ", "))
	}
	if !all {
		silent, rows, groups = firstFew(silent), firstFew(rows), firstFew(groups)
	}
	if len(silent) > 0 {
		fmt.Fprintf(out, "Silent: %s\n", strings.Join(silent, ", "))
	}
	if len(rows) > 0 {
		printTable(out, "SITE\tSTATE\tDELAY\tACCEPTED\tREFUSED\tINFLATION\tBEARING\tRANGE\tCLOCK\t", rows)
	}
	for _, group := range groups {
		fmt.Fprintln(out, group)
	}
}

func firstFew(items []string) []string {
	if len(items) <= troubledShown {
		return items
	}
	return append(items[:troubledShown], fmt.Sprintf("and %d more: see --sites", len(items)-troubledShown))
}

func clock(ms int64) string { return time.UnixMilli(ms).UTC().Format(time.RFC3339) }
