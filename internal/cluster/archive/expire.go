package archive

import (
	"context"
	"encoding/json"
	"slices"
	"sync/atomic"
	"time"

	"coastpic/internal/sleep"
)

// Nothing else deletes a stretch. Clocks leap, and settings are mistyped, so no one of them decides. A replica votes to let go
// what is old by its clock, and has a whole retention of stretches after it: the sector must really have run for that
// long. A node deletes what a majority of the replicas vote to let go, if it agrees itself.

const (
	expireEvery = 10 * time.Second
	// expiryIdleFactor spaces the passes over a long history, each of which lists all of it.
	expiryIdleFactor = 200
	maxExpiryIdle    = 2 * time.Minute
	// expiryMarginMs is kept beyond the retention, to recompute its oldest second and to restart.
	expiryMarginMs = 180_000
)

// expiry is how far the last pass has come. Each time is the start of the oldest stretch to keep, and 0 keeps all.
type expiry struct {
	voteMs     atomic.Int64
	keptFromMs atomic.Int64
}

func (a *Archive) keepExpiring(ctx context.Context) {
	for rest := time.Second; sleep.For(ctx, rest); {
		began := time.Now()
		a.expire(ctx)
		rest = max(expireEvery, min(expiryIdleFactor*time.Since(began), maxExpiryIdle))
	}
}

func (a *Archive) expire(ctx context.Context) {
	starts, err := a.shelf.List()
	if err != nil || len(starts) == 0 {
		return
	}
	agreedMs, ownMs := a.holdVote(ctx, starts)
	if agreedMs > 0 {
		_ = a.shelf.Begin(agreedMs) // a full disk must still be given room, and the next pass tries again
	}
	a.expiry.keptFromMs.Store(min(agreedMs, ownMs))
	for _, startMs := range starts {
		if !a.isLetGo(startMs) {
			return
		}
		if err := a.shelf.Remove(startMs); err != nil {
			a.logger.Error("could not delete expired history", "error", err)
			return
		}
	}
}

// holdVote returns the time before which a majority of the replicas would let history go, and that before which this node would.
func (a *Archive) holdVote(ctx context.Context, starts []int64) (agreedMs, ownMs int64) {
	others := slices.DeleteFunc(slices.Clone(a.config.Replicas(a.index)), func(node string) bool { return node == a.config.Node })
	ownMs = stretchOf(time.Now().UnixMilli() - a.keptForMs())
	votes := make([]int64, len(others)) // 0 for one that is silent
	if a.config.Log.Holds(a.id) {
		ownMs = min(ownMs, a.outlivedMs(starts))
		a.expiry.voteMs.Store(ownMs)
		votes = append(votes, ownMs)
	} else { // its stretches have stopped coming, and say nothing of how long the sector has run
		a.expiry.voteMs.Store(0)
	}
	if len(votes) == 0 || len(a.config.Replicas(a.index)) == 0 {
		return 0, ownMs
	}
	answers := a.askAll(ctx, others, request{Ask: askExpired}, searchTimeout)
	for i, node := range others {
		_ = json.Unmarshal(answers[node], &votes[i]) // otherwise it stays 0
	}
	slices.Sort(votes)
	return votes[(len(votes)-1)/2], ownMs
}

func (a *Archive) keptForMs() int64 {
	return max(a.config.Retention.Milliseconds(), 0) + expiryMarginMs
}

// outlivedMs counts a retention of stretches back from the newest checkpoint, so whatever that is, a restart has what it needs.
func (a *Archive) outlivedMs(starts []int64) int64 {
	for newest, startMs := range slices.Backward(starts) {
		if seal, err := a.shelf.Seal(startMs); err != nil || len(seal.Checkpoints) == 0 {
			continue
		}
		if oldest := int64(newest) - (a.keptForMs()+stretchMs-1)/stretchMs; oldest >= 0 {
			return starts[oldest]
		}
		break
	}
	return 0
}

// isLetGo reports whether a stretch has expired in every sector that has it: the halves of a division share what came before.
func (a *Archive) isLetGo(startMs int64) bool {
	author := a.authorOf(startMs)
	return !slices.ContainsFunc(a.archives(), func(other *Archive) bool {
		return other.authorOf(startMs) == author && startMs >= other.keptFromMs()
	})
}

// keptFromMs is the start of the oldest stretch that this node will not delete just now.
func (a *Archive) keptFromMs() int64 { return a.expiry.keptFromMs.Load() }

// wantedFromMs is the time from which a stretch that cannot be found is missing, and not merely gone.
func (a *Archive) wantedFromMs() int64 {
	beginsMs, _ := a.shelf.Beginning()
	return max(beginsMs, a.keptFromMs()+stretchMs) // the one before may expire at any moment
}
