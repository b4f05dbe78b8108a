// Package replica runs the sectors whose logs a node holds. A replica feeds its log to the pure
// sector, and adds what that leaves out: a clock, goroutines, and the other replicas.
//
// Admission and fusion run apart. The goroutine that follows the log only admits reports, which is
// cheap, so an acknowledgement never waits for a picture.
package replica

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"coastpic/internal/cluster/log"
	"coastpic/internal/cluster/packed"
	"coastpic/internal/sector"
	"coastpic/internal/sleep"
)

// Memory is what outlasts one run of a replica: its checkpoints and history.
type Memory interface {
	// Recover returns a sector that is ready for the log's record next. With nothing to recover
	// from, that is a new sector and 1. It is nil if other rules are in force there.
	Recover(ctx context.Context) (state *sector.Sector, next uint64, err error)
	// Resumed names those, and gives the announcements that Recover has read.
	Resumed() (inForce string, _ sector.Succession)
	// CanFollow says why this node's rules must not be announced yet, or else whether it must stand in for those in force.
	CanFollow(ctx context.Context, inForce string, running bool) (standIn bool, err error)
	// End and Follow return once the old rules have finished all before a record. At that record this node's rules end, or begin.
	End(ctx context.Context, sequence uint64, stampMs int64) error
	Follow(ctx context.Context, sequence uint64, othersRun func() bool) error
	// Add takes every record once it is applied. It must not block.
	Add(sequence uint64, stampMs int64, record sector.Record, outcome sector.Outcome)
	// Computed takes the cuts that this node computes unasked, once it has: every final and every revision 0.
	Computed(cut *sector.Cut)
	// HasSnapshotAfter reports whether Recover would now begin at a final that was due after some time.
	HasSnapshotAfter(ctx context.Context, dueMs int64) bool
	// LeaptMs is when the last step was due that this run has passed over before history had it, or 0.
	LeaptMs() int64
	// Distrust makes the next Recover ignore what this node computed, and ask the other replicas.
	Distrust()
}

const (
	// Ticks are at most 600 ms apart, so a replica this close to the present has missed nothing.
	caughtUpWithinMs = 700
	// A change of leader stops a log for up to 1.4 s, which must not put every replica out of service.
	staleAfterMs = 2500
	// The pause between runs, and the longer one for a replica that computed a wrong picture.
	rerunAfter        = 100 * time.Millisecond
	rerunAfterDissent = 10 * time.Second
)

// replica is one sector on this node.
type replica struct {
	*Set
	index  int
	id     string
	memory Memory
	logger *slog.Logger

	outbox         outbox
	answers        answerWindow
	digests        digestWindow
	firsts, finals progress
	cost           cost
	final          atomic.Pointer[sector.Cut] // the newest that has been computed
	watched        atomic.Pointer[sector.Cut] // likewise, of those that the watch follows
	copied         atomic.Int64               // the number of the last of the directory's entries that it has applied
	own            atomic.Pointer[ownSites]
	actMs          atomic.Int64 // the second of effect of the newest act that is about to take effect, or has

	passed atomic.Pointer[Passed]
	heir   atomic.Pointer[heirAdmitter] // nil unless its admitter has passed a fork

	barrier   barrier
	applied   atomic.Uint64 // the newest record that has been answered
	added     atomic.Uint64 // and that history has been given: see admit.go
	clockMs   atomic.Int64
	doneMs    atomic.Int64 // when the newest step that has run was due; before the first, when that is
	backlog   atomic.Int64 // the finals that are in a lane
	liveSteps atomic.Int64 // and the live steps
	shownMs   atomic.Int64 // when the newest live step that has been drawn was due

	shownVessels atomic.Int64 // in that step

	finalsFull atomic.Bool // few more finals can be overtaken
	liveOnly   atomic.Bool // see live_only.go
	rejoinedAt uint64      // the record that last ended that

	loggedLeftovers atomic.Pointer[time.Time] // when it did

	backlogSeenMs atomic.Int64 // when a storm last brought a late scan
	overwhelmedMs atomic.Int64 // when it last was
	leapt         time.Time    // when a run was last ended for another replica's snapshot

	mu      sync.Mutex
	phase   Phase
	reason  string
	inForce string                  // the log's rules, or empty while they are unknown
	abort   context.CancelCauseFunc // ends the present run
}

// run keeps the replica going until ctx ends. Whatever stops one run, the next recovers afresh.
func (r *replica) run(ctx context.Context) {
	for ctx.Err() == nil {
		err := r.runOnce(ctx)
		r.answers.forget()
		pause := rerunAfter
		switch {
		case errors.Is(err, errDissent):
			r.enter(StoodDown, err.Error())
			r.Show.Retract(r.index)
			r.memory.Distrust()
			pause = rerunAfterDissent
		case errors.Is(err, errBegin):
			pause = 0
		case errors.Is(err, errOutlived):
			r.enter(Recovering, err.Error())
			pause = lookAgainAfter
		case ctx.Err() == nil && !errors.Is(err, errLookAgain):
			r.enter(Recovering, err.Error())
		}
		sleep.For(ctx, pause)
	}
	r.enter(Recovering, "stopped")
}

func (r *replica) runOnce(ctx context.Context) error {
	ctx, abort := context.WithCancelCause(ctx)
	defer abort(nil)
	r.mu.Lock()
	r.abort = abort
	r.mu.Unlock()
	r.digests.forget()
	r.firsts.forget()
	r.finals.forget()
	r.passed.Store(nil)
	r.applied.Store(0)
	r.added.Store(0)
	r.doneMs.Store(0)
	r.finalsFull.Store(false)
	r.liveOnly.Store(false)

	r.clockMs.Store(0)
	r.final.Store(nil)

	f, began := newFollower(r), time.Now()
	var tasks sync.WaitGroup
	defer func() {
		abort(nil)
		f.stopAdmitter()
		tasks.Wait()
	}()
	serveSites := sync.OnceFunc(func() {
		tasks.Go(func() { r.tick(ctx) })
		tasks.Go(func() { r.reportBehind(ctx) })
		tasks.Go(func() { r.carryMail(ctx) })
		tasks.Go(func() { r.copyEntries(ctx) })
		tasks.Go(func() { f.listSites(ctx) })
	})
	err := f.recover(ctx)
	for err != nil && (f.admitter != nil || f.inheritAdmitter(ctx)) && ctx.Err() == nil {
		serveSites()
		sleep.For(ctx, rerunAfter)
		err = f.recover(ctx)
	}
	if err != nil {
		return err
	}
	serveSites()
	if f.state != nil {
		notices := f.state.LastNotices()
		tasks.Go(func() { r.postRecovered(ctx, notices) })
	}
	tasks.Go(func() { r.awaitSharedSteps(ctx); r.compute(ctx, f.steps) })
	tasks.Go(func() { r.leap(ctx, abort, began) })
	tasks.Go(func() { r.supervise(ctx, abort, f) })
	abort(f.follow(ctx, f.apply))
	return context.Cause(ctx)
}

func (r *replica) endRun(cause error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.abort != nil {
		r.abort(cause)
	}
}

// recover has the follower start from what is remembered.
func (f *follower) recover(ctx context.Context) error {
	if !f.Log.Holds(f.id) {
		return log.ErrNotHeld
	}
	state, next, err := f.memory.Recover(ctx)
	if err != nil {
		return fmt.Errorf("recovering from a checkpoint: %w", err)
	}
	first, _, err := f.Log.Span(f.id)
	if err != nil {
		return fmt.Errorf("opening the log: %w", err)
	}
	f.state, f.first = state, next
	f.liveOnly.Store(state != nil && state.LiveOnly()) // as the new half of such a replica's division is
	inForce, succession := f.memory.Resumed()
	f.succession = succession
	switch {
	case next < first:
		f.state, f.first = nil, first
		f.rule("", Waiting, "no replica has offered a snapshot under this node's rules")
	case state == nil:
		err = f.wait(ctx, inForce)
	case next == 1:
		f.rule("", Founding, "the log does not yet say which rules are in force")
	default:
		f.rule(f.rules, CatchingUp, "replaying the log")
	}
	return err
}

// supervise moves the replica in and out of service as it keeps up or falls behind.
func (r *replica) supervise(ctx context.Context, abort context.CancelCauseFunc, f *follower) {
	rules := ruling{follower: f, since: time.Now()}
	for sleep.Tick(ctx, 50*time.Millisecond) {
		switch phase := r.status().Phase; phase {
		case Founding, Waiting:
			if err := rules.advance(ctx, phase); err != nil {
				abort(err)
			}
		case CatchingUp:
			if len(f.steps) == 0 && !r.stepsBehind() && r.behind(r.caughtUpMs()) == nil {
				r.move(CatchingUp, Current, "")
			}
		case Current:
			if err := r.behind(staleAfterMs); err != nil {
				r.move(Current, CatchingUp, err.Error())
			}
		}
	}
}

// caughtUpMs is caughtUpWithinMs, unless the links are so slow that a follower never comes that near: it hears of a commit a
// round trip and a half after the stamp.
func (r *replica) caughtUpMs() int64 { return caughtUpMsOver(r.Log.RoundTrip(r.id)) }

func caughtUpMsOver(roundTrip time.Duration) int64 {
	return min(max(caughtUpWithinMs, 2*roundTrip.Milliseconds()+caughtUpWithinMs/2), staleAfterMs-caughtUpWithinMs)
}

// behind says why the replica is not within limitMs of the present, if it is not.
func (r *replica) behind(limitMs int64) error {
	if err := r.Log.ReadyForSectors(); err != nil {
		return err
	}
	if lagMs := r.Log.NowMs() - r.clockMs.Load(); lagMs > limitMs {
		return fmt.Errorf("its newest record is %d ms old: it is cut off, overloaded, or the sector has no majority", lagMs)
	}
	return nil
}

// current reports whether the replica may answer. It looks at the clock itself, because a process
// that has just been woken from a pause serves requests before supervise has run.
func (r *replica) current() bool {
	return r.status().Phase == Current && r.behind(staleAfterMs) == nil
}

// append logs one record, and gives up after limit.
func (r *replica) append(ctx context.Context, record sector.Record, limit time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	_, err := r.Log.Append(ctx, r.id, packed.Append(nil, record))
	return err
}
