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

func TestHistoryIsLeftToAReplicaThatCanWriteIt(t *testing.T) {
	const nowMs = 1_000_000
	for _, c := range []struct {
		leader, other Status
		writer        string
	}{
		{Status{FinalMs: nowMs}, Status{FinalMs: nowMs}, "leader"},
		{Status{FinalMs: nowMs, Unwritten: true}, Status{FinalMs: nowMs - 4000}, "other"},
		{Status{FinalMs: nowMs, Unwritten: true}, Status{FinalMs: nowMs, Unwritten: true}, "leader"},
		{Status{FinalMs: nowMs, Unwritten: true}, Status{Phase: Recording}, "leader"},
		{Status{Phase: Recording}, Status{FinalMs: nowMs}, "other"},
	} {
		c.leader.Node, c.other.Node = "leader", "other"
		if writer := foremost(writers([]Status{c.other, c.leader}), "leader")[0]; writer != c.writer {
			t.Errorf("%+v: %s writes", c, writer)
		}
	}
}
