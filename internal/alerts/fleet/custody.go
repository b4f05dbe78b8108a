package fleet

import (
	"cmp"
	"slices"

	"coastpic/api"
	"coastpic/internal/identity"
)

// Two sectors' trackers need not agree that a vessel has returned, and nor need one sector's live steps and finals. So a watch
// gives up a lost vessel only on another watch's word that it keeps that id: that it shows the vessel, or lists it as lost.

// missAbroad has a neighbour's track carry the record of an own vessel that has passed into it, until the neighbour answers for that.
func (f *Fleet) missAbroad() {
	for _, l := range f.ended {
		established := l.Vessel.MMSI != 0 || l.LostMs < f.TimeMs || l.LostMs-l.Vessel.BornMs >= EstablishedMs
		if i, shown := f.Place(f.Register.Present(l.Vessel.ID)); shown && f.Vessels[i].Foreign && established && !l.Vessel.wasSeenAbroad() {
			f.Edit(i).Missed = cmp.Or(f.Vessels[i].Missed, l)
		}
	}
	for _, i := range f.Awake() {
		if v := f.Vessels[i]; v.Missed != nil && (!v.wasSeenAbroad() && !v.Foreign || !f.Register.Leads(v.Missed.Vessel.ID, v.ID)) {
			v.Missed = nil
		}
	}
}

// missAgain lists those as lost whose tracks have gone before the neighbour answered.
func (f *Fleet) missAgain() {
	var missed []*Lost
	for k, l := range f.Lost {
		if l.Vessel.Missed != nil {
			if f.editLost(k).Missed = nil; l.Vessel.wasSeenAbroad() {
				missed = append(missed, l.Vessel.Missed)
			}
		}
	}
	for _, own := range missed {
		if _, shown := f.Place(own.Vessel.ID); !shown {
			f.Lost = slices.DeleteFunc(f.Lost, func(l *Lost) bool { return l.Vessel.ID == own.Vessel.ID })
			f.lose(&own.Vessel)
		}
	}
}

// markFound ends the search for the lost vessels that have turned up in other sectors since they were last seen.
func (f *Fleet) markFound(found []identity.Finding) {
	if len(found) == 0 {
		return
	}
	heirs := map[string]identity.Finding{}
	for _, track := range found {
		for _, id := range track.Was {
			if track.TimeMs > heirs[id].TimeMs && !f.IsOutdated(id, track.ID, track.ToldMs) {
				heirs[id] = track
			}
		}
	}
	for k, l := range f.Lost {
		if heir := heirs[l.Vessel.ID]; heir.TimeMs > l.Vessel.SeenMs+1000 && heir.ID != l.ReturnedAs {
			f.Lost[k] = &Lost{l.Vessel, l.LostMs, heir.ID}
		}
	}
	for _, i := range f.Awake() {
		v := f.Vessels[i]
		if v.Missed == nil {
			continue
		}
		if heir := heirs[v.Missed.Vessel.ID]; heir.ID == v.ID || heir.TimeMs > v.Missed.LostMs {
			v.Missed = nil
		}
	}
}

// markSighted takes the word of a neighbour's finals that some lost vessels are back. After an outage its watch can take minutes more.
func (f *Fleet) markSighted(sighted []identity.Finding) {
	backMs := map[string]int64{}
	for _, track := range sighted {
		backMs[track.Was[0]] = track.TimeMs
	}
	for k := 0; k < len(f.Lost) && len(sighted) > 0; k++ {
		if v := &f.Lost[k].Vessel; backMs[v.ID] > v.SeenMs+1000 {
			f.editLost(k).AbroadMs = backMs[v.ID]
		}
	}
}

// IsMissedAsAnother reports whether the loss that a vessel has ended was under another id.
func (v *Vessel) IsMissedAsAnother() bool { return v.Missed != nil && v.Missed.Vessel.ID != v.ID }

// LastLosses keeps the last sight of each vessel. Two sectors have lost one if both showed it when it vanished, perhaps under two ids.
// And both halves of a divided sector have the past of the whole.
func LastLosses(all []api.LostVessel) []api.LostVessel {
	type sight struct {
		id     string
		seenMs int64
	}
	kept, places, sights := all[:0], map[string]int{}, map[sight]int{}
	for _, l := range all {
		ids := append(slices.Clip(l.Was), l.ID)
		at, listed := places[l.ID]
		for k := 0; k < len(ids) && !listed; k++ {
			at, listed = sights[sight{ids[k], l.SeenMs}]
		}
		if !listed {
			at, kept = len(kept), append(kept, l)
		} else if l.SeenMs > kept[at].SeenMs {
			kept[at] = l
		}
		places[l.ID] = at
		for _, id := range ids {
			sights[sight{id, l.SeenMs}] = at
		}
	}
	return kept
}
