package portable

import (
	"math"
	"testing"

	"pgregory.net/rapid"
)

func TestAgreesWithPackageMath(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		x := rapid.Float64Range(-690, 690).Draw(t, "x")
		if got := Exp(x); math.Abs(got/math.Exp(x)-1) > 1e-12 {
			t.Errorf("Exp(%v) = %v, want %v", x, got, math.Exp(x))
		}
		if got := Log(math.Exp(x)); math.Abs(got-x) > 1e-11 {
			t.Errorf("Log(e^%v) = %v", x, got)
		}
		angle := x / 690 * math.Pi / 2
		if sin, cos := SinCos(angle); math.Hypot(sin-math.Sin(angle), cos-math.Cos(angle)) > 1e-12 {
			t.Errorf("SinCos(%v) = %v, %v", angle, sin, cos)
		}
	})
}
