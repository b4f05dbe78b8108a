package promises

import (
	"cmp"
	"fmt"
	"reflect"
	"slices"

	"coastpic/internal/region"
)

// A final is recomputed with the handovers and the settlement that its log holds. So those are in turn held
// against the recomputed finals that they must have come from.

type handoverName struct {
	from, to int
	timeMs   int64
}

func nameOfHandover(h *region.Handover) handoverName { return handoverName{h.From, h.To, h.TimeMs} }

// countHandovers counts those that a final made, and that their region did not log in time.
func (r *record) countHandovers(regions []*recomputation) Finding {
	row := Finding{Promise: HandoversArrive}
	for _, c := range regions {
		for _, h := range c.handed {
			if h.timeMs > r.endMs {
				continue
			}
			if row.Examined++; !regions[h.to].received[h] {
				row.breach("%s lacks the handover of %s for %d", r.layout.Regions[h.to].ID, r.layout.Regions[h.from].ID, h.timeMs)
			}
		}
	}
	return row
}

// checkSettlements holds that each change to a final is what its neighbours called for, or some of them.
// It counts the finals that would have been different if they had heard from all.
func (r *record) checkSettlements(regions []*recomputation, due Timeline, f *findings) Finding {
	row, amended := Finding{Promise: settledWithAll}, 0
	for _, c := range regions {
		amended += len(c.settlements)
	}
	f.note(fmt.Sprintf("%d finals were changed by their settlements", amended))
	for _, second := range due {
		for index, c := range regions {
			own, id := c.proposals[second.TimeMs], r.layout.Regions[index].ID
			if own == nil {
				continue
			}
			logged, neighbours := c.settlement(second.TimeMs), r.proposalsTo(index, second.TimeMs, regions)
			if row.Examined++; reflect.DeepEqual(logged, own.Settle(neighbours)) {
				continue
			}
			row.breach("%s logged %+v, and all its neighbours call for %+v", id, *logged, *own.Settle(neighbours))
			if !followsFromSome(logged, own, neighbours, 0) {
				f.broken(FinalsRecompute, "%s logged %+v, which its neighbours did not call for", id, *logged)
			}
		}
	}
	return row
}

func (c *recomputation) settlement(timeMs int64) *region.Settlement {
	return cmp.Or(c.settlements[timeMs], &region.Settlement{TimeMs: timeMs})
}

// proposalsTo returns what a region's neighbours propose, once those before it have had their turn.
func (r *record) proposalsTo(index int, timeMs int64, regions []*recomputation) (proposals []*region.Proposal) {
	for _, neighbour := range r.layout.At(timeMs).Regions[index].Neighbours() {
		p := regions[neighbour].proposals[timeMs]
		if p != nil && neighbour < index {
			p = p.After(regions[neighbour].settlement(timeMs))
		}
		proposals = append(proposals, p)
	}
	return proposals
}

// followsFromSome tries it with and without each of the neighbours, from one on.
func followsFromSome(logged *region.Settlement, own *region.Proposal, neighbours []*region.Proposal, from int) bool {
	if from == len(neighbours) {
		return reflect.DeepEqual(logged, own.Settle(neighbours))
	}
	without := slices.Clone(neighbours)
	without[from] = nil
	return followsFromSome(logged, own, without, from+1) || followsFromSome(logged, own, neighbours, from+1)
}
