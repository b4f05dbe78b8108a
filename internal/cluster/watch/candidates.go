package watch

import (
	"context"
	"slices"
	"time"

	"coastpic/internal/cluster/process"
	"coastpic/internal/sleep"
)

// A replica has this long to answer before the next is asked as well. That may double the work, which
// is soon worth it only for a picture that streams are waiting for.
const shortPatience, longPatience = 200 * time.Millisecond, time.Second

// A replica that has announced a version is at work on it, and to join in would only slow a busy cluster further.
// So it has longer, and longer still if this node is busy too. Old pictures are slow even so, and cost the most.
const workingPatience, busyPatience, historyPatience = 500 * time.Millisecond, 1200 * time.Millisecond, 5 * time.Second

// A replica that has missed a heartbeat and a half may not be at work after all.
const quietReplica = 3 * heartbeat / 2

// candidate is a replica to ask, and how long to wait for it alone.
type candidate struct {
	node       string
	patience   time.Duration
	mayDecline bool
}

// outwait returns a channel that is closed when patience with a candidate has run out.
func (h *Hub) outwait(ctx context.Context, c candidate, q question) <-chan struct{} {
	over, asked := make(chan struct{}), time.Now()
	go func() {
		for pause := c.patience; sleep.For(ctx, pause); pause = 20 * time.Millisecond {
			if time.Since(asked) >= h.patienceWith(c, q) {
				close(over)
				return
			}
		}
	}()
	return over
}

func (h *Hub) patienceWith(c candidate, q question) time.Duration {
	feed := h.feeds[q.Region]
	announced, silence := feed.announced(c.node, q.Version)
	switch {
	case !announced, q.RecentOnly && silence >= quietReplica:
		return c.patience
	case silence < silentReplica && q.TimeMs < feed.newest().dueMs()-shortestWindowMs:
		return historyPatience
	case silence < quietReplica && !process.Spare():
		return busyPatience
	}
	return workingPatience
}

// candidates returns the replicas in reach, in the order of asking. That begins with this node's own,
// unless another computes the picture for all.
func (h *Hub) candidates(q question) []candidate {
	feed := h.feeds[q.Region]
	nodes := putFirst(feed.inReach(time.Now()), h.config.Node)
	v, known := feed.find(q.TimeMs, q.Revision)
	awaitedMs := feed.newest().dueMs() - backlogMs // streams have skipped what is older
	hurried, declining := 0, 0                     // how many are given short patience, and how many may decline
	switch {
	case q.Revision == 0:
		if q.TimeMs >= awaitedMs {
			hurried = len(nodes)
		}
	case known && !v.eager():
		if nodes, declining = h.inTurn(q, nodes); v.dueMs() >= awaitedMs {
			hurried = declining + 1
		}
	}
	list := make([]candidate, len(nodes))
	for i, node := range nodes {
		if list[i] = (candidate{node, longPatience, i < declining}); i < hurried {
			list[i].patience = shortPatience
		}
	}
	return list
}

// inTurn shares out the revisions, of which late reports call for up to nine a second. Every node puts the replicas
// in the same order, so that one computes for all. Quiet ones come last, and the last of the rest may not decline.
func (h *Hub) inTurn(q question, nodes []string) (order []string, declining int) {
	var lively, quiet []string
	for _, node := range slices.Sorted(slices.Values(nodes)) {
		if _, silence := h.feeds[q.Region].announced(node, q.Version); silence < quietReplica {
			lively = append(lively, node)
		} else {
			quiet = append(quiet, node)
		}
	}
	if len(lively) == 0 {
		return nodes, 0
	}
	turn := q.TimeMs / 1000 % int64(len(lively))
	return slices.Concat(lively[turn:], lively[:turn], quiet), len(lively) - 1
}

func putFirst(nodes []string, node string) []string {
	if i := slices.Index(nodes, node); i > 0 {
		return slices.Insert(slices.Delete(nodes, i, i+1), 0, node)
	}
	return nodes
}
