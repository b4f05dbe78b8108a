package replica

import (
	"testing"
	"time"
)

func TestAStatusIsAsOldAsItsSending(t *testing.T) {
	const nowMs = 1_000_000
	var r roster
	r.note(bulletin{Statuses: []Status{{Node: "paused", SentMs: nowMs - 4000}}}, nowMs)
	if w := r.bySector[""]["paused"]; time.Since(w.sent) < 4*time.Second {
		t.Errorf("one that was sent 4 s ago counts as sent at %v", w.sent)
	}
}

func TestMailIsCarriedWhileNoReplicaIsCurrent(t *testing.T) {
	statuses := []Status{{Node: "n1", Phase: Recovering}, {Node: "n2", Phase: CatchingUp, Applied: 1, LagMs: 60_000}, {Node: "n3", Phase: CatchingUp, Applied: 9}}
	if got := courierAmong(statuses, "n2"); got != "n3" {
		t.Errorf("the courier is %q, and not the one that has read its log", got)
	}
}

// It may have been started for an upgrade, and the old half may be under the new rules already.
func TestANodeThatStartsAfterADivisionDoesNotGuessTheNewHalfsRules(t *testing.T) {
	set := startSets(t, bay, []*witness{{}})[0]
	await(t, "the replica to serve", func() bool { return set.Current(0) })
	if nowMs := set.NowMs(); !set.ranAt(nowMs) || set.ranAt(nowMs-3_600_000) {
		t.Error("it cannot tell which divisions it has seen")
	}
}
