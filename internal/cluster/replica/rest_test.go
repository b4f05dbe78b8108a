package replica

import (
	"slices"
	"testing"
	"time"
)

func TestOnlyTheForemostReplicaRunsTheStepsOfAStorm(t *testing.T) {
	at := func(node string, finalMs int64) Status {
		return Status{Node: node, Phase: CatchingUp, FinalMs: finalMs}
	}
	for name, c := range map[string]struct {
		all      []Status
		stepping []string
	}{
		"one is ahead":           {[]Status{at("a", 9000), at("b", 8000), at("c", 0)}, []string{"a"}},
		"all are level":          {[]Status{at("a", 0), at("b", 0), at("c", 0)}, []string{"c"}},
		"the other is starting":  {[]Status{at("a", 0), {Node: "b", Phase: Recovering, FinalMs: 9000}}, []string{"a", "b"}},
		"the other stood down":   {[]Status{at("a", 0), {Node: "b", Phase: StoodDown, FinalMs: 9000}}, []string{"a", "b"}},
		"the other rests itself": {[]Status{at("a", 0), {Node: "b", Phase: CatchingUp, FinalMs: 9000, Resting: true}}, []string{"a", "b"}},
		"it has other rules":     {[]Status{at("a", 0), {Node: "b", Phase: Current, FinalMs: 9000, Rules: "new"}}, []string{"a", "b"}},
	} {
		var stepping []string
		for _, own := range c.all {
			if !isOutpaced(own, c.all) {
				stepping = append(stepping, own.Node)
			}
		}
		if !slices.Equal(stepping, c.stepping) {
			t.Errorf("%s: %v may not rest, and it should be %v", name, stepping, c.stepping)
		}
	}
}

func TestNoReplicaRestsBehindOneThatIsStuck(t *testing.T) {
	own, others, began := Status{Node: "a", Phase: CatchingUp}, finalsSeen{}, time.Now()
	for _, c := range []struct {
		after   time.Duration
		finalMs int64
		rests   bool
	}{{0, 9000, true}, {4 * time.Second, 10_000, true}, {8 * time.Second, 10_000, true}, {10 * time.Second, 10_000, false}, {20 * time.Second, 11_000, true}} {
		all := []Status{own, {Node: "b", Phase: CatchingUp, FinalMs: c.finalMs}}
		if rests := isOutpaced(own, others.advancing(began.Add(c.after), all)); rests != c.rests {
			t.Errorf("%+v: it rests: %v", c, rests)
		}
	}
}

func TestAReplicaIsSparedTheBacklogOnlyIfAnotherWillTakeIt(t *testing.T) {
	ahead, behind := Status{Node: "a", Phase: CatchingUp, FinalMs: 9000}, Status{Node: "b", Phase: CatchingUp}
	for _, idle := range []Status{{Node: "c", Phase: Recovering}, {Node: "c", Phase: CatchingUp, Resting: true}} {
		if all := []Status{ahead, behind, idle}; !isAwaited(ahead, all) || isAwaited(behind, all) || isAwaited(idle, all) {
			t.Errorf("beside %+v, the foremost replica should be spared, and no other", idle)
		}
	}
	if isAwaited(ahead, []Status{ahead}) || isAwaited(ahead, []Status{ahead, behind}) {
		t.Error("a replica is spared though nobody waits for it")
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
