package node

import (
	"cmp"
	"context"
	"encoding/json"
	"slices"
	"time"

	"coastpic/internal/cluster/census"
	"coastpic/internal/cluster/log"
	"coastpic/internal/cluster/log/placement"
	"coastpic/internal/cluster/planner"
	"coastpic/internal/coast"
	"coastpic/internal/directory"
	"coastpic/internal/sleep"
)

const (
	planEvery, measureEvery = time.Second, 3 * time.Second
	// A move that has not ended by then is left to itself.
	moveWithin = time.Minute
)

func (n *node) measureCores(ctx context.Context) {
	for before, at := n.host.Processor(), time.Now(); sleep.For(ctx, measureEvery); {
		now, seconds := n.host.Processor(), time.Since(at).Seconds()
		own := planner.Node{Name: n.config.Name, Cores: float64(now.Cores), Used: (now.UsedS - before.UsedS) / seconds}
		own.Idle = min((now.IdleS-before.IdleS)/seconds, own.Cores-own.Used) // a container sees cores that it may not use
		n.processor.Store(&own)
		before, at = now, time.Now()
	}
}

// sample has the sectors' loads, and the rest only from those nodes of which there are returns.
func (n *node) sample(returns []census.Return) planner.Sample {
	ready, centres := n.log.Targets()
	sample := planner.Sample{TimeMs: time.Since(n.startedAt).Milliseconds(), Cluster: planner.Cluster{Centres: centres}}
	for index, s := range n.layout().Sectors {
		measured := planner.Sector{ID: s.ID, Replicas: n.replicasOf(index), Loads: map[string]float64{}, Divisible: len(s.Regions) > 1}
		state := n.log.State(s.ID)
		measured.Witnesses, measured.BytesPerS = state.Witnesses, float64(state.BytesPerS)
		for _, status := range n.replicas.Statuses(index) {
			measured.Loads[status.Node] = status.Load
			if status.Yields {
				measured.Recorders = append(measured.Recorders, status.Node)
			}
		}
		sample.Sectors = append(sample.Sectors, measured)
	}
	for _, r := range returns {
		if r.Processor != nil && slices.Contains(ready, r.Node) {
			sample.Nodes = append(sample.Nodes, *r.Processor)
		}
		for _, t := range r.Traffic {
			late := t.Counts.Late + t.Counts.Duplicate
			sample.Reports, sample.Late = sample.Reports+t.Counts.Accepted+late, sample.Late+late
		}
	}
	return sample
}

// wishedRecorders returns those that the planner last counted on.
func (n *node) wishedRecorders() (wishes placement.Recorders) {
	if fact := n.directory.Known().Fact(directory.Recorders, ""); fact != nil {
		_ = json.Unmarshal(fact.Value, &wishes) // without any, they are chosen by the placements
	}
	return wishes
}

func (n *node) wishRecorders(ctx context.Context, wishes placement.Recorders) error {
	fact := &directory.Fact{Kind: directory.Recorders}
	fact.Rank = cmp.Or(n.directory.Known().Fact(fact.Kind, ""), fact).Rank + 1
	fact.Value, _ = json.Marshal(wishes) // texts cannot fail
	_, err := n.directory.Write(ctx, directory.Record{Facts: []*directory.Fact{fact}})
	return err
}

func (n *node) isChanging(s coast.Sector) bool {
	_, agreed := n.replicas.Dividing(s.ID)
	return agreed || n.isParting(s.ID)
}

// plan does as the planner says, while this node leads the directory. It asks the others nothing until one is busy.
// Every node follows the loads, since the lead moves often among busy ones.
func (n *node) plan(ctx context.Context) {
	var p planner.Planner
	mover := n.mover(func(message string) { n.logger.Info("relieving a busy node", "progress", message) })
	for wereReady := []string{}; n.config.MoveAbove >= 0 && sleep.For(ctx, planEvery); {
		ready, _ := n.log.Targets()
		_, upgrading := n.replicas.OtherRules()
		sample := n.sample(nil)
		if slices.ContainsFunc(ready, func(node string) bool { return sample.Load(node) > planner.Busy }) && mover.MayMoveUnasked() {
			sample = n.sample(n.census.Take(ctx))
			sample.Changing = slices.ContainsFunc(n.layout().Sectors, n.isChanging)
		}
		sample.Troubled, wereReady = upgrading || !slices.Equal(ready, wereReady), ready
		var action planner.Action
		p, action = p.Next(sample)
		if action == (planner.Action{}) {
			continue
		}
		n.logger.Warn("relieving a busy node", "action", action, "nodes", sample.Nodes, "sectors", sample.Sectors)
		if err := n.carryOut(ctx, action, sample.Wishes(action), mover); err != nil {
			n.logger.Warn("stopped waiting to relieve a busy node", "because", err)
		}
	}
}

func (n *node) carryOut(ctx context.Context, action planner.Action, wishes placement.Recorders, mover log.Mover) error {
	ctx, cancel := context.WithTimeout(ctx, moveWithin)
	defer cancel()
	if action.Divide {
		return n.divideUnasked(ctx, action.Sector)
	}
	if err := n.wishRecorders(ctx, wishes); err != nil {
		return err
	}
	if move, needed := action.Move(); needed {
		return mover.MoveUnasked(ctx, move)
	}
	return nil
}
