package alerts

import (
	"slices"

	"coastpic/api"
)

// News is the alerts that a watch has raised or ended in some seconds. It brings an older handover up to date, so its
// form is JSON that any version can read.
type News struct {
	ThroughMs int64        `json:"through_ms"` // the last of the seconds
	Alerts    []*api.Alert `json:"alerts,omitempty"`
	Open      []OpenAlert  `json:"open,omitempty"`
}

// NewsAfter returns the news of the seconds after a time.
func (m *Memory) NewsAfter(timeMs int64) News {
	news := News{ThroughMs: m.TimeMs}
	for _, alert := range m.Raised {
		if max(alert.RaisedMs, alert.EndedMs) > timeMs {
			news.Alerts = append(news.Alerts, alert)
		}
	}
	for i := range m.Conditions {
		if c := &m.Conditions[i]; c.Alert != nil && c.Alert.RaisedMs > timeMs {
			news.Open = append(news.Open, c.open())
		}
	}
	return news
}

func (c *condition) open() OpenAlert {
	return OpenAlert{c.Alert.ID, c.Subject.Tracks, c.Subject.Place, c.Caller}
}

// With returns the handover after some news, which is oldest first. It may have heard some of that already.
func (h Handover) With(news ...News) Handover {
	var told []*api.Alert
	h.Open = slices.Clone(h.Open)
	for _, n := range news {
		told, h.Open = append(told, n.Alerts...), append(h.Open, n.Open...)
	}
	h.Book.Raised = slices.Clone(h.Book.Raised)
	places := make(map[string]int, len(h.Book.Raised))
	for place, alert := range h.Book.Raised {
		places[alert.ID] = place
	}
	for _, alert := range told {
		if place, known := places[alert.ID]; !known {
			places[alert.ID], h.Book.Raised = len(h.Book.Raised), append(h.Book.Raised, alert)
		} else if h.Book.Raised[place].EndedMs == 0 {
			h.Book.Raised[place] = alert
		}
	}
	listed := map[string]bool{}
	h.Open = slices.DeleteFunc(h.Open, func(o OpenAlert) bool {
		place, known := places[o.ID]
		needless := !known || listed[o.ID] || h.Book.Raised[place].EndedMs != 0
		listed[o.ID] = true
		return needless
	})
	h.Book.Raised = union(h.Book.Raised, nil, idAndTimeOf)
	return h
}

// Missed returns the alerts that a watch which resumed from the handover has raised after a time, unless the handover has
// one open about the same. It says nothing of the handover's own alerts: a watch that has just begun may end them too soon.
func (h Handover) Missed(resumed *Memory, afterMs int64) News {
	news, open, repeats := resumed.NewsAfter(afterMs), h.Resume(afterMs).subjects(), map[string]bool{}
	for i := range resumed.Conditions {
		if c := &resumed.Conditions[i]; c.Alert != nil && open[c.Subject] != nil {
			repeats[c.Alert.ID] = true
		}
	}
	news.Alerts = slices.DeleteFunc(news.Alerts, func(a *api.Alert) bool { return a.RaisedMs <= afterMs || repeats[a.ID] })
	return news
}

// subjects returns the open alerts, by what they are about.
func (m *Memory) subjects() map[subject]*api.Alert {
	open := make(map[subject]*api.Alert, len(m.Conditions))
	for i := range m.Conditions {
		open[m.Conditions[i].Subject] = m.Conditions[i].Alert
	}
	return open
}
