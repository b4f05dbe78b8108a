package phase

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"text/tabwriter"

	"gonum.org/v1/gonum/stat"
)

type replica struct {
	Node   string `json:"node"`
	Sector string `json:"sector"`
}

type line struct {
	End
	replica
	Message string `json:"msg"`
	BusyMs  int64  `json:"busy_ms"`
}

// way is one second on one replica.
type way map[Phase]line

// Table gathers the logs of a cluster's nodes.
type Table struct {
	seconds map[int64]map[replica]way
}

// Add takes one node's log. Its other lines are passed over.
func (t *Table) Add(log []byte) {
	if t.seconds == nil {
		t.seconds = map[int64]map[replica]way{}
	}
	for text := range bytes.Lines(log) {
		var l line
		if json.Unmarshal(text, &l) != nil || l.Message != message {
			continue
		}
		if t.seconds[l.TimeMs] == nil {
			t.seconds[l.TimeMs] = map[replica]way{}
		}
		if t.seconds[l.TimeMs][l.replica] == nil {
			t.seconds[l.TimeMs][l.replica] = way{}
		}
		t.seconds[l.TimeMs][l.replica][l.Phase] = l
	}
}

// Print sums up the seconds from one time to another.
func (t *Table) Print(out io.Writer, fromMs, toMs int64) error {
	var seconds []map[replica]way
	for _, timeMs := range slices.Sorted(maps.Keys(t.seconds)) {
		ways := maps.Clone(t.seconds[timeMs])
		maps.DeleteFunc(ways, func(_ replica, w way) bool { return len(w) < len(inOrder) })
		if timeMs >= fromMs && timeMs <= toMs && len(ways) > 0 {
			seconds = append(seconds, ways)
		}
	}
	if len(seconds) == 0 {
		return errors.New("the logs time no second of that span: start the nodes with --verbose")
	}
	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintf(w, "ms after each of %d seconds\thalf\t90%%\tlast\tlast, slowest 1%%\tcores busy\n", len(seconds))
	for i := range inOrder {
		printPhase(w, seconds, i)
	}
	printLast(w, seconds)
	return w.Flush()
}

// printPhase gives when some share of the replicas had ended a phase, in the median second, and how busy their nodes were during it.
func printPhase(w io.Writer, seconds []map[replica]way, i int) {
	var half, most, last []float64
	var busyMs, offeredMs int64
	for _, ways := range seconds {
		var ends []float64
		for _, one := range ways {
			end := one[inOrder[i]]
			ends = append(ends, float64(end.AfterMs))
			if i > 1 { // a stamp is logged with the cut, and not when it is made
				start := one[inOrder[i-1]]
				busyMs, offeredMs = busyMs+end.BusyMs-start.BusyMs, offeredMs+int64(end.Cores)*(end.AfterMs-start.AfterMs)
			}
		}
		half, most, last = append(half, quantile(ends, 0.5)), append(most, quantile(ends, 0.9)), append(last, slices.Max(ends))
	}
	busy := "-"
	if offeredMs > 0 {
		busy = fmt.Sprintf("%d%%", 100*busyMs/offeredMs)
	}
	fmt.Fprintf(w, "%s\t%.0f\t%.0f\t%.0f\t%.0f\t%s\n",
		inOrder[i], quantile(half, 0.5), quantile(most, 0.5), quantile(last, 0.5), quantile(last, 0.99), busy)
}

// printLast gives the replicas that most often drew last, with the median time of each phase in those seconds.
func printLast(w io.Writer, seconds []map[replica]way) {
	const shown = 4
	lost := map[replica][]way{}
	for _, ways := range seconds {
		last := slices.MaxFunc(slices.Collect(maps.Values(ways)), func(a, b way) int {
			return cmp.Or(cmp.Compare(a[Drawn].AfterMs, b[Drawn].AfterMs), cmp.Compare(a[Drawn].Node, b[Drawn].Node))
		})
		lost[last[Drawn].replica] = append(lost[last[Drawn].replica], last)
	}
	worst := slices.SortedFunc(maps.Keys(lost), func(a, b replica) int {
		return cmp.Or(len(lost[b])-len(lost[a]), cmp.Compare(a.Node, b.Node), cmp.Compare(a.Sector, b.Sector))
	})
	fmt.Fprint(w, "\ndrew last\ttimes\tvessels\tms to the cut\twaiting\tfusing\tdrawing\n")
	for _, r := range worst[:min(shown, len(worst))] {
		ways := lost[r]
		fmt.Fprintf(w, "%s on %s\t%d\t%d\t%.0f\t%.0f\t%.0f\t%.0f\n", r.Sector, r.Node, len(ways), ways[len(ways)-1][Watched].Vessels,
			between(ways, "", Cut), between(ways, Cut, Begun), between(ways, Begun, Fused), between(ways, Fused, Drawn))
	}
}

func between(ways []way, from, to Phase) float64 {
	var spans []float64
	for _, w := range ways {
		spans = append(spans, float64(w[to].AfterMs-w[from].AfterMs))
	}
	return quantile(spans, 0.5)
}

func quantile(values []float64, share float64) float64 {
	slices.Sort(values)
	return stat.Quantile(share, stat.Empirical, values, nil)
}
