package archive

import (
	"context"
	"errors"
	"slices"
	"time"

	"coastpic/internal/catalogue"
	"coastpic/internal/cluster/archive/shelf"
)

// A stretch that is listed on one replica's word is unverified. Most often another has computed it too, and has only to say so.
// Otherwise one computes it again from the snapshot before, once the node has long had cores to spare. A difference is an alarm.

const (
	checkEvery = 2 * time.Second
	calmFor    = 2 * time.Minute
)

// checker ends the doubts of one sector's catalogue.
type checker struct {
	*Archive
	troubled time.Time       // when its steps were last late
	told     map[int64]bool  // the differences that it has logged
	hopeless map[uint64]bool // by their last sequence, the runs that it can never compute
}

func (a *Archive) newChecker() *checker {
	return &checker{a, time.Now(), map[int64]bool{}, map[uint64]bool{}}
}

func (k *checker) pass(ctx context.Context) {
	c, _, err := k.current(ctx)
	if err != nil || !k.mayLog() || k.isOverwhelmed() || k.config.Queue.Lateness() > 0 {
		k.troubled = time.Now()
	}
	if err != nil || !k.mayLog() {
		return
	}
	for _, d := range slices.Backward(c.Doubts) {
		if d.DisputedBy != "" && !k.told[d.FromMs] {
			k.told[d.FromMs] = true
			k.logger.Error("replicas have computed different pictures from a stretch of history: see docs/history.md",
				"start_ms", d.FromMs, "stored_as_computed_by", d.ComputedBy, "disputed_by", d.DisputedBy)
		}
		if d.Awaits(k.config.Node) && !k.hopeless[d.Last] && k.checkRun(ctx, d) != nil {
			k.troubled = time.Now()
		}
	}
}

func (k *checker) checkRun(ctx context.Context, d catalogue.Doubt) error {
	calm, hopeless := time.Since(k.troubled) > calmFor, true
	for s, err := range k.stretches(ctx, d.ToMs, shelf.Backward) {
		if err != nil || !calm && s.StartMs < k.clockMs.Load()-finalsKeptMs {
			return err
		}
		if s.First < d.First {
			break
		}
		agrees, known := k.recalled(s.Stretch)
		recomputable := s.Rules == catalogue.HashOf([]byte(k.rules))
		if !known && recomputable && calm {
			if agrees, known, err = k.recomputed(ctx, s.StartMs); err != nil && !nobodyHas(err) {
				return err
			}
		}
		if hopeless = hopeless && calm && !known; known {
			if _, _, err := k.logRecord(ctx, catalogue.Record{Checked: &catalogue.Checked{Stretch: s.Stretch, Agrees: agrees}}); err != nil {
				return err
			}
		}
	}
	if hopeless {
		k.hopeless[d.Last] = true
	}
	return nil
}

// recalled says what this node has computed of a stretch already.
func (k *checker) recalled(s catalogue.Stretch) (agrees, known bool) {
	if agrees, known := k.ownOpinion(s); known && (!agrees || s.StartMs > k.sparedMs.Load()) {
		return agrees, true
	}
	seal, err := k.shelf.Seal(s.StartMs)
	if err != nil || !s.SameRecords(seal.Entry()) {
		return false, false
	}
	return !s.Disputes(seal.Entry()), k.hasComputed(seal)
}

func (k *checker) recomputed(ctx context.Context, startMs int64) (agrees, known bool, err error) {
	if _, err := k.checkWhole(ctx, startMs); err != nil {
		return false, false, err
	}
	defer k.reading.await()()
	pace := k.requestPace()
	v := Verification{beforeRecord: func() error {
		if pace.Yield(ctx); k.config.Queue.CatchingUp() {
			return ErrBusy
		}
		return nil
	}}
	if _, err = k.verifyStretch(ctx, nil, startMs, &v); errors.Is(err, errDiffers) {
		k.logger.Error("a stretch of history does not recompute to what is stored", "start_ms", startMs, "error", err)
		return false, true, nil
	}
	return true, err == nil && v.Foreign == 0, err
}
