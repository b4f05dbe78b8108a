package doubt

import (
	"math"
	"slices"
	"testing"

	"coastpic/internal/tracking/state"
)

func TestEveryFigureThatIsNotFiniteIsCleared(t *testing.T) {
	vessels := slices.Repeat([]state.Vessel{state.NewVessel(0)}, 3)
	vessels[0].EchoesM[1], vessels[1].Told.Swerve.Last.Lat = math.NaN(), math.Inf(-1)
	vessels[2].MaybeWas = []state.Candidate{{ID: 1, Odds: math.NaN()}}
	ClearNonFinite(vessels)
	if vessels[0].EchoesM[1] != 0 || vessels[1].Told.Swerve.Last.Lat != 0 || vessels[2].MaybeWas[0].Odds != 0 {
		t.Errorf("one is left in %+v", vessels)
	}
}
