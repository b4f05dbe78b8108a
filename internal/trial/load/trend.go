package load

import (
	"fmt"
	"io"
	"math"
	"slices"
	"strings"

	"coastpic/internal/trial/score/report"
)

const (
	// A run of trendAfterS or more is also shown in periods.
	trendAfterS, periodsInARun = 600, 12
	// fillingS is how long a node takes to fill up: it remembers reports for two minutes, and logs them for one.
	fillingS = 180
	// The last third of a run may exceed the first by these factors. A log's peak varies with when it is trimmed.
	flatMemory, boundedLog = 1.1, 1.25
)

// Period is one stretch of a long run. Its delays are of what came in it.
type Period struct {
	FromS           int     `json:"from_s"`
	Picture         Delays  `json:"picture"`
	Acknowledgement Delays  `json:"acknowledgement"`
	Nodes           []Usage `json:"nodes"`
}

// Usage is what a node held in one period, sampled each second.
type Usage struct {
	Name          string  `json:"name"`
	MeanMemoryMiB float64 `json:"mean_memory_mib"`
	PeakMemoryMiB float64 `json:"peak_memory_mib"`
	PeakLogMiB    float64 `json:"peak_log_mib"`
}

// Trend is a run's periods, in order.
type Trend []Period

// closePeriod adds what the result's tallies have gained since the last period.
func (r *Result) closePeriod(fromS int, nodes []Usage) {
	p := Period{FromS: fromS, Nodes: nodes}
	p.Picture.merge(r.Picture)
	p.Acknowledgement.merge(r.Acknowledgement)
	for _, earlier := range r.Trend {
		p.Picture.remove(earlier.Picture)
		p.Acknowledgement.remove(earlier.Acknowledgement)
	}
	r.Trend = append(r.Trend, p)
}

func meanMemory(u Usage) float64 { return u.MeanMemoryMiB }
func peakMemory(u Usage) float64 { return u.PeakMemoryMiB }
func peakLog(u Usage) float64    { return u.PeakLogMiB }

func (t Trend) series(node int, figure func(Usage) float64) (values []float64) {
	for _, p := range t {
		values = append(values, figure(p.Nodes[node]))
	}
	return values
}

// growth compares the highest period of the last third with that of the first, once the nodes are full.
// It gives the worst node's ratio, and NaN if a node has no figure.
func (t Trend) growth(figure func(Usage) float64) (worst float64) {
	full := slices.DeleteFunc(slices.Clone(t), func(p Period) bool { return p.FromS < fillingS })
	third := len(full) / 3
	if third == 0 || len(t[0].Nodes) == 0 {
		return math.NaN()
	}
	for node := range t[0].Nodes {
		values := full.series(node, figure)
		if slices.Contains(values, 0) {
			return math.NaN()
		}
		worst = max(worst, slices.Max(values[len(values)-third:])/slices.Max(values[:third]))
	}
	return worst
}

// Steady reports whether every node's memory was flat, and its log bounded.
func (t Trend) Steady() bool {
	return t.growth(meanMemory) <= flatMemory && t.growth(peakLog) <= boundedLog
}

func (t Trend) write(table io.Writer) {
	fmt.Fprintln(table, "\nfrom minute\tmean memory, MiB\tpeak\tpeak log, MiB\tpicture p99\tworst\tacknowledgement p99")
	for _, p := range t {
		fmt.Fprintf(table, "%.3g", float64(p.FromS)/60)
		for _, figure := range []func(Usage) float64{meanMemory, peakMemory, peakLog} {
			var each []string
			for _, node := range p.Nodes {
				each = append(each, fmt.Sprintf("%.0f", figure(node)))
			}
			fmt.Fprint(table, "\t", strings.Join(each, " / "))
		}
		fmt.Fprintf(table, "\t%s\t%s\t%s\n", p.Picture.quantileText(0.99), p.Picture.quantileText(1), p.Acknowledgement.quantileText(0.99))
	}
	verdict := "NOT SHOWN TO BE STEADY"
	if t.Steady() {
		verdict = "flat memory and a bounded log"
	}
	fmt.Fprintf(table, "the last third over the first, on the worst node: memory %.2f (limit %v), log %.2f (limit %v): %s\n",
		t.growth(meanMemory), flatMemory, t.growth(peakLog), boundedLog, verdict)
}

// Charts returns the plots of a trend that has periods, by name.
func (t Trend) Charts() map[string]report.Chart {
	var minutes, pictures, acknowledgements []float64
	for _, p := range t {
		minutes = append(minutes, float64(p.FromS)/60)
		pictures = append(pictures, min(p.Picture.QuantileMs(0.99), longestDelayMs))
		acknowledgements = append(acknowledgements, min(p.Acknowledgement.QuantileMs(0.99), longestDelayMs))
	}
	ofNodes := func(title string, figure func(Usage) float64) report.Chart {
		chart := report.Chart{Title: title, Across: "minutes", At: minutes}
		for i, node := range t[0].Nodes {
			chart.Curves = append(chart.Curves, report.Curve{Name: node.Name, Values: t.series(i, figure)})
		}
		return chart
	}
	return map[string]report.Chart{
		"memory": ofNodes("Mean resident memory, MiB", meanMemory),
		"log":    ofNodes("Largest log on disk, MiB", peakLog),
		"delays": {Title: "Delay p99, ms", Across: "minutes", At: minutes, Curves: []report.Curve{
			{Name: "picture", Values: pictures}, {Name: "acknowledgement", Values: acknowledgements},
		}},
	}
}
