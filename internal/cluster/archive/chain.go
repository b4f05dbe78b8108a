package archive

import (
	"context"
	"errors"
	"fmt"
	"time"

	"coastpic/internal/cluster/archive/shelf"
	"coastpic/internal/cluster/log"
)

// A sector's history is a chain: the log confirms the newest stretch, and each seal names the one before it. Any other
// stretch is a stray. It may be from before the cluster began anew, or hold records that an admit gave up. A
// stray is never copied or read, and never deleted either.

var errStray = errors.New("it is of another history than the log's")

// standing is what the log says of a stretch.
type standing int

const (
	undecided standing = iota // it ends before the log begins, or after it ends
	confirmed
	contradicted
)

// standingOf compares stamps, which no two logs share: a log that uses a sequence again does so later.
func (a *Archive) standingOf(ctx context.Context, seal *shelf.Seal) standing {
	if a.config.Log == nil {
		return undecided
	}
	first, last, err := a.config.Log.Span(a.id)
	if err == nil && seal.LastSequence+1 == first { // as after a restore
		return confirmed
	}
	sequence := min(seal.LastSequence, last)
	if err != nil || sequence < first {
		return undecided
	}
	switch stampMs, logged := a.stampOf(ctx, sequence, workTimeout); {
	case !logged:
		return undecided
	case stampMs > seal.ClockMs:
		return contradicted
	case sequence < seal.LastSequence:
		return undecided
	case seal.LastStampMs != 0 && seal.LastStampMs != stampMs:
		return contradicted
	}
	return confirmed
}

// stampOf reads a record's stamp from this node's log, if that has it or soon gets it.
func (a *Archive) stampOf(ctx context.Context, sequence uint64, within time.Duration) (stampMs int64, logged bool) {
	ctx, cancel := context.WithTimeout(ctx, within)
	defer cancel()
	_ = a.config.Log.Follow(ctx, a.id, sequence, func(entry log.Entry) error {
		stampMs, logged = entry.StampMs, true
		return errEnough
	})
	return stampMs, logged
}

// checkOffer refuses a peer's stretch if the log, or the next stretch on this disk, shows it to be a stray.
func (a *Archive) checkOffer(ctx context.Context, offered *shelf.Seal) error {
	stray := a.standingOf(ctx, offered) == contradicted
	for _, nextMs := range firstOf(a.shelf.From(offered.StartMs + 1)) {
		if next, err := a.shelf.Seal(nextMs); err == nil && !next.CanFollow(offered) {
			stray = true
		}
	}
	if stray {
		return fmt.Errorf("stretch %d of %s: %w", offered.StartMs, a.id, errStray)
	}
	return nil
}

// ownHead returns the newest stretch on this disk, or nil, once it has set aside those that the log contradicts.
func (a *Archive) ownHead(ctx context.Context) (*shelf.Seal, standing, error) {
	a.pruning.Lock()
	defer a.pruning.Unlock()
	for head := a.ownNewest(); head != nil; head = a.ownNewest() {
		if standing := a.standingOf(ctx, head); standing != contradicted {
			return head, standing, nil
		}
		if !a.majorityLacks(ctx, head) { // then it is the log that has been lost
			return nil, contradicted, fmt.Errorf("the log contradicts the history's newest stretch: %s", lostLogAdvice)
		}
		if err := a.setAside(head.StartMs, errStray); err != nil {
			return nil, contradicted, err
		}
	}
	return nil, confirmed, nil
}

const lostLogAdvice = "if every copy of the log is lost, back the history up and restore it, as docs/history.md says"

func (a *Archive) majorityLacks(ctx context.Context, seal *shelf.Seal) bool {
	replicas, lacking := a.config.Replicas(a.index), 0
	for _, o := range a.offersOf(ctx, replicas, seal.StartMs) {
		if errors.Is(o.err, errLacks) || o.err == nil && !o.seal.SameRecords(seal) {
			lacking++
		}
	}
	return lacking > len(replicas)/2
}

// pruneBefore sets aside the stretches that one on the chain passes over, and one that has taken the place of the stretch before it.
func (a *Archive) pruneBefore(seal *shelf.Seal) error {
	a.pruning.Lock()
	defer a.pruning.Unlock()
	starts := []int64{seal.PreviousMs}
	if seal.PreviousMs < seal.StartMs-stretchMs {
		for startMs := range a.shelf.From(seal.PreviousMs + 1) {
			if startMs >= seal.StartMs {
				break
			}
			starts = append(starts, startMs)
		}
	}
	for _, startMs := range starts {
		earlier, err := a.shelf.Seal(startMs)
		passedOver := startMs > seal.PreviousMs && !seal.AfterLoss // whether or not it can be read
		if passedOver || err == nil && !seal.CanFollow(earlier) {
			if err := a.setAside(startMs, errStray); err != nil {
				return err
			}
		}
	}
	return nil
}

// pruneRecent does not leave to the refill the strays that a recovery could read.
func (a *Archive) pruneRecent(ctx context.Context, newest *shelf.Seal) error {
	for seal := newest; seal != nil && a.ownAtOrBefore(seal.StartMs-1) != 0; {
		if err := a.pruneBefore(seal); err != nil || seal.StartMs < newest.StartMs-expiryMarginMs || seal.PreviousMs == 0 {
			return err
		}
		seal, _ = a.peek(ctx, seal.PreviousMs) // if the recovery needs it, that fails
	}
	return nil
}

func (a *Archive) setAside(startMs int64, why error) error {
	dir, err := a.shelf.SetAside(startMs)
	if err != nil {
		return fmt.Errorf("setting stretch %d aside: %w", startMs, err)
	}
	a.leftovers.dropIdle(0)
	a.logger.Warn("set a stretch of history aside", "start_ms", startMs, "in", dir, "because", why)
	return nil
}
