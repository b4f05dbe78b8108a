package score

import (
	"encoding/json"
	"math"

	"coastpic/internal/trial/score/reference"
)

// sample is one estimate of one vessel at one second, held against the truth.
type sample struct {
	exists                  bool
	positionNEES, stateNEES float64
	eastM, northM           float64 // its error
	areaBin                 int
}

func sampleOf(estimateError reference.Gaussian) sample {
	s := sample{exists: true, eastM: estimateError.Mean[0], northM: estimateError.Mean[1], areaBin: areaBin(estimateError.AreaM2())}
	s.positionNEES, s.stateNEES = estimateError.NEES()
	return s
}

func (s *sample) squaredErrorM2() float64 { return s.eastM*s.eastM + s.northM*s.northM }

// Areas are counted in bins 1% wide, from 0.01 m² to 10⁹ m², so that a median needs no list of them.
const (
	leastAreaM2 = 0.01
	binsPerE    = 100
	areaBins    = 2550
)

func areaBin(areaM2 float64) int {
	if !(areaM2 > leastAreaM2) {
		return 0
	}
	return int(min(math.Log(areaM2/leastAreaM2)*binsPerE, areaBins-1))
}

// Accuracy says how good and how honest many estimates were. Its measures are NaN while it has none.
type Accuracy struct {
	Count int

	positionNEES, stateNEES, squaredErrorM2 float64
	inside                                  int
	areas                                   []int
}

func (a *Accuracy) add(s *sample) {
	if a.areas == nil {
		a.areas = make([]int, areaBins)
	}
	a.Count++
	a.positionNEES += s.positionNEES
	a.stateNEES += s.stateNEES
	a.squaredErrorM2 += s.squaredErrorM2()
	a.areas[s.areaBin]++
	if s.positionNEES <= reference.ChiSquare99 {
		a.inside++
	}
}

func (a *Accuracy) merge(other *Accuracy) {
	if a.areas == nil {
		a.areas = make([]int, areaBins)
	}
	a.Count += other.Count
	a.positionNEES += other.positionNEES
	a.stateNEES += other.stateNEES
	a.squaredErrorM2 += other.squaredErrorM2
	a.inside += other.inside
	for bin, count := range other.areas {
		a.areas[bin] += count
	}
}

// PositionANEES is the mean normalised squared error of position, for each degree of freedom. Above 1 is overconfident.
func (a *Accuracy) PositionANEES() float64 { return a.positionNEES / float64(2*a.Count) }

// StateANEES is the same for position and speed together.
func (a *Accuracy) StateANEES() float64 { return a.stateNEES / float64(4*a.Count) }

// Coverage is the share of truths inside the 99% ellipse.
func (a *Accuracy) Coverage() float64 { return share(a.inside, a.Count) }

// RMSEM is the root mean square distance from the truth.
func (a *Accuracy) RMSEM() float64 { return math.Sqrt(a.squaredErrorM2 / float64(a.Count)) }

// MedianAreaM2 is the median area of the 99% ellipse, to within 1%.
func (a *Accuracy) MedianAreaM2() float64 {
	left := float64(a.Count) / 2
	for bin, count := range a.areas {
		if count > 0 && left <= float64(count) {
			return leastAreaM2 * math.Exp((float64(bin)+left/float64(count))/binsPerE)
		}
		left -= float64(count)
	}
	return math.NaN()
}

// MarshalJSON writes the measures, not the sums behind them.
func (a *Accuracy) MarshalJSON() ([]byte, error) {
	return json.Marshal(map[string]any{
		"count": a.Count, "position_anees": Figure(a.PositionANEES()), "state_anees": Figure(a.StateANEES()),
		"coverage": Figure(a.Coverage()), "rmse_m": Figure(a.RMSEM()), "median_area_m2": Figure(a.MedianAreaM2()),
	})
}

// Figure is a measure that is NaN, and null in JSON, where there was nothing to measure.
type Figure float64

// MarshalJSON writes null for what JSON has no number for.
func (f Figure) MarshalJSON() ([]byte, error) {
	if math.IsNaN(float64(f)) || math.IsInf(float64(f), 0) {
		return []byte("null"), nil
	}
	return json.Marshal(float64(f))
}

func share(part, whole int) float64 { return float64(part) / float64(whole) }
