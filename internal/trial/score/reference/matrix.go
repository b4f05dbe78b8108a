package reference

import "math"

// Matrix is a symmetric matrix over (east m, north m, east speed, north speed).
type Matrix [4][4]float64

// Vector is (east m, north m, east speed, north speed).
type Vector [4]float64

// FromTriangle unfolds the contract's upper triangle.
func FromTriangle(c *[10]float64) Matrix {
	return Matrix{
		{c[0], c[1], c[2], c[3]},
		{c[1], c[4], c[5], c[6]},
		{c[2], c[5], c[7], c[8]},
		{c[3], c[6], c[8], c[9]},
	}
}

// AddScaled adds factor × other to m.
func (m *Matrix) AddScaled(factor float64, other *Matrix) {
	for i := range m {
		for j := range m[i] {
			m[i][j] += factor * other[i][j]
		}
	}
}

// Scaled returns factor × m.
func (m *Matrix) Scaled(factor float64) (scaled Matrix) {
	scaled.AddScaled(factor, m)
	return scaled
}

// Inverse returns the inverse by Gauss-Jordan elimination, and the determinant.
// The determinant is 0 if m is not positive definite.
func (m *Matrix) Inverse() (inverse Matrix, determinant float64) {
	a := *m
	determinant = 1
	for k := range a {
		pivot := a[k][k]
		if !(pivot > 0) || math.IsInf(pivot, 0) {
			return Matrix{}, 0
		}
		determinant *= pivot
		a[k][k] = 1
		r := 1 / pivot
		p0, p1, p2, p3 := a[k][0]*r, a[k][1]*r, a[k][2]*r, a[k][3]*r
		for i := range a {
			row := &a[i]
			factor := row[k]
			row[k] = 0
			row[0], row[1], row[2], row[3] = row[0]-factor*p0, row[1]-factor*p1, row[2]-factor*p2, row[3]-factor*p3
		}
		a[k] = [4]float64{p0, p1, p2, p3}
	}
	return a, determinant
}

func (m *Matrix) apply(v *Vector) (product Vector) {
	for i := range m {
		product[i] = m[i][0]*v[0] + m[i][1]*v[1] + m[i][2]*v[2] + m[i][3]*v[3]
	}
	return product
}

func (m *Matrix) times(other *Matrix) (product Matrix) {
	for i := range m {
		for j := range m[i] {
			product[i][j] = m[i][0]*other[0][j] + m[i][1]*other[1][j] + m[i][2]*other[2][j] + m[i][3]*other[3][j]
		}
	}
	return product
}

func (m *Matrix) transposed() (t Matrix) {
	for i := range m {
		for j := range m[i] {
			t[j][i] = m[i][j]
		}
	}
	return t
}

// traceWith returns tr(m × symmetric).
func (m *Matrix) traceWith(symmetric *Matrix) (trace float64) {
	for i := range m {
		a, b := &m[i], &symmetric[i]
		trace += a[0]*b[0] + a[1]*b[1] + a[2]*b[2] + a[3]*b[3]
	}
	return trace
}

// blockDeterminant is that of the position block (from 0) or the speed block (from 2).
func (m *Matrix) blockDeterminant(from int) float64 {
	return m[from][from]*m[from+1][from+1] - m[from][from+1]*m[from+1][from]
}
