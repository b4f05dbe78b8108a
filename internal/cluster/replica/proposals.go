package replica

import (
	"bytes"
	"context"
	"encoding/gob"
	"encoding/json"
	"maps"
	"sync"
	"time"

	"github.com/nats-io/nats.go"

	"coastpic/internal/coast"
	"coastpic/internal/region"
	"coastpic/internal/sleep"
)

const (
	// A neighbour that is later than this with a final settles it without the proposal.
	proposalsKept = 2 * time.Minute
	// Every node computes its finals at the same moment, so another seldom has one much before this one.
	ownNodeWithin = 300 * time.Millisecond
)

// proposalWindow holds a replica's recent proposals for its neighbours, who may come for one before it is made.
type proposalWindow struct {
	mu      sync.Mutex
	byTime  map[int64]proposed
	waiters waiters
}

type proposed struct {
	made  *region.Proposal
	fate  *region.Fate
	added time.Time
}

func (w *proposalWindow) add(final *region.Cut) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.byTime == nil {
		w.byTime = map[int64]proposed{}
	}
	maps.DeleteFunc(w.byTime, func(_ int64, p proposed) bool { return time.Since(p.added) > proposalsKept })
	w.byTime[final.TimeMs] = proposed{final.Proposal(), final.Fate, time.Now()}
	w.waiters.wake()
}

func (w *proposalWindow) forget() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.byTime = nil
}

// await returns the answer to a question, or nil if ctx ends first.
func (w *proposalWindow) await(ctx context.Context, q region.Question) *region.Proposal {
	for {
		w.mu.Lock()
		p, found := w.byTime[q.TimeMs]
		grown := w.waiters.join()
		w.mu.Unlock()
		var decided <-chan struct{}
		if found {
			if answer := q.Answer(p.made, p.fate); answer != nil {
				return answer
			} else if !p.fate.Abandoned() {
				decided = p.fate.Decided()
			}
		}
		select {
		case <-grown:
		case <-decided:
		case <-ctx.Done():
			return nil
		}
	}
}

// proposalSubject names the rules too, so that a replica under other rules is not asked.
func (s *Set) proposalSubject(index int) string {
	return "replica.proposals." + coast.RegionID(index) + "." + s.rules
}

// proposalOf returns another region's proposal, from whichever replica has it first, or nil if ctx ends.
// A follower spares the network for a moment, in which its leader will often have settled the final.
func (r *replica) proposalOf(ctx context.Context, q region.Question) *region.Proposal {
	wait := r.stagger()
	if local := r.local(q.Region); local != nil {
		if local.current() {
			wait = max(wait, ownNodeWithin)
		}
		brief, cancel := context.WithTimeout(ctx, wait)
		defer cancel()
		if p := local.proposals.await(brief, q); p != nil {
			return p
		}
	} else {
		sleep.For(ctx, wait)
	}
	return r.askForProposal(ctx, q)
}

// askForProposal asks again and again, and takes the answer to any of its questions: in a busy cluster they come late.
func (s *Set) askForProposal(ctx context.Context, q region.Question) *region.Proposal {
	if ctx.Err() != nil {
		return nil
	}
	answers, inbox := make(chan *nats.Msg, 16), nats.NewInbox()
	subscription, err := s.Log.Conn().ChanSubscribe(inbox, answers)
	if err != nil {
		return nil
	}
	defer func() { _ = subscription.Unsubscribe() }() // it fails only if the connection is closed
	question, _ := json.Marshal(q)                    // it cannot fail
	for again := time.After(0); ; {
		select {
		case <-again:
			_ = s.Log.Conn().PublishRequest(s.proposalSubject(q.Region), inbox, question) // it is asked again
			again = time.After(askAgainAfter)
		case answer := <-answers:
			if p := new(region.Proposal); gob.NewDecoder(bytes.NewReader(answer.Data)).Decode(p) == nil {
				return p
			}
		case <-ctx.Done():
			return nil
		}
	}
}

// answerProposal gives a neighbour what it asks for. A replica without it stays silent.
func (r *replica) answerProposal(message *nats.Msg) {
	var q region.Question
	if json.Unmarshal(message.Data, &q) != nil {
		return
	}
	r.answerSoon(message, func(ctx context.Context) []byte {
		var answer bytes.Buffer
		if p := r.proposals.await(ctx, q); p != nil {
			_ = gob.NewEncoder(&answer).Encode(p) // it cannot fail
		}
		return answer.Bytes()
	})
}
