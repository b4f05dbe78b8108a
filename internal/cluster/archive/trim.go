package archive

import (
	"context"
	"fmt"
	"slices"
	"time"

	"coastpic/internal/cluster/archive/shelf"
)

const (
	trimEvery = 2 * time.Second
	// logKeepsMs of closed stretches stay in the log, so that a replica that was away only briefly
	// can go on from where it was.
	logKeepsMs = 20_000
	// While a replica is recovering it keeps this much, or a slow one would lose its place again and again.
	logKeepsForRecoveryMs = 80_000
)

// trim drops from the log, oldest first, each stretch that a majority of the replicas have just
// read back whole from their disks. Any replica may do it, and repeats do no harm.
func (a *Archive) trim(ctx context.Context) {
	first, _, err := a.config.Log.Span(a.id)
	if err != nil || !a.config.Log.Holds(a.id) {
		return
	}
	keptMs := int64(logKeepsMs)
	if a.config.Recovering != nil && a.config.Recovering(a.index) {
		keptMs = logKeepsForRecoveryMs
	}
	if a.standsBy() { // each try has every replica read the stretch, so the leader's comes first
		keptMs += 2 * trimEvery.Milliseconds()
	}
	for _, seal := range a.stretchesInLog(ctx, first) {
		if seal.FirstSequence > first || seal.StartMs+stretchMs+keptMs > a.clockMs.Load() || !a.majorityHolds(ctx, seal) {
			return
		}
		first = seal.LastSequence + 1
		if err := a.trimBefore(ctx, first); err != nil {
			a.logger.Warn("could not trim the log, and will try again", "error", err)
			return
		}
	}
}

func (a *Archive) trimBefore(ctx context.Context, sequence uint64) error {
	ctx, cancel := context.WithTimeout(ctx, workTimeout)
	defer cancel()
	return a.config.Log.Trim(ctx, a.id, sequence)
}

// stretchesInLog lists the closed stretches that reach a sequence, oldest first. It fetches those
// that this replica skipped while it was away: the log must not wait for the scrub.
func (a *Archive) stretchesInLog(ctx context.Context, first uint64) (seals []*shelf.Seal) {
	for seal := a.ownNewest(); seal != nil && seal.LastSequence >= first; {
		seals = append(seals, seal)
		if seal.FirstSequence <= first {
			break
		}
		seal, _ = a.seal(ctx, seal.PreviousMs) // without it, trim meets a gap and stops
	}
	slices.Reverse(seals)
	return seals
}

func (a *Archive) majorityHolds(ctx context.Context, seal *shelf.Seal) bool {
	replicas := a.config.Replicas(a.index)
	question := request{Ask: askHolds, Ms: seal.StartMs, Sequence: seal.LastSequence, Records: seal.Records, Rules: seal.Rules, Final: seal.Final}
	holders := a.askAll(ctx, replicas, question, workTimeout)
	if _, whole := holders[a.config.Node]; !whole {
		_, _ = a.checkWhole(ctx, seal.StartMs) // repaired, it counts next time
	}
	return len(holders) > len(replicas)/2
}

func (a *Archive) holds(r request) error {
	seal, err := a.shelf.Seal(r.Ms)
	switch {
	case err != nil:
		return err
	case seal.LastSequence != r.Sequence || !shelf.MayMatch(seal.Records, r.Records):
		return fmt.Errorf("stretch %d has other records here", r.Ms)
	case seal.Disputes(&shelf.Seal{Rules: r.Rules, Final: r.Final}):
		return errDisputed
	}
	return a.shelf.Check(seal)
}
