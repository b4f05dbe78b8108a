package alerts

import (
	"cmp"
	"slices"

	"coastpic/api"
	"coastpic/internal/identity"
)

// Two sectors' trackers need not agree that a vessel has returned, and nor need one sector's live steps and finals. So a watch
// gives up a lost vessel only on another watch's word that it keeps that id: that it shows the vessel, or lists it as lost.

// missAbroad has a neighbour's track carry the record of an own vessel that has passed into it, until the neighbour answers for that.
func (f *fleet) missAbroad() {
	for _, l := range f.ended {
		established := l.Vessel.MMSI != 0 || l.LostMs < f.timeMs || l.LostMs-l.Vessel.BornMs >= establishedMs
		if i, shown := f.place(f.register.Present(l.Vessel.ID)); shown && f.vessels[i].Foreign && established && !l.Vessel.wasSeenAbroad() {
			f.edit(i).Missed = cmp.Or(f.vessels[i].Missed, l)
		}
	}
	for _, i := range f.awake() {
		if v := f.vessels[i]; v.Missed != nil && (!v.wasSeenAbroad() && !v.Foreign || !f.register.Leads(v.Missed.Vessel.ID, v.ID)) {
			v.Missed = nil
		}
	}
}

// missAgain lists those as lost whose tracks have gone before the neighbour answered.
func (f *fleet) missAgain() {
	var missed []*lost
	for k, l := range f.lost {
		if l.Vessel.Missed != nil {
			if f.editLost(k).Missed = nil; l.Vessel.wasSeenAbroad() {
				missed = append(missed, l.Vessel.Missed)
			}
		}
	}
	for _, own := range missed {
		if _, shown := f.place(own.Vessel.ID); !shown {
			f.lost = slices.DeleteFunc(f.lost, func(l *lost) bool { return l.Vessel.ID == own.Vessel.ID })
			f.lose(&own.Vessel)
		}
	}
}

// markFound ends the search for the lost vessels that have turned up in other sectors since they were last seen.
func (f *fleet) markFound(found []identity.Finding) {
	if len(found) == 0 {
		return
	}
	heirs := map[string]identity.Finding{}
	for _, track := range found {
		for _, id := range track.Was {
			if track.TimeMs > heirs[id].TimeMs && !f.isOutdated(id, track.ID, track.ToldMs) {
				heirs[id] = track
			}
		}
	}
	for k, l := range f.lost {
		if heir := heirs[l.Vessel.ID]; heir.TimeMs > l.Vessel.SeenMs+1000 && heir.ID != l.ReturnedAs {
			f.lost[k] = &lost{l.Vessel, l.LostMs, heir.ID}
		}
	}
	for _, i := range f.awake() {
		v := f.vessels[i]
		if v.Missed == nil {
			continue
		}
		if heir := heirs[v.Missed.Vessel.ID]; heir.ID == v.ID || heir.TimeMs > v.Missed.LostMs {
			v.Missed = nil
		}
	}
}

// markSighted takes the word of a neighbour's finals that some lost vessels are back. After an outage its watch can take minutes more.
func (f *fleet) markSighted(sighted []identity.Finding) {
	backMs := map[string]int64{}
	for _, track := range sighted {
		backMs[track.Was[0]] = track.TimeMs
	}
	for k := 0; k < len(f.lost) && len(sighted) > 0; k++ {
		if v := &f.lost[k].Vessel; backMs[v.ID] > v.SeenMs+1000 {
			f.editLost(k).AbroadMs = backMs[v.ID]
		}
	}
}

// Keeper returns what gives the id under which the watch keeps another, or "". A vessel that is lost must have been seen at about some time, or since.
func (m *Memory) Keeper() func(id string, sinceMs int64) string {
	seenMs := map[string]int64{}
	for _, l := range slices.Backward(m.Lost) {
		if m.TimeMs-l.LostMs > searchMs {
			break
		}
		if l.ReturnedAs == "" {
			seenMs[l.Vessel.ID] = max(seenMs[l.Vessel.ID], l.Vessel.SeenMs)
		}
	}
	return func(id string, sinceMs int64) string {
		id = m.Register.Present(id)
		if i, shown := placeOf(m.Vessels, id); shown && !m.Vessels[i].Foreign || seenMs[id]+1000 >= sinceMs {
			return id
		}
		return ""
	}
}

// LatelyLost returns the vessels that have just been lost, each with those of its former ids that a neighbour has had.
func (m *Memory) LatelyLost(shared func(id string) bool) (losses []identity.Finding) {
	for _, l := range slices.Backward(m.Lost) {
		if m.TimeMs-l.LostMs > establishedMs {
			break
		}
		v := &l.Vessel
		was := slices.DeleteFunc(m.Register.Former(v.ID), func(id string) bool {
			return !shared(id) || v.Swallowed != nil && m.Register.Leads(id, v.Swallowed.ID)
		})
		if len(was) > 0 && l.ReturnedAs == "" {
			losses = append(losses, identity.Finding{ID: v.ID, Was: was, TimeMs: v.SeenMs})
		}
	}
	return losses
}

// Matches returns the neighbours' tracks that the watch takes for vessels which it had lost, and which no neighbour keeps yet.
func (m *Memory) Matches() (matches []identity.Finding) {
	for i := range m.Vessels {
		if v := m.Vessels[i]; v.isMissedAsAnother() && !v.Private {
			matches = append(matches, identity.Finding{ID: v.ID, Was: []string{v.Missed.Vessel.ID}})
		}
	}
	return matches
}

func (v *vessel) isMissedAsAnother() bool { return v.Missed != nil && v.Missed.Vessel.ID != v.ID }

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
