package promises

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"

	"coastpic/client"
	"coastpic/internal/coast"
	"coastpic/internal/sleep"
)

// listensMs before it takes over, a new region must be sent all that it hears. That is the shortest
// warm-up, less the time by which a report may be sent early.
const listensMs = 37_000

// followSplits takes up the pictures of the regions that are made during the run.
func (o *observer) followSplits() {
	const listAgainMs = 3000
	for known := len(o.record.layout.Regions); sleep.Until(o.ctx, nowMs()+listAgainMs); {
		for regions := o.listRegions(o.ctx); known < len(regions) && regions[known].FromMs != 0; known++ {
			o.follow(regions[known].ID, regions[known].FromMs)
		}
	}
}

// listRegions returns the longest list that a node gives, or nil.
func (o *observer) listRegions(ctx context.Context) (longest []client.Region) {
	for _, n := range o.nodes {
		asking, cancel := context.WithTimeout(ctx, attemptsFor)
		if regions, err := n.Regions(asking); err == nil && len(regions) > len(longest) {
			longest = regions
		}
		cancel()
	}
	return longest
}

// enterSplits works out the run's splits from the list of regions, and gives the record their layout.
func (o *observer) enterSplits(ctx context.Context) (err error) {
	layout, regions := o.record.layout, o.listRegions(ctx)
	for _, made := range regions[min(len(layout.Regions), len(regions)):] {
		first, now := coast.Bounds(*cmp.Or(made.FirstBounds, &made.Bounds)), layout.At(math.MaxInt64)
		const inside = 1e-6
		split := coast.Split{Parent: now.Home(first.South+inside, first.West+inside), AfterMs: max(0, made.FromMs-1000)}
		split.Seam = coast.Seam{At: math.Mod(first.West-layout.Coast.Bounds.West+360, 360)}
		if first.West >= layout.Coast.Bounds.West {
			split.At = first.West - layout.Coast.Bounds.West // without the rounding
		}
		if first.South != now.Regions[split.Parent].Bounds.South {
			split.Seam = coast.Seam{ByLat: true, At: first.South}
		}
		if layout, err = layout.With(layout.Splits.Plan(split)); err != nil {
			return fmt.Errorf("%s is no half of a region: %w", made.ID, err)
		}
	}
	o.record.layout = layout
	return nil
}

// listens reports whether a region is owed the copies of a time.
func (r *record) listens(regionIndex int, timeMs int64) bool {
	origin, epoch := r.layout.Origin(regionIndex)
	return epoch == 0 || origin.AfterMs != 0 && timeMs > origin.AfterMs-listensMs
}

// shows reports whether a region has a picture of its own for a second.
func (r *record) shows(regionIndex int, timeMs int64) bool {
	origin, epoch := r.layout.Origin(regionIndex)
	return epoch == 0 || origin.AfterMs != 0 && timeMs > origin.AfterMs
}

// splitsDone counts the splits that took effect during the run.
func (r *record) splitsDone() int {
	return len(slices.DeleteFunc(slices.Clone(r.layout.Splits.List), func(s coast.Split) bool { return s.AfterMs == 0 || s.AfterMs > r.endMs }))
}
