package bench

import (
	"fmt"
	"math"
	"os"
	"runtime"
	"strings"
	"text/tabwriter"

	"coastpic/internal/trial/score/report"
)

func (s *suite) table() string {
	figures := []figure{offlineSpeed, offlineMemory}
	for _, vessels := range s.StraitVessels {
		figures = append(figures, straitCost(vessels))
	}
	figures = append(figures, pictureDelay, straitDelay, worstPicture, worstFinal, acknowledgement, retried, unanswered,
		nodeCores, nodeMemory, darkError, honesty, missedChecks)

	var text strings.Builder
	sharing := "shared the cores with the load"
	if cores := pinnedCores(); cores > 0 {
		sharing = fmt.Sprintf("had %d cores each", cores)
	}
	fmt.Fprintf(&text, "%s for %d s, on %d seeds from %d, on a machine of %d cores. The three nodes %s.\n\n",
		s.Scenario, s.Seconds, s.Repeats, s.FirstSeed, runtime.NumCPU(), sharing)
	table := tabwriter.NewWriter(&text, 0, 0, 3, ' ', 0)
	for _, subject := range s.subjects {
		fmt.Fprintf(table, "\t%s: median\tworst", subject.name)
	}
	fmt.Fprintln(table, "\tlimit\t")
	for _, f := range figures {
		fmt.Fprint(table, f.name)
		for _, subject := range s.subjects {
			median, worst := f.summary(subject)
			fmt.Fprintf(table, "\t%s\t%s", f.text(median), f.text(worst))
		}
		fmt.Fprintf(table, "\t%s\t%s\n", f.text(f.limit), f.verdict(s.subjects[0]))
	}
	_ = table.Flush() // a strings.Builder cannot fail
	fmt.Fprintf(&text, "\nPlots: %[1]s/strait.svg and %[1]s/delay.svg\n", s.Dir)
	return text.String()
}

func (s *suite) headlines() string {
	median := func(f figure) string {
		value, _ := f.summary(s.subjects[0])
		return f.text(value)
	}
	return fmt.Sprintf(`Headlines (medians)
  error on dark vessels in the strait: %s of the oracle's, with %s of the scorer's limits missed
  picture delay p99, in ms: %s, on three nodes of at most %s cores and %s MiB
  against Stone Soup: %s
  offline: %s reports per core-second, in %s MiB
`, median(darkError), median(missedChecks), median(pictureDelay), median(nodeCores), median(nodeMemory),
		s.againstPeers(), median(offlineSpeed), median(offlineMemory))
}

func (s *suite) againstPeers() string {
	text, _ := os.ReadFile(s.PeersFile) // without it, there is no figure
	times := numberBefore(" times as fast as Stone Soup", string(text))
	if math.IsNaN(times) {
		return "not measured, since make bench-peers did not run to its end"
	}
	return fmt.Sprintf("%.0f times as fast (the limit is %d)", times, leastTimesStoneSoup)
}

func (s *suite) straitChart() report.Chart {
	chart := report.Chart{Title: "Cost of a report, core-µs", Across: "vessels in the strait"}
	for _, vessels := range s.StraitVessels {
		chart.At = append(chart.At, float64(vessels))
	}
	for _, subject := range s.subjects {
		curve := report.Curve{Name: subject.name}
		for _, vessels := range s.StraitVessels {
			median, _ := straitCost(vessels).summary(subject)
			curve.Values = append(curve.Values, median)
		}
		chart.Curves = append(chart.Curves, curve)
	}
	return chart
}

func (s *suite) delayChart() report.Chart {
	const stepMs, widthMs = 10, 1000
	chart := report.Chart{Title: "Pictures that consoles still lack, %", Across: "milliseconds after their time", Logarithmic: true}
	for delayMs := 0; delayMs <= widthMs; delayMs += stepMs {
		chart.At = append(chart.At, float64(delayMs))
	}
	for _, subject := range s.subjects {
		curve := report.Curve{Name: subject.name}
		for _, delayMs := range chart.At {
			curve.Values = append(curve.Values, subject.percentLaterThan(int64(delayMs)))
		}
		chart.Curves = append(chart.Curves, curve)
	}
	return chart
}

func (s *subject) percentLaterThan(limitMs int64) float64 {
	later, all := 0, 0
	for _, run := range s.pictures {
		later, all = later+run.Missed, all+run.Count()
		for delayMs, count := range run.CountByMs {
			if delayMs > limitMs {
				later += count
			}
		}
	}
	return 100 * float64(later) / float64(all)
}
