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

func TestHistoryIsLeftToTheReplicaThatRanTheSteps(t *testing.T) {
	const nowMs = 1_000_000
	for _, c := range []struct {
		leaderLeaptMs, otherFinalMs int64
		writer                      string
	}{{0, nowMs, "leader"}, {nowMs - 5000, nowMs - 4000, "other"}, {nowMs - 5000, nowMs - 60_000, "leader"}, {nowMs - 600_000, nowMs, "leader"}} {
		all := []Status{{Node: "other", FinalMs: c.otherFinalMs}, {Node: "leader", FinalMs: nowMs, LeaptMs: c.leaderLeaptMs}}
		if writer := foremost(leastLeapt(all), "leader")[0]; writer != c.writer {
			t.Errorf("%+v: %s writes", c, writer)
		}
	}
}
