package watch

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strconv"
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
	inbox, err := h.config.Peers.SubscribeSync(h.config.Peers.NewInbox())
	if err != nil {
		return nil, err
	}
	defer func() { _ = inbox.Unsubscribe() }()
	if err := h.config.Peers.PublishRequest(questionSubject(node), inbox.Subject, text); err != nil {
		return nil, err
	}
	return gather(ctx, inbox)
}

func gather(ctx context.Context, inbox *nats.Subscription) (answer []byte, err error) {
	for {
		piece, err := inbox.NextMsgWithContext(ctx)
		if err != nil {
			return nil, err
		}
		if failure := piece.Header.Get(failureHeader); failure != "" {
			return nil, knownFailure(failure)
		}
		length, err := strconv.Atoi(piece.Header.Get(lengthHeader))
		if err != nil || piece.Header.Get(offsetHeader) != strconv.Itoa(len(answer)) {
			return nil, fmt.Errorf("the piece of an answer at byte %d was lost", len(answer))
		}
		if answer == nil {
			answer = make([]byte, 0, length)
		}
		if answer = append(answer, piece.Data...); len(answer) >= length {
			return answer, nil
		}
	}
}

func knownFailure(text string) error {
	for _, known := range []error{ErrNotKept, errNoSuchTrack} {
		if text == known.Error() {
			return known
		}
	}
	return errors.New(text)
}

func (h *Hub) hearQuestion(message *nats.Msg) {
	var q question
	if json.Unmarshal(message.Data, &q) != nil || q.Region < 0 || q.Region >= len(h.windows) {
		return
	}
	go func() {
		ctx, cancel := context.WithTimeout(h.running, answerTimeout)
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
