package credential

import (
	"context"
	"encoding/json"
	"strconv"

	"github.com/nats-io/nats.go"
)

// Programs before the signed poll pass tables on unsigned. This file lets a cluster be upgraded a node at a time.

const olderSubject = "credential.ledger"

// askOlder is for a node without the log whose polls go unanswered. It takes only revocations. On a disk
// that no older program wrote it waits until it is ready, since it cannot know whom it has let onto the bus.
func (l *Ledger) askOlder(ctx context.Context) {
	l.olderThrough.Store(0)
	if trusted := l.olderPeers.Load() || l.ready.Load(); !trusted || !l.rounds.unanswered() {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, pollWithin)
	defer cancel()
	reply, err := l.log.Conn().RequestWithContext(ctx, olderSubject, []byte("0"))
	var s snapshot
	if err != nil || json.Unmarshal(reply.Data, &s) != nil {
		return
	}
	l.Enter(0, revocations(s.Credentials)...)
	l.olderThrough.Store(s.Through)
	l.reach(s.Through)
}

// answerOlder answers a node that has read less than this one.
func (l *Ledger) answerOlder(question *nats.Msg) {
	theirs, err := strconv.ParseUint(string(question.Data), 10, 64)
	through := l.through.Load()
	if err != nil || through <= theirs {
		return
	}
	if text, err := json.Marshal(snapshot{Through: through, Credentials: l.since(theirs)}); err == nil {
		_ = question.Respond(text) // it asks again
	}
}
