package replica

import "testing"

func TestOnlyAReplicaThatGainsNothingIsStalled(t *testing.T) {
	for stepsPerSecond, wanted := range map[float64]bool{0.8: true, 1: true, 1.3: false} {
		var gains headway
		stalled := false
		for ms := int64(0); ms < 60_000; ms += 250 {
			stalled = gains.stalled(100_000+ms, 50_000+int64(stepsPerSecond*float64(ms))) || stalled
		}
		if stalled != wanted {
			t.Errorf("at %v steps a second it is stalled: %v", stepsPerSecond, stalled)
		}
	}
}
