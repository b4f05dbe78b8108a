package archive

import (
	"cmp"
	"context"
	"slices"
	"time"

	"coastpic/internal/catalogue"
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

// trim drops listed stretches from the log, once the catalogue has been logged whole after them. Any replica may do it, and repeats do no harm.
func (a *Archive) trim(ctx context.Context) {
	before := a.trimmable(ctx)
	if before == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, workTimeout)
	defer cancel()
	err := a.restate(ctx, func(c *catalogue.Catalogue, _ uint64) bool { return c.Restated < before && before <= c.Next })
	if c := a.lastRead(); err == nil && before <= min(c.Restated, c.Next) {
		err = a.config.Log.Trim(ctx, a.id, before)
	}
	if err != nil {
		a.logger.Warn("could not trim the log, and will try again", "error", err)
	}
}

// trimmable returns the sequence before which the log is no longer needed, or 0. It stops at a stretch that this disk and
// enough others cannot read back now, since those that stored it may have lost theirs.
func (a *Archive) trimmable(ctx context.Context) (before uint64) {
	c, first, err := a.current(ctx)
	if err != nil || c.Next <= first || !a.mayLog() {
		return 0
	}
	keptMs := int64(logKeepsMs)
	if a.config.Recovering != nil && a.config.Recovering(a.index) {
		keptMs = logKeepsForRecoveryMs
	}
	if a.standsBy() { // so that one record is usually enough
		keptMs += 2 * trimEvery.Milliseconds()
	}
	for s, err := range a.stretches(ctx, cmp.Or(a.startOf(ctx, first), endOfTime), shelf.Forward) {
		if err != nil || s.First >= c.Next || s.StartMs+stretchMs+keptMs > a.clockMs.Load() || !a.has(s.Stretch) {
			break
		}
		if a.withCopy(ctx, s.Stretch, nil, a.shelf.Check) != nil || !a.enoughReadBack(ctx, s.Stretch) {
			break
		}
		before = s.Last + 1
	}
	return before
}

// enoughReadBack asks the other replicas about a stretch that this one has just read.
func (a *Archive) enoughReadBack(ctx context.Context, s catalogue.Stretch) bool {
	holders := []string{a.config.Node}
	others := slices.DeleteFunc(slices.Clone(a.config.Replicas(a.index)), func(node string) bool { return node == a.config.Node })
	for reply := range a.replies(ctx, others, a.key(readBackFile, s.StartMs, ""), workTimeout) {
		var theirs catalogue.Stretch
		if reply.decode(&theirs) == nil && theirs.SameRecords(s) {
			holders = append(holders, reply.node)
		}
		if a.isSavedOn(holders) {
			break
		}
	}
	return a.isSavedOn(holders)
}

func (a *Archive) readBack(startMs int64) (catalogue.Stretch, error) {
	seal, err := a.shelf.Seal(startMs)
	if err != nil {
		return catalogue.Stretch{}, err
	}
	return seal.Entry(), a.shelf.Check(seal)
}
