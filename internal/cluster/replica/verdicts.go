package replica

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/nats-io/nats.go"

	"coastpic/api"
	"coastpic/internal/cluster/packed"
	"coastpic/internal/coast"
	"coastpic/internal/region"
)

const (
	// verdictsKept is how many records' verdicts a replica holds. A gateway asks within moments.
	verdictsKept = 8192
	// A gateway gives its own node's replica this long, and then asks every replica, again and again.
	askOthersAfter = 50 * time.Millisecond
	askAgainAfter  = 250 * time.Millisecond
	// questionsAtOnce bounds the other nodes' questions that wait on this node.
	questionsAtOnce = 4096
)

// A verdict is kept and sent as its place in this list.
var verdictCodes = []api.Verdict{api.Accepted, api.Duplicate, api.Conflict, api.Late, api.Invalid, api.Retry}

// verdictWindow holds the verdicts on a log's newest records. The gateway that appended a record
// may come for them before or after the replica has applied it.
type verdictWindow struct {
	mu    sync.Mutex
	slots [verdictsKept]struct {
		sequence uint64
		codes    []byte
	}
	waiters waiters
}

func (w *verdictWindow) add(sequence uint64, verdicts []api.Verdict) {
	if len(verdicts) == 0 {
		return
	}
	codes := make([]byte, len(verdicts))
	for i, verdict := range verdicts {
		codes[i] = byte(slices.Index(verdictCodes, verdict))
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	slot := &w.slots[sequence%verdictsKept]
	slot.sequence, slot.codes = sequence, codes
	w.waiters.wake()
}

func (w *verdictWindow) forget() {
	w.mu.Lock()
	defer w.mu.Unlock()
	clear(w.slots[:])
}

// await returns the codes of a record's verdicts, or nil if ctx ends first or they are forgotten.
func (w *verdictWindow) await(ctx context.Context, sequence uint64) []byte {
	for {
		w.mu.Lock()
		slot := w.slots[sequence%verdictsKept]
		var grown <-chan struct{}
		if slot.sequence < sequence {
			grown = w.waiters.join()
		}
		w.mu.Unlock()
		if slot.sequence == sequence {
			return slot.codes
		} else if slot.sequence > sequence {
			return nil
		}
		select {
		case <-grown:
		case <-ctx.Done():
			return nil
		}
	}
}

// Append logs a part, and returns once a majority of its region's replicas have it on disk.
// After an error it may or may not be in the log.
func (s *Set) Append(ctx context.Context, part region.Part) (sequence uint64, err error) {
	if err := cmp.Or(s.agrees(part.Region), s.hasOpened(part)); err != nil {
		return 0, err
	}
	sequence, err = s.Log.Append(ctx, coast.RegionID(part.Region), packed.Append(nil, part.Record))
	if err == nil {
		s.reach.confirmed.Add(1)
	}
	return sequence, err
}

// Verdicts returns the verdicts on the reports of a logged record, from whichever replica has them first.
func (s *Set) Verdicts(ctx context.Context, index int, sequence uint64) ([]api.Verdict, error) {
	local := s.local(index)
	var codes []byte
	if local != nil && local.current() {
		brief, cancel := context.WithTimeout(ctx, askOthersAfter)
		codes = local.verdicts.await(brief, sequence)
		cancel()
	}
	for codes == nil && ctx.Err() == nil {
		codes = s.askReplicas(ctx, index, sequence)
	}
	if codes == nil {
		return nil, errors.New("it is logged, but no replica gave its verdict in time")
	}
	verdicts := make([]api.Verdict, len(codes))
	for i, code := range codes {
		if int(code) >= len(verdictCodes) {
			return nil, fmt.Errorf("a replica gave the unknown verdict %d", code)
		}
		verdicts[i] = verdictCodes[code]
	}
	return verdicts, nil
}

// verdictSubject names the rules too, so that a replica under other rules is not asked.
func (s *Set) verdictSubject(index int) string {
	return "replica.verdicts." + coast.RegionID(index) + "." + s.rules
}

// askReplicas puts the question to all of a region's replicas, this node's too, and takes the first answer.
func (s *Set) askReplicas(ctx context.Context, index int, sequence uint64) []byte {
	ctx, cancel := context.WithTimeout(ctx, askAgainAfter)
	defer cancel()
	question := append(binary.BigEndian.AppendUint64(nil, sequence), byte(s.Layout().Splits.Epoch()))
	answer, err := s.Log.Conn().RequestWithContext(ctx, s.verdictSubject(index), question)
	if err != nil {
		<-ctx.Done() // "no responders" comes at once
		return nil
	}
	return answer.Data
}

// answerQuestion gives another gateway the verdicts that it asks for. A replica without them stays silent.
// So does one that knows of a split which the gateway does not: that would copy the reports to too few regions.
func (r *replica) answerQuestion(question *nats.Msg) {
	if len(question.Data) != 9 {
		return
	}
	sequence, epoch := binary.BigEndian.Uint64(question.Data), int(question.Data[8])
	r.answerSoon(question, func(ctx context.Context) []byte {
		if codes := r.verdicts.await(ctx, sequence); epoch >= r.Layout().Splits.Epoch() {
			return codes
		}
		return nil
	})
}

// answerSoon waits for an answer until the question would be asked again, and sends it unless it is empty.
func (s *Set) answerSoon(question *nats.Msg, await func(context.Context) []byte) {
	select {
	case s.questions <- struct{}{}:
	default:
		return
	}
	go func() {
		defer func() { <-s.questions }()
		ctx, cancel := context.WithTimeout(context.Background(), askAgainAfter)
		defer cancel()
		if answer := await(ctx); len(answer) > 0 {
			_ = question.Respond(answer) // it is asked again
		}
	}()
}
