package node

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"coastpic/api"
	"coastpic/internal/cluster/answer"
	"coastpic/internal/cluster/census"
	"coastpic/internal/cluster/log"
	"coastpic/internal/cluster/planner"
	"coastpic/internal/cluster/replica"
	"coastpic/internal/cluster/transport"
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

// mostTakenBack returns 0 if the usual id of one of a sector's heirs is surely free. Otherwise it returns a number that rises with each
// division that is taken back, even if only an absent node knows of that.
func (n *node) mostTakenBack(id, heir string) (count int) {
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

var seamsCall = transport.Call{Name: "node.seams", Lane: transport.Questions}

func (n *node) answerSeams(_ context.Context, id []byte) ([]byte, error) {
	index, known := n.layout().SectorIndex(string(id))
	if !known {
		return nil, fmt.Errorf("there is no sector %.40q", id)
	}
	return json.Marshal(n.replicas.Seams(index))
}

// weighSeams asks the replica that has computed most. If none has any final, nothing is known of the load, and the first seam will do.
func (n *node) weighSeams(ctx context.Context, index int) []sector.Seam {
	id, statuses := n.layout().Sectors[index].ID, n.replicas.Statuses(index)
	slices.SortFunc(statuses, func(a, b replica.Status) int { return cmp.Compare(b.FinalMs, a.FinalMs) })
	for _, s := range statuses {
		var seams []sector.Seam
		if s.Node == n.config.Name {
			seams = n.replicas.Seams(index)
		} else {
			asking, cancel := context.WithTimeout(ctx, census.LongestWait)
			text, _ := n.log.Transport().Ask(asking, s.Node, seamsCall, []byte(id)) // or the next is asked
			_ = json.Unmarshal(text, &seams)
			cancel()
		}
		if len(seams) > 0 {
			return seams
		}
	}
	return []sector.Seam{{Heir: n.layout().Heir(id)}}
}

// chooseHeir returns the id of a sector's new half, which says where it is cut, or why it must not divide now.
// It is "" if the sector itself will refuse.
func (n *node) chooseHeir(ctx context.Context, index int, mostOfAHalf float64) (string, error) {
	id := n.layout().Sectors[index].ID
	// The new half could be left on nodes that cannot run the rules under which it began.
	if other, found := n.replicas.OtherRules(); found {
		return "", fmt.Errorf("node %s runs the rules %s, and this node others: finish the upgrade, and then divide", other.Node, other.Rules)
	}
	if d, agreed := n.replicas.Dividing(id); agreed && d.From == id && !slices.Contains(n.layout().Divisions, d) {
		return d.To, nil
	}
	if !n.history.Sector(index).MostHaveRoom(ctx) {
		return "", fmt.Errorf("most replicas of %s have no room to write history, or do not answer, so neither half could move away", id)
	}
	seam, found := sector.BestSeam(n.weighSeams(ctx, index))
	if !found {
		return "", fmt.Errorf("every seam of %s runs through a crowd, which both halves would fuse: give it nodes with more cores", id)
	}
	if seam.Busier() > mostOfAHalf || seam.Busier() == 0 && mostOfAHalf < 1 {
		return "", fmt.Errorf("no seam of %s is known to leave each half under %.0f%% of the work: give it nodes with more cores", id, 100*mostOfAHalf)
	}
	return coast.Anew(seam.Heir, n.mostTakenBack(id, seam.Heir)), nil
}

// createHeir makes the log that a division will need, on the nodes of the whole. If none follows, it stays empty until one does.
func (n *node) createHeir(ctx context.Context, id, heir string) error {
	if heir == "" {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, actWithin)
	defer cancel()
	if err := n.logRegions(ctx); err != nil {
		return err
	}
	if err := n.log.CreateBeside(ctx, heir, id); err != nil {
		return err
	}
	return n.setParting(ctx, heir, true)
}

// divide answers once the division is agreed. It is made up to 34 s later.
func (n *node) divide(w http.ResponseWriter, r *http.Request) {
	id := r.PathValue("sector")
	index, known := n.layout().SectorIndex(id)
	if !known {
		answer.Errorf(w, http.StatusNotFound, "there is no sector %.40q: GET /v1/status lists them", id)
		return
	}
	heir, err := n.chooseHeir(r.Context(), index, 1)
	if err != nil {
		answer.Errorf(w, http.StatusConflict, "%v. Nothing has changed", err)
		return
	}
	if err := n.createHeir(r.Context(), id, heir); err != nil {
		answer.Errorf(w, http.StatusServiceUnavailable, "the new sector's log cannot be made just now, so nothing has changed: %v", err)
		return
	}
	// With its heir named, the sector refuses the act if it has divided there since it was weighed.
	if act, done := n.act(w, r, index, api.Act{Kind: api.Divide, Sector: id, Heir: heir}); done {
		answer.JSON(w, http.StatusOK, coast.Division{From: id, To: heir, AtMs: act.EffectMs})
	}
}

// divideUnasked is divide for the planner, which takes only a seam that is worth its cost.
func (n *node) divideUnasked(ctx context.Context, id string) error {
	index, _ := n.layout().SectorIndex(id)
	heir, err := n.chooseHeir(ctx, index, planner.MostOfAHalf)
	if err != nil {
		return err
	}
	if err := n.createHeir(ctx, id, heir); err != nil {
		return err
	}
	receipt, err := n.replicas.Act(ctx, index, api.Act{ID: rand.Text(), By: "planner", Kind: api.Divide, Sector: id, Heir: heir})
	if receipt.Verdict == api.Invalid {
		return errors.New(receipt.Reason)
	}
	return err
}

func (n *node) partingRank(id string) int {
	return cmp.Or(n.directory.Known().Fact(directory.Parting, id), new(directory.Fact)).Rank
}

func (n *node) isParting(id string) bool { return n.partingRank(id)%2 == 1 }

func (n *node) setParting(ctx context.Context, id string, parting bool) error {
	rank := n.partingRank(id)
	if (rank%2 == 1) == parting {
		return nil
	}
	_, err := n.directory.Write(ctx, directory.Record{Facts: []*directory.Fact{{Kind: directory.Parting, Key: id, Rank: rank + 1}}})
	return err
}

// partHalves moves new halves to nodes of their own, while this one leads the directory.
func (n *node) partHalves(ctx context.Context) {
	const lookEvery, tryFor = 500 * time.Millisecond, 30 * time.Second
	mover := func() log.Mover {
		return n.mover(func(message string) { n.logger.Info("moving the new half of a sector", "progress", message) })
	}
	for sleep.For(ctx, lookEvery) {
		for _, d := range n.layout().Divisions {
			if !n.isParting(d.To) || n.log.State(log.Directory).Leader != n.config.Name {
				continue
			}
			trying, cancel := context.WithTimeout(ctx, tryFor)
			if mover().Part(trying, d.To, d.From) == nil {
				_ = n.setParting(trying, d.To, false) // or the next look does
			}
			cancel()
		}
	}
}
