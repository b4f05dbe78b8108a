package fuse

import (
	"math"

	"coastpic/internal/tracking/gaussian"
)

// AreaBudget is how much larger than the least possible an ellipse may be, for the sake of accuracy.
const AreaBudget = 1.14

const (
	steps      = 8
	negligible = 0.004
)

// Weigher chooses weights. It keeps its scratch space between calls.
type Weigher struct {
	path  []float64 // the weights after each step, end to end
	areas [steps + 1]float64
}

// Weights returns weights for the estimates, valid until the next call, and a certificate: a bound
// on their ellipse's area over the least that any weights give.
func (w *Weigher) Weights(estimates []Estimate) (weights []float64, certificate float64) {
	n := len(estimates)
	w.path = w.path[:0]
	total := 0.0
	for i := range estimates {
		w.path = append(w.path, estimates[i].Worth)
		total += estimates[i].Worth
	}
	scale(w.path, 1/total)
	if n == 1 {
		return append(w.path[:0], 1), 1
	}
	least, bound, last := math.Inf(1), 0.0, 0
	for step := 0; step <= steps; step++ {
		now := w.path[step*n:]
		area, gradient := areaAndGradient(estimates, now)
		w.areas[step], last = area, step
		sum, steepest := 0.0, 0.0
		for i := range estimates {
			g := gradient.TraceWith(estimates[i].Info)
			steepest = max(steepest, g)
			next := float64(now[i] * g * g)
			sum += next
			w.path = append(w.path, next)
		}
		scale(w.path[(step+1)*n:], 1/sum)
		least, bound = min(least, area), max(bound, 2*area/steepest)
		if least <= 1.02*bound {
			break
		}
	}
	target := float64(AreaBudget * math.Sqrt(least*max(bound, least/1.05)))
	step := 0
	for step < last && w.areas[step] > target {
		step++
	}
	weights = w.path[step*n:][:n]
	if step > 0 {
		back := (target - w.areas[step]) / (w.areas[step-1] - w.areas[step])
		for i := range weights {
			weights[i] += float64(back * (w.path[(step-1)*n+i] - weights[i]))
		}
	}
	sum := 0.0
	for i := range weights {
		if weights[i] < negligible/float64(n) {
			weights[i] = 0
		}
		sum += weights[i]
	}
	scale(weights, 1/sum)
	return weights, target / bound
}

func areaAndGradient(estimates []Estimate, weights []float64) (area float64, gradient gaussian.Matrix) {
	var info gaussian.Matrix
	for i := range estimates {
		info.AddScaled(weights[i], estimates[i].Info)
	}
	gradient.SetInverse(&info)
	area = math.Sqrt(gradient.PositionDet())
	r := 1 / (float64(info[gaussian.UU]*info[gaussian.VV]) - float64(info[gaussian.UV]*info[gaussian.UV]))
	gradient[gaussian.UU] -= float64(r * info[gaussian.VV])
	gradient[gaussian.UV] += float64(r * info[gaussian.UV])
	gradient[gaussian.VV] -= float64(r * info[gaussian.UU])
	return area, gradient
}

func scale(weights []float64, k float64) {
	for i := range weights {
		weights[i] = float64(weights[i] * k)
	}
}
