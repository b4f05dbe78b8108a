package watch

import (
	"context"
	"errors"
	"time"
)

// question is something that only a replica of a region can answer.
type question struct {
	Kind     kind
	Region   int
	TimeMs   int64
	Revision int // or Newest
	// Version is how far a replica must have come to know the answer, unless the answer is final.
	Version int64
	// RecentOnly keeps a question from history. A stream that lags would otherwise have each revision recomputed, and lag the more.
	RecentOnly bool
	// MayDecline says that another replica will be asked if this one is too busy.
	MayDecline bool

	Track        string // for an explanation
	AllRevisions bool
	Search       search
}

type kind string

const (
	wholePicture   kind = "whole"
	compactPicture kind = "compact"
	explanation    kind = "explanation"
	matchingTracks kind = "tracks"
)

var errOutOfReach = errors.New("this node can reach no replica of the region that is up to date: ask another node")

// confirmWithin is how long the other replicas have to offer a version that none has announced, once one has said that
// there is none. To wait for them all would hold a reader at a dead one, long after the version has come.
const confirmWithin = 100 * time.Millisecond

// ask puts a question to the region's replicas, and returns the first answer.
func (h *Hub) ask(ctx context.Context, q question) ([]byte, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	unasked := h.candidates(q)
	type outcome struct {
		from   candidate
		answer []byte
		err    error
	}
	outcomes := make(chan outcome, 2*len(unasked))
	failure := errOutOfReach
	busy := false
	var confirmed <-chan time.Time
	for waiting := 0; waiting > 0 || len(unasked) > 0; {
		var impatient <-chan struct{}
		if len(unasked) > 0 {
			next, q := unasked[0], q
			unasked, waiting, q.MayDecline = unasked[1:], waiting+1, next.mayDecline
			impatient = h.outwait(ctx, next, q)
			go func() {
				answer, err := h.askNode(ctx, next.node, q)
				outcomes <- outcome{next, answer, err}
			}()
		}
		select {
		case o := <-outcomes:
			if o.err == nil || errors.Is(o.err, errNoSuchTrack) {
				return o.answer, o.err
			}
			if waiting--; errors.Is(o.err, ErrNotKept) {
				failure = ErrNotKept // but another replica may have kept more
				if confirmed == nil && h.feeds[q.Region].upcoming(q.TimeMs, q.Revision) {
					confirmed = time.After(confirmWithin)
				}
			} else if errors.Is(o.err, ErrBusy) && o.from.mayDecline {
				unasked = append(unasked, candidate{node: o.from.node, patience: longPatience}) // in case the others fail
			} else if errors.Is(o.err, ErrBusy) {
				busy = true
			}
		case <-impatient:
		case <-confirmed:
			return nil, ErrNotKept
		case <-ctx.Done():
			return nil, errOutOfReach
		}
	}
	if busy { // it may well be kept there
		return nil, ErrBusy
	}
	return nil, failure
}

func (h *Hub) askNode(ctx context.Context, node string, q question) ([]byte, error) {
	if node == h.config.Node {
		return h.answer(ctx, q)
	}
	answer, err := h.askPeer(ctx, node, q)
	h.metrics.fetchedBytes.Add(float64(len(answer)))
	return answer, err
}
