package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"coastpic/api"
	"coastpic/internal/cluster/answer"
	"coastpic/internal/cluster/log"
	"coastpic/internal/cluster/replica"
	"coastpic/internal/coast"
	"coastpic/internal/directory"
	"coastpic/internal/sector"
	"coastpic/internal/sleep"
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

func (n *node) wasTakenBack(id string) bool {
	return slices.ContainsFunc(n.history.GivenUp(), func(d coast.Division) bool { return d.To == id })
}

var errUpgrading = errors.New("finish the upgrade, and then divide")

// prepareDivision makes the log that a division will need, and returns the act that agrees to it. If none follows, the log stays
// empty until one does. With parts, the new half will leave for the least loaded nodes.
func (n *node) prepareDivision(ctx context.Context, id string, parts bool) (act api.Act, err error) {
	// The new half could be left on nodes that cannot run the rules under which it began.
	if other, found := n.replicas.OtherRules(); found {
		return act, fmt.Errorf("node %s runs the rules %s, and this node others: %w", other.Node, other.Rules, errUpgrading)
	}
	takenBack := n.mostTakenBack(id)
	act, heir := api.Act{Kind: api.Divide, Sector: id}, coast.Anew(n.layout().Heir(id), takenBack)
	if heir == "" {
		return act, nil // the sector says why it cannot divide
	}
	if takenBack > 0 {
		act.Heir = heir
	}
	ctx, cancel := context.WithTimeout(ctx, actWithin)
	defer cancel()
	if err = n.logRegions(ctx); err == nil {
		err = n.log.CreateBeside(ctx, heir, id)
	}
	if err == nil {
		err = n.setParting(ctx, heir, parts)
	}
	return act, err
}

// divide answers once the division is agreed. It is made up to 34 s later.
func (n *node) divide(w http.ResponseWriter, r *http.Request) {
	id := r.PathValue("sector")
	index, known := n.layout().SectorIndex(id)
	if !known {
		answer.Errorf(w, http.StatusNotFound, "there is no sector %.40q: GET /v1/status lists them", id)
		return
	}
	asked, err := n.prepareDivision(r.Context(), id, true)
	if errors.Is(err, errUpgrading) {
		answer.Errorf(w, http.StatusConflict, "%v", err)
	} else if err != nil {
		answer.Errorf(w, http.StatusServiceUnavailable, "the new sector's log cannot be made just now, so nothing has changed: %v", err)
	} else if act, done := n.act(w, r, index, asked); done {
		answer.JSON(w, http.StatusOK, coast.Division{From: id, To: cmp.Or(act.Heir, n.layout().At(act.EffectMs-1).Heir(id)), AtMs: act.EffectMs})
	}
}

func (n *node) partingRank(id string) int {
	return cmp.Or(n.directory.Known().Fact(directory.Parting, id), new(directory.Fact)).Rank
}

func (n *node) isParting(id string) bool { return n.partingRank(id)%2 == 1 }

func (n *node) setParting(ctx context.Context, id string, parting bool) (err error) {
	if rank := n.partingRank(id); rank%2 == 1 != parting {
		_, err = n.directory.Write(ctx, directory.Record{Facts: []*directory.Fact{{Kind: directory.Parting, Key: id, Rank: rank + 1}}})
	}
	return err
}

// partHalves moves the new halves that administrators have asked for to nodes of their own, while this one leads the directory.
func (n *node) partHalves(ctx context.Context) {
	const lookEvery, tryFor = 500 * time.Millisecond, 30 * time.Second
	for sleep.For(ctx, lookEvery) {
		for _, d := range n.layout().Divisions {
			if !n.isParting(d.To) || n.log.State(log.Directory).Leader != n.config.Name {
				continue
			}
			trying, cancel := context.WithTimeout(ctx, tryFor)
			if n.mover("moving the new half of a sector").Part(trying, d.To, d.From) == nil {
				_ = n.setParting(trying, d.To, false) // or the next look does
			}
			cancel()
		}
	}
}
