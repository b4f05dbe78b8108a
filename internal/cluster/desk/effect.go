package desk

import (
	"cmp"
	"slices"

	"coastpic/api"
)

// Each sector takes up an act for itself, and one that was down does so later. A merge, a split or an undo of one changes the
// pictures where its vessel lies, so its second of effect is given as that sector has it.

// rulesIn reports whether an act is a ruling that was made in a sector's waters, or undoes one that is among some earlier acts.
func (d *Desk) rulesIn(index int, act api.Act, earlier []api.Act) bool {
	for k := len(earlier) - 1; k >= 0 && act.Kind == api.Undo; k-- {
		if earlier[k].ID == act.Undoes {
			act = earlier[k]
		}
	}
	if len(act.Tracks) == 0 || len(act.Tracks[0].Fixes) == 0 {
		return false
	}
	at := &act.Tracks[0].Fixes[0].State
	return d.layout().SectorAt(at.Lat, at.Lon) == index
}

// actsOf takes all a sector's acts. It returns those of a question's range, and the ids of all that rule in the sector.
func (d *Desk) actsOf(index int, all []api.Act, q question) (_ []api.Act, ruled map[string]bool) {
	ruled = map[string]bool{}
	for k := 0; k < len(all) && len(d.layout().Sectors) > 1; k++ {
		if d.rulesIn(index, all[k], all[:k]) {
			ruled[all[k].ID] = true
		}
	}
	return slices.DeleteFunc(all, func(a api.Act) bool { return !q.spans(a.EffectMs) }), ruled
}

// acts gives each once, though every sector has them all.
func (s survey) acts() []api.Act {
	all, places := []api.Act{}, map[[2]string]int{}
	for _, found := range s.bySector {
		for _, act := range found.Acts {
			if !found.Ruled[act.ID] && slices.ContainsFunc(s.bySector, func(f findings) bool { return f.Ruled[act.ID] }) {
				continue
			}
			name := [2]string{act.ID, act.Request}
			if place, listed := places[name]; !listed {
				places[name], all = len(all), append(all, act)
			} else if act.EffectMs < all[place].EffectMs {
				all[place] = act
			}
		}
	}
	slices.SortStableFunc(all, func(a, b api.Act) int { return cmp.Compare(a.EffectMs, b.EffectMs) })
	return all
}
