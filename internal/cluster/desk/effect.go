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

// acts gives each once, though every sector has them all.
func (d *Desk) acts(s survey) []api.Act {
	all, places := []api.Act{}, map[[2]string]int{}
	inOwnWaters := map[[2]string]bool{}
	for index, found := range s.bySector {
		for k, act := range found.Acts {
			name, own := [2]string{act.ID, act.Request}, d.rulesIn(index, act, found.Acts[:k])
			if place, listed := places[name]; !listed {
				places[name], all = len(all), append(all, act)
			} else if !inOwnWaters[name] && (own || act.EffectMs < all[place].EffectMs) {
				all[place] = act
			}
			inOwnWaters[name] = inOwnWaters[name] || own
		}
	}
	slices.SortStableFunc(all, func(a, b api.Act) int { return cmp.Compare(a.EffectMs, b.EffectMs) })
	return all
}
