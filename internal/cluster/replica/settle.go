package replica

import (
	"context"
	"slices"
	"time"

	"coastpic/internal/region"
)

// A region waits for a neighbour that is slow, but not long for one that is down: it logs that its final stands. The neighbour
// sees that when it returns, and is then the one to give way. So only two regions that both run, and cannot
// reach each other, can both show a vessel.

const (
	// A final is due this long after its time. It waits for proposals until it has just time to be logged, but always for a moment.
	finalDueMs, timeToLogMs, leastPatienceMs = 12_000, 600, 350
	// It waits longer if it is late already, and longer still if it is known to be at odds with a neighbour's.
	latePatience, disputedPatience = 2500 * time.Millisecond, 10 * time.Second
	// For a neighbour that is on its way it waits this long, holding its reports and its picture meanwhile.
	longestPatience = 30 * time.Second
	// Each replica waits this much longer than the one before it, so that one record is usually enough.
	settleStagger = 150 * time.Millisecond
)

func (r *replica) stagger() time.Duration { return time.Duration(r.rank()) * settleStagger }

// settle publishes a final that has been computed, once the one before it is done.
func (r *replica) settle(ctx context.Context, final *region.Cut, previous <-chan struct{}, standing chan *region.Fate) {
	if !final.Settled() {
		r.negotiate(ctx, final, previous)
	}
	if <-previous; ctx.Err() != nil || final.Fate.Settlement() == nil {
		return
	}
	select {
	case <-standing: // this one's record will do for both
	default:
	}
	standing <- final.Fate
	picture, _ := final.Picture()
	r.digests.add(Digest{TimeMs: final.TimeMs, Digest: picture.Digest})
	r.observeSettled(final, picture)
	r.memory.Computed(final)
}

// negotiate returns once a final is decided. It logs nothing until the one before it is, since a settlement
// in the log lets all earlier finals stand. It goes on listening meanwhile, so it never logs a stale one.
func (r *replica) negotiate(ctx context.Context, final *region.Cut, previous <-chan struct{}) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	talks, questions := final.Talks()
	answers := make(chan answer, 2*len(questions))
	impatient := time.After(r.patience(final.TimeMs) + r.stagger())
	var again <-chan time.Time
	since := time.Now()
	for {
		for _, q := range questions {
			go func() {
				if p := r.proposalOf(ctx, q); p != nil {
					answers <- answer{q, p}
				}
			}()
		}
		questions = nil
		select {
		case a := <-answers:
			if questions = talks.Hear(a.Question, a.proposal); len(questions) > 0 {
				impatient = time.After(disputedPatience)
			}
		case <-previous:
			previous = nil
		case <-impatient:
			impatient, since = r.waitOn(talks.Awaited(), final.TimeMs, since)
		case <-again:
			again = nil
		case <-final.Fate.Decided():
			return
		case <-ctx.Done():
			return
		}
		if talks.Complete() && !talks.Disputed() {
			final.Fate.Stand()
			return
		}
		if previous == nil && again == nil && len(answers) == 0 && (talks.Complete() || impatient == nil) {
			if !r.logSettlement(ctx, talks.Settlement(), final.Fate) {
				impatient = time.After(leastPatienceMs * time.Millisecond)
			} else if !talks.Complete() {
				r.metrics.settledAlone.Inc()
			}
			again = time.After(settleStagger)
		}
	}
}

type answer struct {
	region.Question
	proposal *region.Proposal
}

// waitOn returns when to think again about going on without some neighbours, or nil if it is time to; and since when it has waited.
// A wait in which this region's log stood still does not count: its neighbours were probably down with it.
func (r *replica) waitOn(neighbours []int, timeMs int64, since time.Time) (<-chan time.Time, time.Time) {
	behind := r.behind(staleAfterMs) != nil
	switch {
	case behind && (r.Log.Ready() != nil || r.placement(r.index).Leader == ""):
		return time.After(latePatience), time.Now()
	case time.Since(since) > longestPatience:
	case behind:
		return time.After(latePatience), since
	case slices.ContainsFunc(neighbours, func(index int) bool { return r.isOnItsWay(index, timeMs) }):
		return time.After(leastPatienceMs * time.Millisecond), since
	}
	return nil, since
}

// isOnItsWay reports whether a region's log runs, and a replica of it has yet to compute a final or has only just.
func (s *Set) isOnItsWay(index int, timeMs int64) bool {
	const justMs = 5000
	return s.placement(index).Leader != "" && slices.ContainsFunc(s.Statuses(index), func(status Status) bool {
		return status.Rules == s.rules && (status.Phase == Current || status.Phase == CatchingUp) && status.FinalMs < timeMs+justMs
	})
}

func (r *replica) patience(timeMs int64) time.Duration {
	leftMs := timeMs + finalDueMs - r.Log.NowMs()
	if leftMs < leastPatienceMs {
		return latePatience
	}
	return time.Duration(max(leftMs-timeToLogMs, leastPatienceMs)) * time.Millisecond
}

// logStanding logs the settlement of each final that stands, unless another replica does first. That
// changes nothing, but tells history and later replays so.
func (r *replica) logStanding(ctx context.Context, standing <-chan *region.Fate) {
	for {
		select {
		case fate := <-standing:
			for wait := r.stagger(); !isLoggedWithin(ctx, fate, wait); wait = settleStagger {
				r.logSettlement(ctx, fate.Settlement(), fate)
			}
		case <-ctx.Done():
			return
		}
	}
}

// logSettlement makes one attempt. If that succeeds, it returns only once this replica has read as far.
func (r *replica) logSettlement(ctx context.Context, s *region.Settlement, fate *region.Fate) (logged bool) {
	if r.append(ctx, region.Part{Region: r.index, Record: region.Record{Settlement: s}}, tickLimit) != nil {
		return false
	}
	select {
	case <-fate.Logged():
	case <-ctx.Done():
	}
	return true
}

// isLoggedWithin is true also if ctx ends, as there is then no more to do.
func isLoggedWithin(ctx context.Context, fate *region.Fate, wait time.Duration) bool {
	select {
	case <-fate.Logged():
		return true
	case <-ctx.Done():
		return true
	case <-time.After(wait + time.Millisecond):
		return false
	}
}
