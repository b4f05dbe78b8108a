package alerts

import (
	"cmp"
	"slices"

	"coastpic/api"
)

// Handover is the least that a watch needs to go on: what a skip leaves of its memory, and what earlier releases
// stored, in JSON. The tracks must keep their ids. What it leaves out is learned again within minutes.
type Handover struct {
	Book    Book             `json:"book"`
	Open    []OpenAlert      `json:"open"`
	Vessels []HandedVessel   `json:"vessels"` // in order of id
	Lost    []api.LostVessel `json:"lost"`    // oldest first
	// Linked means that the book says what each act has replaced. The first version's did not.
	Linked bool `json:"linked,omitempty"`
}

// OpenAlert says what an alert that has not ended is about now.
type OpenAlert struct {
	ID     string    `json:"id"`
	Tracks [2]string `json:"tracks"`
	Place  string    `json:"place,omitempty"`
	Caller Caller    `json:"caller,omitzero"`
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
	h := Handover{Book: m.Book, Linked: true}
	h.Book.Raised = slices.DeleteFunc(slices.Clone(m.Raised), func(a *api.Alert) bool { return !within(a.Lat, a.Lon) })
	concerned := map[string]bool{} // tracks' ids, and MMSIs
	for _, c := range m.Conditions {
		if c.Alert != nil && within(c.Alert.Lat, c.Alert.Lon) {
			h.Open = append(h.Open, c.open())
			concerned[cmp.Or(c.Subject.Tracks[0], c.Subject.Place)] = true
		}
	}
	for _, note := range m.standingNotes(Now) {
		concerned[formatMMSI(note.MMSI)] = true // so that a namesake is still known for one
	}
	for i := range m.Vessels {
		if v := &m.Vessels[i]; v.MMSI != 0 && (concerned[v.ID] || concerned[formatMMSI(v.MMSI)]) {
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

// Afresh returns what a skip leaves of a memory: its Handover, and what its ids mean, which no report can teach it again.
func (m *Memory) Afresh() *Memory {
	next := m.Handover(func(_, _ float64) bool { return true }).Resume(m.TimeMs)
	handed := next.Vessels
	next.Register, next.EventsMs, next.Vessels = m.Register, m.EventsMs, nil
	for i := range m.Vessels {
		v := &m.Vessels[i]
		if _, concerned := placeOf(handed, v.ID); concerned || v.ReacquiredMs != 0 || v.SwappedMs != 0 || m.Register.Former(v.ID) != nil {
			kept := v.handed().vessel(m.TimeMs)
			kept.Foreign, kept.Dark, kept.Particulars, kept.MadeGood = v.Foreign, v.Dark, v.Particulars, v.MadeGood
			kept.ReacquiredMs, kept.EarlierGapMs, kept.Flagged = v.ReacquiredMs, v.EarlierGapMs, v.Flagged
			kept.SwappedMs, kept.ShownMMSI, kept.Mingles = v.SwappedMs, v.ShownMMSI, v.Mingles
			next.Vessels = append(next.Vessels, kept)
		}
	}
	return next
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
	m := &Memory{TimeMs: timeMs, Book: h.Book}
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
		if alert := raised[open.ID]; alert != nil {
			about := subject{alert.Kind, open.Tracks, open.Place}
			m.Conditions = append(m.Conditions, condition{Subject: about, HeldMs: timeMs, Alert: alert, Site: alert.Witness, Caller: open.Caller})
		}
	}
	for _, handed := range h.Vessels {
		m.Vessels = append(m.Vessels, handed.vessel(timeMs))
	}
	return m
}

func (h HandedVessel) vessel(timeMs int64) vessel {
	v := vessel{
		ID: h.ID, Fix: h.Fix, SeenMs: h.SeenMs, MMSI: h.MMSI, BroadcastMs: timeMs, Jump: jump{TimeMs: h.JumpedMs, Masts: mostMasts},
		ArrivedMs: cmp.Or(h.ArrivedMs, timeMs), WasUnderCommand: !h.NeverUnderCommand,
	}
	if h.Anchorage != nil {
		v.Anchorage = anchorage{point{h.Anchorage[1], h.Anchorage[0]}, timeMs - settleMs}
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
	return OpenAlert{c.Alert.ID, c.Subject.Tracks, c.Subject.Place, c.Caller}
}
