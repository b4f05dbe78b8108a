package replica

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"coastpic/internal/sector"
	"coastpic/internal/sleep"
)

const (
	// overtakenQueued is in records, of which one has all the finals of an outage. When the queue is full, the live steps wait.
	overtakenQueued, leastOvertakenQueued = 60, 4
	// Their reports are left in the log. But history waits for them, with about 250 bytes for each vessel and second.
	overtakenVesselSeconds = 1_000_000
	// The present can wait for so many finals, and still be in time.
	caughtUpBacklog = 1
	// A change of leader, or one slow step, does not leave all the replicas behind for so long.
	putOffAfter  = 3 * time.Second
	backlogEvery = 10 * time.Millisecond
)

func isOvertaken(cut *sector.Cut) bool { return cut.Final && cut.OutOfOrder() }

func (r *replica) mostOvertaken() int {
	if r.cost.load() > 1 && slices.ContainsFunc(r.Statuses(r.index), Status.keepsUpAlone) { // nobody waits for this one's live steps
		return leastOvertakenQueued
	}
	return min(max(overtakenVesselSeconds/(1+int(r.shownVessels.Load())), leastOvertakenQueued), overtakenQueued)
}

func (r *replica) pictureIsDue() bool { return r.clockMs.Load() >= r.shownMs.Load()+1000 }

// PictureIsDue reports whether a sector's foremost replica has a revision 0 to draw. If that is on another node, all that this one
// knows is whether it is falling behind. It is asked for each late scan of a storm.
func (s *Set) PictureIsDue(index int) bool {
	const usualAgeMs = 1900 // of the newest picture, just before the next is drawn
	var foremost, own Status
	for _, status := range s.Statuses(index) {
		if status.PictureMs > foremost.PictureMs {
			foremost = status
		}
		if status.Node == s.Node {
			own = status
		}
	}
	if r := s.local(index); r != nil && own.PictureMs > max(0, foremost.PictureMs-stepsBehindMs) {
		r.backlogSeenMs.Store(s.NowMs())
		return r.pictureIsDue()
	}
	return foremost.PictureMs == 0 || foremost.SentMs-foremost.PictureMs > usualAgeMs
}

// KeepsUp reports whether the replica's revision 0 is on time, or nearly.
func (s Status) KeepsUp() bool { return sector.CutMs(s.PictureMs, 0) >= s.SentMs-stepsBehindMs }

// dealOvertaken holds those finals back while a picture is due, and live steps are under way. It must wait for no others,
// since those may be queued behind a final. The sites' backlog goes first too, since it comes again and again until it is logged.
func (r *replica) dealOvertaken(ctx context.Context, overtaken <-chan []step, out chan<- step) {
	givesWay := func() bool {
		toPicture := r.liveSteps.Load() > 0 && len(overtaken) < r.mostOvertaken() && r.pictureIsDue()
		toBacklog := r.NowMs() < r.backlogSeenMs.Load()+1000 && len(overtaken) < r.mostOvertaken()/2 && !r.stepsBehind()
		return (toPicture || toBacklog) && !r.liveOnly.Load()
	}
	for ctx.Err() == nil {
		steps := take(ctx, overtaken)
		for i := range steps {
			for givesWay() && sleep.For(ctx, backlogEvery) {
				continue
			}
			if r.liveOnly.Load() {
				r.backlog.Add(-1)
				continue
			}
			_, steps[i] = give(ctx, out, steps[i]), nil
		}
	}
}

// runOvertaken is runStages with only two stages, since each holds a step.
func (r *replica) runOvertaken(ctx context.Context, steps <-chan step) {
	closed := make(chan step)
	var stages sync.WaitGroup
	stages.Go(func() { r.relay(ctx, steps, r.track(true), closed) })
	r.relay(ctx, closed, func(ctx context.Context, s step) error {
		return cmp.Or(r.show(ctx, s), r.conclude(ctx, s), r.keep(ctx, s))
	}, nil)
	stages.Wait()
}

// awaitBacklog waits for the finals in the lanes that were due by some time.
func (r *replica) awaitBacklog(ctx context.Context, dueMs int64) {
	lacks := func() bool {
		final := r.final.Load()
		return final == nil || final.DueMs() < dueMs
	}
	for r.backlog.Load() > 0 && lacks() && sleep.For(ctx, backlogEvery) {
		continue
	}
}

// reportBehind has the live steps overtake the finals, if no replica keeps up with both.
func (r *replica) reportBehind(ctx context.Context) {
	for keptUp := time.Now(); sleep.Tick(ctx, leapEvery); {
		if !r.stepsBehind() {
			keptUp = time.Now()
		}
		if time.Since(keptUp) < putOffAfter {
			continue
		}
		if all := r.Statuses(r.index); 2*len(all) >= len(r.placement(r.index).Replicas) && !slices.ContainsFunc(all, Status.KeepsUp) { // half are a majority with a witness
			if overtakes, _ := r.outbox.finalsLag(); !overtakes {
				r.logger.Warn("every replica is behind, so the finals are put off, and there are no revisions in between")
			}
			keptUp = time.Now()
			_ = r.append(ctx, sector.Record{Behind: true}, tickLimit) // or the next will do
		}
	}
}

// reportCaughtUp lets the live steps rest on the newest final again, once this replica would not have to wait for that.
func (r *replica) reportCaughtUp(ctx context.Context, queued func() int) {
	for sleep.Tick(ctx, checkEvery) {
		overtakes, waits := r.outbox.finalsLag()
		hasFinals := queued() == 0 && r.backlog.Load() <= caughtUpBacklog && !r.liveOnly.Load()
		if overtakes && !waits && hasFinals && !r.stepsBehind() && r.behind(staleAfterMs) == nil {
			_ = r.append(ctx, sector.Record{CaughtUp: true}, tickLimit) // or the next will do
		}
	}
}
