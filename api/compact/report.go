package compact

import (
	"math"

	"coastpic/api"
)

// A rounded report's numbers are whole steps. Its covariance is held as its Cholesky factor, so that a thin ellipse stays thin.
const (
	perDegree           = 250_000 // 0.45 m
	perMetrePerS        = 50
	perCertainty        = 1000
	perHeadingDeg       = 10
	factorBits          = 6 // of a diagonal entry's mantissa
	perDiagonal         = 1 << factorBits
	mostSteps           = 1 << 30
	mostSpeedSteps      = 1000 * perMetrePerS
	roundingM2          = 0.1    // holds the error of rounding a position, in any direction
	roundingM2PerS2     = 0.0002 // and a velocity
	mantissaBitsDropped = 52 - factorBits
)

// The places of a report's steps, in the order that they are sent.
const (
	atVe = iota
	atVn
	atLat
	atLon
	atExistence
	atHeading // from 1, or 0 for none
	atAge     // since it was seen, in ms from 1, or 0 for none
	atFactor
	stepCount = atFactor + 10
)

type steps [stepCount]int32

// RoundReport returns a report whose numbers a [Part] can hold. Its covariance is no smaller than the exact one in any direction,
// and allows for the rounding. Its existence is no greater. One that has no such form, as an invalid one, comes back with false.
func RoundReport(exact *api.Report, timeMs int64) (api.Report, bool) {
	const mostTries = 16
	if _, valid := cholesky(&exact.Cov); !valid || exact.Existence < 1.0/perCertainty || exact.Existence > 1 {
		return *exact, false
	}
	least := exact.Cov
	for entry, more := range [...]float64{0: roundingM2, 4: roundingM2, 7: roundingM2PerS2, 9: roundingM2PerS2} {
		least[entry] += more
	}
	for try := range mostTries {
		r := *exact
		for entry, x := range least {
			r.Cov[entry] = x * (1 + float64(try+2)/perDiagonal)
		}
		s, fits := stepsOf(&r, timeMs)
		if !fits {
			break
		}
		if float64(s[atExistence])/perCertainty > exact.Existence {
			s[atExistence]--
		}
		s.fill(&r, timeMs)
		excess := r.Cov
		for entry, x := range least {
			excess[entry] -= x
		}
		if _, wider := cholesky(&excess); wider && IsRounded(&r, timeMs) {
			return r, true
		}
	}
	return *exact, false
}

// IsRounded reports whether a [Part] can hold a report exactly.
func IsRounded(r *api.Report, timeMs int64) bool {
	_, exact := exactSteps(r, timeMs)
	return exact
}

func exactSteps(r *api.Report, timeMs int64) (steps, bool) {
	s, fits := stepsOf(r, timeMs)
	back := *r
	s.fill(&back, timeMs)
	return s, fits && back == *r
}

// stepsOf returns the nearest steps.
func stepsOf(r *api.Report, timeMs int64) (s steps, fits bool) {
	factor, fits := cholesky(&r.Cov)
	nearest := func(x, most float64) int32 {
		fits = fits && math.Abs(x) <= most
		return int32(math.Round(x))
	}
	s[atVe], s[atVn] = nearest(r.Ve*perMetrePerS, mostSpeedSteps), nearest(r.Vn*perMetrePerS, mostSpeedSteps)
	s[atLat], s[atLon] = nearest(r.Lat*perDegree, mostSteps), nearest(r.Lon*perDegree, mostSteps)
	s[atExistence] = nearest(r.Existence*perCertainty, perCertainty)
	if r.HeadingDeg.Given {
		fits = fits && r.HeadingDeg.Value >= 0
		s[atHeading] = 1 + nearest(r.HeadingDeg.Value*perHeadingDeg, 360*perHeadingDeg)%(360*perHeadingDeg)
	}
	if r.SeenMs != 0 {
		fits = fits && r.SeenMs <= timeMs
		s[atAge] = 1 + nearest(float64(timeMs-r.SeenMs), mostSteps)
	}
	for row := range 4 {
		own := s[atFactor+row*(row+1)/2:]
		own[row] = int32((math.Float64bits(factor[row][row]) + 1<<(mantissaBitsDropped-1)) >> mantissaBitsDropped)
		for column := range row {
			// A column keeps its direction, or a long ellipse would turn.
			scale := diagonalOf(s[atFactor+column*(column+3)/2]) / factor[column][column]
			own[column] = nearest(factor[row][column]*scale/diagonalOf(own[row])*perDiagonal, mostSteps)
		}
	}
	return s, fits && r.Malformed == ""
}

func diagonalOf(step int32) float64 { return math.Float64frombits(uint64(step) << mantissaBitsDropped) }

// fill sets a report's numbers, to the same bits on any processor.
func (s *steps) fill(r *api.Report, timeMs int64) {
	r.Ve, r.Vn = float64(s[atVe])/perMetrePerS, float64(s[atVn])/perMetrePerS
	r.Lat, r.Lon = float64(s[atLat])/perDegree, float64(s[atLon])/perDegree
	r.Existence, r.HeadingDeg, r.SeenMs = float64(s[atExistence])/perCertainty, api.Optional[float64]{}, 0
	if s[atHeading] != 0 {
		r.HeadingDeg = api.Some(float64(s[atHeading]-1) / perHeadingDeg)
	}
	if s[atAge] != 0 {
		r.SeenMs = timeMs - int64(s[atAge]-1)
	}
	var factor [4][4]float64
	for row := range 4 {
		own := s[atFactor+row*(row+1)/2:]
		factor[row][row] = diagonalOf(own[row])
		for column := range row {
			factor[row][column] = float64(own[column]) * factor[row][row] / perDiagonal
		}
	}
	for row := range 4 {
		for column := row; column < 4; column++ {
			r.Cov[entryOf(row, column)] = dot(factor[row][:row+1], factor[column][:])
		}
	}
}

// entryOf is a place in the upper triangle.
func entryOf(row, column int) int { return row*(7-row)/2 + column }

func dot(a, b []float64) (sum float64) {
	for k, x := range a {
		sum += float64(x * b[k])
	}
	return sum
}

func cholesky(cov *[10]float64) (factor [4][4]float64, positive bool) {
	for row := range 4 {
		for column := range row {
			factor[row][column] = (cov[entryOf(column, row)] - dot(factor[row][:column], factor[column][:])) / factor[column][column]
		}
		factor[row][row] = math.Sqrt(cov[entryOf(row, row)] - dot(factor[row][:row], factor[row][:]))
		if d := factor[row][row]; !(d > 0 && d <= math.MaxFloat32) {
			return factor, false
		}
	}
	return factor, true
}
