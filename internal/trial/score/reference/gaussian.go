// Package reference holds the estimators that the service is compared with, and the arithmetic
// that checks it. It shares no code with the service's, so that one mistake cannot be in both.
package reference

import "math"

// ChiSquare99 bounds the normalised squared error of 99% of draws in two dimensions: −2 ln 0.01.
const ChiSquare99 = 9.210340371976184

// Gaussian is an estimate in an east-north plane.
type Gaussian struct {
	Mean Vector
	Cov  Matrix
}

// Predict moves the estimate on at constant speed: x ← F x, P ← F P F' + Q, where Q comes from
// white acceleration of the given density, in m²/s³ on each axis. Seconds may be negative.
func (g *Gaussian) Predict(seconds, density float64) {
	p := &g.Cov
	for axis := range 2 {
		g.Mean[axis] += seconds * g.Mean[axis+2]
		for j := range p {
			p[axis][j] += seconds * p[axis+2][j]
		}
	}
	speedNoise := density * math.Abs(seconds)
	for axis := range 2 {
		for i := range p {
			p[i][axis] += seconds * p[i][axis+2]
		}
		p[axis][axis] += speedNoise * seconds * seconds / 3
		p[axis][axis+2] += speedNoise * seconds / 2
		p[axis+2][axis] += speedNoise * seconds / 2
		p[axis+2][axis+2] += speedNoise
	}
}

// Turn rotates the estimate clockwise about a point.
func (g *Gaussian) Turn(radians, aboutEastM, aboutNorthM float64) {
	sin, cos := math.Sincos(radians)
	rotation := Matrix{{cos, sin}, {-sin, cos}, {0, 0, cos, sin}, {0, 0, -sin, cos}}
	relative := Vector{g.Mean[0] - aboutEastM, g.Mean[1] - aboutNorthM, g.Mean[2], g.Mean[3]}
	g.Mean = rotation.apply(&relative)
	g.Mean[0] += aboutEastM
	g.Mean[1] += aboutNorthM
	half, back := rotation.times(&g.Cov), rotation.transposed()
	g.Cov = half.times(&back)
}

// AreaM2 is the area of the ellipse that should hold the vessel 99% of the time.
func (g *Gaussian) AreaM2() float64 {
	return math.Pi * ChiSquare99 * math.Sqrt(g.Cov.blockDeterminant(0))
}

// SigmasM returns the longest and shortest standard deviations of position.
func (g *Gaussian) SigmasM() (major, minor float64) {
	p := &g.Cov
	middle, reach := (p[0][0]+p[1][1])/2, math.Hypot((p[0][0]-p[1][1])/2, p[0][1])
	return math.Sqrt(middle + reach), math.Sqrt(middle - reach)
}

// NEES returns x' P⁻¹ x for the position and for the whole state. It is the normalised squared
// error of an estimate whose plane has the truth as its origin.
func (g *Gaussian) NEES() (position, state float64) {
	p, east, north := &g.Cov, g.Mean[0], g.Mean[1]
	position = (east*east*p[1][1] - 2*east*north*p[0][1] + north*north*p[0][0]) / p.blockDeterminant(0)
	information, _ := p.Inverse()
	for i, weighed := range information.apply(&g.Mean) {
		state += weighed * g.Mean[i]
	}
	return position, state
}

// Information is an estimate as Y = P⁻¹ and y = P⁻¹ x.
type Information struct {
	matrix Matrix
	vector Vector
}

// Information returns the estimate's information form, which is zero if it is not positive definite.
func (g *Gaussian) Information() Information {
	matrix, _ := g.Cov.Inverse()
	return Information{matrix: matrix, vector: matrix.apply(&g.Mean)}
}

// Add adds weight × other. With weights that sum to 1 the total is the covariance intersection;
// with weights of 1 each it is the product, which is right only for independent estimates.
func (y *Information) Add(weight float64, other *Information) {
	y.matrix.AddScaled(weight, &other.matrix)
	for i := range y.vector {
		y.vector[i] += weight * other.vector[i]
	}
}

// Gaussian returns the estimate's mean and covariance.
func (y *Information) Gaussian() Gaussian {
	cov, _ := y.matrix.Inverse()
	return Gaussian{Mean: cov.apply(&y.vector), Cov: cov}
}
