package score

import (
	"encoding/json"
	"math"

	"coastpic/internal/trial/score/reference"
)

// An error is gross if it is both far and far beyond what was stated.
const (
	grossM    = 500
	grossNEES = 100
)

// sample is one estimate of one vessel at one second, held against the truth.
type sample struct {
	exists                  bool
	positionNEES, stateNEES float64
	eastM, northM           float64 // its error
	logArea                 float64 // of its 99% ellipse, in m²
}

func sampleOf(estimateError reference.Gaussian) sample {
	s := sample{exists: true, eastM: estimateError.Mean[0], northM: estimateError.Mean[1], logArea: math.Log(estimateError.AreaM2())}
	s.positionNEES, s.stateNEES = estimateError.NEES()
	return s
}

func (s *sample) squaredErrorM2() float64 { return s.eastM*s.eastM + s.northM*s.northM }
func (s *sample) isInside() bool          { return s.positionNEES <= reference.ChiSquare99 }
func (s *sample) isGross() bool {
	return s.squaredErrorM2() > grossM*grossM && s.positionNEES > grossNEES
}

// Accuracy says how good and how honest many estimates were. Its measures are NaN while it has none.
type Accuracy struct {
	Count int
	Gross int

	positionNEES, stateNEES, squaredErrorM2, logArea float64
	inside                                           int
}

func (a *Accuracy) add(s *sample) {
	a.Count++
	a.Gross += oneIf(s.isGross())
	a.positionNEES += s.positionNEES
	a.stateNEES += s.stateNEES
	a.squaredErrorM2 += s.squaredErrorM2()
	a.logArea += s.logArea
	a.inside += oneIf(s.isInside())
}

func (a *Accuracy) merge(other *Accuracy) {
	a.Count += other.Count
	a.Gross += other.Gross
	a.positionNEES += other.positionNEES
	a.stateNEES += other.stateNEES
	a.squaredErrorM2 += other.squaredErrorM2
	a.logArea += other.logArea
	a.inside += other.inside
}

// PositionANEES is the mean normalised squared error of position, for each degree of freedom. Above 1 is overconfident.
func (a *Accuracy) PositionANEES() float64 { return a.positionNEES / float64(2*a.Count) }

// StateANEES is the same for position and speed together.
func (a *Accuracy) StateANEES() float64 { return a.stateNEES / float64(4*a.Count) }

// Coverage is the share of truths inside the 99% ellipse.
func (a *Accuracy) Coverage() float64 { return share(a.inside, a.Count) }

// RMSEM is the root mean square distance from the truth.
func (a *Accuracy) RMSEM() float64 { return math.Sqrt(a.squaredErrorM2 / float64(a.Count)) }

// AreaM2 is the geometric mean of the 99% ellipse's area. A median would not see a few ellipses of kilometres.
func (a *Accuracy) AreaM2() float64 { return math.Exp(a.logArea / float64(a.Count)) }

// MarshalJSON writes the measures, not the sums behind them.
func (a *Accuracy) MarshalJSON() ([]byte, error) {
	return json.Marshal(map[string]any{
		"count": a.Count, "position_anees": Figure(a.PositionANEES()), "state_anees": Figure(a.StateANEES()),
		"coverage": Figure(a.Coverage()), "gross": a.Gross, "rmse_m": Figure(a.RMSEM()), "area_m2": Figure(a.AreaM2()),
	})
}

func share(part, whole int) float64 { return float64(part) / float64(whole) }

func oneIf(condition bool) int {
	if condition {
		return 1
	}
	return 0
}
