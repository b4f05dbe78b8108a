package node

import (
	"context"
	"net/http"

	"coastpic/api"
	"coastpic/internal/cluster/answer"
	"coastpic/internal/cluster/replica"
	"coastpic/internal/coast"
	"coastpic/internal/sector"
)

// layout returns the sectors as they are now.
func (n *node) layout() *coast.Layout { return n.history.Layout() }

func (n *node) sectorLogs() replica.Log {
	return replica.Log{Log: n.log, Forks: func() []sector.Fork { return n.history.Forks() }}
}

// mostTakenBack returns 0 if the usual id of a sector's heir is surely free. Otherwise it returns a number that rises with each
// division that is taken back, even if only an absent node knows of that.
func (n *node) mostTakenBack(id string) int {
	givenUp := len(n.history.GivenUp())
	if givenUp == 0 && n.log.Unused(n.layout().Heir(id)) {
		return 0
	}
	return givenUp + n.log.Admits(id)
}

// createHeir makes the log that a division will need. If none follows, it stays empty until one does.
func (n *node) createHeir(ctx context.Context, id string) error {
	if id == "" {
		return nil // the sector says why it cannot divide
	}
	ctx, cancel := context.WithTimeout(ctx, actWithin)
	defer cancel()
	if err := n.logRegions(ctx); err != nil {
		return err
	}
	return n.log.Create(ctx, id, 1)
}

// divide answers once the division is agreed. It is made up to 34 s later.
func (n *node) divide(w http.ResponseWriter, r *http.Request) {
	layout := n.layout()
	index, known := layout.SectorIndex(r.PathValue("sector"))
	if !known {
		answer.Errorf(w, http.StatusNotFound, "there is no sector %.40q: GET /v1/status lists them", r.PathValue("sector"))
		return
	}
	whole := layout.Sectors[index]
	// The new half could be left on nodes that cannot run the rules under which it began.
	if other, found := n.replicas.OtherRules(); found {
		answer.Errorf(w, http.StatusConflict, "node %s runs the rules %s, and this node others: finish the upgrade, and then divide", other.Node, other.Rules)
		return
	}
	takenBack, asked := n.mostTakenBack(whole.ID), api.Act{Kind: api.Divide, Sector: whole.ID}
	heir := coast.Anew(layout.Heir(whole.ID), takenBack)
	if takenBack > 0 {
		asked.Heir = heir
	}
	if err := n.createHeir(r.Context(), heir); err != nil {
		answer.Errorf(w, http.StatusServiceUnavailable, "the new sector's log cannot be made just now, so nothing has changed: %v", err)
		return
	}
	if act, done := n.act(w, r, index, asked); done {
		answer.JSON(w, http.StatusOK, coast.Division{From: whole.ID, To: coast.Anew(layout.At(act.EffectMs-1).Heir(whole.ID), takenBack), AtMs: act.EffectMs})
	}
}
