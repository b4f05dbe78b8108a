package score

import (
	"encoding/json"
	"math"
	"slices"
)

// Sheet is all that a run is judged by. It is small, so that it can be kept and compared with a later one.
type Sheet struct {
	Scenario string  `json:"scenario"`
	Seed     uint64  `json:"seed"`
	Drawn    string  `json:"drawn,omitempty"`
	Checks   []Check `json:"checks"`
}

// Misses returns the checks that the run fails.
func (s Sheet) Misses() []Check {
	return slices.DeleteFunc(slices.Clone(s.Checks), func(c Check) bool { return c.Met })
}

// Measure names one figure.
type Measure struct {
	Name    string `json:"measure"`
	Short   string `json:"short"` // for the head of a column
	Unit    Unit   `json:"unit"`
	AtLeast bool   `json:"at_least"` // more is better
}

// Unit says how a value is written.
type Unit string

// The units.
const (
	Ratio Unit = "ratio"
	Share Unit = "share"
	Count Unit = "count"
)

// Check is what a run measured, and the limit that it is held to.
type Check struct {
	Revision string `json:"revision"` // empty for the audit of sites
	Measure
	Value Figure `json:"value"` // NaN where there was nothing to measure
	Limit Figure `json:"limit"` // NoLimit where the figure is only for information
	Met   bool   `json:"met"`
}

// NoLimit stands for the limit of a figure that cannot fail.
var NoLimit = math.NaN()

// Check holds a value to a limit. A value of NaN misses it, so that an empty run cannot pass.
func (m Measure) Check(revision string, value, limit float64) Check {
	met := value <= limit
	if m.AtLeast {
		met = value >= limit
	}
	return Check{Revision: revision, Measure: m, Value: Figure(value), Limit: Figure(limit), Met: met || math.IsNaN(limit)}
}

// HeldTo returns the check under another limit. One that had nothing to measure stays excused.
func (c Check) HeldTo(limit float64) Check {
	held := c.Check(c.Revision, float64(c.Value), limit)
	held.Met = held.Met || c.Met && math.IsNaN(float64(c.Value))
	return held
}

// ifAny excuses a check that had nothing to measure.
func (c Check) ifAny(count int) Check {
	if count == 0 {
		c.Value, c.Met = Figure(math.NaN()), true
	}
	return c
}

// Figure is a number that is NaN, and null in JSON, where there is none.
type Figure float64

// MarshalJSON writes null for what JSON has no number for.
func (f Figure) MarshalJSON() ([]byte, error) {
	if math.IsNaN(float64(f)) || math.IsInf(float64(f), 0) {
		return []byte("null"), nil
	}
	return json.Marshal(float64(f))
}

// UnmarshalJSON reads null as NaN.
func (f *Figure) UnmarshalJSON(text []byte) error {
	*f = Figure(math.NaN())
	return json.Unmarshal(text, (*float64)(f))
}
