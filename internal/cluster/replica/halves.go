package replica

import (
	"context"
	"slices"
	"time"

	"coastpic/internal/coast"
	"coastpic/internal/sector"
	"coastpic/internal/sleep"
)

// awaitSharedSteps holds a new half's steps back while the other half's replica has yet to run those of the whole.
// The first would run them all unseen, and its picture would be out before theirs. Nor can either half move until they have run.
func (r *replica) awaitSharedSteps(ctx context.Context) {
	d, divided := r.Layout().Origin(r.id)
	index, _ := r.Layout().SectorIndex(d.From)
	for ok := divided; ok; ok = sleep.For(ctx, 10*time.Millisecond) {
		whole := r.local(index)
		if whole == nil || whole.hasRunThrough(d.AtMs) {
			return
		}
		if phase := whole.status().Phase; phase != Current && phase != CatchingUp || whole.backlog.Load()+whole.liveSteps.Load() == 0 {
			return // it runs none
		}
		r.steppedMs.Store(whole.steppedMs.Load()) // so it is not taken for stuck
		if whole.current() && r.behind(r.caughtUpMs()) == nil {
			r.move(CatchingUp, Current, "") // its pictures are no later than the whole's, and consoles must go on getting them
		}
	}
}

// hasRunThrough reports whether the replica has run all the steps from before a division. It deals no later one until the overtaken finals have run.
func (r *replica) hasRunThrough(divisionMs int64) bool {
	return r.dealtMs.Load() > divisionMs && sector.NextCutMs(r.doneMs.Load()) > divisionMs
}

// dividesBetween reports whether the sector divides after a step of one time, and before that of another.
func (r *replica) dividesBetween(earlierMs, laterMs int64) bool {
	return slices.ContainsFunc(r.Layout().Divisions, func(d coast.Division) bool {
		return d.From == r.id && earlierMs <= d.AtMs && d.AtMs < laterMs
	})
}

// Dividing returns a division that a sector has agreed to, and that some replica has yet to reach. It takes the id of either half.
func (s *Set) Dividing(id string) (d coast.Division, agreed bool) {
	for index := range s.Layout().Sectors {
		for _, status := range s.Statuses(index) {
			if p := status.Passed; p != nil && (p.Next.From == id || p.Next.To == id) {
				return p.Next, true
			}
		}
	}
	return d, false
}

// Seams weighs the ways to divide a sector by this node's newest final, and by how the sector has filled since. It returns nil if there is none.
func (s *Set) Seams(index int) []sector.Seam {
	r := s.local(index)
	if r == nil {
		return nil
	}
	const leastApartMs = 5000
	layout, final, live := s.Layout(), r.final.Load(), r.watched.Load()
	if final == nil {
		return nil
	}
	seams := final.Seams(layout, r.id)
	if live == nil || live.TimeMs < final.TimeMs+leastApartMs || live.Vessels() <= final.Vessels() {
		return seams
	}
	return sector.Foresee(seams, live.Seams(layout, r.id), live.TimeMs-final.TimeMs)
}

// IsOverloaded reports whether the replica gives verdicts on time, and is behind only for want of cores.
func (s Status) IsOverloaded() bool {
	const noSpare = 0.05
	return s.Phase == CatchingUp && s.Applied > 0 && s.LagMs <= staleAfterMs && s.Spare < noSpare
}
