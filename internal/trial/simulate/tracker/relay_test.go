package tracker

import (
	"testing"

	"coastpic/internal/trial/simulate/plane"
	"coastpic/internal/trial/truth"
)

func TestATrackMergedAtAFixedWeightHasTheOriginThatPlacedIt(t *testing.T) {
	of := func(vessel int32, sigmaM float64) []Track {
		cov := plane.Blocks{PP: plane.Round(sigmaM * sigmaM), VV: plane.Round(1)}
		return []Track{{ID: uint64(vessel), hops: 1, lead: 1, Estimate: plane.Estimate{Cov: cov}, Origin: truth.Origin{Vessel: vessel}}}
	}
	relay := Relay{LoopSites: 2, Weight: 0.2}
	if merged := relay.Merge(of(1, 130), of(2, 7), 0, 0); len(merged) != 1 || merged[0].Origin.Vessel != 2 {
		t.Errorf("they merge to %+v", merged)
	}
}
