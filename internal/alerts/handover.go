package alerts

import (
	"cmp"
	"slices"

	"coastpic/api"
	"coastpic/internal/identity"
)

// Handover is the least that a watch needs to go on: what a skip leaves of its memory, and what earlier releases
// stored, in JSON. The tracks must keep their ids. What it leaves out is learned again within minutes.
type Handover struct {
	Book    Book             `json:"book"`
	Open    []OpenAlert      `json:"open"`
	Vessels []HandedVessel   `json:"vessels"` // in order of id
	Lost    []api.LostVessel `json:"lost"`    // oldest first
	// Register is passed on whole. A list of former ids would not say which of two merged vessels had each. No release stored it.
	Register identity.Register `json:"-"`
	// Linked means that the book says what each act has replaced. The first version's did not.
	Linked bool `json:"linked,omitempty"`
}

// OpenAlert says what an alert that has not ended is about now. One without an id has calls that only another sector has raised.
type OpenAlert struct {
	ID       string        `json:"id"`
	Tracks   [2]string     `json:"tracks"`
	Place    string        `json:"place,omitempty"`
	Caller   Caller        `json:"caller,omitzero"`
	FixMs    int64         `json:"fix_ms,omitempty"`
	Calls    standingCalls `json:"calls,omitempty"`
	CeasedMs ceasings      `json:"ceased_ms,omitzero"`
	AfterMs  int64         `json:"after_ms,omitempty"`

	Cancellations cancellations `json:"cancellations,omitzero"`
}

// HandedVessel is as much of a vessel's past as keeps its alerts open, and its note its own.
type HandedVessel struct {
	ID        string      `json:"id"`
	MMSI      uint32      `json:"mmsi"`
	Fix       api.State   `json:"fix"`
	SeenMs    int64       `json:"seen_ms"`
	JumpedMs  int64       `json:"jumped_ms,omitempty"`
	Anchorage *[2]float64 `json:"anchorage,omitempty"` // as [lon, lat]
	ArrivedMs int64       `json:"arrived_ms,omitempty"`
	// NeverUnderCommand is set unless it has stated some other status than "not under command".
	NeverUnderCommand bool `json:"never_under_command,omitempty"`
}

// Handover returns the alerts and lost vessels that lie within some waters, and all the acts.
func (m *Memory) Handover(within func(lat, lon float64) bool) Handover {
	h := Handover{Book: m.Book, Register: m.Register, Linked: true}
	h.Book.Raised = slices.DeleteFunc(slices.Clone(m.Raised), func(a *api.Alert) bool { return !within(a.Lat, a.Lon) })
	concerned := map[string]bool{} // tracks' ids, and MMSIs
	for _, c := range m.Conditions {
		if c.Alert != nil && within(c.Alert.Lat, c.Alert.Lon) || c.Alert == nil && len(c.Calls) > 0 {
			h.Open = append(h.Open, c.open())
			concerned[cmp.Or(c.Subject.Tracks[0], c.Subject.Place)] = true
		}
	}
	for _, note := range m.standingNotes(Now) {
		concerned[formatMMSI(note.MMSI)] = true // so that a namesake is still known for one
	}
	for i := range m.Vessels {
		if v := m.Vessels[i]; v.MMSI != 0 && (concerned[v.ID] || concerned[formatMMSI(v.MMSI)]) {
			h.Vessels = append(h.Vessels, v.handed())
		}
	}
	for _, l := range m.Lost {
		if within(l.Vessel.Fix.Lat, l.Vessel.Fix.Lon) {
			h.Lost = append(h.Lost, m.public(l))
		}
	}
	return h
}

func (v *vessel) handed() HandedVessel {
	h := HandedVessel{ID: v.ID, MMSI: v.MMSI, Fix: v.Fix, SeenMs: v.SeenMs, JumpedMs: v.Jump.TimeMs, ArrivedMs: v.ArrivedMs, NeverUnderCommand: !v.WasUnderCommand}
	if v.Anchorage.SinceMs != 0 {
		h.Anchorage = &[2]float64{v.Anchorage.At.Lon, v.Anchorage.At.Lat}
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
		if silent[formatMMSI(v.MMSI)] {
			mmsis[v.ID] = v.MMSI
		}
	}
	return mmsis
}

// Resume returns the memory of a watch that takes over at a time.
func (h Handover) Resume(timeMs int64) *Memory {
	m := &Memory{TimeMs: timeMs, Book: h.Book, Register: h.Register}
	if !h.Linked {
		m.Book = h.Book.linked()
	}
	raised := make(map[string]*api.Alert, len(m.Raised))
	for _, alert := range m.Raised {
		raised[alert.ID] = alert
	}
	for _, l := range h.Lost {
		v := vessel{ID: l.ID, Fix: l.State, SeenMs: l.SeenMs, Dark: l.Dark, MMSI: l.MMSI, Particulars: l.Particulars}
		m.Register.Import(l.ID, l.Was, l.LostMs)
		m.Lost = append(m.Lost, &lost{Vessel: v, LostMs: l.LostMs, ReturnedAs: l.ReturnedAs})
	}
	for _, open := range h.Open {
		c := condition{Subject: subject{api.AlertDistress, open.Tracks, open.Place}, HeldMs: timeMs, Caller: open.Caller, FixMs: open.FixMs, Calls: open.Calls}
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
		m.Vessels = append(m.Vessels, new(handed.vessel(timeMs)))
	}
	return m
}

func (h HandedVessel) vessel(timeMs int64) vessel {
	v := vessel{
		ID: h.ID, Fix: h.Fix, SeenMs: h.SeenMs, MMSI: h.MMSI, BroadcastMs: timeMs, Jump: jump{TimeMs: h.JumpedMs, Masts: mostMasts},
		ArrivedMs: cmp.Or(h.ArrivedMs, timeMs), WasUnderCommand: !h.NeverUnderCommand,
	}
	if h.Anchorage != nil {
		v.Anchorage = anchorage{At: point{h.Anchorage[1], h.Anchorage[0]}, SinceMs: timeMs - settleMs}
	}
	return v
}

// linked gives the first version's book what that worked out anew each time, so that the same notes stand.
func (b Book) linked() Book {
	b.Entries = slices.Clone(b.Entries)
	drawn, standing := map[string]bool{}, map[string][]*entry{} // by the zone's id, and by the note's last holder
	for i := range b.Entries {
		e, replaces := &b.Entries[i], true
		switch e.Kind {
		case api.PutZone, api.RemoveZone:
			replaces, drawn[e.Zone.ID] = drawn[e.Zone.ID], true
		case api.PutNote:
			standing[e.holderAt(Now)] = e.link(standing[e.holderAt(Now)])
			replaces = len(e.Over) > 0
		}
		e.Irreversible = b.ActsDroppedMs != 0 && !replaces // or else it may have replaced one that was dropped
	}
	return b
}

// link takes the older notes that stand on a note's last holder, and returns those that stand after it.
func (e *entry) link(standing []*entry) []*entry {
	e.Vessel, e.Over = e.holderAt(e.EffectMs), nil
	isReplaced := func(older *entry) bool { return older.holderAt(e.EffectMs) == e.holderAt(e.EffectMs) }
	for _, older := range standing {
		if isReplaced(older) {
			e.Over = append(e.Over, older.key())
		}
	}
	if e.UndoneMs != 0 {
		return standing
	}
	return append(slices.DeleteFunc(standing, isReplaced), e)
}

func (c *condition) open() OpenAlert {
	return OpenAlert{cmp.Or(c.Alert, new(api.Alert)).ID, c.Subject.Tracks, c.Subject.Place, c.Caller, c.FixMs, c.Calls, c.CeasedMs, c.AfterMs, c.Cancellations}
}
