package draw

import (
	"math/rand/v2"
	"testing"

	"coastpic/api"
	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/trial/twin"
)

func TestRoundingMakesNoCovarianceSmaller(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 1000 {
		exact := twin.Covariance(random)
		state := api.State{Cov: exact}
		shorten(&state)
		gained := gaussian.Matrix(state.Cov)
		if gained.AddScaled(-1, &exact); !gained.PositiveDefinite() {
			t.Fatalf("%v was rounded to %v", exact, state.Cov)
		}
	}
}
