package replica

import (
	"cmp"
	"context"
	"slices"
	"time"

	"coastpic/internal/sector"
	"coastpic/internal/sleep"
)

// A replica with few cores to spare gains slowly on the present, or not at all, so it does not work off a backlog of steps if
// it can help it. It leaps to the bookmark of one that is ahead. If none is, it has the log leave out most live steps,
// whose pictures nobody would see in time. Neither changes any picture that is made.

const (
	// Steps are behind when the newest that has run was due this long before the log's clock.
	stepsBehindMs = 2500
	// A hurry outlasts its cause by a second or two, so it ends while some steps are left.
	hurryBehindMs = 4000
	hurryEvery    = sector.HurryForMs * time.Millisecond / 2
	leapEvery     = 250 * time.Millisecond
)

func (r *replica) stepsBehind() bool {
	doneMs := max(r.doneMs.Load(), r.leaptMs.Load())
	return doneMs != 0 && r.clockMs.Load()-doneMs > stepsBehindMs
}

func (r *replica) leap(ctx context.Context) {
	for sleep.For(ctx, leapEvery) {
		if r.stepsBehind() {
			r.leaptMs.Store(max(r.leaptMs.Load(), r.memory.Leap(ctx)))
		}
	}
}

// hurry looks twice, since all seem to be behind for a moment after a gap.
func (r *replica) hurry(ctx context.Context) {
	for before := false; sleep.For(ctx, hurryEvery); {
		now := r.stepsBehind() && r.noneKeepsUp()
		if now && before {
			_ = r.append(ctx, sector.Record{Hurry: true}, hurryEvery) // or the next will do
		}
		before = now
	}
}

// noteHurry counts and logs the beginning of a hurry.
func (f *follower) noteHurry(record sector.Record) {
	if !record.Hurry {
		return
	}
	clockMs := f.clockMs.Load()
	if clockMs-f.hurryMs > sector.RoundMs {
		f.metrics.hurries.WithLabelValues(f.id).Inc()
		f.logger.Warn("every replica is behind, so the log hurries: four seconds in five get no revision 0", "from_ms", clockMs)
	}
	f.hurryMs = clockMs
}

// noteUnpublished counts and logs the seconds that have gone without a revision 0, in a hurry or an outage. Each is a broken promise.
func (f *follower) noteUnpublished(cuts []*sector.Cut) {
	var fromMs, toMs, seconds int64
	for _, cut := range cuts {
		if cut.Revision != 0 || cut.PassedOver() {
			continue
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

func (r *replica) noneKeepsUp() bool {
	statuses := r.Statuses(r.index)
	keepsUp := func(s Status) bool { return sector.CutMs(s.FinalMs, sector.FinalRevision) >= s.SentMs-hurryBehindMs }
	return len(statuses) > len(r.placement(r.index).Replicas)/2 && !slices.ContainsFunc(statuses, keepsUp)
}

// AnyRecovering reports whether some replica of a sector has yet to read its log up to the present.
func (s *Set) AnyRecovering(index int) bool {
	return slices.ContainsFunc(s.Statuses(index), func(status Status) bool {
		return status.Phase == Recovering || status.Phase == CatchingUp && (status.Applied == 0 || status.LagMs > staleAfterMs)
	})
}

// FarAhead reports whether another replica of a sector is away, or has far more steps left than this node's.
func (s *Set) FarAhead(index int) bool {
	const farMs = 10_000
	own, statuses := s.local(index), s.Statuses(index)
	if own == nil {
		return false
	}
	finalMs, _ := own.finals.read()
	return len(statuses) < len(s.placement(index).Replicas) || slices.ContainsFunc(statuses, func(other Status) bool { return other.FinalMs < finalMs-farMs })
}

// HasTurn shares out numbered work among the replicas of a sector that are furthest ahead. Turn 0 is the leader's, if it is one of them.
func (s *Set) HasTurn(index, turn int) bool {
	statuses := slices.DeleteFunc(s.Statuses(index), func(status Status) bool { return status.Rules != s.rules })
	nodes := foremost(statuses, s.placement(index).Leader)
	return len(nodes) == 0 || nodes[turn%len(nodes)] == s.Node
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
