package log

import "slices"

// RegionState is a region's log as the nodes last described it, a tenth of a second ago or so.
type RegionState struct {
	ID        string
	Leader    string   // empty if there is none
	Replicas  []string // in order of name
	Last      uint64
	Lag       map[string]uint64 // records, for each replica that runs and has caught up once
	BytesPerS int64
}

// NodeState is a node as it last described itself.
type NodeState struct {
	Name, URL     string
	HoldsLogs     bool
	Drained       bool // or yet to join: it has no vote, and is listed only while it is heard
	Reachable     bool
	NotReady      string // why, or empty if it is ready
	ClockOffsetMs int64  // its wall clock minus the agreed time
}

// Regions describes every region's log, in the order of the configuration, with the spares that have been
// created. Any node knows them all.
func (l *Log) Regions() []RegionState {
	type witness struct {
		replicaBeat
		node  string
		fresh bool
	}
	witnesses := map[string][]witness{}
	for _, b := range l.roster.beats() {
		for _, r := range b.Replicas {
			witnesses[r.Region] = append(witnesses[r.Region], witness{r, b.Name, b.fresh()})
		}
	}
	ids := l.existing()
	states := make([]RegionState, len(ids))
	for i, id := range ids {
		state := RegionState{ID: id, Lag: map[string]uint64{}}
		var term uint64
		for _, w := range witnesses[id] {
			state.Last, state.BytesPerS = max(state.Last, w.Last), max(state.BytesPerS, w.BytesPerS)
			if w.Leads && w.fresh && (state.Leader == "" || w.Term > term) {
				state.Leader, state.Replicas, term = w.node, w.Members, w.Term
			} else if state.Leader == "" && w.Current && len(w.Members) > 0 && w.Term >= term {
				state.Replicas, term = w.Members, w.Term
			}
		}
		for _, w := range witnesses[id] {
			if w.fresh && w.Current && slices.Contains(state.Replicas, w.node) {
				state.Lag[w.node] = state.Last - w.Last
			}
		}
		states[i] = state
	}
	return states
}

// Nodes describes every node that is configured or has been heard from, in order of name.
func (l *Log) Nodes() (states []NodeState) {
	voters, _ := l.roster.attendance()
	for _, b := range l.roster.beats() {
		state := NodeState{b.Name, b.URL, b.HoldsLogs, b.HoldsLogs && !slices.Contains(voters, b.Name), b.fresh(), b.NotReady, b.ClockOffsetMs}
		if !b.fresh() {
			if state.Drained {
				continue
			}
			state.NotReady = "it cannot be heard"
		}
		states = append(states, state)
	}
	return states
}
