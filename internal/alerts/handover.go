package alerts

import (
	"cmp"
	"slices"

	"coastpic/api"
)

// Handover is what a watch passes to its successor under new rules, or to each half of a sector
// that divides. Its form is JSON, and a field keeps its meaning for ever, so that any version can
// read it. The tracks must keep their ids. What it leaves out is learned again within minutes.
type Handover struct {
	Book    Book             `json:"book"`
	Open    []OpenAlert      `json:"open"`
	Vessels []HandedVessel   `json:"vessels"` // in order of id
	Lost    []api.LostVessel `json:"lost"`    // oldest first
}

// OpenAlert says what an alert that has not ended is about now.
type OpenAlert struct {
	ID     string    `json:"id"`
	Tracks [2]string `json:"tracks"`
	Place  string    `json:"place,omitempty"`
	Caller Caller    `json:"caller,omitzero"`
}

// HandedVessel is as much of a vessel's past as keeps its alerts open.
type HandedVessel struct {
	ID        string      `json:"id"`
	MMSI      uint32      `json:"mmsi"`
	Fix       api.State   `json:"fix"`
	SeenMs    int64       `json:"seen_ms"`
	JumpedMs  int64       `json:"jumped_ms,omitempty"`
	Anchorage *[2]float64 `json:"anchorage,omitempty"` // as [lon, lat]
}

// Handover returns the alerts and lost vessels that lie within some waters, and all the acts.
func (m *Memory) Handover(within func(lat, lon float64) bool) Handover {
	h := Handover{Book: m.Book}
	h.Book.Raised = slices.DeleteFunc(slices.Clone(m.Raised), func(a *api.Alert) bool { return !within(a.Lat, a.Lon) })
	concerned := map[string]bool{} // tracks' ids, and MMSIs
	for _, c := range m.Conditions {
		if c.Alert != nil && within(c.Alert.Lat, c.Alert.Lon) {
			h.Open = append(h.Open, OpenAlert{c.Alert.ID, c.Subject.Tracks, c.Subject.Place, c.Caller})
			concerned[cmp.Or(c.Subject.Tracks[0], c.Subject.Place)] = true
		}
	}
	for i := range m.Vessels {
		if v := &m.Vessels[i]; v.MMSI != 0 && (concerned[v.ID] || concerned[formatMMSI(v.MMSI)]) {
			h.Vessels = append(h.Vessels, v.handed())
		}
	}
	for _, l := range m.Lost {
		if within(l.Vessel.Fix.Lat, l.Vessel.Fix.Lon) {
			h.Lost = append(h.Lost, l.public())
		}
	}
	return h
}

func (v *vessel) handed() HandedVessel {
	h := HandedVessel{ID: v.ID, MMSI: v.MMSI, Fix: v.Fix, SeenMs: v.SeenMs, JumpedMs: v.Jump.TimeMs}
	if v.Anchorage.SinceMs != 0 {
		h.Anchorage = &[2]float64{v.Anchorage.At.Lon, v.Anchorage.At.Lat}
	}
	return h
}

// Resume returns the memory of a watch that takes over at a time.
func (h Handover) Resume(timeMs int64) *Memory {
	m := &Memory{TimeMs: timeMs, Book: h.Book}
	raised := make(map[string]*api.Alert, len(m.Raised))
	for _, alert := range m.Raised {
		raised[alert.ID] = alert
	}
	for _, l := range h.Lost {
		v := vessel{ID: l.ID, Was: l.Was, Fix: l.State, SeenMs: l.SeenMs, Dark: l.Dark, MMSI: l.MMSI, Particulars: l.Particulars}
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
		ID: h.ID, Fix: h.Fix, SeenMs: h.SeenMs, MMSI: h.MMSI, BroadcastMs: timeMs, Jump: jump{h.JumpedMs, mostMasts}, WasUnderCommand: true,
	}
	if h.Anchorage != nil {
		v.Anchorage = anchorage{point{h.Anchorage[1], h.Anchorage[0]}, timeMs - settleMs}
	}
	return v
}
