package consensus

import (
	"fmt"
	"math/bits"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
)

type harm string

const (
	lost     harm = "a record is lost or changed"
	doubled  harm = "a record is logged twice"
	stale    harm = "a stale replica is read"
	unsound  harm = "a vote or a leader is unsound"
	voteless harm = "a ready replica has no vote"
	broken   harm = "it panics"
	stalled  harm = "it stalls"
)

type failure struct {
	harm harm
	what string
}

func (w *world) fail(h harm, format string, values ...any) {
	panic(&failure{h, fmt.Sprintf(format, values...)})
}

// ledger is what anybody has seen of the log's newest epoch. It learns of it as clients and disks do, and trusts no replica.
type ledger struct {
	charter, roster *Roster
	records         map[uint64]uint64 // ids by sequence, of all that were confirmed or read
	sequences       map[uint64]uint64 // the reverse
	confirmed       uint64            // the highest such sequence
	committed       Position          // the highest entry that any replica has taken as committed
	committedIn     uint64            // that replica's term
	leaders         map[uint64]uint64 // lives by term
	synced          map[uint64]uint   // by id: a bit for each node that has ever synced it
}

func newLedger() ledger {
	return ledger{
		records: map[uint64]uint64{}, sequences: map[uint64]uint64{}, confirmed: firstSequence - 1,
		leaders: map[uint64]uint64{}, synced: map[uint64]uint{},
	}
}

// reader follows a node's replica for one life.
type reader struct {
	startedAfter uint64 // what was confirmed when the node started
	read         uint64 // an index
	ledIn        uint64
	moved        bool // whether the log has been wanted elsewhere
}

func (w *world) noteWrite(n *node, write Write) {
	for _, e := range write.Entries {
		if kindOf(e) != 0 {
			w.synced[Proposal(e.Data).ID()] |= 1 << (n.name[0] - 'a')
		}
	}
}

func (w *world) check(n *node, output Output) {
	g := n.group
	roster := g.state.Roster
	if !roster.Founded() {
		roster = g.durable.Roster // a charter that nobody has synced may yet be forgotten
	}
	if roster.Compare(w.roster) > 0 {
		if roster.Epoch != w.roster.Epoch {
			w.beginEpoch(roster)
		}
		w.roster = roster
		for _, other := range w.nodes {
			other.moved = other.moved || !roster.wants(other.name)
		}
	}
	n.bad = n.bad || g.leaving // it is about to drop its copy
	if g.state.ID == 0 || g.state.Epoch != w.roster.Epoch {
		return
	}
	w.checkLeader(n)
	w.checkReads(n)
	for _, o := range output.Outcomes {
		w.checkOutcome(n, o)
	}
	for _, m := range output.Messages {
		w.checkVote(n, m.Raft)
	}
}

// checkLeader holds Raft to election safety and leader completeness.
func (w *world) checkLeader(n *node) {
	g, state := n.group, &n.group.state
	if state.Base.Index > state.Applied || state.Applied > state.Commit || state.Commit > state.Last.Index {
		w.fail(broken, "%s has the indexes %+v", n.name, state)
	}
	if state.Commit > w.committed.Index {
		w.committed, w.committedIn = Position{state.TermAt(state.Commit), state.Commit}, state.Term
	}
	if g.leading == nil || n.ledIn == state.Term {
		return
	}
	if w.leaders[state.Term] != 0 {
		w.fail(unsound, "%s is the second leader of term %d", n.name, state.Term)
	}
	w.leaders[state.Term], n.ledIn = g.life, state.Term
	if state.Term < w.committedIn || w.committed.Index <= state.Base.Index {
		return
	}
	if w.committed.Index > state.Last.Index || state.TermAt(w.committed.Index) != w.committed.Term {
		w.fail(lost, "%s leads without the committed entry %v", n.name, w.committed)
	}
}

func (w *world) checkReads(n *node) {
	state := &n.group.state
	if !n.group.current {
		n.read = 0
		return
	}
	if !n.moved && !w.roster.hasVoter(n.name, state.ID) {
		w.fail(voteless, "%s was taken for made good, and has no vote", n.name)
	}
	if last := state.SequenceAt(n.group.Shown()); last < n.startedAfter {
		w.fail(stale, "%s is current with %d records, though %d were confirmed before it started", n.name, last, n.startedAfter)
	}
	if n.group.Shown() < n.read {
		w.fail(stale, "%s has taken back entry %d", n.name, n.read)
	}
	for n.read = max(n.read, state.Base.Index); n.read < n.group.Shown(); n.read++ {
		e := n.Entries(n.read+1, n.read+2, 0)[0]
		if _, is := Body(e); is {
			sequence := state.SequenceAt(e.GetIndex())
			if state.IndexOf(sequence) != e.GetIndex() || state.TermAt(e.GetIndex()) != e.GetTerm() {
				w.fail(lost, "%s misplaces entry %d", n.name, e.GetIndex())
			}
			w.checkCopies(n, sequence, Proposal(e.Data).ID())
			w.agree(n, sequence, Proposal(e.Data).ID())
		}
	}
}

func (w *world) checkOutcome(n *node, o Outcome) {
	if !o.Committed {
		return
	}
	w.checkCopies(n, o.Sequence, o.ID)
	if slices.ContainsFunc(w.node(o.To).asked, func(r *request) bool { return r.proposal.ID() == o.ID }) {
		w.agree(n, o.Sequence, o.ID)
	}
}

// checkCopies holds in every epoch, however few its voters.
func (w *world) checkCopies(n *node, sequence, id uint64) {
	if copies := bits.OnesCount(w.synced[id]); copies <= w.replicas/2 {
		w.fail(lost, "%s confirms or shows record %d, which only %d nodes have synced", n.name, sequence, copies)
	}
}

// agree checks that a sequence is one record everywhere and for ever, and that a kept record has one sequence.
func (w *world) agree(n *node, sequence, id uint64) {
	if known, is := w.records[sequence]; is && known != id {
		w.fail(lost, "%s has another record at %d", n.name, sequence)
	}
	if earlier, is := w.sequences[id]; is && earlier != sequence && min(earlier, sequence) > w.trimmed() {
		w.fail(doubled, "%s has record %d at %d too", n.name, earlier, sequence)
	}
	w.records[sequence], w.sequences[id], w.confirmed = id, sequence, max(w.confirmed, sequence)
}

func (w *world) trimmed() (sequence uint64) {
	for _, n := range w.nodes {
		sequence = max(sequence, n.disk.state.Trimmed)
	}
	return sequence
}

// judgedByLoss are the rules whose waivers run on past an unsound vote, to show the record that it loses.
var judgedByLoss = []rule{doubtUnprovenDisks, askEveryMember, askNewestRoster, copyToFloor}

// checkVote holds an empty, damaged, old or rebooted disk to its debt, whatever the replica thinks of itself.
func (w *world) checkVote(n *node, m *pb.Message) {
	stands := m.GetType() == pb.MsgVote || m.GetType() == pb.MsgPreVote
	grants := (m.GetType() == pb.MsgVoteResp || m.GetType() == pb.MsgPreVoteResp) && !m.GetReject()
	if !stands && !grants || slices.Contains(judgedByLoss, w.waived) {
		return
	}
	if last := n.group.durable.Last; last.Index == 0 || last.compare(n.owes) < 0 {
		w.fail(unsound, "%s votes with a log that ends at %v, before it has caught up with %v", n.name, last, n.owes)
	}
}

// beginEpoch gives up the records that no member of an administrator's charter holds, and no others.
func (w *world) beginEpoch(charter *Roster) {
	kept := uint64(firstSequence - 1)
	for _, m := range charter.Members {
		d := w.node(m.Node).disk
		kept = max(kept, d.state.Trimmed)
		for sequence := d.state.Trimmed + 1; sequence <= d.state.SequenceAt(d.state.Last.Index); sequence++ {
			id, known := w.records[sequence]
			if known && id != Proposal(d.entries[d.state.IndexOf(sequence)].Data).ID() {
				break // a deposed leader's entries: a later one may match only because its client sent it to both leaders
			} else if known {
				kept = max(kept, sequence)
			}
		}
	}
	for ; w.confirmed > kept; w.confirmed-- {
		delete(w.sequences, w.records[w.confirmed])
		delete(w.records, w.confirmed)
	}
	for _, n := range w.nodes {
		n.startedAfter, n.owes = min(n.startedAfter, kept), Position{}
		n.bad = n.bad || slices.Contains(w.roster.Nodes(), n.name)
	}
	w.committed, w.committedIn = Position{}, 0
	clear(w.leaders)
	w.admissions++
}

// recover ends every fault. Each wanted node must then become a current voter unaided, and read new records.
func (w *world) recover() {
	w.play("heal on:*")
	goal := w.confirmed + 5
	behind := func(name string) bool {
		g := w.node(name).group
		return !g.current || g.state.SequenceAt(g.Shown()) < goal
	}
	for range 30 {
		w.run(stepsPerSecond)
		if slices.Equal(slices.Sorted(slices.Values(w.roster.Voters())), w.wanted) && !slices.ContainsFunc(w.wanted, behind) {
			return
		}
	}
	w.fail(stalled, "it has not recovered in 30 s")
}
