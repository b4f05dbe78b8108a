package node

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"

	"coastpic/internal/cluster/answer"
	"coastpic/internal/cluster/archive"
	"coastpic/internal/cluster/credential"
	"coastpic/internal/cluster/log"
	"coastpic/internal/cluster/log/placement"
	"coastpic/internal/cluster/replica"
)

// Progress is one line of the answer to a request that moves sectors. The last is Done, or has an Error.
type Progress struct {
	Message string `json:"message,omitempty"`
	Error   string `json:"error,omitempty"`
	Done    bool   `json:"done,omitempty"`
}

func (n *node) rebalance(w http.ResponseWriter, r *http.Request) {
	n.moveSectors(w, r, func(m log.Mover) error { return m.Rebalance(r.Context()) })
}

func (n *node) move(w http.ResponseWriter, r *http.Request) {
	query := r.URL.Query()
	move := placement.Move{Log: query.Get("sector"), From: query.Get("from"), To: query.Get("to")}
	n.moveSectors(w, r, func(m log.Mover) error { return m.Move(r.Context(), move) })
}

func (n *node) drain(w http.ResponseWriter, r *http.Request) {
	name := r.PathValue("node")
	if name == n.config.Name {
		answer.Errorf(w, http.StatusServiceUnavailable, "node %s cannot drain itself: ask another", name)
		return
	}
	n.moveSectors(w, r, func(m log.Mover) error {
		m.Whole = n.serving(n.areCurrent, (*archive.Archive).CopiedTo) // after a move the old history stays where it was, but this disk will go
		if !n.holdsNothing(name) {
			if err := m.Drain(r.Context(), name); err != nil {
				return err
			}
		}
		return n.dismiss(r.Context(), name)
	})
}

// holdsNothing reports whether a node is a gateway, or has lost its vote already.
func (n *node) holdsNothing(name string) bool {
	for _, state := range n.log.Nodes() {
		if state.Name == name {
			return !state.HoldsLogs || state.Drained
		}
	}
	return slices.ContainsFunc(n.config.Nodes, func(m Member) bool { return m.Name == name }) ||
		slices.ContainsFunc(n.ledger.OfNodes(n.authorityID()), func(c credential.Credential) bool { return c.Name == name })
}

// members describes the nodes that have not been dismissed.
func (n *node) members() []log.NodeState {
	return slices.DeleteFunc(n.log.Nodes(), func(state log.NodeState) bool { return !state.HoldsLogs && n.dismissed(state.Name) })
}

// mover returns one that logs its progress.
func (n *node) mover(purpose string) log.Mover {
	return log.Mover{Log: n.log, Whole: n.serving(n.replicas.CanCarry, (*archive.Archive).ReadyOn), Say: func(message string) { n.logger.Info(purpose, "progress", message) }}
}

// moveSectors streams its progress, and begins no more moves once the administrator has gone.
func (n *node) moveSectors(w http.ResponseWriter, r *http.Request, move func(log.Mover) error) {
	if n.config.own().Log == "" || n.log.Ready() != nil {
		answer.Errorf(w, http.StatusServiceUnavailable, "node %s holds no logs or is not ready: ask another", n.config.Name)
		return
	}
	w.Header().Set("Content-Type", "application/jsonl")
	tell := func(p Progress) {
		_ = json.NewEncoder(w).Encode(p) // it fails only if the client has gone
		_ = http.NewResponseController(w).Flush()
	}
	say := func(message string) {
		n.logger.Info("moving sectors", "progress", message, "by", r.RemoteAddr)
		tell(Progress{Message: message})
	}
	say("node " + n.config.Name + " directs the moves")
	if err := move(log.Mover{Log: n.log, Whole: n.serving(n.areCurrent, (*archive.Archive).ReadyOn), Say: say}); err != nil {
		tell(Progress{Error: err.Error()})
		return
	}
	tell(Progress{Done: true})
}

// serving returns a test of whether some nodes' replicas of a sector are fit, and have enough of its history.
func (n *node) serving(areFit func(index int, nodes []string) error, hasHistory func(*archive.Archive, context.Context, []string) error) func(context.Context, string, []string) error {
	return func(ctx context.Context, id string, nodes []string) error {
		if d, agreed := n.replicas.Dividing(id); agreed {
			return fmt.Errorf("%s is about to divide, and %s begins on its nodes", d.From, d.To)
		}
		index, known := n.layout().SectorIndex(id)
		if !known { // the credentials are all in their log
			return nil
		}
		if err := areFit(index, nodes); err != nil {
			return err
		}
		return hasHistory(n.history.Sector(index), ctx, nodes)
	}
}

// areCurrent lets a replica that is overloaded pass too, since only a move can relieve it.
func (n *node) areCurrent(index int, nodes []string) error {
	statuses := n.replicas.Statuses(index)
	for _, name := range nodes {
		if !slices.ContainsFunc(statuses, func(s replica.Status) bool { return s.Node == name && (s.Phase == replica.Current || s.IsOverloaded()) }) {
			return fmt.Errorf("%s's replica of %s is not current", name, n.layout().Sectors[index].ID)
		}
	}
	return nil
}

// addresses lists the cluster's nodes as they are now, which the configuration may not.
func (n *node) addresses() (all []Address) {
	for _, state := range n.members() {
		if state.URL != "" {
			all = append(all, Address{state.Name, state.URL})
		}
	}
	return all
}

// logPeers returns the other nodes that keep history, or did and can still be heard.
func (n *node) logPeers() (names []string) {
	for _, state := range n.log.Nodes() {
		if state.Name != n.config.Name && state.HoldsLogs && !state.Witness {
			names = append(names, state.Name)
		}
	}
	return names
}
