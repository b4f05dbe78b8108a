package report

import (
	"cmp"
	"fmt"
	"html"
	"math"
	"strings"
)

// The measures of a plot, in pixels.
const (
	plotWidth, plotHeight = 480, 290
	plotLeft, plotRight   = 50, plotWidth - 16
	plotTop, plotBottom   = 58, plotHeight - 38
)

// plot is a chart of lines, by default against the seconds of a run.
type plot struct {
	title       string
	logarithmic bool
	lines       []line
	across      string    // what the horizontal axis shows
	at          []float64 // where along it each line's values lie, rising
}

type line struct {
	name, colour string
	dashed       bool
	values       []float64 // NaN leaves a gap
}

// axis maps values to pixels.
type axis struct {
	ticks              []float64
	warp               func(float64) float64
	fromPixel, toPixel float64 // where the first tick is, and the last
}

func (a *axis) place(value float64) float64 {
	low, high := a.warp(a.ticks[0]), a.warp(a.ticks[len(a.ticks)-1])
	return a.fromPixel + (a.toPixel-a.fromPixel)*(a.warp(value)-low)/(high-low)
}

func straight(value float64) float64 { return value }

// evenTicks runs from 0 to at least high, in at most seven steps of 1, 2 or 5 times a power of ten.
func evenTicks(high float64) (ticks []float64) {
	const mostSteps = 7
	step := math.Pow(10, math.Floor(math.Log10(high/mostSteps)))
	for _, factor := range []float64{2, 2.5, 2} {
		if high > mostSteps*step {
			step *= factor
		}
	}
	for i := range int(math.Ceil(high/step)) + 1 {
		ticks = append(ticks, float64(i)*step)
	}
	return ticks
}

func decadeTicks(low, high float64) (ticks []float64) {
	for power := math.Floor(math.Log10(low)); power < math.Floor(math.Log10(high))+2; power++ {
		ticks = append(ticks, math.Pow(10, power))
	}
	return ticks
}

func (p *plot) shows(value float64) bool {
	return value < math.Inf(1) && (value > 0 || value == 0 && !p.logarithmic)
}

func (p *plot) position(i int) float64 {
	if p.at == nil {
		return float64(i)
	}
	return p.at[i]
}

func (p *plot) axes() (x, y axis) {
	right, low, high := 1.0, math.Inf(1), 0.0
	for _, l := range p.lines {
		for i, value := range l.values {
			right = max(right, p.position(i))
			if p.shows(value) {
				low, high = min(low, value), max(high, value)
			}
		}
	}
	if high == 0 {
		low, high = 1, 1
	}
	x = axis{evenTicks(right), straight, plotLeft, plotRight}
	if p.logarithmic {
		return x, axis{decadeTicks(low, high), math.Log, plotBottom, plotTop}
	}
	return x, axis{evenTicks(high), straight, plotBottom, plotTop}
}

// draw returns the plot's SVG elements.
func (p *plot) draw() string {
	var out strings.Builder
	x, y := p.axes()
	fmt.Fprintf(&out, `<text x="12" y="22" font-size="14" font-weight="bold">%s</text>`+"\n", html.EscapeString(p.title))
	for _, tick := range y.ticks {
		fmt.Fprintf(&out, `<path d="M%d %.1fH%d" stroke="#e3e6ea"/><text x="%d" y="%.1f" text-anchor="end">%.6g</text>`+"\n",
			plotLeft, y.place(tick), plotRight, plotLeft-6, y.place(tick)+4, tick)
	}
	for _, tick := range x.ticks {
		fmt.Fprintf(&out, `<text x="%.1f" y="%d" text-anchor="middle">%.6g</text>`+"\n", x.place(tick), plotBottom+16, tick)
	}
	fmt.Fprintf(&out, `<text x="%d" y="%d" text-anchor="middle">%s</text>`+"\n", (plotLeft+plotRight)/2, plotBottom+31, cmp.Or(p.across, "seconds"))
	const letterWidth, keyWidth = 7, 36
	keyAt := 12
	for _, l := range p.lines {
		dashes := ""
		if l.dashed {
			dashes = ` stroke-dasharray="5 3"`
		}
		fmt.Fprintf(&out, `<path d="M%d 38h18%s" fill="none" stroke="%s" stroke-width="2"%s/><text x="%d" y="42">%s</text>`+"\n",
			keyAt, p.path(l.values, &x, &y), l.colour, dashes, keyAt+23, html.EscapeString(l.name))
		keyAt += keyWidth + letterWidth*len(l.name)
	}
	return out.String()
}

func (p *plot) path(values []float64, x, y *axis) string {
	var out strings.Builder
	for i, value := range values {
		if !p.shows(value) {
			continue
		}
		pen := 'L'
		if i == 0 || !p.shows(values[i-1]) {
			pen = 'M'
		}
		fmt.Fprintf(&out, "%c%.1f %.1f", pen, x.place(p.position(i)), y.place(value))
	}
	return out.String()
}

// svg sets plots side by side in one image, on white so that it reads on a dark page too.
func svg(plots ...plot) string {
	var out strings.Builder
	fmt.Fprintf(&out, `<svg xmlns="http://www.w3.org/2000/svg" width="%[1]d" height="%[2]d" viewBox="0 0 %[1]d %[2]d" `+
		`font-family="sans-serif" font-size="12" fill="#24292f">`+"\n"+`<rect width="100%%" height="100%%" fill="#fff"/>`+"\n",
		len(plots)*plotWidth, plotHeight)
	for i := range plots {
		fmt.Fprintf(&out, `<g transform="translate(%d)">`+"\n%s</g>\n", i*plotWidth, plots[i].draw())
	}
	return out.String() + "</svg>\n"
}
