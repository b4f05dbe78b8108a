package book

import (
	"cmp"
	"maps"
	"slices"

	"coastpic/api"
	"coastpic/internal/alerts/calls"
)

// MostEnded alerts of each kind stay in the book, so that a flood of one kind pushes out no other.
const (
	MostEnded     = 8192
	reservedEnded = 256
)

// Book is the record of the watch: its alerts, and what operators did. Zones, notes and
// acknowledgements are all read off the acts, so it can say how they stood at an earlier time, and
// undoing an act only strikes it out.
type Book struct {
	CoastZones []api.Zone   `json:"coast_zones"`
	Raised     []*api.Alert `json:"alerts"` // oldest first, without acknowledgements
	Entries    []Entry      `json:"acts"`   // in the coast's order
	// DroppedMs is the last time of which the book has lost something. An older book has it.
	DroppedMs int64 `json:"dropped_ms"`
	// ActsDroppedMs is the same for acts alone, which outlast the alerts of a busy coast by far. It is at most DroppedMs.
	ActsDroppedMs int64 `json:"acts_dropped_ms"`
	// UnlistedMs is the last time at which an alert that it has dropped was still outstanding.
	UnlistedMs int64 `json:"unlisted_ms,omitempty"`
	// DroppedOrder is the highest order of an act that it has dropped, other than an acknowledgement.
	DroppedOrder int64      `json:"dropped_order,omitempty"`
	Overlooked   Overlooked `json:"overlooked,omitzero"`
}

// Overlooked counts the alerts that a book has dropped though nobody had acknowledged them.
type Overlooked struct {
	Count int `json:"count"`
	// The place of the last decides which half of a divided sector keeps the count.
	Lat float64 `json:"lat"`
	Lon float64 `json:"lon"`
}

// WithAlerts returns the book with the alerts that a step has raised or ended.
func (b Book) WithAlerts(changed []api.Alert) Book {
	if len(changed) == 0 {
		return b
	}
	ended := map[string]*api.Alert{}
	b.Raised = slices.Clone(b.Raised)
	for _, alert := range changed {
		if alert.EndedMs == 0 {
			b.Raised = append(b.Raised, &alert)
		} else {
			ended[alert.ID] = &alert
		}
	}
	over := map[api.AlertKind][]*api.Alert{}
	for i, alert := range b.Raised {
		if b.Raised[i] = cmp.Or(ended[alert.ID], alert); b.Raised[i].EndedMs != 0 {
			over[alert.Kind] = append(over[alert.Kind], b.Raised[i])
		}
	}
	var excess []*api.Alert
	for kind, ofKind := range over {
		if kind != api.AlertDistress {
			excess = append(excess, b.excess(ofKind)...)
		}
	}
	b, _ = b.without(excess, max(changed[0].RaisedMs, changed[0].EndedMs))
	return b
}

// WithRoomForCalls drops calls as a step begins. So the step can fold those that nobody has acknowledged, and each call is in
// the book of the second in which it ended, where history finds it. Neither cleared nor folded calls take the room of outstanding ones.
func (b Book) WithRoomForCalls(nowMs int64) (_ Book, outstanding []*api.Alert) {
	if len(b.Raised) <= MostEnded {
		return b, nil
	}
	type room struct{ folded, acknowledged bool }
	acknowledged, rooms := b.Acknowledgements(calls.Now), map[room][]*api.Alert{}
	for _, alert := range b.Raised {
		if alert.Kind == api.AlertDistress && alert.EndedMs != 0 {
			r := room{alert.FoldedInto != "", acknowledged[alert.ID] != nil}
			rooms[r] = append(rooms[r], alert)
		}
	}
	var excess []*api.Alert
	for _, ended := range rooms {
		excess = append(excess, b.excess(ended)...)
	}
	return b.without(excess, nowMs)
}

// without drops some ended alerts, and returns those that were still outstanding.
func (b Book) without(excess []*api.Alert, nowMs int64) (_ Book, outstanding []*api.Alert) {
	if len(excess) == 0 {
		return b, nil
	}
	dropped := map[*api.Alert]bool{}
	for _, alert := range excess {
		dropped[alert], b.DroppedMs = true, max(b.DroppedMs, alert.EndedMs)
	}
	acknowledged := b.Acknowledgements(calls.Now)
	for _, alert := range b.Raised {
		switch signature := acknowledged[alert.ID]; {
		case !dropped[alert], alert.FoldedInto != "":
		case signature != nil:
			b.UnlistedMs = max(b.UnlistedMs, signature.TimeMs)
		default:
			b.Overlooked = Overlooked{b.Overlooked.Count + 1, alert.Lat, alert.Lon}
			b.UnlistedMs, outstanding = max(b.UnlistedMs, nowMs), append(outstanding, alert)
		}
	}
	b.Raised = slices.DeleteFunc(slices.Clone(b.Raised), func(alert *api.Alert) bool { return dropped[alert] })
	return b, outstanding
}

// excess returns those of one kind's ended alerts for which there is no room. Those that ended first go first, but each site
// keeps a reserve of those that nobody has acknowledged, so that a flood pushes out only its own.
func (b *Book) excess(ended []*api.Alert) []*api.Alert {
	if len(ended) <= MostEnded {
		return nil
	}
	slices.SortStableFunc(ended, func(x, y *api.Alert) int { return cmp.Compare(y.EndedMs, x.EndedMs) })
	acknowledged, counts := b.Acknowledgements(calls.Now), map[string]int{}
	var reserved, rest []*api.Alert // newest first
	for _, alert := range ended {
		if acknowledged[alert.ID] != nil || counts[alert.Witness] == reservedEnded {
			rest = append(rest, alert)
		} else {
			reserved = append(reserved, alert)
			counts[alert.Witness]++
		}
	}
	return rest[max(0, MostEnded-len(reserved)):]
}

// Extended returns a book that also has what this one has dropped, as far as an older one has it.
func (b Book) Extended(older Book) Book {
	b.Raised = union(b.Raised, older.Raised, idAndTimeOf)
	b.Entries = union(b.Entries, older.Entries, Entry.idAndTime)
	b.DroppedMs, b.ActsDroppedMs = older.DroppedMs, older.ActsDroppedMs
	return b
}

// WithOutcomes returns a book in which some alerts have ended as they say, and which has the acts of a later one too.
func (b Book) WithOutcomes(alerts []api.Alert, later Book) Book {
	outcomes := map[string]api.Alert{}
	for _, alert := range alerts {
		outcomes[alert.ID] = alert
	}
	b.Raised = slices.Clone(b.Raised)
	for i, raised := range b.Raised {
		if outcome := outcomes[raised.ID]; raised.EndedMs == 0 && outcome.EndedMs != 0 {
			b.Raised[i] = new(*raised)
			b.Raised[i].EndedMs, b.Raised[i].Latest, b.Raised[i].FoldedInto = outcome.EndedMs, outcome.Latest, outcome.FoldedInto
		}
	}
	b.Entries = union(b.Entries, later.Entries, Entry.idAndTime)
	return b
}

func idAndTimeOf(a *api.Alert) (string, int64) { return a.ID, a.RaisedMs }

func (e Entry) idAndTime() (string, int64) { return e.ID, e.EffectMs }

// union keeps the newer of two with one id, and sorts them all by time.
func union[T any](newer, older []T, key func(T) (id string, timeMs int64)) []T {
	known := make(map[string]bool, len(newer))
	for _, one := range newer {
		id, _ := key(one)
		known[id] = true
	}
	all := slices.DeleteFunc(slices.Clone(older), func(one T) bool { id, _ := key(one); return known[id] })
	all = append(all, newer...)
	slices.SortStableFunc(all, func(a, b T) int {
		_, aMs := key(a)
		_, bMs := key(b)
		return cmp.Compare(aMs, bMs)
	})
	return all
}

// Alerts returns those raised by a time, oldest first, as they stood then.
func (b *Book) Alerts(atMs int64) []api.Alert {
	acknowledged := b.Acknowledgements(atMs)
	alerts := make([]api.Alert, 0, len(b.Raised))
	for _, raised := range b.Raised {
		if raised.RaisedMs > atMs {
			break
		}
		alert := *raised
		if alert.EndedMs > atMs {
			alert.EndedMs, alert.Latest, alert.FoldedInto = 0, nil, ""
		}
		alert.Tracks = append([]string{}, alert.Tracks...) // a checkpoint does not tell none from nil
		alert.Acknowledged = acknowledged[alert.ID]
		alerts = append(alerts, alert)
	}
	return alerts
}

// Acknowledgements gives the first for each alert.
func (b *Book) Acknowledgements(atMs int64) map[string]*api.Signature {
	first := map[string]*api.Signature{}
	for e := range b.InForce(atMs, api.Acknowledge) {
		for _, id := range e.acknowledged() {
			signature := e.Signature()
			if slices.Contains(e.Folded, id) {
				signature.Via = e.Alert
			}
			first[id] = cmp.Or(first[id], &signature)
		}
	}
	return first
}

// Zones returns those in force at a time, in order of id. It is for whoever logs an act to keep them within their bounds.
func (b *Book) Zones(atMs int64) []api.Zone {
	byID := map[string]api.Zone{}
	for _, zone := range b.CoastZones {
		byID[zone.ID] = zone
	}
	for e := range b.InForce(atMs, api.PutZone, api.RemoveZone) {
		if delete(byID, e.Zone.ID); e.Kind == api.PutZone {
			drawn := *e.Zone
			drawn.Drawn = new(e.Signature())
			byID[drawn.ID] = drawn
		}
	}
	zones := slices.AppendSeq([]api.Zone{}, maps.Values(byID))
	slices.SortFunc(zones, func(a, b api.Zone) int { return cmp.Compare(a.ID, b.ID) })
	return zones
}

// ZonesChangedMs is the last time at which an act may have changed the zones.
func (b *Book) ZonesChangedMs() (timeMs int64) {
	for i := range b.Entries {
		if e := &b.Entries[i]; e.Zone != nil {
			timeMs = max(timeMs, e.EffectMs, e.UndoneMs)
		}
	}
	return timeMs
}
