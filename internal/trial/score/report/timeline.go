package report

import (
	"math"

	"coastpic/internal/trial/score"
	"coastpic/internal/trial/score/reference"
)

// Colours that colour-blind readers can tell apart (Okabe and Ito).
const (
	blue   = "#0072b2"
	orange = "#d55e00"
	green  = "#009e73"
)

// EchoPlot returns an SVG image of what each estimator claimed through a run, and how honest that was.
func EchoPlot(revision *score.Revision) string {
	return svg(claimPlot(revision.Timeline), honestyPlot(revision.Timeline))
}

func timelinePlots(timeline []score.Moment) []plot {
	return []plot{
		claimPlot(timeline),
		honestyPlot(timeline),
		{title: "Real error: RMSE, m", lines: estimatorLines(timeline, func(g score.Glimpse) float64 { return float64(g.RMSEM) })},
		{title: "Wrong tracks, % of the vessels due", lines: []line{
			{name: "missed", colour: blue, values: shares(timeline, func(m *score.Moment) score.Figure { return m.Missed })},
			{name: "doubled", colour: orange, values: shares(timeline, func(m *score.Moment) score.Figure { return m.Doubled })},
			{name: "false", colour: green, dashed: true, values: shares(timeline, func(m *score.Moment) score.Figure { return m.False })},
		}},
	}
}

func claimPlot(timeline []score.Moment) plot {
	return plot{title: "Stated uncertainty: mean sigma, m", lines: estimatorLines(timeline, func(g score.Glimpse) float64 {
		return math.Sqrt(float64(g.AreaM2) / (math.Pi * reference.ChiSquare99))
	})}
}

func honestyPlot(timeline []score.Moment) plot {
	return plot{
		title: "ANEES against the truth: above 1 is overconfident", logarithmic: true,
		lines: estimatorLines(timeline, func(g score.Glimpse) float64 { return float64(g.PositionANEES) }),
	}
}

func estimatorLines(timeline []score.Moment, measure func(score.Glimpse) float64) []line {
	lines := []line{{name: "coastpic", colour: blue}, {name: "oracle", colour: green, dashed: true}, {name: "naive product", colour: orange}}
	for _, moment := range timeline {
		for i, glimpse := range []score.Glimpse{moment.Service, moment.Oracle, moment.Naive} {
			lines[i].values = append(lines[i].values, measure(glimpse))
		}
	}
	return lines
}

func shares(timeline []score.Moment, share func(*score.Moment) score.Figure) []float64 {
	values := make([]float64, len(timeline))
	for i := range timeline {
		values[i] = 100 * float64(share(&timeline[i]))
	}
	return values
}
