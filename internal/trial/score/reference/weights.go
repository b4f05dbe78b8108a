package reference

import "math"

// The weights of least position area minimise f(w) = ln det Yᵥᵥ − ln det Y, where Y = Σ wᵢYᵢ and
// Yᵥᵥ is its block of speeds. f is convex. Its slope along wᵢ is −gᵢ, with
// gᵢ = tr(Y⁻¹Yᵢ) − tr(Yᵥᵥ⁻¹Yᵢ,ᵥᵥ), and Σ wᵢgᵢ = 2, so f is within max gᵢ − 2 of its least value.

const (
	convergedGap = 1e-4 // the area is then within 0.005% of the least
	mostSteps    = 2000
	mostHalvings = 30
)

// LeastAreaWeights fills weights with those whose intersection has the smallest position ellipse.
// From the sharpest single estimate, each step moves weight from the least useful estimate that
// has some to the most useful, as far as Newton's method says.
func LeastAreaWeights(estimates []Information, weights []float64) {
	clear(weights)
	first := Sharpest(estimates)
	weights[first] = 1
	at := assess(&estimates[first].matrix)
	for range mostSteps {
		gainer, loser, most, least := at.extremes(estimates, weights)
		if most-2 < convergedGap {
			return
		}
		direction := estimates[gainer].matrix
		direction.AddScaled(-1, &estimates[loser].matrix)
		step := at.descend(&direction, min(weights[loser], (most-least)/at.curvature(&direction)))
		if step == 0 {
			return
		}
		weights[gainer] += step
		weights[loser] -= step
	}
}

// mixture is Y for one choice of weights.
type mixture struct {
	information  Matrix
	cov          Matrix  // Y⁻¹
	speedInverse Matrix  // Yᵥᵥ⁻¹, with zeros around it
	spread       float64 // exp f: the determinant of the position's covariance
}

func assess(y *Matrix) mixture {
	cov, determinant := y.Inverse()
	speeds := y.blockDeterminant(2)
	m := mixture{information: *y, cov: cov, spread: math.Inf(1)}
	if determinant > 0 {
		m.spread = speeds / determinant
		m.speedInverse[2] = [4]float64{2: y[3][3] / speeds, 3: -y[2][3] / speeds}
		m.speedInverse[3] = [4]float64{2: -y[2][3] / speeds, 3: y[2][2] / speeds}
	}
	return m
}

// extremes returns the estimate of greatest gᵢ, that of least gᵢ among those with weight, and the two gᵢ.
func (m *mixture) extremes(estimates []Information, weights []float64) (gainer, loser int, most, least float64) {
	usefulness := m.cov
	usefulness.AddScaled(-1, &m.speedInverse)
	most, least = math.Inf(-1), math.Inf(1)
	for i := range estimates {
		g := usefulness.traceWith(&estimates[i].matrix)
		if g > most {
			gainer, most = i, g
		}
		if g < least && weights[i] > 0 {
			loser, least = i, g
		}
	}
	return gainer, loser, most, least
}

// curvature is the second derivative of f along D: tr((Y⁻¹D)²) − tr((Yᵥᵥ⁻¹Dᵥᵥ)²).
func (m *mixture) curvature(direction *Matrix) float64 {
	whole, speeds := m.cov.times(direction), m.speedInverse.times(direction)
	sum := 0.0
	for i := range whole {
		for j := range whole[i] {
			sum += whole[i][j]*whole[j][i] - speeds[i][j]*speeds[j][i]
		}
	}
	return max(sum, math.SmallestNonzeroFloat64)
}

// descend moves along a direction, halving the step until the area does not grow, and returns the step taken.
func (m *mixture) descend(direction *Matrix, step float64) float64 {
	const rounding = 1e-12 // lets a crumb of weight go, although that gains nothing measurable
	for range mostHalvings {
		y := m.information
		y.AddScaled(step, direction)
		if next := assess(&y); next.spread <= m.spread*(1+rounding) {
			*m = next
			return step
		}
		step /= 2
	}
	return 0
}
