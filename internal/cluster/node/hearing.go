package node

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"coastpic/internal/cluster/credential"
	"coastpic/internal/sleep"
)

// A node that is wholly cut off may honour the tokens that it knows, since it can log nothing and show nothing new. But if only
// its bus is cut, its sectors' logs go on, and without a replica of the credentials it would never hear of a revocation.
const (
	// deafAfter lets a node that is only short of cores find the others again.
	deafAfter   = 3 * time.Second
	listenEvery = 250 * time.Millisecond
)

var errDeaf = fmt.Errorf("%w, since its bus is cut", credential.ErrUnsure)

// hearing is whether a node may go by its table of credentials. One goroutine sets it.
type hearing struct {
	lasting atomic.Pointer[context.Context]
	end     context.CancelCauseFunc // nil while it may not
}

func newHearing() *hearing {
	h := new(hearing)
	h.set(true)
	return h
}

func (h *hearing) set(sound bool) {
	if sound && h.end == nil {
		ctx, end := context.WithCancelCause(context.Background())
		h.lasting.Store(&ctx)
		h.end = end
	} else if !sound && h.end != nil {
		h.end(errDeaf)
		h.end = nil
	}
}

// context returns one that has ended if the node may not, or that will end then.
func (h *hearing) context() context.Context { return *h.lasting.Load() }

func (n *node) followHearing(ctx context.Context) {
	heardAt, activeAt, records := time.Now(), time.Time{}, uint64(0)
	for sleep.For(ctx, listenEvery) {
		if !n.ledger.Deaf() {
			heardAt = time.Now()
		}
		// A gateway that still hears some nodes may be serving the one sector that is left.
		if now := n.recordsHeld(); now != records || n.reachable() <= 1 && n.replicas.Reach().Err() == nil {
			activeAt, records = time.Now(), now
		}
		n.hearing.set(activeAt.Sub(heardAt) < deafAfter || time.Since(activeAt) > deafAfter)
	}
}

// recordsHeld changes whenever one of this node's replicas gets a record.
func (n *node) recordsHeld() (sum uint64) {
	for _, s := range n.layout().Sectors {
		if _, last, err := n.log.Span(s.ID); err == nil {
			sum += last
		}
	}
	return sum
}
