package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"sync/atomic"
	"time"
)

// A node's history of a sector is whole when its disk has all that is listed, but for what no node has. Only then is it ready.
// A month takes days to copy. So a move ends sooner, once the new node has the last minutes and a majority of the replicas are whole without it.

// wholeWithin is how long a move waits for the whole in any case. A short history then has every copy before the next move.
const wholeWithin = 15 * time.Second

var errNotHeld = errors.New("its replica of the log is not current")

// copies is what the repair has found.
type copies struct {
	wholeBefore atomic.Uint64 // the sequence before which this disk has all that there is to have; 0 while that is in doubt
	covered     atomic.Bool   // or else it lacks only what a majority have
}

// holding is what a node tells its peers of its history. Each text says why not, or is empty.
type holding struct {
	NotWhole string
	NotReady string // for a move to end
	FromMs   int64  // the catalogue's
	HasRoom  bool   // to write history
	// ReportsMs and TracksMs are its votes to let those go before their stretches.
	ReportsMs, TracksMs int64
	NotMovable          string
}

func (a *Archive) holding() (h holding) {
	if err := a.whole(); err != nil {
		h.NotWhole = err.Error()
	}
	if err := a.movedIn(); err != nil {
		h.NotReady = err.Error()
	}
	if err := a.checkMovable(); err != nil {
		h.NotMovable = err.Error()
	}
	h.FromMs, h.HasRoom = a.lastRead().FromMs, a.checkRoom() == nil
	vote := a.lifeCycle().vote
	h.ReportsMs, h.TracksMs = vote[reportsExpired], vote[tracksExpired]
	return h
}

// Ready returns nil if another disk may be replaced, for every sector whose log this node holds.
func (h *History) Ready() error {
	for _, a := range h.archives() {
		if err := a.whole(); err != nil && !errors.Is(err, errNotHeld) {
			return fmt.Errorf("it serves, but %w: replace no other disk until that has passed", err)
		}
	}
	return nil
}

func (a *Archive) movedIn() error {
	if a.copies.covered.Load() {
		return nil
	}
	return a.whole()
}

func (a *Archive) whole() error {
	first, _, err := a.config.Log.Span(a.id)
	switch before := a.copies.wholeBefore.Load(); {
	case err != nil || !a.config.Log.Holds(a.id):
		return errNotHeld
	case before == 0:
		return fmt.Errorf("it is still checking or copying the history of %s%s", a.id, a.health.read().waitsFor)
	case before < first:
		return fmt.Errorf("its history of %s ends before the log begins", a.id)
	}
	return nil
}

func (a *Archive) refilling() bool {
	err := a.whole()
	return err != nil && !errors.Is(err, errNotHeld)
}

// holdings asks some nodes. One that is silent is neither whole nor ready.
func (a *Archive) holdings(ctx context.Context, nodes []string, timeout time.Duration) iter.Seq2[string, holding] {
	return func(yield func(string, holding) bool) {
		for reply := range a.replies(ctx, nodes, a.key(holdingFile, 0, ""), timeout) {
			var h holding
			if err := reply.decode(&h); err != nil {
				h = holding{NotWhole: err.Error(), NotReady: err.Error()}
			}
			if !yield(reply.node, h) {
				return
			}
		}
	}
}

// majorityIsWhole asks for a majority that spans two centres, if the log must.
func (a *Archive) majorityIsWhole(ctx context.Context) bool {
	return a.enoughSay(ctx, a.isSavedOn, func(h holding) bool { return h.NotWhole == "" })
}

// MostHaveRoom reports whether at least half of the sector's replicas say that they can write history.
// Beside a witness, one of two may be all that runs.
func (a *Archive) MostHaveRoom(ctx context.Context) bool {
	areHalf := func(nodes []string) bool { return 2*len(nodes) >= len(a.config.Replicas(a.index)) }
	return a.enoughSay(ctx, areHalf, func(h holding) bool { return h.HasRoom })
}

func (a *Archive) enoughSay(ctx context.Context, areEnough func(nodes []string) bool, says func(holding) bool) bool {
	var nodes []string
	for node, h := range a.holdings(ctx, a.config.Replicas(a.index), workTimeout) {
		if says(h) {
			nodes = append(nodes, node)
		}
		if areEnough(nodes) {
			return true
		}
	}
	return false
}

// CopiedTo returns nil if the sector's history is whole on each of some nodes. No node may leave the cluster before that.
func (a *Archive) CopiedTo(ctx context.Context, nodes []string) error {
	return a.holdsOnAll(ctx, nodes, func(h holding) string { return h.NotWhole })
}

// ReadyOn is CopiedTo for the end of a move, which does not wait for old history.
func (a *Archive) ReadyOn(ctx context.Context, nodes []string) error {
	return a.holdsOnAll(ctx, nodes, func(h holding) string { return h.NotReady })
}

func (a *Archive) holdsOnAll(ctx context.Context, nodes []string, whyNot func(holding) string) error {
	for node, h := range a.holdings(ctx, nodes, workTimeout) {
		if why := cmp.Or(whyNot(h), h.NotMovable); why != "" {
			return fmt.Errorf("%s: %s", node, why)
		}
	}
	return nil
}
