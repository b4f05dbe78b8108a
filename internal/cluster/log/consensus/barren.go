package consensus

import (
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

// Raft keeps a leader for as long as a majority answer its heartbeats. But those are small, and need not reach both of two centres. So a leader
// may keep the lead and save nothing: it is barren. It then resigns, unless the others say that they could do no better.

const (
	// A leader is barren once it has saved nothing for so many patiences, or has had one entry waiting for three times as long.
	barrenPatiences, slowerBy = 5, 3
	// Each resignation doubles that, up to so many times, since the next leader may fare no better. They are forgotten after a minute without one.
	mostLeniencies, forgottenAfterTicks = 3, 1200
	// A link between two centres is crowded if an entry has waited for so many patiences, and beats still come. All of a centre share
	// that link, and each new leader would send its backlog again. So for crowdedPatiences afterwards, a leader is allowed that long.
	crowdedAfterPatiences, crowdedPatiences = 2, 40
	// stalledTicks is how long a disk may sync nothing, and count as sound.
	stalledTicks = 20
)

// barrenness outlasts a leadership.
type barrenness struct {
	syncedAt     int // when its disk last had nothing to sync, or synced something
	resignations int
	resignedAt   int // the last time
}

// yield is what a leader has saved.
type yield struct {
	savedIndex uint64
	savedAt    int    // when that last rose, or nothing kept it from rising
	goal       uint64 // the log's end at some time, until that is saved
	goalAt     int

	crowdedUntil int
}

func (g *Group) noteYield() {
	y, saved := &g.leading.yield, g.countSaved()
	if saved > y.savedIndex || saved == g.state.Last.Index && g.obeyed.IsSavedOn(g.hears) {
		y.savedIndex, y.savedAt = saved, g.now
	}
	if saved >= y.goal {
		y.goal, y.goalAt = g.state.Last.Index, g.now
	}
	if g.obeyed.Centres != nil && g.now-y.goalAt > crowdedAfterPatiences*g.patience && g.obeyed.IsSavedOn(g.hasJustHeard) {
		y.crowdedUntil = g.now + crowdedPatiences*g.patience
	}
}

// hasJustHeard is true of this node too.
func (g *Group) hasJustHeard(node string) bool {
	return node == g.config.Node || g.present(node) && g.now-g.heard[node].at < g.patience
}

func (g *Group) isBarren() bool {
	allowed := barrenPatiences * g.patience << min(g.lateResignations(), mostLeniencies)
	if g.now < g.leading.crowdedUntil {
		allowed = crowdedPatiences * g.patience
	}
	overdue := g.now-g.leading.savedAt > allowed || g.now-g.leading.goalAt > slowerBy*allowed
	return overdue && g.keeps(resignWhenBarren)
}

// othersMayDoBetter holds if one of them says so, or if this node hears too few of them to know.
func (g *Group) othersMayDoBetter() bool {
	voters := g.obeyed.Voters()
	heard := slices.DeleteFunc(slices.Clone(voters), func(node string) bool { return !g.present(node) })
	return 2*(len(heard)+1) <= len(voters) || slices.ContainsFunc(heard, func(node string) bool { return g.heard[node].Spares })
}

// sparesLeader reports whether this replica and those that it hears could save without the leader that it follows.
func (g *Group) sparesLeader() bool {
	leader, _ := g.Leader()
	return leader != "" && g.leading == nil && g.obeyed.IsSavedOn(func(node string) bool {
		if node == g.config.Node {
			return !g.diskStalled()
		}
		return node != leader && g.present(node) && !g.heard[node].Stalled && !g.heard[node].closed()
	})
}

func (g *Group) diskStalled() bool { return g.now-g.syncedAt > stalledTicks }

// giveUpLead has Raft check twice that a majority have answered since its last check, which none has the second time.
func (g *Group) giveUpLead() {
	g.resignations, g.resignedAt = g.lateResignations()+1, g.now
	for range 2 {
		_ = g.raft.Step(&pb.Message{Type: pb.MsgCheckQuorum.Enum(), From: new(raft.LocalApplyThread)}) // it takes one only from its own threads
	}
	g.advance()
}

func (g *Group) lateResignations() int {
	return g.resignations * count(g.now-g.resignedAt < forgottenAfterTicks)
}

// rests keeps one that has resigned from standing, until the others have had time to elect.
func (g *Group) rests() bool {
	return g.resignations > 0 && g.now-g.resignedAt < barrenPatiences*g.patience
}
