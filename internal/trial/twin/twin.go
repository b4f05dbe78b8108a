// Package twin lets tests do the hand-written 4x4 arithmetic again, slowly and plainly, with gonum.
package twin

import (
	"math/rand/v2"

	"gonum.org/v1/gonum/mat"

	"coastpic/internal/tracking/gaussian"
)

// Dense returns the whole of a matrix.
func Dense(m gaussian.Matrix) *mat.Dense {
	dense, next := mat.NewDense(4, 4, nil), 0
	for row := range 4 {
		for column := row; column < 4; column++ {
			dense.Set(row, column, m[next])
			dense.Set(column, row, m[next])
			next++
		}
	}
	return dense
}

// Inverse returns the inverse of a matrix that has one.
func Inverse(m mat.Matrix) *mat.Dense {
	var inverse mat.Dense
	if err := inverse.Inverse(m); err != nil {
		panic(err)
	}
	return &inverse
}

// Covariance returns a random covariance, often thin and correlated, of the sizes that sites report.
func Covariance(random *rand.Rand) gaussian.Matrix {
	m := gaussian.Matrix{}
	m.AddRound(1, 0.01)
	for range 4 {
		v := Vector(random)
		m.AddOuter(random.ExpFloat64(), &v)
	}
	return m
}

// Column returns a vector as gonum has it.
func Column(v gaussian.Vector) *mat.VecDense {
	return mat.NewVecDense(4, []float64{v.E, v.N, v.U, v.V})
}

// Vector returns a random difference of states.
func Vector(random *rand.Rand) gaussian.Vector {
	return gaussian.Vector{E: 20 * random.NormFloat64(), N: 20 * random.NormFloat64(), U: random.NormFloat64(), V: random.NormFloat64()}
}
