package gaussian_test

import (
	"math"
	"math/rand/v2"
	"testing"

	"gonum.org/v1/gonum/mat"

	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/trial/twin"
)

func TestAgreesWithGonum(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	same := func(what string, got, want float64) {
		t.Helper()
		if math.Abs(got-want) > 1e-8*math.Abs(want) {
			t.Fatalf("%s is %v, want %v", what, got, want)
		}
	}
	for range 1000 {
		m, other, v := twin.Covariance(random), twin.Covariance(random), twin.Vector(random)
		dense, column := twin.Dense(m), twin.Column(v)

		var inverse gaussian.Matrix
		if inverse.SetInverse(&m); !mat.EqualApprox(twin.Dense(inverse), twin.Inverse(dense), 1e-8) {
			t.Fatalf("the inverse of %v is not %v", m, inverse)
		}
		distance, det := m.Distance(v)
		same("the distance", distance, mat.Inner(column, twin.Inverse(dense), column))
		same("the determinant", det, mat.Det(dense))
		same("the quadratic form", m.Quadratic(v), mat.Inner(column, dense, column))

		var product mat.Dense
		product.Mul(dense, twin.Dense(other))
		same("the trace", m.TraceWith(&other), mat.Trace(&product))

		var sandwich, want gaussian.Matrix
		sandwich.AddSandwich(&m, other.Position())
		want.AddPosition(other.Position())
		if product.Product(dense, twin.Dense(want), dense); !mat.EqualApprox(twin.Dense(sandwich), &product, 1e-8) {
			t.Fatalf("the sandwich is %v, want %v", sandwich, mat.Formatted(&product))
		}

		var eigen mat.EigenSym
		eigen.Factorize(mat.NewSymDense(2, []float64{m[gaussian.EE], m[gaussian.EN], m[gaussian.EN], m[gaussian.NN]}), false)
		same("the short axis", m.LeastPositionVariance(), eigen.Values(nil)[0])
	}
}

func TestPredictionFollowsItsFormula(t *testing.T) {
	const s = 7.0
	m := twin.Covariance(rand.New(rand.NewPCG(3, 4)))
	f := mat.NewDense(4, 4, []float64{1, 0, s, 0, 0, 1, 0, s, 0, 0, 1, 0, 0, 0, 0, 1})
	var want, q mat.Dense
	want.Product(f, twin.Dense(m), f.T())
	q.Kronecker(mat.NewDense(2, 2, []float64{s * s * s / 3, s * s / 2, s * s / 2, s}), mat.NewDense(2, 2, []float64{0.3, 0.1, 0.1, 0.2}))
	want.Add(&want, &q)
	if m.Predict(s, gaussian.Acceleration{EE: 0.3, EN: 0.1, NN: 0.2}); !mat.EqualApprox(twin.Dense(m), &want, 1e-10) {
		t.Errorf("got %v, want %v", m, mat.Formatted(&want))
	}
}

func TestPositiveDefiniteAgreesWithCholesky(t *testing.T) {
	random := rand.New(rand.NewPCG(5, 6))
	refused := 0
	for range 2000 {
		m, v := twin.Covariance(random), twin.Vector(random)
		m.AddOuter(-0.1*random.Float64(), &v)
		var cholesky mat.Cholesky
		want := cholesky.Factorize(mat.NewSymDense(4, twin.Dense(m).RawMatrix().Data))
		if m.PositiveDefinite() != want {
			t.Fatalf("%v: want %v", m, want)
		}
		if !want {
			refused++
		}
	}
	if refused < 200 || refused > 1800 {
		t.Errorf("%d of 2000 were refused, so one of the cases is hardly tested", refused)
	}
}
