package alerts

import (
	"cmp"
	"slices"

	"coastpic/api"
	"coastpic/internal/alerts/calls"
	"coastpic/internal/alerts/conditions"
	"coastpic/internal/alerts/fleet"
	"coastpic/internal/identity"
	"coastpic/internal/kin"
)

// Handover is the least that a watch needs to go on: what a skip leaves of its memory, and what earlier releases
// stored, in JSON. The tracks must keep their ids. What it leaves out is learned again within minutes.
type Handover struct {
	Book    Book                 `json:"book"`
	Open    []OpenAlert          `json:"open"`
	Vessels []fleet.HandedVessel `json:"vessels"` // in order of id
	Lost    []api.LostVessel     `json:"lost"`    // oldest first
	// Register is passed on whole. A list of former ids would not say which of two merged vessels had each. No release stored it.
	Register identity.Register `json:"-"`
	Kin      kin.Record        `json:"-"` // likewise
	// Linked means that the book says what each act has replaced. The first version's did not.
	Linked bool `json:"linked,omitempty"`
}

// Handover returns the alerts and lost vessels that lie within some waters, and all the acts.
func (m *Memory) Handover(within func(lat, lon float64) bool) Handover {
	h := Handover{Book: m.Book, Register: m.Register, Kin: m.Kin, Linked: true}
	h.Book.Raised = slices.DeleteFunc(slices.Clone(m.Raised), func(a *api.Alert) bool { return !within(a.Lat, a.Lon) })
	concerned := map[string]bool{} // tracks' ids, and MMSIs
	for _, c := range m.Conditions {
		if c.Alert != nil && within(c.Alert.Lat, c.Alert.Lon) || c.Alert == nil && len(c.Calls) > 0 {
			h.Open = append(h.Open, c.Open())
			concerned[cmp.Or(c.Subject.Tracks[0], c.Subject.Place)] = true
		}
	}
	for _, note := range m.StandingNotes(Now) {
		concerned[calls.FormatMMSI(note.MMSI)] = true // so that a namesake is still known for one
	}
	for i := range m.Vessels {
		if v := m.Vessels[i]; v.MMSI != 0 && (concerned[v.ID] || concerned[calls.FormatMMSI(v.MMSI)]) {
			h.Vessels = append(h.Vessels, v.Handed())
		}
	}
	for _, l := range m.Lost {
		if within(l.Vessel.Fix.Lat, l.Vessel.Fix.Lon) {
			h.Lost = append(h.Lost, m.public(l))
		}
	}
	return h
}

// SwitchedOff gives the MMSI of each track that has an open alert for having stopped broadcasting it.
func (h Handover) SwitchedOff() map[string]uint32 {
	open, mmsis := map[string]bool{}, map[string]uint32{}
	for _, alert := range h.Book.Raised {
		open[alert.ID] = alert.Kind == api.AlertAISOff && alert.EndedMs == 0
	}
	silent := map[string]bool{}
	for _, o := range h.Open {
		silent[o.Place] = silent[o.Place] || open[o.ID]
	}
	for _, v := range h.Vessels {
		if silent[calls.FormatMMSI(v.MMSI)] {
			mmsis[v.ID] = v.MMSI
		}
	}
	return mmsis
}

// Resume returns the memory of a watch that takes over at a time.
func (h Handover) Resume(timeMs int64) *Memory {
	m := &Memory{TimeMs: timeMs, Book: h.Book, Register: h.Register, Kin: h.Kin}
	if !h.Linked {
		m.Book = h.Book.Linked()
	}
	raised := make(map[string]*api.Alert, len(m.Raised))
	for _, alert := range m.Raised {
		raised[alert.ID] = alert
	}
	for _, l := range h.Lost {
		v := fleet.Vessel{ID: l.ID, Fix: l.State, SeenMs: l.SeenMs, Dark: l.Dark, MMSI: l.MMSI, Particulars: l.Particulars}
		m.Register.Import(l.ID, l.Was, l.LostMs)
		m.Lost = append(m.Lost, &fleet.Lost{Vessel: v, LostMs: l.LostMs, ReturnedAs: l.ReturnedAs})
	}
	for _, open := range h.Open {
		c := conditions.Condition{Subject: conditions.Subject{Kind: api.AlertDistress, Tracks: open.Tracks, Place: open.Place}, HeldMs: timeMs, Caller: open.Caller, FixMs: open.FixMs, Calls: open.Calls}
		c.CeasedMs, c.AfterMs, c.Cancellations = open.CeasedMs, open.AfterMs, open.Cancellations
		switch c.Alert = raised[open.ID]; {
		case c.Alert != nil:
			c.Subject.Kind, c.Site = c.Alert.Kind, c.Alert.Witness
		case open.ID == "":
			c.Site = c.Caller.Site
		default:
			continue
		}
		m.Conditions = append(m.Conditions, c)
	}
	for _, handed := range h.Vessels {
		m.Vessels = append(m.Vessels, new(handed.Vessel(timeMs)))
	}
	return m
}
