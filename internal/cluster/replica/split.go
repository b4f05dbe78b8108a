package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"coastpic/api"
	"coastpic/internal/cluster/log"
	"coastpic/internal/coast"
	"coastpic/internal/region"
	"coastpic/internal/sleep"
)

const (
	// A region is split unasked once it has been hot for this many looks in a row, and only if that
	// leaves the busier half with at most worthwhileShare of its load.
	hotLooks, lookEvery = 5, 2 * time.Second
	worthwhileShare     = 0.8
	splitWithin         = 20 * time.Second
	// In reports a second, if the new region can have nodes of its own, and if it must share the parent's.
	// journal/hot-regions.md says why.
	hotAmongMany, hotAmongFew = 45_000, 150_000
)

// ErrCannotSplit means that asking again at once will not help.
var ErrCannotSplit = errors.New("the region cannot be split now")

// Split gives half of the load of a region, of which this node has a replica, to a new one. It returns
// the new region once the split has its time. After an error the split may still go ahead.
func (s *Set) Split(ctx context.Context, index int) (child int, err error) {
	ctx, cancel := context.WithTimeout(ctx, splitWithin)
	defer cancel()
	layout := s.Layout()
	plan, _, err := s.plan(layout, index)
	if err != nil {
		return 0, fmt.Errorf("%w: %w", ErrCannotSplit, err)
	}
	child = len(layout.Regions)
	if err := s.found(ctx, child); err != nil {
		return 0, fmt.Errorf("making the log of %s: %w", coast.RegionID(child), err)
	}
	if _, err := s.Append(ctx, region.Part{Region: region.Planner, Record: region.Record{Splits: &plan}}); err != nil {
		return 0, fmt.Errorf("logging the plan: %w", err)
	}
	for s.Layout().Splits.Epoch() <= plan.Epoch() {
		if !sleep.For(ctx, surveyEvery) {
			return 0, fmt.Errorf("%w: it is planned, and will start by itself once every region has a majority", ErrCannotSplit)
		}
	}
	if first, _ := s.Layout().Origin(child); first.Parent != index {
		return 0, fmt.Errorf("%w: a split of %s came first", ErrCannotSplit, coast.RegionID(first.Parent))
	}
	return child, nil
}

// plan returns the splits with one more, and the share of the load that the busier half would have.
func (s *Set) plan(layout *coast.Layout, index int) (plan coast.Splits, share float64, err error) {
	picture := s.newestFinal(index)
	if picture == nil {
		return plan, 0, errors.New("it has no final picture yet, from which to choose the seam")
	}
	if _, waiting := layout.Splits.Planned(); waiting || picture.TimeMs <= layout.Splits.LastMs() {
		return plan, 0, errors.New("another split is under way: `coastpic status` lists its region")
	}
	split, share, err := region.PlanSplit(layout, index, picture)
	if err != nil {
		return plan, 0, err
	}
	plan = layout.Splits.Plan(split)
	_, err = layout.With(plan)
	return plan, share, err
}

func (s *Set) newestFinal(index int) (picture *api.Picture) {
	if final := s.finals[index].Load(); final != nil {
		picture = final.Proposed()
	}
	return picture
}

// found returns once a slot has a log on all its replicas, and one of them runs. It comes before the plan, which makes
// gateways copy reports there. A log that no plan follows waits, idle, for the next.
func (s *Set) found(ctx context.Context, slot int) error {
	err := s.Log.Create(ctx, coast.RegionID(slot))
	current := func(status Status) bool { return status.Phase == Current }
	for err == nil && (!s.Log.Founded(coast.RegionID(slot)) || !slices.ContainsFunc(s.Statuses(slot), current)) {
		if !sleep.For(ctx, surveyEvery) {
			err = log.ErrNotHeld
		}
	}
	sleep.For(ctx, 2*gossipEvery) // for every gateway to hear of it too
	return err
}

// splitWhenHot runs on every replica, and acts on the one that leads the log.
func (r *replica) splitWhenHot(ctx context.Context) {
	for looks := 0; r.SplitAbove >= 0 && sleep.For(ctx, lookEvery); {
		if looks++; r.placement(r.index).Leader != r.Node || !r.tooHot() {
			looks = 0
		} else if looks == hotLooks {
			looks = 0
			if _, err := r.Split(ctx, r.index); err != nil {
				r.logger.Warn("the region is too hot, and was not split", "error", err)
			}
		}
	}
}

// tooHot reports whether the region has too much load, and a split would help. A split cannot be undone,
// so no one site may cause it.
func (r *replica) tooHot() bool {
	if picture := r.newestFinal(r.index); picture == nil || region.SharedLoad(picture) <= r.hotAbove() {
		return false
	}
	_, share, err := r.plan(r.Layout(), r.index)
	return err == nil && share <= worthwhileShare
}

func (r *replica) hotAbove() int {
	holders := slices.DeleteFunc(r.Log.Nodes(), func(node log.NodeState) bool { return !node.HoldsLogs })
	if len(holders) >= 2*len(r.placement(r.index).Replicas) {
		return cmp.Or(r.SplitAbove, hotAmongMany)
	}
	return cmp.Or(r.SplitAbove, hotAmongFew)
}
