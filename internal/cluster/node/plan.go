package node

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"coastpic/api"
	"coastpic/internal/cluster/planner"
	"coastpic/internal/sector"
	"coastpic/internal/sleep"
)

const (
	planEvery, measureEvery = time.Second, 3 * time.Second
	// A move that has not ended by then is left to itself.
	moveWithin = time.Minute
)

// capacity is what the planner needs of a node, beside its replicas' statuses.
type capacity struct {
	Processor planner.Node          `json:"processor"`
	Halves    map[string][2]float64 `json:"halves,omitempty"` // of its sectors, if it is busy
}

type capacityGauge struct{ atomic.Pointer[planner.Node] }

func (n *node) measureCores(ctx context.Context) {
	for before, at := n.host.Processor(), time.Now(); sleep.For(ctx, measureEvery); {
		now, seconds := n.host.Processor(), time.Since(at).Seconds()
		own := planner.Node{Name: n.config.Name, Cores: float64(now.Cores), Used: (now.UsedS - before.UsedS) / seconds}
		own.Idle = min((now.IdleS-before.IdleS)/seconds, own.Cores-own.Used) // a container sees cores that it may not use
		n.capacity.Store(&own)
		before, at = now, time.Now()
	}
}

func (n *node) ownCapacity() capacity {
	c := capacity{Processor: *cmp.Or(n.capacity.Load(), new(planner.Node)), Halves: map[string][2]float64{}}
	if n.sample(nil).Load(n.config.Name) > planner.Busy/2 { // well before any other node takes it for busy
		for index, s := range n.layout().Sectors {
			c.Halves[s.ID] = n.replicas.Halves(index)
		}
	}
	return c
}

// sample has the sectors' loads, and the rest only from those nodes of which there are returns.
func (n *node) sample(returns []censusReturn) planner.Sample {
	ready, centres := n.log.Targets()
	sample := planner.Sample{TimeMs: time.Since(n.startedAt).Milliseconds(), Cluster: planner.Cluster{Centres: centres}}
	for index, s := range n.layout().Sectors {
		measured := planner.Sector{ID: s.ID, Replicas: n.replicasOf(index), Witnesses: n.log.State(s.ID).Witnesses, Loads: map[string]float64{}}
		for _, status := range n.replicas.Statuses(index) {
			measured.Loads[status.Node] = status.Load
		}
		for _, r := range returns {
			measured.Halves = cmp.Or(measured.Halves, r.Capacity.Halves[s.ID])
		}
		sample.Sectors = append(sample.Sectors, measured)
	}
	for _, r := range returns {
		if slices.Contains(ready, r.Capacity.Processor.Name) {
			sample.Nodes = append(sample.Nodes, r.Capacity.Processor)
		}
		for _, t := range r.Traffic {
			late := t.Counts.Late + t.Counts.Duplicate
			sample.Reports, sample.Late = sample.Reports+t.Counts.Accepted+late, sample.Late+late
		}
	}
	return sample
}

// plan moves and divides sectors as the planner says, while this node leads the directory. It asks the others nothing until one is busy.
// Every node follows the loads, since the lead moves often among busy ones.
func (n *node) plan(ctx context.Context) {
	var p planner.Planner
	for wereReady := []string{}; n.config.MoveAbove >= 0 && sleep.For(ctx, planEvery); {
		ready, _ := n.log.Targets()
		_, upgrading := n.replicas.OtherRules()
		sample := n.sample(nil)
		if slices.ContainsFunc(ready, func(node string) bool { return sample.Load(node) > planner.Busy }) && n.log.MayMoveUnasked() {
			sample = n.sample(n.census.take(ctx))
		}
		sample.Troubled, wereReady = upgrading || !slices.Equal(ready, wereReady), ready
		var action planner.Action
		if p, action = p.Next(sample); action == (planner.Action{}) {
			continue
		}
		n.logger.Warn("relieving a busy node", "action", action, "nodes", sample.Nodes, "sectors", sample.Sectors)
		if err := n.carryOut(ctx, action); err != nil {
			n.logger.Warn("stopped waiting to relieve a busy node", "because", err)
		}
	}
}

func (n *node) carryOut(ctx context.Context, action planner.Action) error {
	ctx, cancel := context.WithTimeout(ctx, moveWithin)
	defer cancel()
	if action.Divide == "" {
		return n.mover("relieving a busy node").MoveUnasked(ctx, action.Move)
	}
	if _, agreed := n.replicas.Dividing(action.Divide); agreed {
		return nil
	}
	layout := n.layout()
	index, _ := layout.SectorIndex(action.Divide)
	act, err := n.prepareDivision(ctx, action.Divide, false)
	if err != nil {
		return err
	}
	// With its heir named, the sector refuses the act if it has divided since it was measured.
	act.ID, act.By, act.Heir = rand.Text(), "planner", cmp.Or(act.Heir, layout.Heir(action.Divide))
	act.EffectMs = sector.SoonestDivisionMs(n.log.NowMs() + planEvery.Milliseconds())
	receipt, err := n.replicas.Act(ctx, index, act)
	if receipt.Verdict == api.Invalid {
		return errors.New(receipt.Reason)
	}
	sleep.For(ctx, time.Duration(receipt.EffectMs-n.log.NowMs())*time.Millisecond)
	return err
}
