package alerts

import (
	"slices"

	"coastpic/api"
)

// Handover is what a watch passes to its successor under new rules, or to each half of a sector
// that divides. Its form is JSON, and a field keeps its meaning for ever, so that any version can
// read it. The tracks must keep their ids. What it leaves out is learned again within minutes.
type Handover struct {
	Book Book             `json:"book"`
	Open []OpenAlert      `json:"open"`
	Lost []api.LostVessel `json:"lost"` // oldest first
}

// OpenAlert says what an alert that has not ended is about now.
type OpenAlert struct {
	ID     string    `json:"id"`
	Tracks [2]string `json:"tracks"`
	Place  string    `json:"place,omitempty"`
	// What its first vessel last broadcast, and where that anchored, as [lon, lat].
	MMSI      uint32      `json:"mmsi,omitempty"`
	Anchorage *[2]float64 `json:"anchorage,omitempty"`
}

// Handover returns the alerts and lost vessels that lie within some waters, and all the acts.
func (m *Memory) Handover(within func(lat, lon float64) bool) Handover {
	h := Handover{Book: m.Book}
	h.Book.Raised = slices.DeleteFunc(slices.Clone(m.Raised), func(a *api.Alert) bool { return !within(a.Lat, a.Lon) })
	for _, c := range m.Conditions {
		if c.Alert != nil && within(c.Alert.Lat, c.Alert.Lon) {
			h.Open = append(h.Open, m.openAlert(c))
		}
	}
	for _, l := range m.Lost {
		if within(l.Vessel.Fix.Lat, l.Vessel.Fix.Lon) {
			h.Lost = append(h.Lost, l.public())
		}
	}
	return h
}

func (m *Memory) openAlert(c condition) OpenAlert {
	open := OpenAlert{ID: c.Alert.ID, Tracks: c.Subject.Tracks, Place: c.Subject.Place}
	if i, shown := placeOf(m.Vessels, open.Tracks[0]); shown {
		v := &m.Vessels[i]
		if open.MMSI = v.MMSI; v.Anchorage.SinceMs != 0 {
			open.Anchorage = &[2]float64{v.Anchorage.At.Lon, v.Anchorage.At.Lat}
		}
	}
	return open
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
		alert := raised[open.ID]
		if alert == nil {
			continue
		}
		m.Conditions = append(m.Conditions, condition{subject{alert.Kind, open.Tracks, open.Place}, alert.RaisedMs, timeMs, alert})
		if i, known := placeOf(m.Vessels, open.Tracks[0]); !known && open.MMSI != 0 {
			m.Vessels = slices.Insert(m.Vessels, i, open.vessel(alert, timeMs))
		}
	}
	return m
}

// vessel is as much of a vessel's past as keeps its alerts open.
func (o OpenAlert) vessel(alert *api.Alert, timeMs int64) vessel {
	v := vessel{ID: o.Tracks[0], MMSI: o.MMSI, BroadcastMs: timeMs, Fix: api.State{Lat: alert.Lat, Lon: alert.Lon}, SeenMs: alert.RaisedMs}
	if o.Anchorage != nil {
		v.Anchorage = anchorage{point{o.Anchorage[1], o.Anchorage[0]}, alert.RaisedMs - settleMs}
	}
	return v
}
