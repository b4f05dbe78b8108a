package sector

import (
	"cmp"
	"slices"

	"coastpic/api"
	"coastpic/internal/alerts"
	"coastpic/internal/tracking"
)

// ruling is an operator's merge or split, and the seconds in which it holds.
type ruling struct {
	Split    bool              `json:"split"`
	Parts    [2][]api.ReportID `json:"parts"`
	Act      string            `json:"act"`
	FromMs   int64             `json:"from_ms"`
	UndoneMs int64             `json:"undone_ms"` // 0 unless it has been
	Order    int64             `json:"order,omitempty"`
	// IDs are those of a merge's two tracks.
	IDs [2]string `json:"ids,omitzero"`
	// Fixes are beside the parts' reports. If the act had none, they are empty until a final has followed them.
	Fixes [2][]fix `json:"fixes,omitzero"`
	// Unsettled is what it has read in the finals that still take mail, and Settled its fixes before those.
	Unsettled []reading `json:"unsettled,omitempty"`
	Settled   [2][]fix  `json:"settled,omitzero"`

	behindMs int64 // see liveRulings
}

// rulings are in the coast's order, and so the same in whatever order they were logged.
type rulings []ruling

// with returns the rulings after an operator's act.
func (r rulings) with(act *api.Act) rulings {
	switch act.Kind {
	case api.Merge, api.Split:
		if act.Order != 0 && slices.ContainsFunc(r, func(one ruling) bool { return one.act().Compare(act) == 0 }) {
			return r // a repeat that has outlived its receipt
		}
		parts := [2][]api.ReportID{act.Tracks[0].Reports, act.Tracks[1].Reports}
		r = slices.DeleteFunc(slices.Clone(r), func(one ruling) bool { return slices.Contains(act.Replaces, one.Act) })
		added := ruling{Split: act.Kind == api.Split, Parts: parts, Act: act.ID, FromMs: act.EffectMs, Order: act.Order, Fixes: firstFixes(act)}
		if !added.Split {
			added.IDs = [2]string{act.Tracks[0].ID, act.Tracks[1].ID}
		}
		r = append(r, added)
		slices.SortFunc(r, func(a, b ruling) int { return a.act().Compare(b.act()) })
		return r.withinBound()
	case api.Undo:
		if i := slices.IndexFunc(r, func(one ruling) bool { return one.Act == act.Undoes && one.UndoneMs == 0 }); i >= 0 {
			r = slices.Clone(r)
			r[i].UndoneMs = act.EffectMs
		}
	}
	return r
}

// withIDs gives an earlier release's merges the ids in their acts, which the watch has or is about to read.
func (r rulings) withIDs(watch *alerts.Memory, pending []api.Act) rulings {
	r = slices.Clone(r)
	for _, act := range slices.Concat(watch.MergeActs(), pending) {
		if i := slices.IndexFunc(r, func(one ruling) bool { return one.Act == act.ID && one.IDs[0] == "" }); i >= 0 && act.Kind == api.Merge {
			r[i].IDs = [2]string{act.Tracks[0].ID, act.Tracks[1].ID}
		}
	}
	return r
}

// withinBound drops a ruling that is undone, if there are too many. Only acts that no desk has bounded, as in a recording, can
// leave it none. It then drops the one that has been of no use for longest.
func (r rulings) withinBound() rulings {
	if len(r) <= alerts.KeptRulings {
		return r
	}
	stalest := slices.MinFunc(r, func(a, b ruling) int {
		return cmp.Or(cmp.Compare(a.untilMs(), b.untilMs()), cmp.Compare(a.usedMs(), b.usedMs()))
	})
	return slices.DeleteFunc(r, func(one ruling) bool { return one.Act == stalest.Act && one.FromMs == stalest.FromMs })
}

// usedMs is when the finals last had a report of both parts. One that is new counts as used just before the last final.
func (r *ruling) usedMs() int64 {
	var newestMs [2]int64
	for part, fixes := range r.Fixes {
		for _, t := range fixes {
			newestMs[part] = max(newestMs[part], t.TimeMs)
		}
	}
	return max(r.FromMs-LateAfterMs, min(newestMs[0], newestMs[1]))
}

func (r *ruling) act() *api.Act { return &api.Act{ID: r.Act, EffectMs: r.FromMs, Order: r.Order} }

func (r *ruling) untilMs() int64 { return cmp.Or(r.UndoneMs, maxTimeMs) }

func (r *ruling) holdsAt(timeMs int64) bool { return r.FromMs <= timeMs && timeMs < r.untilMs() }

// RulingsUsedMs gives, for a cut that is Watched, when the sector last had use for each merge and split that stands, by its act's id.
func (c *Cut) RulingsUsedMs() map[string]int64 {
	usedMs := map[string]int64{}
	for i := range c.rulings {
		if one := &c.rulings[i]; one.UndoneMs == 0 {
			usedMs[one.Act] = one.usedMs()
		}
	}
	return usedMs
}

// isJustUndoneAt reports whether it is a merge whose vessels are still to be told apart by its labels.
func (r *ruling) isJustUndoneAt(timeMs int64) bool {
	return r.IDs[0] != "" && r.UndoneMs != 0 && r.UndoneMs <= timeMs && timeMs-r.UndoneMs <= alerts.PartedForMs+r.behindMs
}

// liveRulings returns those for a live step. It goes on parting an undone merge for as long as its final, which may be old, has yet to.
func (s *Sector) liveRulings(timeMs int64) rulings {
	if s.overtaking.reserve == nil {
		return s.watch.Rulings
	}
	r := slices.Clone(s.watch.Rulings)
	for i := range r {
		r[i].behindMs = timeMs - s.overtaking.reserve.TimeMs
	}
	return r
}

// at returns the rulings in force at a time, and the merges that have just been undone.
func (r rulings) at(timeMs int64) (inForce, undone []tracking.Ruling) {
	for i := range r {
		if one := &r[i]; one.holdsAt(timeMs) {
			inForce = append(inForce, one.forTracking(timeMs))
		} else if one.isJustUndoneAt(timeMs) {
			undone = append(undone, one.forTracking(timeMs))
		}
	}
	return inForce, undone
}

func (r *ruling) forTracking(timeMs int64) tracking.Ruling {
	ruling := tracking.Ruling{Split: r.Split, Parts: r.Parts, Act: r.Act, IDs: r.IDs, Undone: timeMs >= r.untilMs()}
	for part, fixes := range r.Fixes {
		for _, t := range fixes {
			ruling.Sequels[part] = append(ruling.Sequels[part], t.sequel())
		}
	}
	return ruling
}

// unmergedAt returns the two vessels of each merge that has just been undone, if it is known where both were last reported.
func (r rulings) unmergedAt(timeMs int64, merges tracking.Merges) (pairs [][2]alerts.Unmerged) {
	for i := range r {
		one := &r[i]
		if !one.isJustUndoneAt(timeMs) {
			continue
		}
		sides := [2]tracking.Side{merges.Side(one.Act, 0, one.IDs[0]), merges.Side(one.Act, 1, one.IDs[1])}
		newest := [2]fix{newestOf(one.Fixes[0], sides[0].Last), newestOf(one.Fixes[1], sides[1].Last)}
		if newest[0].State == (api.State{}) || newest[1].State == (api.State{}) {
			continue
		}
		var pair [2]alerts.Unmerged
		for part, last := range newest {
			at := api.Fix{TimeMs: last.TimeMs, State: last.State, MMSI: last.MMSI}
			labels := slices.Concat(one.Parts[part], sides[part].Ruled, sides[part].Later)
			pair[part] = alerts.Unmerged{ID: one.IDs[part], Labels: labels, Last: at, Outlasted: last.hasGapBefore(&newest[1-part])}
		}
		pairs = append(pairs, pair)
	}
	return pairs
}

// newestOf returns the newest of a part's fixes and its vessel's last report, with an MMSI if any of them has one.
func newestOf(fixes []fix, last api.Fix) (newest fix) {
	for _, t := range fixes {
		if t.TimeMs > newest.TimeMs {
			newest, t = t, newest
		}
		newest.MMSI = cmp.Or(newest.MMSI, t.MMSI)
	}
	if newest.MMSI = cmp.Or(newest.MMSI, last.MMSI); last.TimeMs > newest.TimeMs {
		newest.TimeMs, newest.State = last.TimeMs, last.State
	}
	return newest
}
