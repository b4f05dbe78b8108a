package audit

import "coastpic/internal/tracking/gaussian"

// plane is a symmetric 2x2 matrix: the position block of a covariance, or its speed block. The audit
// takes the two apart, since a fault in one would be half hidden by the other.
type plane struct{ xx, xy, yy float64 }

func positionOf(m *gaussian.Matrix) plane {
	return plane{m[gaussian.EE], m[gaussian.EN], m[gaussian.NN]}
}

func speedOf(m *gaussian.Matrix) plane { return plane{m[gaussian.UU], m[gaussian.UV], m[gaussian.VV]} }

// plus returns p + k·other.
func (p plane) plus(k float64, other plane) plane {
	return plane{p.xx + float64(k*other.xx), p.xy + float64(k*other.xy), p.yy + float64(k*other.yy)}
}

func (p plane) inverse() plane {
	r := 1 / (float64(p.xx*p.yy) - float64(p.xy*p.xy))
	return plane{float64(p.yy * r), float64(-p.xy * r), float64(p.xx * r)}
}

func (p plane) times(x, y float64) (float64, float64) {
	return float64(p.xx*x) + float64(p.xy*y), float64(p.xy*x) + float64(p.yy*y)
}

func (p plane) quadratic(x, y float64) float64 {
	return float64(x*(float64(p.xx*x)+float64(2*p.xy*y))) + float64(y*p.yy*y)
}

func (p plane) traceWith(other plane) float64 {
	return float64(p.xx*other.xx) + float64(2*p.xy*other.xy) + float64(p.yy*other.yy)
}
