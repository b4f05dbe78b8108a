package log

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"coastpic/internal/cluster/log/consensus"
)

// silentLeader is a node that takes itself for the leader, and has no replica to answer it.
type silentLeader struct {
	*Log
	sent chan uint64 // the id of each attempt
}

func newSilentLeader() silentLeader {
	config := Config{Name: "n1", Logs: []string{"s1"}}
	l := silentLeader{&Log{config: config, peers: newPeers(&config)}, make(chan uint64, 2*maxWaiting)}
	l.proposals.route("s1").learn(leader{node: "n1", term: 1})
	return l
}

func (l silentLeader) send(ctx context.Context) (uint64, error) {
	return l.propose(ctx, "s1", func(id uint64) (consensus.Proposal, error) {
		l.sent <- id
		return consensus.NewRecord(id), nil
	})
}

func TestARecordIsSentOnceToASlowLeaderAndAtOnceToANewOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, sequences := newSilentLeader(), make(chan uint64)
		go func() {
			sequence, _ := l.send(t.Context())
			sequences <- sequence
		}()
		id := <-l.sent
		for _, step := range []struct {
			what   string
			happen func()
			resent int
		}{
			{"a long silence", func() { time.Sleep(longestAnswer - time.Millisecond) }, 0},
			{"a new term", func() { l.proposals.route("s1").learn(leader{node: "n1", term: 2}) }, 1},
			{"news of an old term", func() { l.proposals.route("s1").learn(leader{node: "n1", term: 1}) }, 0},
			{"a broken connection", func() { l.proposals.resendTo("n1") }, 1},
			{"a refusal", func() { l.proposals.settle(outcomeBody{ID: id}) }, 0},
			{"a pause after it", func() { time.Sleep(shortestPause) }, 1},
			{"the longest silence", func() { time.Sleep(longestAnswer) }, 1},
		} {
			step.happen()
			if synctest.Wait(); len(l.sent) != step.resent || step.resent > 0 && <-l.sent != id {
				t.Fatalf("after %s it was not sent %d more times under its id", step.what, step.resent)
			}
		}
		l.proposals.settle(outcomeBody{id, 7, true})
		if sequence := <-sequences; sequence != 7 {
			t.Errorf("its sequence is %d", sequence)
		}
	})
}

func TestTooManyWaitingRecordsAreRefusedUnsent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newSilentLeader()
		for range maxWaiting {
			go func() { _, _ = l.send(t.Context()) }()
		}
		synctest.Wait()
		if _, err := l.send(t.Context()); !errors.Is(err, ErrBusy) || len(l.sent) != maxWaiting {
			t.Errorf("one more gave %v, and %d were sent", err, len(l.sent))
		}
	})
}
