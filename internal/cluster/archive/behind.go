package archive

import (
	"context"
	"time"

	"coastpic/internal/cluster/archive/shelf"
	"coastpic/internal/cluster/deadline"
	"coastpic/internal/sleep"
)

// A restart replays all since the newest closed stretch, so on a busy node too history must be written promptly. The
// writer on a sector's leader has a deadline of seconds. The others use only
// spare cores, and one that falls behind takes the leader's whole stretch, with its snapshot.

const (
	// The leader's writer gives way to other work for this long.
	leadWithin = 3 * time.Second
	// After that it does a slice of its work this often while steps run or are late, since it would take a sixth of two cores from them.
	// Some slices cannot be made short, so beside steps that are seconds late they are rarer still.
	besideSteps, besideCatchUp = 150 * time.Millisecond, 3 * time.Second
	// But not for ever: what it has yet to write takes memory, and outages that come close together would each begin from the same stretch.
	givesWayFor = 100 * time.Second
	// Outages alone can put it further behind than that. Unless it is very far behind, the steps then have this long to
	// catch up, and after that it takes only what it needs to lose no more ground.
	catchUpWithin, farBehind = time.Minute, 5 * time.Minute
	// A writer that is this far behind looks for a peer's copy.
	leaveAfter = 8 * time.Second
	// A writer is behind once it is later than the replica's finals can make it.
	behindAfter = 20 * time.Second
	// One that is this far behind has probably stopped.
	overdueAfter = 2 * time.Minute
	// A leader that has not closed a stretch this long after its start may never. The time that this node was down does not count.
	leaderWithin  = overdueAfter + 2*stretchMs*time.Millisecond
	askPeersEvery = time.Second
)

// writeDelay is how far the writer is behind its replica, or 0 while it has nothing to do.
func (a *Archive) writeDelay() time.Duration {
	if writingMs := a.writingMs.Load(); writingMs != 0 {
		return a.age(writingMs)
	}
	return 0
}

func (a *Archive) age(stampMs int64) time.Duration {
	return time.Duration(a.clockMs.Load()-stampMs) * time.Millisecond
}

// longestDelay stands for all sectors, since a writer that waits for a spare core keeps its turn meanwhile.
func (h *History) longestDelay() (delay time.Duration) {
	for _, a := range h.archives() {
		delay = max(delay, a.writeDelay())
	}
	return delay
}

func (a *Archive) standsBy() bool { return !a.config.HasTurn(a.index, 0) }

// writeWithin is how soon the writer's next step is due.
func (a *Archive) writeWithin() time.Duration {
	delay, within := a.longestDelay(), leadWithin
	if a.standsBy() {
		within = leaveAfter
	}
	switch {
	case !a.givesWay():
		return within - delay
	case a.config.Queue.CatchingUp():
		return max(within-delay, besideCatchUp)
	}
	return max(within-delay, besideSteps)
}

// givesWay reports whether the writers can afford to leave the cores to the steps.
func (h *History) givesWay() bool {
	delay := h.longestDelay()
	excused := min(time.Duration(h.excusedDelay.Load()), delay+behindAfter) // ground that they have made up is kept
	if h.config.Queue.CatchingUp() && h.config.Queue.LateFor() < catchUpWithin {
		excused = min(delay, farBehind)
	}
	h.excusedDelay.Store(int64(excused))
	return delay <= max(givesWayFor, excused) && !h.owesInheritance() // without which neither half can move to free cores
}

// awaitReplicasSteps comes before a replay, which holds a second sector. Beside a replica that is behind, it would take that
// memory and then get no cores. Meanwhile a peer may close the stretches. It returns the one that the writer then follows.
func (w *writer) awaitReplicasSteps(ctx context.Context, newest *shelf.Seal, sequence uint64) *shelf.Seal {
	behind := func() bool { return w.config.StepsBehind != nil && w.config.StepsBehind(w.index) }
	before, began := w.next, time.Now()
	for w.next < sequence && behind() && time.Since(began) < farBehind && sleep.For(ctx, askPeersEvery) {
		w.adopt(ctx)
	}
	if w.next == before {
		return newest
	}
	return new(w.previous)
}

// giveWayToSteps comes before each step that the writer repeats. Those take as much of the cores as the replica's own.
func (w *writer) giveWayToSteps(ctx context.Context) {
	for w.config.Queue.Lateness() > 0 && w.givesWay() && sleep.For(ctx, besideSteps) {
		continue
	}
	if w.config.Queue.CatchingUp() || w.config.Queue.Lateness() > 0 && w.writeDelay() < farBehind {
		_ = w.config.Queue.GiveWay(ctx, deadline.In(besideCatchUp)) // the next record sees that ctx has ended
	}
}

// leaveToPeers spares a writer that is behind from writing an entry, if a peer has closed its stretch or soon will.
func (w *writer) leaveToPeers(ctx context.Context, item *queued) {
	for item.sequence == w.next && item.run == w.run.Load() && max(w.age(item.stampMs), w.longestDelay()) > leaveAfter+w.lostToWaiting() {
		if time.Since(w.askedPeers) > askPeersEvery {
			w.stopEncoding()
			w.adopt(ctx)
			w.askedPeers = time.Now()
			continue
		}
		if !w.standsBy() || w.differsFromAnOffer() || min(w.age(item.stampMs), time.Since(w.advanced)) > leaderWithin {
			break
		}
		w.stopEncoding()
		if w.writingMs.Store(0); !sleep.For(ctx, askPeersEvery) {
			break
		}
	}
	w.writingMs.Store(item.stampMs)
}

// adopt goes on from a peer's copy of the stretch that the writer has open, or is about to, if one is to be had.
func (w *writer) adopt(ctx context.Context) {
	s, _ := w.nearest(ctx, w.previous.StartMs+1, shelf.Forward) // then there is none
	if s.First != w.previous.LastSequence+1 || !s.CanFollow(w.previous.Entry()) {
		return
	}
	seal, err := w.obtain(ctx, s, nil)
	if err != nil {
		return
	}
	_, _ = w.ledger(ctx, seal)          // without it, a restart only takes longer
	_ = removeOldLedgers(w.shelf, seal) // the next stretch tries again
	w.closed(seal)
}
