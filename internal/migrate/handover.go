package migrate

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"encoding/json"
	"io"
	"slices"

	"coastpic/api"
	"coastpic/internal/alerts"
	"coastpic/internal/sector"
	"coastpic/internal/tracking"
)

// handover is a sector's state as formats 2 and 3 kept it for an upgrade.
type handover struct {
	ClockMs int64             `json:"clock_ms"` // at which a final was cut
	Layout  string            `json:"layout"`
	Watch   alerts.Handover   `json:"watch"`
	Vessels []namedVessel     `json:"vessels"`
	Sought  []namedVessel     `json:"sought"` // that an outage had taken
	Lessons []tracking.Lesson `json:"lessons"`
	Slow    []api.Scan        `json:"slow"` // the last reports of the labels that are seldom reported

	rest   sector.Lasting // the parts that have not changed
	former formerIDs
}

type namedVessel struct {
	ID     string      `json:"id"`
	Labels [][2]string `json:"labels"` // site and label; six at most
	Sender uint32      `json:"sender"`
	// These two are set if it had stopped broadcasting.
	MMSI        uint32           `json:"mmsi"`
	Particulars *api.Particulars `json:"particulars"`
	// And these if it was sought.
	Fix    api.State `json:"fix"`
	SeenMs int64     `json:"seen_ms"`
}

func readHandover(packed []byte) (*handover, error) {
	zipped, err := gzip.NewReader(bytes.NewReader(packed))
	if err != nil {
		return nil, err
	}
	text, err := io.ReadAll(zipped)
	h := new(handover)
	l := &h.rest
	rest := struct{ Sites, Receipts, Orders, Divisions, Register, Whereabouts any }{&l.Sites, &l.Receipts, &l.Orders, &l.Divisions, &l.Register, &l.Whereabouts}
	if err := cmp.Or(err, json.Unmarshal(text, h), json.Unmarshal(text, &rest), json.Unmarshal(text, &h.former)); err != nil {
		return nil, err
	}
	h.former.keyNotes(&h.Watch.Book)
	return h, nil
}

func (c *conversion) newestHandover() (newest *handover) {
	for _, f := range c.files {
		if f.Kind != handoverFile {
			continue
		}
		if h, err := readHandover(f.Bytes); err != nil {
			c.logger.Warn("passed over a handover that cannot be read", "of", f.Node, "error", err)
		} else if newest == nil || h.ClockMs > newest.ClockMs {
			newest = h
		}
	}
	return newest
}

func (h *handover) finalMs() int64 {
	return (h.ClockMs - sector.CutMs(0, sector.FinalRevision)) / 1000 * 1000
}

// lasting returns the state without its fleets. Its watch is as far on as the news, and so ahead of the rest.
func (h *handover) lasting(told []news) *sector.Lasting {
	l := h.rest
	l.Rules, l.FinalMs = "/coast-"+h.Layout, h.finalMs()
	l.HeardMs, l.LiveMs = l.FinalMs, l.FinalMs+sector.LateAfterMs
	watchedMs := l.LiveMs
	for _, n := range told {
		watchedMs = max(watchedMs, n.ThroughMs)
	}
	l.Watch = withNews(h.Watch, h.after(told)).Resume(watchedMs)
	var ids []string
	for _, v := range h.vessels(told) {
		ids = append(ids, v.ID)
	}
	l.Veterans = sector.VeteransFrom(watchedMs, ids)
	return &l
}

func (h *handover) after(told []news) []news {
	return slices.DeleteFunc(slices.Clone(told), func(n news) bool { return n.ThroughMs <= h.ClockMs })
}

// vessels returns the handover's, and those of later alerts. Under another id, each would raise its alert a second time.
func (h *handover) vessels(told []news) []namedVessel {
	vessels, listed, switchedOff := slices.Clone(h.Vessels), map[string]bool{}, h.Watch.SwitchedOff()
	for _, n := range h.after(told) {
		vessels = append(vessels, n.Vessels...)
	}
	vessels = append(vessels, h.merged(vessels)...)
	for i := range vessels {
		vessels[i].MMSI = cmp.Or(vessels[i].MMSI, switchedOff[vessels[i].ID]) // all that format 2 says of dark vessels
	}
	return slices.DeleteFunc(vessels, func(v namedVessel) (again bool) {
		again, listed[v.ID] = listed[v.ID], true
		return again
	})
}

// merged returns the vessels that a merge has drawn under another's id. A handover leaves those out, but the act names their labels.
func (h *handover) merged(shown []namedVessel) (hidden []namedVessel) {
	taken := map[[2]string]bool{}
	for _, v := range shown {
		for _, label := range v.Labels {
			taken[label] = true
		}
	}
	sightings := map[string][]api.Sighting{}
	for _, e := range h.Watch.Book.Entries {
		if e.Kind == api.Merge && e.UndoneMs == 0 {
			sightings[e.ID] = e.Tracks
		}
	}
	for _, ruling := range slices.Backward(h.rest.Orders.Rulings) {
		for part, seen := range sightings[ruling.Act] {
			v := namedVessel{ID: seen.ID, Sender: seen.MMSI}
			for k, fix := range ruling.Fixes[part] {
				label := [2]string{ruling.Parts[part][k].Site, ruling.Parts[part][k].Label}
				if fix.TimeMs > h.finalMs()-turnMs && !taken[label] {
					taken[label], v.Labels = true, append(v.Labels, label)
				}
			}
			if v.ID != "" && v.Labels != nil {
				hidden = append(hidden, v)
			}
		}
	}
	return hidden
}

// news is the alerts that a watch had raised or ended in some seconds.
type news struct {
	ThroughMs int64              `json:"through_ms"` // the last of the seconds
	Alerts    []*api.Alert       `json:"alerts"`
	Open      []alerts.OpenAlert `json:"open"`
	Vessels   []namedVessel      `json:"vessels"`
}

func (c *conversion) news() []news { return jotted[news](c.files, jottedAlerts) }

func newsIn(watch *alerts.Memory) news {
	all := watch.Handover(everywhere)
	return news{ThroughMs: watch.TimeMs, Alerts: all.Book.Raised, Open: all.Open}
}

// withNews returns a watch after some news, which may come in any order and more than once.
func withNews(h alerts.Handover, told []news) alerts.Handover {
	raised, places := slices.Clone(h.Book.Raised), map[string]int{}
	for place, alert := range raised {
		places[alert.ID] = place
	}
	h.Open = slices.Clone(h.Open)
	for _, n := range told {
		h.Open = append(h.Open, n.Open...)
		for _, alert := range n.Alerts {
			if place, known := places[alert.ID]; !known {
				places[alert.ID], raised = len(raised), append(raised, alert)
			} else if raised[place].EndedMs == 0 {
				raised[place] = alert
			}
		}
	}
	listed := map[string]bool{}
	h.Open = slices.DeleteFunc(h.Open, func(o alerts.OpenAlert) (needless bool) {
		place, known := places[o.ID]
		needless, listed[o.ID] = !known || listed[o.ID] || raised[place].EndedMs != 0, true
		return needless
	})
	slices.SortStableFunc(raised, func(a, b *api.Alert) int { return cmp.Compare(a.RaisedMs, b.RaisedMs) })
	h.Book.Raised = raised
	return h
}
