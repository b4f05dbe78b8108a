package replica

import (
	"cmp"
	"context"
	"slices"
	"time"

	"coastpic/internal/sleep"
)

// After an outage each node has steps to catch up on, and the sites' backlog to log, and few cores to spare for either.
// But every replica's steps give the same results. So in a storm only the foremost replica runs them, and is spared the backlog.
// The others rest: they give verdicts, and leap to its bookmarks.

const (
	// A change of leader does not put a replica so far behind.
	restBehindMs = 4000
	// Storms can be made on purpose, and must not leave a sector with one replica that computes.
	longestRest = 90 * time.Second
	restEvery   = 100 * time.Millisecond
)

// rest decides when the replica rests, until ctx ends. While its queue of steps fills, no bookmarks are coming.
func (r *replica) rest(ctx context.Context, queued func() int) {
	defer r.resting.Store(false)
	for keptUp := time.Now(); sleep.For(ctx, restEvery); {
		behind := r.stepsBehindMs() > restBehindMs
		if !behind {
			keptUp = time.Now()
		}
		may := time.Since(keptUp) < longestRest && queued() < stepsQueued*3/4
		r.resting.Store(behind && may && r.InStorm() && isOutpaced(r.status(), r.Statuses(r.index)))
	}
}

// isOutpaced reports whether another replica will run the steps. Its order is strict, so the foremost never rests.
func isOutpaced(own Status, all []Status) bool {
	return slices.ContainsFunc(all, func(other Status) bool {
		steps := other.Node != own.Node && other.Rules == own.Rules && !other.Resting && (other.Phase == CatchingUp || other.Phase == Current)
		return steps && cmp.Or(cmp.Compare(other.FinalMs, own.FinalMs), cmp.Compare(other.Node, own.Node)) > 0
	})
}

// awaitRested returns once a step is to be run, or has been leapt over.
func (r *replica) awaitRested(ctx context.Context, s step) {
	for r.resting.Load() && s[0].DueMs() > r.leaptMs.Load() && sleep.For(ctx, restEvery) {
		continue
	}
}

// StepsForOthers reports whether this node is late with a sector's steps, and another replica is waiting for their results.
func (s *Set) StepsForOthers(index int) bool {
	own := s.local(index)
	return own != nil && s.Queue.Lateness() > 0 && isAwaited(own.status(), s.Statuses(index))
}

func isAwaited(own Status, all []Status) bool {
	waits := func(other Status) bool { return other.Resting || other.Phase == Recovering }
	return !waits(own) && !isOutpaced(own, all) && slices.ContainsFunc(all, waits)
}
