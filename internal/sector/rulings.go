package sector

import (
	"cmp"
	"slices"

	"coastpic/api"
	"coastpic/internal/tracking"
)

// rulingsKept are the newest. A ruling lapses by itself once the sites have dropped the labels that it names.
const rulingsKept = 256

// ruling is an operator's merge or split, and the seconds in which it holds.
type ruling struct {
	Split    bool              `json:"split"`
	Parts    [2][]api.ReportID `json:"parts"`
	Act      string            `json:"act"`
	FromMs   int64             `json:"from_ms"`
	UndoneMs int64             `json:"undone_ms"` // 0 unless it has been
}

// rulings are in order of effect, and so the same in whatever order they were logged.
type rulings []ruling

// with returns the rulings after an operator's act.
func (r rulings) with(act *api.Act) rulings {
	switch act.Kind {
	case api.Merge, api.Split:
		parts := [2][]api.ReportID{act.Tracks[0].Reports, act.Tracks[1].Reports}
		r = append(slices.Clone(r), ruling{Split: act.Kind == api.Split, Parts: parts, Act: act.ID, FromMs: act.EffectMs})
		slices.SortFunc(r, func(a, b ruling) int { return cmp.Or(cmp.Compare(a.FromMs, b.FromMs), cmp.Compare(a.Act, b.Act)) })
		return r[max(0, len(r)-rulingsKept):]
	case api.Undo:
		if i := slices.IndexFunc(r, func(one ruling) bool { return one.Act == act.Undoes && one.UndoneMs == 0 }); i >= 0 {
			r = slices.Clone(r)
			r[i].UndoneMs = act.EffectMs
		}
	}
	return r
}

func (r rulings) at(timeMs int64) (inForce []tracking.Ruling) {
	for _, one := range r {
		if one.FromMs <= timeMs && timeMs < cmp.Or(one.UndoneMs, maxTimeMs) {
			inForce = append(inForce, tracking.Ruling{Split: one.Split, Parts: one.Parts})
		}
	}
	return inForce
}
