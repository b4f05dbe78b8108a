package fuse

import (
	"coastpic/internal/tracking/gaussian"
	"math"
)

func full(m *gaussian.Matrix) (f [4][4]float64) {
	k := 0
	for i := 0; i < 4; i++ {
		for j := i; j < 4; j++ {
			f[i][j] = m[k]
			f[j][i] = m[k]
			k++
		}
	}
	return
}
func mul(a, b [4][4]float64) (c [4][4]float64) {
	for i := range 4 {
		for j := range 4 {
			for k := range 4 {
				c[i][j] += a[i][k] * b[k][j]
			}
		}
	}
	return
}
func sym(f [4][4]float64) (m gaussian.Matrix) {
	k := 0
	for i := 0; i < 4; i++ {
		for j := i; j < 4; j++ {
			m[k] = (f[i][j] + f[j][i]) / 2
			k++
		}
	}
	return
}

// exact minimises the error expected of independent reports, subject to the budget of area, by
// Lagrange's method.
func exact(es []Estimate) []float64 {
	n := len(es)
	w := make([]float64, n)
	for i := range w {
		w[i] = 1 / float64(n)
	}
	least := 0.0
	for range 60 {
		a, g := areaAndGradient(es, w)
		least = a
		for i := range w {
			w[i] *= g.TraceWith(es[i].Info) / 2
		}
	}
	best := append([]float64(nil), w...)
	target := least * AreaBudget
	lo, hi := 0.0, 8.0
	for range 8 {
		lam := (lo + hi) / 2
		if lo == 0 {
			lam = hi / 3
		}
		var area float64
		for range 14 {
			var Y, N, P gaussian.Matrix
			for i := range w {
				Y.AddScaled(w[i], es[i].Info)
				N.AddScaled(w[i]*w[i]/es[i].Worth, es[i].Info)
			}
			P.SetInverse(&Y)
			p := full(&P)
			Af := mul(mul(p, [4][4]float64{{1}, {0, 1}}), p)
			A := sym(Af)
			B := sym(mul(mul(Af, full(&N)), p))
			J := A.TraceWith(&N)
			var G gaussian.Matrix
			area, G = areaAndGradient(es, w)
			s := 0.0
			for i := range w {
				t := (B.TraceWith(es[i].Info) + lam*J/2*(G.TraceWith(es[i].Info)-2)) * es[i].Worth / A.TraceWith(es[i].Info)
				w[i] += (math.Min(1, math.Max(0, t)) - w[i]) * 0.6 / (1 + lam)
				s += w[i]
			}
			scale(w, 1/s)
		}
		area, _ = areaAndGradient(es, w)
		if area <= target {
			copy(best, w)
			hi = lam
		} else {
			lo = lam
		}
	}
	return best
}
