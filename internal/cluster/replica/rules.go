package replica

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"coastpic/internal/cluster/log"
	"coastpic/internal/sector"
	"coastpic/internal/sleep"
)

// Replicas give the same bytes only if they run the same algorithm on the same layout, so the log says
// which rules are in force, and a node with others serves nothing. Two kinds of record say so:
//
//   - The first founding record of a log sets its rules and its first sites. Later ones are ignored.
//   - A restart record sets new rules, under which every replica begins the sector anew. It is
//     written once a majority of the replicas wait with the same rules. So an upgrade, or a coast
//     file with other regions, takes effect when most nodes have been restarted with it, and one wrongly set up
//     node changes nothing.

const (
	// How long a replica waits for a checkpoint before it asks for a restart, and before it looks again.
	restartAfter   = 2 * time.Second
	lookAgainAfter = 4 * time.Second
)

var errLookAgain = errors.New("time to look for a checkpoint again")

// obey acts on a rules record.
func (f *follower) obey(ctx context.Context, entry log.Entry, record sector.Record) error {
	rules, restart := strings.CutPrefix(record.Rules, sector.RestartPrefix)
	if !restart && f.status().Phase != Founding {
		return nil
	}
	switch {
	case rules != f.rules:
		f.state = nil
		f.rule(rules, Waiting, differentRules(rules, f.rules).Error())
		return nil
	case !restart:
		f.rule(rules, CatchingUp, "replaying the log")
		return nil
	}
	f.rule(rules, CatchingUp, "starting the sector anew under this node's rules")
	var err error
	f.state, err = f.memory.Restart(ctx, entry.Sequence, entry.StampMs, record.Sites)
	return err
}

func differentRules(inForce, own string) error {
	return fmt.Errorf("the rules in force are %s and this node's are %s: "+
		"run the same version of coastpic with the same coast file on every node", inForce, own)
}

// ruling brings a log under this node's rules, where that is allowed.
type ruling struct {
	*replica
	since time.Time
}

// advance is called often while the replica is Founding or Waiting.
func (r *ruling) advance(ctx context.Context, phase Phase) error {
	if r.behind(caughtUpWithinMs) != nil {
		return nil // the answer may lie in the records still to be read
	}
	waited := time.Since(r.since)
	switch {
	case phase == Founding && r.majority(Founding):
		r.propose(ctx, r.rules)
	case phase == Waiting && waited > restartAfter && r.majority(Waiting) && r.firstWaiting():
		r.propose(ctx, sector.RestartPrefix+r.rules)
	case phase == Waiting && waited > lookAgainAfter:
		return errLookAgain
	}
	return nil
}

func (r *ruling) propose(ctx context.Context, text string) {
	record := sector.Record{Rules: text, Sites: r.foundingSites(), Zones: r.Layout().Coast.Zones}
	if err := r.append(ctx, record, time.Second); err != nil {
		r.logger.Warn("could not log the rules", "error", err)
	}
	sleep.For(ctx, 200*time.Millisecond) // for the follower to read it
}

// majority reports whether most replicas are in this phase under this node's rules, and none under
// those rules has a sector from which the others could recover.
func (r *ruling) majority(phase Phase) bool {
	alike := 0
	for _, s := range r.Statuses(r.index) {
		switch {
		case s.Rules != r.rules:
		case s.Phase == phase:
			alike++
		case s.Phase == CatchingUp || s.Phase == Current:
			return false
		}
	}
	return alike > len(r.placement(r.index).Replicas)/2
}

// firstWaiting picks one of the waiting replicas, so that a sector is not restarted once for each.
func (r *ruling) firstWaiting() bool {
	for _, s := range r.Statuses(r.index) {
		if s.Phase == Waiting && s.Rules == r.rules {
			return s.Node == r.Node
		}
	}
	return false
}
