package naming

import (
	"cmp"

	register "coastpic/internal/identity"
	"coastpic/internal/tracking/state"
	"coastpic/internal/tracking/trackid"
)

// A track's `was` has room for three ids, and does not say which of the tracks that list an id has its vessel. So a step also
// returns what became of ids. A memory keeps a minute of that, since its reader can miss a step.

// NoteHandings moves a step's takeovers from its vessels to its memory. The function returns the vessel that is shown with an id, or nil.
func NoteHandings(m *state.Memory, before []state.Handing, nowMs int64, shownAs func(trackid.ID) *state.Vessel) {
	var all, news, surest []state.Handing
	for _, h := range before {
		if nowMs-h.TimeMs > state.WasListedMs {
			continue
		}
		if h.Joined || followUp(&h, shownAs(h.ID)) {
			all = append(all, h)
		} else if !hasFaded(&h, nowMs) {
			news = append(news, state.Handing{ID: h.ID, Heir: h.Heir, TimeMs: nowMs, Joined: true})
		}
	}
	for g := range m.Vessels {
		v := m.Vessels[g]
		if m.Outlines[g].IsSettled() || v.Took == nil || shownAs(cmp.Or(v.ShownAs, v.ID)) == nil {
			continue
		}
		for _, taken := range v.Took {
			h := state.Handing{ID: taken.ID, Heir: cmp.Or(v.ShownAs, v.ID), TimeMs: nowMs}
			if h.Joined = !followUp(&h, shownAs(h.ID)); taken.Most {
				surest = append(surest, h)
			} else {
				news = append(news, h)
			}
		}
		v.Took = nil
	}
	m.Handings = append(append(all, news...), surest...)
}

// followUp reports whether a handing's id is still shown, given the vessel that has it, or nil.
func followUp(h *state.Handing, v *state.Vessel) bool {
	if v != nil {
		h.SeenMs = v.SeenMs
	}
	return v != nil
}

// hasFaded reports whether a track was measured beside its heir, as after a split, and then no more. It is lost, and has joined nothing.
func hasFaded(h *state.Handing, nowMs int64) bool {
	const besideMs, fadedMs = 3000, 5000
	return h.TimeMs+besideMs <= h.SeenMs && nowMs-h.SeenMs >= fadedMs
}

// Events returns the ids that have Joined another track after some time, those that a merge now joins, and the dark newcomers
// that may have Returned. Of two words on one id, the later is the better. Which ids are shown, the tracks say.
func Events(m *state.Memory, afterMs, nowMs int64) (events []register.Event) {
	const settledMs = 5000 // a new track's velocity takes this long
	for _, h := range m.Handings {
		if h.Joined && h.TimeMs > afterMs {
			events = append(events, register.Event{Kind: register.Joined, TimeMs: h.TimeMs, ID: h.ID.String(), Other: h.Heir.String()})
		}
	}
	for g := range m.Vessels {
		if m.Outlines[g].IsSettled() { // and so neither young nor merged
			continue
		}
		v, e := m.Vessels[g], register.Event{TimeMs: nowMs}
		switch ageMs := e.TimeMs - v.NamedMs; {
		case v.ShownAs != 0 && v.ID != 0:
			e.Kind, e.Other, e.Ruled = register.Joined, v.ShownAs.String(), true
		case v.MaybeWas != nil && v.Shown && v.MMSI == 0 && settledMs <= ageMs && ageMs <= state.YoungMs:
			e.Kind = register.Returned
			for _, c := range v.MaybeWas {
				e.Candidates = append(e.Candidates, register.Candidate{ID: c.ID.String(), Odds: c.Odds})
			}
		default:
			continue
		}
		e.ID = v.ID.String()
		events = append(events, e)
	}
	return events
}
