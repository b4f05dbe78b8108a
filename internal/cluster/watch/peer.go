package watch

import (
	"context"
	"encoding/json"
	"errors"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nats-io/nats.go"
)

// An answer travels in pieces: a whole picture can be larger than a message may be, and the logs'
// heartbeats must be able to pass between them.
const (
	pieceBytes    = 128 << 10
	offsetHeader  = "Offset"
	lengthHeader  = "Length"
	failureHeader = "Failure"
	answerTimeout = 20 * time.Second
)

func questionSubject(node string) string { return "watch.question." + node }

func (h *Hub) askPeer(ctx context.Context, node string, q question) ([]byte, error) {
	text, err := json.Marshal(q)
	if err != nil {
		return nil, err
	}
	reply, awaited := h.inbox.expect()
	defer h.inbox.awaited.Delete(reply)
	if err := h.config.Peers.PublishRequest(questionSubject(node), reply, text); err != nil {
		return nil, err
	}
	select {
	case err := <-awaited.done:
		return awaited.answer, err
	case <-h.config.Reach().Done():
		return nil, errOutOfReach
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// inbox takes the answers to all of a node's questions. Every node is told of every subscription, so
// one for each question would cost the cluster its regions times the square of its nodes, each second.
type inbox struct {
	prefix  string
	asked   atomic.Uint64
	awaited sync.Map // of *awaitedAnswer, by subject
}

type awaitedAnswer struct {
	answer []byte // the asker may read it once done
	done   chan error
}

func (i *inbox) expect() (subject string, a *awaitedAnswer) {
	subject, a = i.prefix+strconv.FormatUint(i.asked.Add(1), 36), &awaitedAnswer{done: make(chan error, 1)}
	i.awaited.Store(subject, a)
	return subject, a
}

func (i *inbox) hear(piece *nats.Msg) {
	found, wanted := i.awaited.Load(piece.Subject)
	if !wanted {
		return
	}
	a := found.(*awaitedAnswer)
	if whole, err := a.add(piece); whole || err != nil {
		i.awaited.Delete(piece.Subject)
		a.done <- err
	}
}

func (a *awaitedAnswer) add(piece *nats.Msg) (whole bool, err error) {
	if failure := piece.Header.Get(failureHeader); failure != "" {
		return false, knownFailure(failure)
	}
	length, err := strconv.Atoi(piece.Header.Get(lengthHeader))
	if err != nil || piece.Header.Get(offsetHeader) != strconv.Itoa(len(a.answer)) {
		a.answer = nil
		return false, errors.New("the replica cannot be reached, or a piece of its answer was lost")
	}
	a.answer = append(slices.Grow(a.answer, max(0, length-len(a.answer))), piece.Data...)
	return len(a.answer) >= length, nil
}

func knownFailure(text string) error {
	for _, known := range []error{ErrNotKept, ErrNeverPublished, errPanicked, ErrBusy, errFinalLate, errNoSuchTrack, errNoNews} {
		if text == known.Error() {
			return known
		}
	}
	return errors.New(text)
}

func (h *Hub) hearQuestion(message *nats.Msg) {
	var q question
	if json.Unmarshal(message.Data, &q) != nil || q.Region < 0 || q.Region >= len(h.audiences) {
		return
	}
	go func() {
		patience := answerTimeout
		if q.RecentOnly {
			patience = revisionTimeout
		}
		ctx, cancel := context.WithTimeout(h.running, patience)
		defer cancel()
		answer, err := h.answer(ctx, q)
		// If a reply is lost, the asker turns to another replica.
		if err != nil {
			_ = message.RespondMsg(&nats.Msg{Header: nats.Header{failureHeader: {err.Error()}}})
			return
		}
		for offset := 0; offset == 0 || offset < len(answer); offset += pieceBytes {
			_ = message.RespondMsg(&nats.Msg{
				Header: nats.Header{offsetHeader: {strconv.Itoa(offset)}, lengthHeader: {strconv.Itoa(len(answer))}},
				Data:   answer[offset:min(offset+pieceBytes, len(answer))],
			})
		}
	}()
}
