package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"coastpic/internal/cluster/log"
	"coastpic/internal/coast"
	"coastpic/internal/sector"
	"coastpic/internal/sleep"
)

// Replicas give the same bytes only if they run the same algorithm on the same layout, so the log says
// which rules are in force, and a node with others serves nothing. Two kinds of record say so:
//
//   - The first founding record of a log sets its rules and its first sites. Later ones are ignored.
//   - An announcement sets new rules from the end of its stretch: see sector.Succession. It is logged once a majority of the
//     replicas wait with the same new rules. So an upgrade, or a coast file with other bounds, takes effect when most
//     nodes have been restarted with it, and one wrongly set up node changes nothing.

const (
	// How long a replica waits for a snapshot before it announces its rules, and before it looks again.
	announceAfter  = time.Second
	lookAgainAfter = 4 * time.Second
	// While other rules run there is none to find, but the look also fetches the history that the new ones will need.
	lookAgainAnywayAfter       = 10 * time.Second
	proposeWithin, pieceWithin = 3 * time.Second, 15 * time.Second
	// leftoversWithin is how long the step from an earlier release waits for a node that is down, which may have files that no other has.
	leftoversWithin = 30 * time.Second
)

var (
	errLookAgain = errors.New("time to look for a snapshot again")
	errBegin     = errors.New("this node's rules begin")
)

// Earlier knows the releases before snapshots, which kept some of their state in loose files.
type Earlier interface {
	Made(rules string) bool
	// Leftovers returns this node's files of a sector, as records.
	Leftovers(id string) ([]sector.Record, error)
}

// obey comes before each record is applied.
func (f *follower) obey(ctx context.Context, entry log.Entry, record sector.Record) error {
	announcement, changed := f.succession.Read(entry.StampMs, record)
	if f.state == nil && !changed {
		f.awaited.Store(new(f.succession))
	}
	switch {
	case changed && f.recording:
		return errNeeded
	case changed:
		return f.changeRules(ctx, entry, announcement)
	case !record.Founds() || f.status().Phase != Founding:
	case record.Rules == f.rules:
		f.rule(f.rules, CatchingUp, "replaying the log")
	default:
		f.state = nil
		return f.wait(ctx, record.Rules)
	}
	return nil
}

// changeRules comes before the first record under new ones.
func (f *follower) changeRules(ctx context.Context, first log.Entry, announcement sector.Record) error {
	rules := announcement.Announced()
	if f.state != nil && !announcement.Change.AtOnce {
		if err := f.end(ctx, first, rules); err != nil {
			return err
		}
	}
	if f.state = nil; rules != f.rules {
		return f.wait(ctx, rules)
	}
	before := f.status().InForce
	f.applied.Store(first.Sequence) // so that the gateways take its word for the rules, and scans are logged in time
	f.rule(rules, Succeeding, "the rules before are closing their history")
	for {
		err := f.memory.Follow(ctx, first.Sequence, f.otherRulesRun)
		if err == nil {
			return errBegin
		}
		f.rule(before, Succeeding, "this node's rules cannot begin yet: "+err.Error())
		if f.logger.Error("this node's rules cannot begin yet", "error", err); !sleep.For(ctx, time.Second) {
			return err
		}
	}
}

func (f *follower) end(ctx context.Context, first log.Entry, successor string) error {
	f.rule(successor, Ending, "it closes the history of its rules, since others begin")
	if held := f.state.Release(); len(held) > 0 {
		if err := give(ctx, f.steps, stepsOf(held)); err != nil {
			return err
		}
	}
	f.carryLast(ctx)
	return f.memory.End(ctx, first.Sequence, first.StampMs)
}

// wait has the replica follow the log under other rules.
func (r *replica) wait(ctx context.Context, inForce string) error {
	if r.Earlier != nil && r.Earlier.Made(inForce) && r.loggedLeftovers.Load() == nil {
		if err := r.logLeftovers(ctx, inForce); err != nil {
			return fmt.Errorf("logging the files of an earlier release: %w", err)
		}
	}
	r.enterWaiting(inForce, differentRules(inForce, r.rules).Error())
	return nil
}

// obstacle is why this node's rules could not be announced while others were in force.
type obstacle struct{ inForce, reason string }

// enterWaiting gives the obstacle that the run before has met as its reason, if there was one. Each look for a snapshot
// begins a run, which takes a second or more to meet it again.
func (r *replica) enterWaiting(inForce, reason string) {
	if met := r.metBefore.Load(); met != nil && met.inForce == inForce {
		reason = met.reason
	}
	r.rule(inForce, Waiting, reason)
}

// logLeftovers first waits for the release's last replica to stop. That would give way to replicas that are Waiting,
// and keep its own last tracks to itself.
func (r *replica) logLeftovers(ctx context.Context, inForce string) error {
	r.rule(inForce, Recovering, "the log is under an earlier release's rules: start this program on every node")
	for sleep.For(ctx, 2*gossipEvery) && r.otherRulesRun() {
		continue
	}
	records, err := r.Earlier.Leftovers(r.id)
	for i := 0; i < len(records) && err == nil; i++ {
		err = r.append(ctx, records[i], pieceWithin)
	}
	if err = cmp.Or(err, ctx.Err()); err == nil {
		r.loggedLeftovers.Store(new(time.Now()))
	}
	return err
}

func differentRules(inForce, own string) error {
	return fmt.Errorf("the rules in force are %s and this node's are %s: "+
		"run the same version of coastpic with the same coast file on every node", inForce, own)
}

// OtherRules returns a replica of any sector whose node has other rules than this one, as during an upgrade.
func (s *Set) OtherRules() (other Status, found bool) {
	for index := range s.Layout().Sectors {
		for _, status := range s.Statuses(index) {
			if status.Rules != s.rules {
				return status, true
			}
		}
	}
	return other, false
}

// ruling brings a log under this node's rules, where that is allowed.
type ruling struct {
	*follower
	since time.Time
	met   *obstacle // by its last try to announce
}

// advance is called often while the replica is Founding or Waiting.
func (r *ruling) advance(ctx context.Context, phase Phase) error {
	if r.othersRanMs.Load() == 0 || r.otherRulesRun() {
		r.othersRanMs.Store(r.Log.NowMs())
	}
	if r.behind(r.caughtUpMs()) != nil {
		return nil // the answer may lie in the records still to be read
	}
	if phase == Founding {
		if r.majority(Founding) {
			r.begin(ctx)
		}
		return nil
	}
	switch waited, read := time.Since(r.since), r.awaited.Load(); {
	case read != nil && waited > announceAfter && r.majority(Waiting) && r.announce(ctx, read):
	case waited > lookAgainAfter && !r.otherRulesRun(), waited > lookAgainAnywayAfter:
		return errLookAgain
	}
	return nil
}

// announce reports whether that has been done, or is about to be. If not, the replica's status says why.
func (r *ruling) announce(ctx context.Context, read *sector.Succession) bool {
	running := r.otherRulesRun()
	// Rules that end at once may have no later snapshot than that of a round's end in the open stretch. One from before they
	// last served would have the new rules raise those seconds' alerts anew, under other ids.
	hasSnapshot := sector.LastRoundEndMs(r.clockMs.Load()) >= max(read.StretchMs(), r.othersRanMs.Load())
	if !read.Takes(!running) || !running && !hasSnapshot {
		return true
	}
	inForce := r.status().InForce
	standIn, err := r.memory.CanFollow(ctx, inForce, running)
	if err = cmp.Or(err, r.checkLeftovers()); err != nil {
		err = fmt.Errorf("this node's rules cannot begin yet: %w", err)
		if ctx.Err() != nil {
			return false
		}
		if err.Error() != r.status().Reason {
			r.logger.Warn("the upgrade waits", "because", err)
		}
		r.met = &obstacle{inForce, err.Error()}
		r.move(Waiting, Waiting, err.Error())
		sleep.For(ctx, announceAfter)
		return false
	}
	r.met = nil
	r.propose(ctx, sector.Announce(r.rules, sector.Change{StretchMs: read.StretchMs(), AtOnce: !running, StandIn: standIn}))
	return true
}

func (r *ruling) checkLeftovers() error {
	if logged := r.loggedLeftovers.Load(); logged == nil || time.Since(*logged) > leftoversWithin {
		return nil
	}
	statuses := r.Statuses(r.index)
	for _, node := range r.placement(r.index).Replicas {
		if !slices.ContainsFunc(statuses, func(s Status) bool { return s.Node == node && s.Rules == r.rules && s.Phase == Waiting }) {
			return fmt.Errorf("%s may have tracks and alerts from before the upgrade: start this program there", node)
		}
	}
	return nil
}

// propose logs a record of rules, with what the sector is to begin with if it has nothing else.
func (r *replica) propose(ctx context.Context, record sector.Record) {
	record.Sites, record.Zones, record.Divisions = r.homedIn(r.index), r.Layout().Coast.Zones, sector.DivisionsOf(r.Layout(), r.index)
	record.Others = slices.DeleteFunc(r.Coast().Sites, func(site coast.Site) bool { return slices.Contains(record.Sites, site) })
	if err := r.append(ctx, record, proposeWithin); err != nil {
		r.logger.Warn("could not log the rules", "error", err)
	} else {
		r.logger.Info("logged the rules", "rules", record.Rules)
	}
	sleep.For(ctx, 200*time.Millisecond) // for the follower to read it
}

// majority reports whether most replicas are in this phase under this node's rules, and none under
// those rules has a sector from which the others could recover. A witness with these rules is for any phase.
func (r *ruling) majority(phase Phase) bool {
	placed := r.placement(r.index)
	alike := r.Log.CountUnderOwnRules(placed.Witnesses)
	for _, s := range r.Statuses(r.index) {
		switch {
		case s.Rules != r.rules:
		case s.Phase == phase:
			alike++
		case s.Phase.hasSector() || s.Phase == Succeeding:
			return false
		}
	}
	return alike > len(placed.Members)/2
}

func (r *replica) otherRulesRun() bool {
	return slices.ContainsFunc(r.Statuses(r.index), func(s Status) bool {
		return (s.Phase.hasSector() || s.Phase == Ending) && s.Rules != r.rules
	})
}
