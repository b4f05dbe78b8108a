package alerts

import (
	"slices"

	"coastpic/api"
	"coastpic/internal/alerts/book"
	"coastpic/internal/alerts/conditions"
	"coastpic/internal/alerts/fleet"
	"coastpic/internal/identity"
)

// Adrift returns the ids of the vessels that have an open alert of distress. For one of those, to be out of command is news.
func (m *Memory) Adrift() map[string]bool {
	ids := map[string]bool{}
	for _, c := range m.Conditions {
		if c.Subject.Kind == api.AlertDistress {
			ids[c.Subject.Tracks[0]] = true
		}
	}
	return ids
}

// SwitchedOff returns the MMSIs that have an open alert for no longer being broadcast, or are about to.
func (m *Memory) SwitchedOff() map[uint32]bool {
	mmsis := map[uint32]bool{}
	for _, c := range m.Conditions {
		if c.Subject.Kind == api.AlertAISOff {
			mmsis[c.Subject.MMSI()] = true
		}
	}
	return mmsis
}

// Told returns a memory with only what a claim tells of a vessel: its former ids, and whether it is Adrift or SwitchedOff.
func (m *Memory) Told() *Memory {
	told := &Memory{Register: m.Register}
	for _, c := range m.Conditions {
		if c.Subject.Kind == api.AlertDistress || c.Subject.Kind == api.AlertAISOff {
			told.Conditions = append(told.Conditions, c)
		}
	}
	return told
}

// FollowsAbroad reports whether an id leads to a vessel that the watch follows as a neighbour's.
func (m *Memory) FollowsAbroad(id string) bool {
	i, followed := fleet.PlaceOf(m.Vessels, m.Register.Present(id))
	return followed && m.Vessels[i].Foreign
}

// Half returns what one half of a dividing sector keeps: all the acts, and the alerts and lost vessels within its waters.
func (m *Memory) Half(within func(lat, lon float64) bool) *Memory {
	half := *m
	half.Raised = slices.DeleteFunc(slices.Clone(m.Raised), func(a *api.Alert) bool { return !m.isWithin(a, within) })
	half.Conditions = slices.DeleteFunc(slices.Clone(m.Conditions), func(c conditions.Condition) bool { return c.Alert != nil && !m.isWithin(c.Alert, within) })
	half.Lost = fleet.ForgetLost(slices.Clone(m.Lost), &half.Register, func(l *fleet.Lost) bool { return !within(l.Vessel.Fix.Lat, l.Vessel.Fix.Lon) })
	half.Slips = slices.DeleteFunc(slices.Clone(m.Slips), func(s fleet.Slip) bool { return !within(s.Hold.At.Lat, s.Hold.At.Lon) })
	half.Vessels, half.Wakes = slices.Clone(m.Vessels), m.wakesBeyond(within)
	for i := range half.Vessels {
		v := new(*half.Vessels[i])
		half.Vessels[i], v.Doze = v, fleet.Doze{} // the new border may be near
		if !within(v.Fix.Lat, v.Fix.Lon) {
			v.ChangesHands = !v.Foreign
		}
	}
	if !within(m.Overlooked.Lat, m.Overlooked.Lon) {
		half.Overlooked = book.Overlooked{}
	}
	return &half
}

// isWithin goes by where an open alert's vessel is now, since that half will own it.
func (m *Memory) isWithin(alert *api.Alert, within func(lat, lon float64) bool) bool {
	if alert.EndedMs != 0 {
		return within(alert.Lat, alert.Lon)
	}
	for _, c := range m.Conditions {
		if c.Alert == nil || c.Alert.ID != alert.ID {
			continue
		}
		if i, shown := fleet.PlaceOf(m.Vessels, c.Subject.Tracks[0]); shown {
			return within(m.Vessels[i].Fix.Lat, m.Vessels[i].Fix.Lon)
		}
	}
	return within(alert.Lat, alert.Lon)
}

// Keeper returns what gives the id under which the watch keeps another, or "". A vessel that is lost must have been seen at about some time, or since.
func (m *Memory) Keeper() func(id string, sinceMs int64) string {
	seenMs := map[string]int64{}
	for _, l := range slices.Backward(m.Lost) {
		if m.TimeMs-l.LostMs > fleet.SearchMs {
			break
		}
		if l.ReturnedAs == "" {
			seenMs[l.Vessel.ID] = max(seenMs[l.Vessel.ID], l.Vessel.SeenMs)
		}
	}
	return func(id string, sinceMs int64) string {
		id = m.Register.Present(id)
		if i, shown := fleet.PlaceOf(m.Vessels, id); shown && !m.Vessels[i].Foreign || seenMs[id]+1000 >= sinceMs {
			return id
		}
		return ""
	}
}

// LatelyLost returns the vessels that have just been lost, each with those of its former ids that a neighbour has had.
func (m *Memory) LatelyLost(shared func(id string) bool) (losses []identity.Finding) {
	for _, l := range slices.Backward(m.Lost) {
		if m.TimeMs-l.LostMs > fleet.EstablishedMs {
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
		if v := m.Vessels[i]; v.IsMissedAsAnother() && !v.Private {
			matches = append(matches, identity.Finding{ID: v.ID, Was: []string{v.Missed.Vessel.ID}})
		}
	}
	return matches
}

// NotedShips returns the sector's own ships that have a note and its MMSI, or a note with none that has moved.
func (m *Memory) NotedShips() (ships []NotedShip) {
	for _, e := range m.StandingNotes(Now) {
		i, shown := fleet.PlaceOf(m.Vessels, e.HolderAt(Now))
		if !shown || m.Vessels[i].Foreign {
			continue
		}
		switch v := m.Vessels[i]; {
		case e.MMSI != 0 && v.MMSI == e.MMSI:
			ships = append(ships, NotedShip{Note: e.Hash(), Track: v.ID, Lat: v.Fix.Lat, Lon: v.Fix.Lon, SeenMs: v.SeenMs, FoundMs: e.FoundMs, Vessel: "", DoubtedMs: 0})
		case e.MMSI == 0 && (len(e.Holdings) > 1 || v.ReacquiredMs != 0 || v.VouchedMs != 0):
			ships = append(ships, NotedShip{Note: e.Hash(), Track: v.ID, SeenMs: v.SeenMs, Vessel: e.Vessel, DoubtedMs: e.DoubtedMs})
		}
	}
	return ships
}

// ShownAtABorder reports whether the sector's live pictures have, or lately had, an id near a border, whoever owns its vessel.
// If no track has that id any more, it also returns the vessel's present one.
func (m *Memory) ShownAtABorder(id string) (presentID string, shown bool) {
	_, inUse := fleet.PlaceOf(m.Vessels, id)
	for i := 0; i < len(m.Vessels) && id != ""; i++ {
		v := m.Vessels[i]
		if v.ShownAs == id {
			return "", true
		}
		if slices.ContainsFunc(v.WasShown, func(former fleet.ShownID) bool { return former.ID == id }) {
			if shown = true; !inUse {
				presentID = v.ID
			}
		}
	}
	if i := slices.IndexFunc(m.GoneIDs, func(gone fleet.GoneID) bool { return gone.ID == id }); i >= 0 && !shown && !inUse {
		return m.GoneIDs[i].Vessel, true
	}
	return presentID, shown
}

// ShownID returns the id that the sector's live picture has for one of the watch's. Near a border the two can differ.
func (m *Memory) ShownID(id string) string {
	if i, followed := fleet.PlaceOf(m.Vessels, id); followed && m.Vessels[i].ShownAs != "" {
		return m.Vessels[i].ShownAs
	}
	return id
}

// ShownAbroad returns the neighbours' tracks, each with the other ids that the sector has lately shown its vessel under.
func (m *Memory) ShownAbroad() (tracks []identity.Finding) {
	for i := range m.Vessels {
		v, was := m.Vessels[i], []string(nil)
		for _, former := range v.WasShown {
			if _, inUse := fleet.PlaceOf(m.Vessels, former.ID); v.Foreign && !v.Private && !inUse && former.ID != v.ShownAs {
				was = append(was, former.ID)
			}
		}
		if was != nil {
			tracks = append(tracks, identity.Finding{ID: v.ID, Was: was, TimeMs: m.TimeMs})
		}
	}
	return tracks
}

// DueWakes returns the wakes of the vessels that have just been lost. Mail may be stopped just then, so it also has the older ones, in turn.
func (m *Memory) DueWakes() (wakes []Wake) {
	const toldForMs, retoldEveryS = 5000, 30
	for _, l := range slices.Backward(m.Lost) {
		agoMs := m.TimeMs - l.LostMs
		if agoMs > fleet.UnseenCourseMs {
			break
		}
		if agoMs > toldForMs && agoMs/1000%retoldEveryS != 0 {
			continue
		}
		if i, shown := fleet.PlaceOf(m.Vessels, l.ReturnedAs); !shown || m.Vessels[i].Foreign {
			wakes = append(wakes, l.Wake())
		}
	}
	return wakes
}

// wakesBeyond returns the wakes that one half of a dividing sector keeps. The vessels lost in the other half are a neighbour's from now on.
func (m *Memory) wakesBeyond(within func(lat, lon float64) bool) []Wake {
	var left []Wake
	for _, l := range m.Lost {
		if l.ReturnedAs == "" && !within(l.Vessel.Fix.Lat, l.Vessel.Fix.Lon) {
			left = append(left, l.Wake())
		}
	}
	return fleet.JoinWakes(m.Wakes, left)
}
