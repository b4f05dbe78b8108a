package replica

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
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
//   - A restart record sets new rules, under which every replica begins the sector anew, from the record's handover. It
//     is written once a majority of the replicas have the same new rules, by the replica that has the newest handover:
//     one that still runs the old rules, if there is any. So an upgrade, or a coast file with other bounds, takes
//     effect when most nodes have been restarted with it, and one wrongly set up node changes nothing.

const (
	// How long a replica waits for a checkpoint before it asks for a restart, and before it looks again.
	restartAfter   = 2 * time.Second
	lookAgainAfter = 4 * time.Second
	// While other rules run there is none to find, but the look also fetches the history that a restart will need.
	lookAgainAnywayAfter      = 30 * time.Second
	proposeWithin, partWithin = 3 * time.Second, 15 * time.Second
	// The old rules give way this far into a second: just after a final, and long before the next cut.
	giveWayAtMs = 700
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
	f.clockMs.Store(0) // or it would seem to be current already
	f.rule(rules, CatchingUp, "starting the sector anew under this node's rules")
	var err error
	f.state, err = f.memory.Restart(ctx, entry.Sequence, entry.StampMs, record)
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
	*replica
	since time.Time
}

// advance is called often while the replica is Founding or Waiting.
func (r *ruling) advance(ctx context.Context, phase Phase) error {
	if r.otherRulesRun() {
		r.noteOthersRead(r.Log.NowMs() + unheardMs)
	}
	if r.behind(r.caughtUpMs()) != nil {
		return nil // the answer may lie in the records still to be read
	}
	waited := time.Since(r.since)
	switch {
	case phase == Founding && r.majority(Founding):
		r.begin(ctx)
	case phase == Waiting && waited > restartAfter && r.majority(Waiting) && r.handsOver() && r.salvage(ctx):
		if handover, ready := r.prepareHandover(ctx); ready {
			r.propose(ctx, sector.RestartPrefix+r.rules, handover)
		}
	case phase == Waiting && waited > lookAgainAfter && !r.otherRulesRun(), phase == Waiting && waited > lookAgainAnywayAfter:
		return errLookAgain
	}
	return nil
}

// prepareHandover returns a restart record's handover, once it has logged any parts of it. That takes time, in which
// another replica may restart the sector.
func (r *replica) prepareHandover(ctx context.Context) (handover []byte, ready bool) {
	before := r.status()
	parts, handover := sector.SplitHandover(r.updatedHandover(), r.clockMs.Load())
	for _, part := range parts {
		if err := r.append(ctx, part, partWithin); err != nil {
			r.logger.Warn("could not log a part of the handover", "error", err)
			return nil, false
		}
	}
	after := r.status()
	return handover, after.Phase == before.Phase && after.InForce == before.InForce
}

func (r *replica) propose(ctx context.Context, text string, handover []byte) {
	record := sector.Record{Rules: text, Sites: r.sites.homedIn(r.index), Zones: r.Layout().Coast.Zones, Handover: handover}
	record.Others = slices.DeleteFunc(r.Coast().Sites, func(site coast.Site) bool { return slices.Contains(record.Sites, site) })
	if err := r.append(ctx, record, proposeWithin); err != nil {
		r.logger.Warn("could not log the rules", "error", err)
	} else {
		r.logger.Info("logged the rules", "rules", text, "handover_bytes", len(handover))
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

// handsOver picks one replica, so that a sector is not restarted once for each.
func (r *replica) handsOver() bool {
	var best Status
	for _, s := range r.Statuses(r.index) {
		if s.Phase == Current && s.HandoverMs != 0 {
			return s.Node == r.Node
		}
		if s.Phase == Waiting && s.Rules == r.rules && (best.Node == "" || s.knowsUpToMs() > best.knowsUpToMs()) {
			best = s
		}
	}
	return best.Node == r.Node
}

func (s Status) knowsUpToMs() int64 {
	if s.HandoverMs == 0 {
		return 0
	}
	return max(s.HandoverMs, s.WatchedMs)
}

func (r *replica) otherRulesRun() bool {
	return slices.ContainsFunc(r.Statuses(r.index), func(s Status) bool {
		running := s.Phase == Current || s.Phase == CatchingUp
		return running && s.Rules != r.rules
	})
}

// successor returns the rules with which a majority of the replicas wait at the end of the log, if this one is current.
func (r *replica) successor() string {
	if !r.current() {
		return ""
	}
	votes := map[string]int{}
	for _, s := range r.Statuses(r.index) {
		if s.Rules == r.rules || s.Phase != Waiting || s.LagMs > r.caughtUpMs() {
			continue
		}
		if votes[s.Rules]++; votes[s.Rules] > len(r.placement(r.index).Replicas)/2 {
			return s.Rules
		}
	}
	return ""
}

// giveWay hands over to new rules. They make the cuts after the restart record, so its tick first makes any that is due.
func (r *replica) giveWay(ctx context.Context) {
	for sleep.For(ctx, time.Duration(1000-(r.Log.NowMs()-giveWayAtMs)%1000)*time.Millisecond) {
		rules := r.successor()
		if rules == "" || !r.handsOver() {
			continue
		}
		if handover, ready := r.prepareHandover(ctx); ready && r.append(ctx, sector.Record{}, tickLimit) == nil {
			r.propose(ctx, sector.RestartPrefix+rules, handover)
		}
	}
}
