package archive

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"coastpic/internal/cluster/archive/shelf"
	"coastpic/internal/cluster/deadline"
	"coastpic/internal/sleep"
)

// Before a stretch expires as a whole, it passes some stages, at each of which the disk keeps less of it. Its seal says what is left.

type stage int

const (
	reportsExpired stage = iota
	tracksExpired
	thinned  // it has a checkpoint only if it is the first of its minute
	sparse   // or of its five minutes
	uploaded // the store has it too
	released // and only the store has its files
	stages
)

// thinnings trade the disk against the time to recompute an old picture: journal/history-budget.md. Each comes after an age, or
// after a share of the reports' retention if that is less, as it is below 30 days.
var thinnings = [...]struct {
	stage        stage
	every, after time.Duration
}{{thinned, time.Minute, time.Hour}, {sparse, 5 * time.Minute, 24 * time.Hour}}

const (
	ageEvery = 5 * time.Second
	// After a start every old seal is read once, and so many in a pass.
	mostAgedInPass = 2500
)

// horizons has, for each stage, the time before which stretches have reached it.
type horizons [stages]int64

// lifeCycle is where one sector's stages lie at present.
type lifeCycle struct {
	vote    horizons // by this replica's settings and clock
	inForce horizons // by those and, where something is lost, by a majority's votes too
}

func (a *Archive) lifeCycle() lifeCycle { return *cmp.Or(a.life.Load(), new(lifeCycle)) }

func (c *Config) reportsFor() time.Duration { return cmp.Or(c.ReportsFor, c.Retention) }

func (c *Config) tracksFor() time.Duration { return cmp.Or(c.TracksFor, c.Retention) }

// ages returns how old a stretch is at each stage that these settings have, and how far apart the oldest checkpoints then are.
func (c *Config) ages() (ages map[stage]time.Duration, spacing time.Duration) {
	const leastSpacings = 10 // in a shorter history, the margin would take what thinning saves
	ages = map[stage]time.Duration{}
	for _, t := range thinnings {
		if kept := c.reportsFor(); kept >= leastSpacings*t.every {
			ages[t.stage], spacing = min(t.after, kept/(DefaultRetention/t.after)), t.every
		}
	}
	if c.reportsFor() < c.Retention {
		ages[reportsExpired] = c.reportsFor() + spacing
	}
	if c.tracksFor() < c.Retention {
		ages[tracksExpired] = c.tracksFor()
	}
	if c.Store != nil {
		ages[uploaded], ages[released] = 0, c.LocalFor
	}
	return ages, spacing
}

// moveHorizons has the safeguards of expire. The votes need no log, since every list is the same whatever a stretch has left.
func (a *Archive) moveHorizons(ctx context.Context, oldestMs int64, t tenure) {
	if a.life.Load() == nil {
		a.recallExpired(oldestMs)
	}
	var l lifeCycle
	ages, _ := a.config.ages()
	if a.config.Store != nil && (t != holdsLog || a.standsBy()) {
		ages[uploaded], ages[released] = storeTurn, max(storeTurn, ages[released])
	}
	for s := range stages {
		if age, has := ages[s]; has && oldestMs < time.Now().UnixMilli()-keptForMs(age) {
			l.inForce[s] = max(a.olderThanMs(ctx, age, t), 0)
		}
	}
	if t == holdsLog {
		l.vote = l.inForce
	}
	if due := &l.inForce; max(due[reportsExpired], due[tracksExpired]) > 0 {
		var reportsMs, tracksMs []int64
		for _, h := range a.holdings(ctx, a.config.Replicas(a.index), searchTimeout) {
			reportsMs, tracksMs = append(reportsMs, h.ReportsMs), append(tracksMs, h.TracksMs)
		}
		for s, votesMs := range map[stage][]int64{reportsExpired: reportsMs, tracksExpired: tracksMs} {
			if due[s] > 0 {
				due[s] = min(due[s], max(ofMajority(votesMs), a.unwantedByAllMs(ctx, stageQuestions[s])))
			}
		}
	}
	a.life.Store(&l)
}

// ofMajority returns the latest time that most of some votes reach.
func ofMajority(votesMs []int64) int64 {
	if len(votesMs) == 0 {
		return 0
	}
	slices.Sort(votesMs)
	return votesMs[(len(votesMs)-1)/2]
}

// hasReached reports whether a stretch has reached a stage, in every sector that has it.
func (a *Archive) hasReached(startMs int64, s stage) bool {
	return a.isBeforeAll(startMs, func(sharer *Archive) int64 { return sharer.lifeCycle().inForce[s] })
}

// tablesKeptOf says how many Parquet files a stretch should still have, by its age and this node's settings.
func (a *Archive) tablesKeptOf(startMs int64) int {
	switch age := time.Since(time.UnixMilli(startMs)); {
	case a.config.Store != nil && age > a.config.LocalFor:
		return 0
	case age > min(a.config.reportsFor(), a.config.tracksFor()):
		return 1
	}
	return 2
}

// ager visits each of a sector's own stretches on this disk when that reaches one of some stages. One that comes
// to the disk later than that, or that is damaged, is left to the scrub.
type ager struct {
	*Archive
	stages []stage
	visit  func(ctx context.Context, startMs int64) error
	done   horizons
	outran bool // it has passed times that the repair has yet to copy, and so will begin again
}

func (a *Archive) newShedder() *ager {
	shed := func(_ context.Context, startMs int64) error { return a.shed(startMs) }
	return &ager{Archive: a, stages: []stage{reportsExpired, tracksExpired, thinned, sparse}, visit: shed}
}

func (a *Archive) keepAgeing(ctx context.Context) {
	for g := a.newShedder(); sleep.About(ctx, ageEvery); {
		if err := g.pass(ctx); err != nil && ctx.Err() == nil {
			a.logger.Warn("could not thin or expire old history, and will try again", "error", err)
			sleep.For(ctx, expireEvery)
		}
	}
}

func (g *ager) pass(ctx context.Context) (noRoom error) {
	left, status := mostAgedInPass, g.health.read()
	if g.outran && status.Lacking == 0 {
		g.done, g.outran = horizons{}, false
	}
	for _, s := range g.stages {
		g.outran = g.outran || status.Lacking > 0 && status.LacksBeforeMs <= g.lifeCycle().inForce[s]
		if err := g.advance(ctx, s, &left); isFull(err) {
			noRoom = err
		} else if err != nil || left == 0 {
			return err
		}
	}
	return noRoom
}

func (g *ager) advance(ctx context.Context, s stage, left *int) (noRoom error) {
	untilMs := g.lifeCycle().inForce[s]
	if g.done[s] >= untilMs {
		return nil
	}
	for startMs := range g.shelf.From(max(g.done[s], g.origin.AtMs)) {
		if startMs >= untilMs {
			break
		} else if *left == 0 || !g.hasReached(startMs, s) {
			return noRoom
		}
		// One visit does for all the stages that have come as far.
		next := g.done
		for _, other := range g.stages {
			if g.done[other] == g.done[s] && g.hasReached(startMs, other) {
				next[other] = startMs + 1
			}
		}
		err := cmp.Or(g.config.Queue.GiveWay(ctx, deadline.In(deadline.Past)), g.visit(ctx, startMs))
		if isFull(err) { // the next stretch may free the room, and the next pass comes back to this one
			noRoom = err
		} else if err != nil && !errors.Is(err, shelf.ErrDamaged) && !errors.Is(err, shelf.ErrChanged) {
			return err
		}
		if *left--; noRoom == nil {
			g.done = next
		}
	}
	if noRoom == nil {
		g.done[s] = untilMs
	}
	return noRoom
}
