package replica

import (
	"context"
	"slices"
	"sync"
	"time"

	"coastpic/internal/region"
)

// A region does not wait long for a neighbour that is down: it logs that its final stands. The neighbour
// sees that when it returns, and is then the one to give way. So only two regions that both run, and cannot
// reach each other, can both show a vessel.

const (
	// A final is due this long after its time. It waits for proposals until it has just time to be logged, but always for a moment.
	finalDueMs, timeToLogMs, leastPatienceMs = 12_000, 600, 350
	// It waits this long if it is late already, or is known to be at odds with a neighbour's.
	longPatience = 2500 * time.Millisecond
	// Each replica waits this much longer than the one before it, so that one record is usually enough.
	settleStagger = 150 * time.Millisecond
)

func (r *replica) stagger() time.Duration { return time.Duration(r.rank()) * settleStagger }

// unlogged is a settlement that the log may lack.
type unlogged struct {
	*region.Settlement
	fate *region.Fate
}

// settle publishes a final that has been computed. It may negotiate at once, but does the rest
// only after the one before it: a settlement in the log lets all earlier finals stand.
func (r *replica) settle(ctx context.Context, final *region.Cut, previous <-chan struct{}, toLog chan unlogged) {
	settlement := r.negotiate(ctx, final)
	if <-previous; ctx.Err() != nil {
		return
	}
	select {
	case <-toLog: // that final is settled, so this one's record will do for both
	default:
	}
	toLog <- unlogged{settlement, final.Fate}
	select {
	case <-final.Fate.Decided():
	case <-ctx.Done():
	}
	if final.Fate.Settlement() == nil {
		return
	}
	picture, _ := final.Picture()
	r.digests.add(Digest{TimeMs: final.TimeMs, Digest: picture.Digest})
	r.observeSettled(final, picture)
	r.memory.Computed(final)
}

// negotiate returns the settlement that this replica would log, and lets the final stand at once if it can.
func (r *replica) negotiate(ctx context.Context, final *region.Cut) *region.Settlement {
	if final.Settled() {
		return final.Fate.Settlement()
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		select {
		case <-final.Fate.Decided():
			cancel()
		case <-ctx.Done():
		}
	}()
	own, neighbours := final.Proposal(), final.Neighbours()
	proposals := r.proposalsOf(ctx, neighbours, proposalQuestion{TimeMs: final.TimeMs}, r.patience(final.TimeMs))
	settlement := own.Settle(proposals)
	if settlement.Amends() {
		// The regions before this one have their turn first.
		earlier, _ := slices.BinarySearch(neighbours, r.index)
		copy(proposals, r.proposalsOf(ctx, neighbours[:earlier], proposalQuestion{final.TimeMs, true}, longPatience))
		settlement = own.Settle(proposals)
	} else if !slices.Contains(proposals, nil) {
		final.Fate.Stand()
	}
	if slices.Contains(proposals, nil) && ctx.Err() == nil {
		r.metrics.settledAlone.Inc()
	}
	if decided := final.Fate.Settlement(); decided != nil {
		return decided
	}
	return settlement
}

func (r *replica) patience(timeMs int64) time.Duration {
	leftMs := timeMs + finalDueMs - r.Log.NowMs()
	if leftMs < leastPatienceMs {
		return longPatience
	}
	return time.Duration(max(leftMs-timeToLogMs, leastPatienceMs)) * time.Millisecond
}

// proposalsOf returns some regions' proposals, with nil for each that has not come in time.
func (r *replica) proposalsOf(ctx context.Context, regions []int, q proposalQuestion, patience time.Duration) []*region.Proposal {
	ctx, cancel := context.WithTimeout(ctx, patience+r.stagger())
	defer cancel()
	proposals := make([]*region.Proposal, len(regions))
	var asking sync.WaitGroup
	for k, index := range regions {
		asking.Go(func() { proposals[k] = r.proposalOf(ctx, index, q) })
	}
	asking.Wait()
	return proposals
}

// logSettlements logs each settlement unless another replica does first. One of a final that already
// stands changes nothing, but tells history and later replays so.
func (r *replica) logSettlements(ctx context.Context, toLog <-chan unlogged) {
	for {
		select {
		case next := <-toLog:
			for wait := r.stagger(); !isLoggedWithin(ctx, next.fate, wait); wait = settleStagger {
				_ = r.append(ctx, region.Part{Region: r.index, Record: region.Record{Settlement: next.Settlement}}, tickLimit) // it is tried again
			}
		case <-ctx.Done():
			return
		}
	}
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
