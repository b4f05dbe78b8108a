package replica

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"coastpic/internal/sector"
	"coastpic/internal/sleep"
)

// A replica with few cores to spare gains slowly on the present, or not at all. Every replica's steps give the same results,
// so if another is well ahead, it starts again from that one's snapshot.

const (
	// Steps are behind when the newest that has run was due this long before the log's clock.
	stepsBehindMs = 2500
	// To start again takes 3 s, or 15 on a node with no core to spare, and meanwhile the replica shows nothing.
	leastLeapMs, longestLeapMs = 6000, 40_000
	// It may not get the snapshot that it has found. Between its attempts it must have time for its own steps.
	leapEvery, leapAgainAfter = 500 * time.Millisecond, 10 * time.Second
	// A replica that gains nothing for so long is overwhelmed, until its writer too has taken what it leapt over.
	gainWithinMs, overwhelmedForMs = 8000, 60_000
)

func (r *replica) stepsBehind() bool { return r.stepsBehindMs() > stepsBehindMs }

func (r *replica) stepsBehindMs() int64 {
	if doneMs := r.doneMs.Load(); doneMs != 0 {
		return r.clockMs.Load() - doneMs
	}
	return 0
}

// headway is the least that a replica's steps have been behind the present, and when.
type headway struct{ leastMs, atMs int64 }

// stalled reports whether the steps are behind, and have long gained no second.
func (h *headway) stalled(nowMs, doneMs int64) bool {
	behindMs := nowMs - doneMs
	if doneMs == 0 || behindMs <= stepsBehindMs {
		*h = headway{}
	} else if h.atMs == 0 || behindMs < h.leastMs-1000 {
		*h = headway{behindMs, nowMs}
	}
	return h.atMs != 0 && nowMs-h.atMs > gainWithinMs
}

// Overwhelmed reports whether this node's replica of a sector has lately failed to gain on the present.
func (s *Set) Overwhelmed(index int) bool {
	r := s.local(index)
	return r != nil && s.NowMs()-r.overwhelmedMs.Load() < overwhelmedForMs
}

var errOutrun = errors.New("its steps are far behind another replica's, so it takes that one's snapshot")

// leap ends the run once the next would begin well ahead of it: by twice the time that this one took to come to its first step.
func (r *replica) leap(ctx context.Context, abort context.CancelCauseFunc, began time.Time) {
	for r.doneMs.Load() == 0 && sleep.Tick(ctx, leapEvery) {
		continue
	}
	gainMs := min(max(2*time.Since(began).Milliseconds(), leastLeapMs), longestLeapMs)
	var gains headway
	for sleep.Tick(ctx, leapEvery) {
		nowMs, doneMs := r.NowMs(), r.doneMs.Load()
		if gains.stalled(nowMs, doneMs) {
			r.overwhelmedMs.Store(nowMs)
		}
		isAhead := func(s Status) bool {
			return s.Rules == r.rules && sector.CutMs(s.FinalMs, sector.FinalRevision) > doneMs+gainMs
		}
		if !r.stepsBehind() || time.Since(r.leapt) < leapAgainAfter || !slices.ContainsFunc(r.Statuses(r.index), isAhead) {
			continue
		}
		if r.memory.HasSnapshotAfter(ctx, doneMs+gainMs) && r.doneMs.Load() < doneMs+gainMs { // the search takes time
			r.leapt = time.Now()
			abort(errOutrun)
		}
	}
}

// noteUnpublished counts and logs the seconds that have gone without a revision 0, in an outage. Each is a broken promise.
// beforeMs is the log's clock before the record that made the cuts.
func (f *follower) noteUnpublished(cuts []*sector.Cut, beforeMs int64) {
	var fromMs, toMs, seconds int64
	for _, cut := range cuts {
		if cut.Revision != 0 || cut.PassedOver() {
			continue
		}
		if f.firstMs == 0 && beforeMs != 0 { // a gap can follow straight on the snapshot that this run began with
			f.firstMs = (beforeMs - sector.GraceMs) / 1000 * 1000
		}
		if f.firstMs != 0 && cut.TimeMs > f.firstMs+1000 {
			fromMs, toMs, seconds = cmp.Or(fromMs, f.firstMs+1000), cut.TimeMs-1000, seconds+(cut.TimeMs-f.firstMs)/1000-1
		}
		f.firstMs = cut.TimeMs
	}
	if seconds > 0 {
		f.metrics.unpublished.WithLabelValues(f.id).Add(float64(seconds))
		f.logger.Warn("some seconds' revision 0 was never published", "seconds", seconds, "from_ms", fromMs, "to_ms", toMs)
	}
}

// AreLate reports whether some of this node's steps have lately been late.
func (s *Set) AreLate() bool { return s.Queue.Lateness() > 0 }

// AnyRecovering reports whether some replica of a sector has yet to read its log up to the present, or its finals have.
func (s *Set) AnyRecovering(index int) bool {
	return slices.ContainsFunc(s.Statuses(index), func(status Status) bool {
		finalsLag := status.FinalMs != 0 && status.SentMs-sector.CutMs(status.FinalMs, sector.FinalRevision) > stalledAfterMs
		return finalsLag || status.Phase == Recovering || status.Phase == CatchingUp && (status.Applied == 0 || status.LagMs > staleAfterMs)
	})
}

// HasTurn shares out numbered work among the replicas of a sector that are furthest ahead. Turn 0 is to write history,
// and is the leader's, if that is one of them and has not leapt lately.
func (s *Set) HasTurn(index, turn int) bool {
	statuses := slices.DeleteFunc(s.Statuses(index), func(status Status) bool { return status.Rules != s.rules })
	if turn == 0 {
		statuses = leastLeapt(statuses)
	}
	nodes := foremost(statuses, s.placement(index).Leader)
	return len(nodes) == 0 || nodes[turn%len(nodes)] == s.Node
}

// leastLeapt keeps the replicas that have run the most of the last minutes' steps themselves, of those that are not far behind.
// Any other would have to repeat the steps that it leapt over, to write their history.
func leastLeapt(statuses []Status) []Status {
	const farMs, latelyMs = 20_000, 180_000
	var newestMs int64
	for _, status := range statuses {
		newestMs = max(newestMs, status.FinalMs)
	}
	leaptMs := func(s Status) int64 { return max(s.LeaptMs, newestMs-latelyMs) }
	statuses = slices.DeleteFunc(statuses, func(s Status) bool { return s.FinalMs < newestMs-farMs })
	leastMs := int64(math.MaxInt64)
	for _, status := range statuses {
		leastMs = min(leastMs, leaptMs(status))
	}
	return slices.DeleteFunc(statuses, func(s Status) bool { return leaptMs(s) > leastMs })
}

func foremost(statuses []Status, leader string) (nodes []string) {
	var newestMs int64
	for _, status := range statuses {
		newestMs = max(newestMs, status.FinalMs)
	}
	for _, status := range statuses {
		switch {
		case status.FinalMs < newestMs-stepsBehindMs:
		case status.Node == leader:
			nodes = slices.Insert(nodes, 0, status.Node)
		default:
			nodes = append(nodes, status.Node)
		}
	}
	return nodes
}
