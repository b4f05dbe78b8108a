package fleet

import (
	"slices"
	"sync"

	"coastpic/api"
	"coastpic/internal/alerts/plane"
	"coastpic/internal/identity"
)

// Near a border the watch also sees the neighbour's vessels, so that it misses no pair that lies across it.
// Of two sectors that own one vessel each, the first raises the alert. The ids cannot decide that: a neighbour's vessel has a
// private one here, until a notice has brought its own.

// markForeign notes whether a vessel is a neighbour's.
func (f *Fleet) markForeign(v *Vessel, t *api.Track, second *Second) {
	const wordWithinMs = 3000 // after an outage, the neighbour may have let go of it so much earlier
	seenAbroad := v.wasSeenAbroad()
	v.Foreign = second.Owns != nil && !second.Owns(t)
	// A neighbour's sites send nothing while they have no track near the border, so its vessel is slower to coast here than there.
	unsure := v.Foreign && v.MeasuredMs != f.TimeMs && f.TimeMs-v.MeasuredMs <= EstablishedMs
	if t.Flags&api.Coasting == 0 && !unsure || v.BornMs == f.TimeMs || !v.Foreign && f.TimeMs-v.SeenMs <= wordWithinMs {
		seenAbroad = v.Foreign || second.Leaves != nil && second.Leaves(t)
	}
	v.Private, v.ChangesHands = v.Foreign && !f.claimed(v.ID), v.Foreign != (seenAbroad && !v.IsSought())
}

// Seek notes that this sector has raised a vessel's loss. It then misses the vessel until that is measured again, whichever sector shows
// its track, since a title may pass on a mere reckoning and the next sector finds the loss long overdue.
func (v *Vessel) Seek() { v.SoughtMs, v.ChangesHands = v.lastSureMs(), v.Foreign }

// IsSought reports whether a vessel is still missing since Seek.
func (v *Vessel) IsSought() bool { return v.SoughtMs != 0 && v.SoughtMs == v.lastSureMs() }

// wasSeenAbroad reports whether a vessel was a neighbour's when it was last measured, or was leaving the sector's reach. It is then not missed here.
func (v *Vessel) wasSeenAbroad() bool { return v.Foreign != v.ChangesHands }

// takeAliases gives neighbours' vessels the ids that they had beyond this sector's sight, so that those still lead to
// them once they have changed hands.
func (f *Fleet) takeAliases(aliases []identity.Transfer) {
	knownBetter := func(id string) bool {
		i, shown := f.Place(f.Register.Present(id))
		return shown && (f.Vessels[i].ID == id || !f.Vessels[i].Foreign)
	}
	for _, alias := range aliases {
		if f.IsForeign(alias.ID) {
			f.Register.Adopt(alias, f.TimeMs, func(id string) bool { return knownBetter(id) || f.IsOutdated(id, alias.ID, alias.ToldMs) })
		}
	}
}

// joinFromAbroad lets a neighbour's id lead to the track that its vessel has turned up as, so that its note follows.
func (f *Fleet) joinFromAbroad(second Second) {
	if second.Shared == nil {
		return
	}
	remembered := sync.OnceValue(f.indexLost)
	isGone := func(id string) bool {
		_, shown := f.Place(id)
		return !shown && f.Register.Present(id) == id && remembered()[id] == nil
	}
	join := func(id, heir string, sure bool) {
		if i, found := f.Place(f.Register.Present(heir)); found && isGone(id) && (sure || !f.wouldRejoin(id, f.Vessels[i].ID)) {
			v := f.Edit(i)
			if f.rename(identity.Renamed, id, i); !sure || f.TimeMs-v.BornMs > oldestMs {
				v.reacquire(f.TimeMs)
			}
			v.BornMs = min(v.BornMs, f.TimeMs-EstablishedMs) // it has a past, and so is no fleeting echo
			v.CameOver, v.CameNamed = true, plane.Broadcasts(&f.Tracks[i])
		}
	}
	inherited := map[string]bool{}
	for _, heir := range second.Heirs {
		inherited[heir.Was[0]] = true
	}
	isNeighbours := func(id string) bool { return inherited[id] || second.Shared(id) }
	var events []identity.Event
	for _, e := range second.Events {
		if e.Kind == identity.Joined && second.Shared(e.ID) {
			join(e.ID, e.Other, true)
		}
		// An id that only stood in for a neighbour's, and is forgotten, is no rival to that.
		e.Candidates = slices.DeleteFunc(withFormerIDs(e.Candidates, second.Heirs, isGone), func(c identity.Candidate) bool { return !isNeighbours(c.ID) && remembered()[c.ID] == nil })
		events = append(events, e)
	}
	for _, e := range f.returns(events) {
		if isNeighbours(e.ID) {
			join(e.ID, e.Other, false)
		}
	}
	for _, heir := range slices.Concat(second.Heirs, second.Matches) {
		join(heir.Was[0], heir.ID, false)
		// After an outage the finals' word can come when the vessel is lost again.
		if id := heir.Was[0]; remembered()[heir.ID] != nil && isGone(id) && !f.wouldRejoin(id, heir.ID) {
			f.enter(identity.Renamed, id, heir.ID)
			v := f.editLost(f.lostPlace(heir.ID))
			v.CameNamed = !v.Dark
		}
	}
	for _, match := range second.Matches { // both sectors may have lost the vessel
		i, shown := f.Place(match.ID)
		if l := remembered()[f.Register.Present(match.Was[0])]; shown && l != nil && l.ReturnedAs == "" && f.Vessels[i].BornMs > l.Vessel.SeenMs {
			f.returnAs(f.lostPlace(l.Vessel.ID), i)
		}
	}
}

// withFormerIDs returns some candidates with each forgotten heir replaced by the vessel that it was taken for.
func withFormerIDs(candidates []identity.Candidate, heirs []identity.Finding, isGone func(id string) bool) (all []identity.Candidate) {
	for _, c := range candidates {
		if at := slices.IndexFunc(heirs, func(f identity.Finding) bool { return f.ID == c.ID }); at >= 0 && isGone(c.ID) {
			c.ID = heirs[at].Was[0]
		}
		if !slices.ContainsFunc(all, func(other identity.Candidate) bool { return other.ID == c.ID }) {
			all = append(all, c)
		}
	}
	return all
}

// markAdrift takes a neighbour's word for what happened beyond this sector's sight, so that the alert is raised again when a vessel changes hands.
func (f *Fleet) markAdrift(ids []string) {
	for _, id := range ids {
		if i, shown := f.Place(id); shown {
			f.Edit(i).WasUnderCommand = true
		}
	}
}

// markSwitchedOff is markAdrift for the vessels that this sector has never heard broadcast.
func (f *Fleet) markSwitchedOff(ids []string) {
	for _, id := range ids {
		if i, shown := f.Place(id); shown && f.Vessels[i].MMSI == 0 && f.Tracks[i].MMSI != 0 {
			v := f.Edit(i)
			v.MMSI, v.Particulars, v.BroadcastMs, v.ArrivedMs, v.CameDark = f.Tracks[i].MMSI, f.Tracks[i].Particulars, f.TimeMs, f.TimeMs, true
		}
	}
}

// IsForeign reports whether the vessel with some id is one that a neighbouring sector shows.
func (f *Fleet) IsForeign(id string) bool {
	if f.allOwn {
		return false
	}
	i, shown := f.Place(id)
	return shown && f.Vessels[i].Foreign
}

// IsPrivate reports whether no console shows a track under this id.
func (f *Fleet) IsPrivate(id string) bool {
	i, followed := f.Place(id)
	return followed && f.Vessels[i].Private
}
