package consensus

import (
	"encoding/json"
	"maps"
	"slices"
	"sort"

	pb "go.etcd.io/raft/v3/raftpb"
)

// In Raft only a leader gives out entries, and there may be none until a doubted replica votes. So a doubted replica
// copies from any other whose log reaches its floor. Its Raft is closed meanwhile, so no leader counts on what it replaces.
//
// Both messages carry their sender's State, from which each side works out where the two logs part.
const (
	msgAskCopy pb.MessageType = 100 + iota
	msgCopy
)

// copyTicks is how long an answer may take before another is asked for.
const copyTicks = 20

// askCopy asks for one message's worth, once the last is synced.
func (g *Group) askCopy() {
	if len(g.pending) > 0 || g.now < g.copyDue {
		return
	}
	g.tail = nil
	sources := slices.DeleteFunc(slices.Sorted(maps.Keys(g.heard)), func(node string) bool {
		return !g.present(node) || g.heard[node].Last.compare(g.floor) < 0
	})
	if len(sources) > 0 {
		g.copyDue = g.now + copyTicks
		g.unansweredAsks++
		g.sendState(sources[g.config.Chance.IntN(len(sources))], msgAskCopy, nil)
	}
}

func (g *Group) sendState(to string, kind pb.MessageType, entries []*pb.Entry) {
	m := &pb.Message{Type: &kind, From: new(g.state.ID), Context: must(json.Marshal(g.state)), Entries: entries}
	g.output.Messages = append(g.output.Messages, Message{g.config.Node, to, m})
}

func (g *Group) stepCopy(m Message) {
	switch theirs := decode[State](m.Raft.GetContext()); {
	case g.state.ID == 0, theirs.Epoch != g.state.Epoch:
	case m.Raft.GetType() == msgAskCopy:
		g.giveCopy(m.From, theirs.Shape)
	default:
		g.unansweredAsks = 0
		g.Offer(theirs.Roster) // it stands for the changes of members that the copy passes over
		g.takeCopy(theirs.Replica, m.Raft.Entries)
		g.tend()
	}
}

func (g *Group) giveCopy(to string, theirs Shape) {
	after, _ := theirs.partsFrom(g.state.Shape)
	end := g.state.Last.Index + 1
	if len(g.tail) > 0 && after+1 < g.tail[0].GetIndex() {
		end = g.tail[0].GetIndex() // the rest may not be on the disk
	}
	var entries []*pb.Entry
	if after+1 < end {
		entries = must(storage{g}.Entries(after+1, end, maxMessageBytes))
	}
	g.sendState(to, msgCopy, entries)
}

// takeCopy drops only entries that a log at or above the floor lacks, which therefore were never committed.
func (g *Group) takeCopy(source Replica, entries []*pb.Entry) {
	after, shared := g.state.partsFrom(source.Shape)
	switch {
	case !g.doubted(), !g.floored, g.reachesFloor(), source.Last.compare(g.floor) < 0:
		return
	case after < g.state.Commit: // only if a majority of the disks are bad
		return
	case len(entries) == 0 && shared, len(entries) > 0 && entries[0].GetIndex() != after+1: // it answers an earlier question
		return
	case !shared:
		g.beginAt(source.Base, source.Trimmed)
	case source.Base.Index > g.state.Base.Index:
		g.state.trimThrough(source.Base.Index)
	}
	if len(entries) > 0 {
		g.append(entries)
	}
	if g.state.Last.Term > g.state.Term {
		g.state.Term, g.state.Vote = g.state.Last.Term, 0
	}
	g.state.Applied = max(g.state.Applied, min(source.Applied, g.state.Last.Index))
	g.state.Commit = max(g.state.Commit, g.state.Applied)
	g.copyDue, g.ledAt = 0, g.now
	g.save(entries...)
}

// partsFrom returns the index after which a source's entries are news to this log: the last that the two share, or
// if they share none, the source's base.
func (s Shape) partsFrom(source Shape) (after uint64, shared bool) {
	first, last := max(s.Base.Index, source.Base.Index), min(s.Last.Index, source.Last.Index)
	differ := func(i int) bool { return s.TermAt(first+uint64(i)) != source.TermAt(first+uint64(i)) }
	if first > last || differ(0) {
		return source.Base.Index, false
	}
	return first + uint64(sort.Search(int(last-first+1), differ)) - 1, true
}
