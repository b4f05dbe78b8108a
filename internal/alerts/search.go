package alerts

import (
	"slices"
	"strings"

	"coastpic/api"
	"coastpic/internal/alerts/book"
	"coastpic/internal/alerts/fleet"
)

func (m *Memory) public(l *fleet.Lost) api.LostVessel {
	v := &l.Vessel
	return api.LostVessel{
		ID: v.ID, Was: m.Register.Former(v.ID), State: v.Fix, SeenMs: v.SeenMs, LostMs: l.LostMs,
		MMSI: v.MMSI, Particulars: v.Particulars, Dark: v.Dark, ReturnedAs: l.ReturnedAs,
	}
}

// SearchLost returns the lost vessels, newest first, that have the query as an id, as their MMSI,
// or in their name. An empty query finds them all.
func (m *Memory) SearchLost(query string) []api.LostVessel {
	query = strings.ToUpper(strings.TrimSpace(query))
	var found []api.LostVessel
	line, all := m.Register.Line(query), slices.Clip(m.Lost)
	for i := range m.Vessels {
		if v := m.Vessels[i]; v.IsMissedAsAnother() && v.Missed.ReturnedAs == "" && m.TimeMs-v.Missed.LostMs > fleet.EstablishedMs {
			all = append(all, v.Missed)
		}
	}
	for _, l := range slices.Backward(all) {
		v := &l.Vessel
		if abroad := l.ReturnedAs == v.ID; !abroad && (slices.Contains(line, v.ID) || v.HasInName(query)) {
			found = append(found, m.public(l))
		}
	}
	return found
}

// Identify finds the vessel that has an id, or once had it. A neighbour answers for its own.
func (m *Memory) Identify(id string) (api.Identity, bool) {
	for _, id := range slices.Backward(m.Register.Line(id)) {
		found := api.Identity{ID: id, Was: append([]string{}, m.Register.Former(id)...)}
		if i, shown := fleet.PlaceOf(m.Vessels, id); shown && !m.Vessels[i].Foreign {
			v := m.Vessels[i]
			found.Unconfirmed = v.Flagged || v.Dark && v.ReacquiredMs != 0
			return found, true
		}
		for _, l := range slices.Backward(m.Lost) {
			if l.Vessel.ID == id {
				found.Lost = new(m.public(l))
				return found, true
			}
		}
	}
	if i, followed := fleet.PlaceOf(m.Vessels, m.Register.Present(id)); followed {
		if l := m.Vessels[i].Missed; l != nil && m.Register.Leads(id, l.Vessel.ID) {
			return api.Identity{ID: l.Vessel.ID, Was: append([]string{}, m.Register.Former(l.Vessel.ID)...), Lost: new(m.public(l))}, true
		}
	}
	return api.Identity{}, false
}

// EachVessel visits those that are shown and those that are lost, with the last MMSI that each broadcast and its last measured state.
func (m *Memory) EachVessel(visit func(id string, mmsi uint32, fix *api.State)) {
	for i := range m.Vessels {
		visit(m.Vessels[i].ID, m.Vessels[i].MMSI, &m.Vessels[i].Fix)
	}
	for _, l := range m.Lost {
		visit(l.Vessel.ID, l.Vessel.MMSI, &l.Vessel.Fix)
	}
}

// NoteOn returns the note, as it stood at a time, on the vessel that has an id or once had it.
func (m *Memory) NoteOn(id string, atMs int64) (api.Note, bool) {
	if atMs < m.TimeMs { // the register may have joined that id to another since
		notes := m.Notes(atMs)
		if i := slices.IndexFunc(notes, func(n api.Note) bool { return n.Track == id }); i >= 0 {
			return notes[i], true
		}
	}
	found, known := m.Identify(id)
	carried := func(h book.Holding) bool { return h.ID == id || h.ID == found.ID }
	for _, e := range slices.Backward(m.StandingNotes(atMs)) {
		// An id that is in use, or that leads to a shown vessel, means that one, whichever had it before.
		if holder := e.HolderAt(Now); known && (found.ID == id || found.Lost == nil) && holder != id && holder != found.ID {
			continue
		}
		if slices.ContainsFunc(e.Holdings, carried) {
			notes := m.Notes(atMs)
			return notes[slices.IndexFunc(notes, func(n api.Note) bool { return n.Track == e.HolderAt(atMs) })], true
		}
	}
	return api.Note{}, false
}

// Renamed gives, for each former id of the vessels in the picture, the id that it had led to by a time. An alert keeps the
// ids that it was raised with, so a display needs this to mark its vessels.
func (m *Memory) Renamed(atMs int64) map[string]string {
	then := map[string]string{}
	for former := range m.Register.AllFormer() {
		if _, shown := fleet.PlaceOf(m.Vessels, m.Register.Present(former)); shown {
			if id := m.Register.At(former, atMs); id != former {
				then[former] = id
			}
		}
	}
	return then
}
