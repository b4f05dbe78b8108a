package tracking_test

import (
	"testing"

	"coastpic/internal/tracking/gaussian"
)

// A collision alert takes a pair for all but lost if its places, or its motion until the pass, have a sigma of 700 m.
func TestNeitherPlacesNorMotionHideAPassBesideARingOfEightShips(t *testing.T) {
	const aheadS, lostM2 = 45, 700 * 700
	y := fourthSite{honestUntilS: 1000, addsM: 10, sigmaM: 10, noise: 0.15}.sailBeside(t, fastRing)
	y.watch(150)
	lost, all := 0, 0
	for range 100 {
		y.watch(1)
		for _, track := range y.tracks {
			cov := gaussian.Matrix(track.Cov)
			placesM2 := cov[gaussian.EE] + cov[gaussian.NN]
			cov.Predict(aheadS, gaussian.Acceleration{})
			if all++; max(placesM2, cov[gaussian.EE]+cov[gaussian.NN]-placesM2) >= lostM2 {
				lost++
			}
		}
	}
	if 100*lost > all {
		t.Errorf("%d of %d tracks are too wide to foresee a pass", lost, all)
	}
}
