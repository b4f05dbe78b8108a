package archive

import (
	"context"
	"slices"
	"time"

	"coastpic/internal/catalogue"
	"coastpic/internal/cluster/archive/folder"
	"coastpic/internal/sleep"
)

// Nothing else deletes a stretch. Clocks leap, and settings are mistyped, so no one of them decides. A replica logs a vote to let go
// what is old by its clock, and has a whole retention of stretches after it: the sector must really have run for that
// long. The catalogue drops what a majority vote to let go, and a node deletes that if it agrees itself.

const (
	expireEvery = 10 * time.Second
)

func (a *Archive) keepExpiring(ctx context.Context) {
	for rest := time.Second; sleep.For(ctx, rest); rest = expireEvery {
		a.expire(ctx)
	}
}

func (a *Archive) expire(ctx context.Context) {
	oldest := folder.FirstOf(a.shelf.From(0))
	if len(oldest) == 0 {
		return
	}
	t := a.noteTenure()
	a.moveHorizons(ctx, oldest[0], t)
	agreedMs, ownMs := int64(0), a.olderThanMs(ctx, a.wholeAge(), t)
	if t == holdsLog {
		a.vote(ctx, ownMs)
		agreedMs = a.lastRead().FromMs
	} else { // its stretches have stopped coming, and say nothing of how long the sector has run
		for _, h := range a.holdings(ctx, a.config.Replicas(a.index), searchTimeout) {
			agreedMs = max(agreedMs, h.FromMs)
		}
	}
	unwantedMs := a.unwantedByAllMs(ctx, keptForFile)
	agreedMs, ownMs = max(agreedMs, unwantedMs), max(ownMs, unwantedMs)
	if agreedMs > 0 && a.shelf.Begin(agreedMs) != nil { // a full disk must still be given room
		defer func() { _ = a.shelf.Begin(agreedMs) }() // or else the next pass tries again
	}
	a.deletesBeforeMs.Store(max(min(agreedMs, ownMs), 0))
	for startMs := range a.shelf.From(0) {
		if !a.isLetGo(startMs) {
			return
		}
		if err := a.shelf.Remove(startMs); err != nil {
			a.logger.Error("could not delete expired history", "error", err)
			return
		}
	}
}

// tenure is what a node has to do with a sector.
type tenure int

const (
	holdsLog  tenure = iota
	awaitsLog        // it has yet to open that, or to hear who holds it
	movedAway
)

// noteTenure also tells backups, and the next start, whether the sector has moved.
func (a *Archive) noteTenure() tenure {
	held, replicas := a.config.Log.Holds(a.id), a.config.Replicas(a.index)
	moved := !held && !slices.Contains(replicas, a.config.Node) && (len(replicas) > 0 || a.shelf.HasMoved())
	switch _ = a.shelf.NoteMoved(moved); { // or else the next pass tries again
	case held:
		return holdsLog
	case moved:
		return movedAway
	}
	return awaitsLog
}

// vote also takes back an earlier one, if the retention has been made longer since.
func (a *Archive) vote(ctx context.Context, beforeMs int64) {
	c := a.lastRead()
	cast := c.ExpireMs[a.config.Node]
	if beforeMs = max(beforeMs, 1); a.mayLog() && c.Surveys > 0 && beforeMs != cast && max(beforeMs, cast) > c.OldestMs() {
		_, _, _ = a.logRecord(ctx, catalogue.Record{ExpireMs: beforeMs}) // the next pass tries again
	}
}

// marginMs is wider where checkpoints have been thinned, since the oldest second must have one before it.
func (h *History) marginMs() int64 {
	_, spacing := h.config.ages()
	return folder.ExpiryMarginMs + spacing.Milliseconds()
}

// wholeAge is that at which a stretch expires as a whole.
func (h *History) wholeAge() time.Duration {
	_, spacing := h.config.ages()
	return h.config.Retention + spacing
}

func keptForMs(age time.Duration) int64 { return max(age.Milliseconds(), 0) + folder.ExpiryMarginMs }

// olderThanMs returns the time before which stretches have passed an age. Only of a sector that has moved away does the clock alone decide.
func (a *Archive) olderThanMs(ctx context.Context, age time.Duration, t tenure) int64 {
	byClockMs := stretchOf(time.Now().UnixMilli() - keptForMs(age))
	switch t {
	case movedAway:
		return byClockMs
	case awaitsLog:
		return min(byClockMs, a.outlivedOnDiskMs(keptForMs(age)))
	}
	return min(byClockMs, a.outlivedMs(ctx, age))
}

// outlivedMs counts an age's worth of stretches back from the newest listed snapshot, so whatever that is, a restart has what it needs.
func (a *Archive) outlivedMs(ctx context.Context, age time.Duration) int64 {
	c, _, err := a.current(ctx)
	if err != nil || c.Surveys == 0 {
		return 0
	}
	for at, s := range slices.Backward(c.Recent) {
		if seal, err := a.sealOf(ctx, s); err != nil {
			break
		} else if len(seal.Checkpoints) > 0 {
			return a.startBefore(ctx, c, (keptForMs(age)+stretchMs-1)/stretchMs-int64(at))
		}
	}
	return 0
}

// startBefore returns that of the stretch which is so many before the first of the recent ones. Beyond the list, it takes history to have had no break.
func (a *Archive) startBefore(ctx context.Context, c *catalogue.Catalogue, count int64) int64 {
	if count <= 0 {
		return c.Recent[-count].StartMs
	}
	oldestMs := c.Recent[0].StartMs
	for _, h := range slices.Backward(c.Hours) {
		if count, oldestMs = count-int64(h.Count), h.FirstMs; count > 0 {
			continue
		}
		index, err := a.indexOf(ctx, h)
		if err != nil {
			return h.FirstMs
		}
		return index.Stretches[-count].StartMs
	}
	return oldestMs - count*stretchMs
}

// isLetGo reports whether a stretch has expired in every sector that has it.
func (a *Archive) isLetGo(startMs int64) bool { return a.isBeforeAll(startMs, (*Archive).keptFromMs) }

func (a *Archive) isBeforeAll(startMs int64, limitMs func(sharer *Archive) int64) bool {
	return !slices.ContainsFunc(a.sharers(startMs), func(sharer *Archive) bool { return startMs >= limitMs(sharer) })
}

// sharers returns the sectors that have one of this one's stretches: the halves of a division share what came before.
func (a *Archive) sharers(startMs int64) []*Archive {
	author := a.authorOf(startMs)
	return slices.DeleteFunc(slices.Clone(a.archives()), func(other *Archive) bool { return other.authorOf(startMs) != author })
}

// keptFromMs is the start of the oldest stretch that this node will not delete just now.
func (a *Archive) keptFromMs() int64 { return a.deletesBeforeMs.Load() }

// wantedFromMs is the time from which a stretch that cannot be found is missing, and not merely gone.
func (a *Archive) wantedFromMs() int64 {
	beginsMs, _ := a.shelf.Beginning()
	return max(beginsMs, a.lastRead().FromMs+stretchMs) // the one before may expire at any moment
}
