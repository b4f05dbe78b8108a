package archive

import (
	"context"
	"slices"
	"time"

	"coastpic/internal/catalogue"
	"coastpic/internal/cluster/archive/shelf"
	"coastpic/internal/sleep"
)

// The tail is the closed stretches that are not listed yet. Their records are still in the log, so a replica that
// cannot trust a peer's offer loses only time: it computes the stretch for itself.

const offerEvery = 250 * time.Millisecond

// longTail is ten minutes of stretches.
const longTail = 40

// mostRecomputed is how many stretches a returning replica computes before it serves. Beside a witness the tail is as long as its absence.
const mostRecomputed = 8

// tail returns those that this node may go on from, oldest first: its own, and the offers that it trusts.
func (a *Archive) tail(ctx context.Context, c *catalogue.Catalogue, next uint64) (tail []catalogue.Stretch) {
	for {
		if own := a.ownFrom(ctx, next); own != nil {
			tail = append(tail, own.Entry())
		} else if at := slices.IndexFunc(c.Offers, func(o catalogue.Offer) bool { return o.First == next && a.trusts(c, o) }); at >= 0 {
			tail = append(tail, c.Offers[at].Stretch)
		} else {
			return tail
		}
		next = tail[len(tail)-1].Last + 1
	}
}

// startOf returns the name of the stretch that begins with a record, or 0 if this node's log lacks that.
func (a *Archive) startOf(ctx context.Context, sequence uint64) int64 {
	if _, last, _ := a.config.Log.Span(a.id); sequence > last {
		return 0
	}
	stampMs, _ := a.stampOf(ctx, sequence, workTimeout)
	return stretchOf(stampMs)
}

// ownFrom returns the stretch on this disk that begins with a record of the log, or nil.
func (a *Archive) ownFrom(ctx context.Context, sequence uint64) *shelf.Seal {
	seal, err := a.shelf.Seal(a.startOf(ctx, sequence))
	if err != nil || seal.FirstSequence != sequence || a.standingOf(ctx, seal) != confirmed {
		return nil
	}
	return seal
}

// trusts takes one replica's word only where this one cannot do better. The catalogue then lists the stretch as unverified.
func (a *Archive) trusts(c *catalogue.Catalogue, o catalogue.Offer) bool {
	if agrees, known := a.ownOpinion(o.Stretch); known {
		return agrees
	}
	cannotCompute := o.Rules != catalogue.HashOf([]byte(a.rules)) || o.StartMs <= a.sparedMs.Load() || a.isOverwhelmed() || len(c.Offers) > mostRecomputed
	return o.Verified() || cannotCompute && !c.Contested(o.Stretch)
}

// offer logs each stretch of the tail that this disk has, once it has read that back. It also begins a list that the log lacks.
func (a *Archive) offer(ctx context.Context) {
	if _, _, err := a.current(ctx); err != nil || !a.mayLog() {
		return
	}
	defer a.saveCatalogue()
	err := a.restate(ctx, func(c *catalogue.Catalogue, first uint64) (lacking bool) {
		if lacking = c.Next < first; lacking {
			c.Begin(first)
		}
		return lacking
	})
	c := a.lastRead()
	if err != nil || c.Next == 0 {
		return
	}
	tail := a.tail(ctx, c, c.Next)
	// Each look reads all its seals, of which a day beside a witness has thousands.
	defer sleep.For(ctx, min(time.Duration(len(tail)/longTail)*time.Second, stretchMs*time.Millisecond))
	for _, s := range tail {
		if _, err := a.ownCopy(s); err != nil || slices.Contains(c.Holders(s), a.config.Node) {
			continue
		}
		seal, err := a.checkWhole(ctx, s.StartMs)
		if err == nil {
			_, _, err = a.logRecord(ctx, catalogue.Record{Stored: &catalogue.Stored{Stretch: s, Computed: a.hasComputed(seal), LostPictures: seal.LostPictures}})
		}
		if err != nil {
			a.logger.Warn("could not offer a stretch of history, and will try again", "start_ms", s.StartMs, "error", err)
			sleep.For(ctx, time.Second) // each try reads all of it
			return
		}
	}
}
