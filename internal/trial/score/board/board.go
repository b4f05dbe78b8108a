// Package board is the scoreboard: error rates on fixed seeds, held to a committed baseline so that small losses cannot add up.
// It knows nothing of the core, so that the core's own tests can hand it figures. Package rows measures them all.
package board

import (
	"math"
	"strconv"

	"coastpic/internal/trial/score"
)

// FixedSeed is the first seed of every pool in the committed baseline.
const FixedSeed = 1

// Kind says how far a figure may worsen.
type Kind string

// The kinds.
const (
	Safety   Kind = "safety"
	Cost     Kind = "cost"
	Contract Kind = "contract" // a count of breaches, which must be 0 whatever the baseline says
)

// Figure is one error rate. Less is better in each, so that 5% is always 5% of what is wrong, and never of what is right.
type Figure struct {
	Row    int          `json:"row"`
	From   uint64       `json:"from"` // the pool's first seed
	Pool   string       `json:"pool"`
	Name   string       `json:"name"`
	Kind   Kind         `json:"kind"`
	Scenes bool         `json:"scenes,omitempty"` // it counts scenes, so one more is allowed however few there were
	Value  score.Figure `json:"value"`            // NaN where there was nothing to measure
}

// Pool collects the figures of some runs that are scored together.
type Pool struct {
	Name    string
	Figures []Figure
}

// Add takes a rate, a mean or a count of seconds. It keeps six digits.
func (p *Pool) Add(kind Kind, name string, value float64) {
	value, _ = strconv.ParseFloat(strconv.FormatFloat(value, 'g', 6, 64), 64)
	p.Figures = append(p.Figures, Figure{Pool: p.Name, Name: name, Kind: kind, Value: score.Figure(value)})
}

// AddScenes takes a count of coasts, scenes or alerts.
func (p *Pool) AddScenes(kind Kind, name string, count int) {
	p.Figures = append(p.Figures, Figure{Pool: p.Name, Name: name, Kind: kind, Scenes: true, Value: score.Figure(count)})
}

// limit is the most that this figure of a baseline allows.
func (f Figure) limit() float64 {
	share := 0.05
	if f.Kind == Cost {
		share = 0.1
	}
	slack := share * math.Abs(float64(f.Value))
	if f.Scenes {
		slack = max(slack, 1)
	}
	return float64(f.Value) + slack
}

func (f Figure) isBlank() bool { return math.IsNaN(float64(f.Value)) }

func (f Figure) measuresAs(other Figure) bool {
	return f.Row == other.Row && f.Pool == other.Pool && f.Name == other.Name
}
