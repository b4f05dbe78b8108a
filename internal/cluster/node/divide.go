package node

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"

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
func (n *node) mostTakenBack(id string) (count int) {
	heir := n.layout().Heir(id)
	if givenUp := len(n.history.GivenUp()); givenUp > 0 || !n.log.Unused(heir) {
		count = givenUp + n.log.Admits(id)
	}
	for spent := 0; spent <= count; spent++ {
		if n.log.Unfoundable(coast.Anew(heir, spent)) {
			count++
		}
	}
	return count
}

func (n *node) wasTakenBack(id string) bool {
	return slices.ContainsFunc(n.history.GivenUp(), func(d coast.Division) bool { return d.To == id })
}

// A stretch of history is closed a few seconds after its end, so the newest is older than this only if the writers are behind.
const closedWithinMs = 2 * sector.StretchMs

// WouldStall begins the refusal of a division that is safe to ask for again.
const WouldStall = "dividing now would leave the new half's sites without verdicts"

// whyNotDivide says what a sector's new half would have to wait for. It starts from the last stretch of the whole, which
// is closed only once the steps and the writers have got there.
func (n *node) whyNotDivide(ctx context.Context, index int) string {
	id := n.layout().Sectors[index].ID
	if why := n.replicas.Stalled(index); why != "" {
		return fmt.Sprintf("the picture of %s is not advancing (%s)", id, why)
	}
	if !n.history.Sector(index).MostHaveRoom(ctx) {
		return fmt.Sprintf("most replicas of %s have no room to write history, or do not answer", id)
	}
	var closedMs, beganMs int64
	for _, other := range n.census.take(ctx) {
		for _, s := range other.History.Sectors {
			if s.ID == id {
				closedMs, beganMs = max(closedMs, s.ClosedMs), max(beganMs, s.FromMs)
			}
		}
	}
	nowMs := n.log.NowMs()
	if behindMs := nowMs - cmp.Or(closedMs, beganMs, nowMs); behindMs > closedWithinMs {
		return fmt.Sprintf("the history of %s is %d s behind", id, behindMs/1000)
	}
	return ""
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
	if why := n.whyNotDivide(r.Context(), index); why != "" {
		answer.Errorf(w, http.StatusConflict, "%s, since %s. Nothing has changed. Let it catch up first: "+
			"move other sectors off its nodes, or lower its busiest sites' limits for a while", WouldStall, why)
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
