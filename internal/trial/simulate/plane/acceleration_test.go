package plane

import (
	"math"
	"math/rand/v2"
	"testing"
)

// The craft moves by the filter's own model, in small steps, and is seen through a slanted ellipse.
func TestAFilterOfSixStatesIsConsistentOnItsOwnModel(t *testing.T) {
	const looks, lookS, steps, jerk, alongM, acrossM = 20_000, 2.0, 40, 0.002, 5.0, 15.0
	random, along := rand.New(rand.NewPCG(1, 6)), Heading(0.7)
	noise := Ellipse(along, alongM*alongM, acrossM*acrossM)
	e, a := Estimate{Cov: Blocks{PP: noise, VV: Round(1)}}, Acceleration{AA: Round(0.01)}
	var truth Motion
	var push Vector
	var ofMotion, ofPush float64
	for range looks {
		for range steps {
			const t = lookS / steps
			truth = Motion{truth.Position.Plus(truth.Velocity.Times(t)).Plus(push.Times(t * t / 2)), truth.Velocity.Plus(push.Times(t))}
			push = push.Plus(Vector{random.NormFloat64(), random.NormFloat64()}.Times(math.Sqrt(jerk * t)))
		}
		echo := truth.Position.Plus(along.Times(alongM * random.NormFloat64())).Plus(along.Right().Times(acrossM * random.NormFloat64()))
		a.Predict(&e, lookS, Round(jerk))
		a.Update(&e, echo.Minus(e.Position), e.Cov.PP.Plus(noise).Inverse())
		ofMotion += e.Cov.Inverse().Form(e.Minus(truth)) / 4 / looks
		ofPush += a.AA.Inverse().Form(a.Mean.Minus(push)) / 2 / looks
	}
	if !(math.Abs(ofMotion-1) < 0.06 && math.Abs(ofPush-1) < 0.06) {
		t.Errorf("the ANEES is %.3f of the motion, and %.3f of the acceleration", ofMotion, ofPush)
	}
}
