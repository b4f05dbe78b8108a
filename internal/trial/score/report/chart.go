package report

// Chart is some curves that share their horizontal positions.
type Chart struct {
	Title, Across string
	Logarithmic   bool
	At            []float64
	Curves        []Curve
}

// Curve has a value for each of its chart's positions.
type Curve struct {
	Name   string
	Values []float64
}

// SVG draws the chart.
func (c Chart) SVG() string {
	p := plot{title: c.Title, across: c.Across, logarithmic: c.Logarithmic, at: c.At}
	colours := []string{blue, orange, green}
	for i, curve := range c.Curves {
		p.lines = append(p.lines, line{name: curve.Name, colour: colours[i%len(colours)], values: curve.Values})
	}
	return svg(p)
}
