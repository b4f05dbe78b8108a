package archive

import (
	"context"
	"errors"
	"fmt"

	"coastpic/internal/catalogue"
	"coastpic/internal/cluster/archive/shelf"
)

// A stretch that the list passes over, or the log contradicts, is a stray. It may be from before the cluster began anew, or
// hold records that an admit gave up. Nothing here would read it, but DuckDB and a backup would. So it is set aside, and never deleted.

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

const lostLogAdvice = "if every copy of the log is lost, back the history up and restore it, as docs/history.md says"

// setAsideContradicted clears this disk's newest stretches of those that are not of the log, unless it is the log that has been lost.
func (a *Archive) setAsideContradicted(ctx context.Context) error {
	for head := a.ownNewest(); head != nil; head = a.ownNewest() {
		if a.standingOf(ctx, head) != contradicted {
			_, last, err := a.config.Log.Span(a.id)
			if err == nil && head.LastSequence > last {
				err = fmt.Errorf("the history reaches record %d, and the log only %d: %s", head.LastSequence, last, lostLogAdvice)
			}
			return err
		}
		if !a.noMajorityHas(ctx, head.Entry()) {
			return fmt.Errorf("the log contradicts the history's newest stretch: %s", lostLogAdvice)
		}
		if err := a.setAside(head.StartMs, errStray); err != nil {
			return err
		}
	}
	return nil
}

// noMajorityHas needs only half to say so: of the two replicas beside a witness, one is this.
func (a *Archive) noMajorityHas(ctx context.Context, s catalogue.Stretch) bool {
	replicas, lacking := a.config.Replicas(a.index), 0
	for reply := range a.replies(ctx, replicas, a.keyOf(s, nil, shelf.SealFile), searchTimeout) {
		if seal, err := shelf.ParseSeal(reply.node, s.StartMs, reply.data); errors.Is(reply.err, ErrNoBlob) || err == nil && !s.SameRecords(seal.Entry()) {
			lacking++
		}
	}
	return 2*lacking >= max(1, len(replicas))
}

// setAsidePassedOver clears the time between a listed stretch and the one before it.
func (a *Archive) setAsidePassedOver(s catalogue.Stretch) error {
	if s.AfterLoss || s.PreviousMs == s.StartMs-stretchMs {
		return nil
	}
	return a.setAsideBetween(s.PreviousMs, s.StartMs, errStray)
}

func (a *Archive) setAsideBetween(afterMs, beforeMs int64, why error) error {
	for startMs := range a.shelf.From(afterMs + 1) {
		if startMs >= beforeMs {
			break
		}
		if err := a.setAside(startMs, why); err != nil {
			return err
		}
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
