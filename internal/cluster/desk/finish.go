package desk

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"coastpic/api"
	"coastpic/internal/alerts"
	"coastpic/internal/sector"
)

// A write can stop halfway, when its node dies or a sector loses its majority, and its caller may never try again. So each
// sector's leader now and then compares its acts with the other sectors', and logs those that it lacks. An act has its
// place in the coast's order, so it makes no difference how late it comes.

// underWayMs after an act has taken effect, its write is either over or has stopped.
const underWayMs = 3000

// Logs is how a desk reaches the sectors without a request.
type Logs interface {
	// Ask has the desk of a node with a current replica Answer a question.
	Ask(ctx context.Context, index int, question []byte) ([]byte, error)
	// Act is as in replica.Set.
	Act(ctx context.Context, index int, act api.Act) (sector.Receipt, error)
}

// stamp names an act that every sector should have.
type stamp struct {
	ID    string
	Order int64
}

// stampsIn leaves out acknowledgements, which are for one sector, and what the first version logged, which has no order.
func stampsIn(memory *alerts.Memory) (settled []stamp) {
	for _, act := range memory.Acts() {
		if act.Kind != api.Acknowledge && (act.Request != "" || act.Order != 0) && act.EffectMs <= memory.TimeMs-underWayMs {
			settled = append(settled, stamp{act.ID, cmp.Or(act.Order, act.EffectMs)})
		}
	}
	return settled
}

// Answer answers another node's Logs.Ask from this node's replica.
func (d *Desk) Answer(ctx context.Context, index int, text []byte) ([]byte, error) {
	var q question
	if err := json.Unmarshal(text, &q); err != nil {
		return nil, err
	}
	found, err := d.find(ctx, index, q)
	if err != nil {
		return nil, err
	}
	return json.Marshal(found)
}

func askLogs(ctx context.Context, logs Logs, index int, t topic, id string) (found findings, err error) {
	q := about(t, id)
	q.Sure = false
	text, _ := json.Marshal(q) // its numbers are whole
	if text, err = logs.Ask(ctx, index, text); err == nil {
		err = json.Unmarshal(text, &found)
	}
	return found, err
}

// FinishWrites logs in one of this node's sectors the acts that others have, and it lacks.
func (d *Desk) FinishWrites(ctx context.Context, logs Logs, own int) error {
	var problems []error
	for other := range d.layout().Sectors {
		if other != own {
			problems = append(problems, d.copyActs(ctx, logs, other, own))
		}
	}
	return errors.Join(problems...)
}

func (d *Desk) copyActs(ctx context.Context, logs Logs, from, to int) error {
	theirs, err := askLogs(ctx, logs, from, stamps, "")
	if err != nil {
		return err
	}
	cut, err := d.node.Watched(ctx, to, false)
	if err != nil {
		return err
	}
	memory, _ := cut.Watch()
	held := map[string]bool{}
	for _, act := range memory.Acts() {
		held[act.ID] = true
	}
	for _, lacking := range slices.DeleteFunc(theirs.Stamps, func(s stamp) bool { return held[s.ID] || s.Order <= memory.DroppedOrder }) {
		if _, logged := cut.Receipt(lacking.ID); logged { // and yet to show, or else its id is another act's here
			continue
		}
		found, err := askLogs(ctx, logs, from, oneAct, lacking.ID)
		if err != nil || len(found.Acts) == 0 {
			return err
		}
		act := found.Acts[0]
		act.Order, act.EffectMs = lacking.Order, 0
		if _, err := logs.Act(ctx, to, act); err != nil {
			return fmt.Errorf("copying act %s: %w", act.ID, err)
		}
	}
	return nil
}
