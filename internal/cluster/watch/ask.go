package watch

import (
	"context"
	"errors"
	"slices"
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

// patience is how long one replica has before the next is asked as well. That may double the work,
// which is soon worth it only for a revision 0 that consoles are waiting for.
func (q question) patience(newest stamp) time.Duration {
	if q.Revision == 0 && q.TimeMs >= newest.dueMs()-backlogMs {
		return 200 * time.Millisecond
	}
	return time.Second
}

// ask puts a question to the region's replicas, and returns the first answer. It begins with this
// node's, or for revision 0 with the one that computes it anyway.
func (h *Hub) ask(ctx context.Context, q question) ([]byte, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	nodes := putFirst(h.feeds[q.Region].inReach(time.Now()), h.config.Node)
	if q.Revision == 0 && h.config.Drawer != nil {
		nodes = putFirst(nodes, h.config.Drawer(q.Region))
	}
	type outcome struct {
		answer []byte
		err    error
	}
	outcomes := make(chan outcome, len(nodes))
	failure := errOutOfReach
	for waiting := 0; waiting > 0 || len(nodes) > 0; {
		var impatient <-chan time.Time
		if len(nodes) > 0 {
			node := nodes[0]
			nodes, waiting = nodes[1:], waiting+1
			impatient = time.After(q.patience(h.feeds[q.Region].newest()))
			go func() {
				answer, err := h.askNode(ctx, node, q)
				outcomes <- outcome{answer, err}
			}()
		}
		select {
		case o := <-outcomes:
			if o.err == nil || errors.Is(o.err, errNoSuchTrack) {
				return o.answer, o.err
			}
			if waiting--; errors.Is(o.err, ErrNotKept) {
				failure = ErrNotKept // but another replica may have kept more
			}
		case <-impatient:
		case <-ctx.Done():
			return nil, errOutOfReach
		}
	}
	return nil, failure
}

func putFirst(nodes []string, node string) []string {
	if i := slices.Index(nodes, node); i > 0 {
		return slices.Insert(slices.Delete(nodes, i, i+1), 0, node)
	}
	return nodes
}

func (h *Hub) askNode(ctx context.Context, node string, q question) ([]byte, error) {
	if node == h.config.Node {
		return h.answer(ctx, q)
	}
	answer, err := h.askPeer(ctx, node, q)
	h.metrics.fetchedBytes.Add(float64(len(answer)))
	return answer, err
}
