package rest

import (
	"coastpic/internal/tracking/local"
	"coastpic/internal/tracking/parallel"
	"coastpic/internal/tracking/state"
)

// A copy fits its vessel as well as its original does, so it stirs nothing, and would pass for a witness until the next review.

// wakeCopies wakes each vessel whose turn it is, if one of its local tracks has begun to repeat another's velocities.
func (w *waking) wakeCopies() {
	parallel.Ranges(len(w.Outlines), state.Grain, func(first, end int) {
		var pasts []local.Velocities
		for g := int32(first); g < int32(end); g++ {
			if w.roles[g] != state.Resting || w.Asleep[g] || !w.now.IsTurnOf(int64(g)) {
				continue
			}
			members := w.before.MembersOf(g)
			members, pasts = members[:min(len(members), local.MostCompared)], pasts[:0]
			for _, m := range members {
				pasts = append(pasts, w.before.Track(m).Velocities(m.Site))
			}
			for _, m := range members {
				if w.isNewCopy(m, pasts) {
					w.wake(g)
					break
				}
			}
		}
	})
}

func (w *waking) isNewCopy(m state.Member, pasts []local.Velocities) bool {
	t := w.before.Track(m)
	return t.Copying.IsNew && !t.Copying.IsProven() && !t.Report.IsBroadcast(&w.now.Sites[m.Site]) &&
		passesForWitness(t, m.Site, t.SeemsToRepeat(m.Site, pasts), w.now)
}

// passesForWitness reports whether a local track still counts apart from a site that it may repeat, which may be none.
func passesForWitness(t *local.Track, site, original int32, now *state.Moment) bool {
	return uint(original) < uint(len(now.Sites)) && now.Monitor.ChainsApart(site, state.Origin(t, site, now), original, original)
}
