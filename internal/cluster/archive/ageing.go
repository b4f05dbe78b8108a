package archive

import (
	"context"
	"errors"
	"slices"
	"time"

	"coastpic/internal/cluster/archive/shelf"
	"coastpic/internal/cluster/deadline"
)

// Before a stretch expires as a whole, it passes some stages, at each of which a disk or the store keeps less of it. Its
// seal says what is left, and stays on every replica, so that lists, surveys and searches need no store.

type stage int

const (
	reportsExpired stage = iota
	tracksExpired
	released // only the store has its contents
	thinned  // it has a checkpoint only if it is the first of its minute
	uploaded
	stages
)

const (
	ageEvery = time.Second
	// After a start every seal is read once, and so many in a pass.
	mostAgedInPass = 500
	// A picture takes up to four times as long to compute once it is thinned, and most questions are of the last day.
	// To keep every checkpoint of a thirtieth of history makes that 1.4% larger (journal/history-budget.md).
	thinAfter, unthinnedShare = 24 * time.Hour, 30
	// The replicas whose turn it is not leave the store alone for this much longer, so that one uploads and not all.
	storeTurn = time.Minute
)

// horizons has, for each stage, the time before which stretches have reached it.
type horizons [stages]int64

// lifeCycle is where one sector's stages lie at present.
type lifeCycle struct {
	vote    horizons // by this replica's settings and clock
	inForce horizons // by those and, where something is lost, by a majority's votes too
}

func (a *Archive) lifeCycle() lifeCycle {
	if l := a.life.Load(); l != nil {
		return *l
	}
	return lifeCycle{}
}

func unthinnedFor(reportsFor time.Duration) time.Duration {
	return min(thinAfter, reportsFor/unthinnedShare)
}

// ages returns how old a stretch is at each stage that this node's settings have.
func (a *Archive) ages() map[stage]time.Duration {
	c := &a.config
	ages := map[stage]time.Duration{thinned: unthinnedFor(c.reportsFor())}
	if c.reportsFor() < c.Retention {
		ages[reportsExpired] = c.reportsFor()
	}
	if c.tracksFor() < c.Retention {
		ages[tracksExpired] = c.tracksFor()
	}
	if c.Store != nil {
		if ages[uploaded] = 0; a.standsBy() {
			ages[uploaded] = storeTurn
		}
		ages[released] = max(c.LocalFor, ages[uploaded])
	}
	return ages
}

// moveHorizons has the safeguards of expire. The votes need no log, since every list is the same whatever a stretch has left.
func (a *Archive) moveHorizons(ctx context.Context, oldestMs int64, holds bool) {
	if a.life.Load() == nil {
		a.recallExpired(oldestMs)
	}
	var l lifeCycle
	ages := a.ages()
	for s := range stages {
		if age, has := ages[s]; has && oldestMs < time.Now().UnixMilli()-keptForMs(age) {
			l.inForce[s] = max(a.olderThanMs(ctx, age, holds), 0)
		}
	}
	if holds {
		l.vote = l.inForce
	}
	if due := &l.inForce; max(due[reportsExpired], due[tracksExpired]) > 0 {
		var reportsMs, tracksMs []int64
		for _, h := range a.holdings(ctx, a.config.Replicas(a.index), searchTimeout) {
			reportsMs, tracksMs = append(reportsMs, h.ReportsMs), append(tracksMs, h.TracksMs)
		}
		due[reportsExpired], due[tracksExpired] = min(due[reportsExpired], ofMajority(reportsMs)), min(due[tracksExpired], ofMajority(tracksMs))
	}
	a.life.Store(&l)
}

// ofMajority returns the latest time that most of some votes reach.
func ofMajority(votesMs []int64) int64 {
	if slices.Sort(votesMs); len(votesMs) == 0 {
		return 0
	}
	return votesMs[(len(votesMs)-1)/2]
}

// hasReached reports whether a stretch has reached a stage, in every sector that has it.
func (a *Archive) hasReached(startMs int64, s stage) bool {
	return a.isBeforeAll(startMs, func(sharer *Archive) int64 { return sharer.lifeCycle().inForce[s] })
}

// ager visits each of a sector's own stretches on this disk when that reaches one of some stages. One that comes
// to the disk later than that, or that is damaged, is left to the scrub.
type ager struct {
	*Archive
	stages []stage
	visit  func(context.Context, *shelf.Seal) error
	done   horizons
	outran bool // it has passed times that the repair has yet to copy, and so will begin again
}

func (g *ager) pass(ctx context.Context) error {
	left, status := mostAgedInPass, g.health.read()
	if g.outran && status.Lacking == 0 {
		g.done, g.outran = horizons{}, false
	}
	for _, s := range g.stages {
		g.outran = g.outran || status.Lacking > 0 && status.LacksBeforeMs <= g.lifeCycle().inForce[s]
		if err := g.advance(ctx, s, &left); err != nil || left == 0 {
			return err
		}
	}
	return nil
}

func (g *ager) advance(ctx context.Context, s stage, left *int) error {
	untilMs := g.lifeCycle().inForce[s]
	if g.done[s] >= untilMs {
		return nil
	}
	for startMs := range g.shelf.From(max(g.done[s], g.origin.AtMs)) {
		if startMs >= untilMs {
			break
		} else if *left == 0 || !g.hasReached(startMs, s) {
			return nil
		}
		// One visit does for all the stages that have come as far.
		served := slices.DeleteFunc(slices.Clone(g.stages), func(other stage) bool { return g.done[other] != g.done[s] || !g.hasReached(startMs, other) })
		if err := g.visitSeal(ctx, startMs, g.visit); err != nil {
			return err
		}
		for _, other := range served {
			g.done[other] = startMs + 1
		}
		*left--
	}
	g.done[s] = untilMs
	return nil
}

// visitSeal looks again after damage, which may only be another replica's deletion of what has expired in the store.
func (a *Archive) visitSeal(ctx context.Context, startMs int64, visit func(context.Context, *shelf.Seal) error) error {
	if err := a.config.Queue.GiveWay(ctx, deadline.In(deadline.Past)); err != nil {
		return err
	}
	const tries = 3
	for range tries {
		seal, err := a.shelf.Seal(startMs)
		if err == nil {
			err = visit(ctx, seal)
		}
		if !errors.Is(err, shelf.ErrDamaged) && !errors.Is(err, shelf.ErrChanged) {
			return err
		}
	}
	return nil
}
