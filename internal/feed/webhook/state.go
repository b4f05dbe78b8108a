package webhook

import (
	"cmp"
	"encoding/json"
	"errors"
	"io/fs"
	"maps"
	"os"
	"slices"
	"sync"
	"time"

	"coastpic/api"
	"coastpic/internal/cluster/wholefile"
	"coastpic/internal/coast"
)

// state is what outlasts a restart.
type state struct {
	SearchedMs int64                `json:"searched_ms"` // when every sector last listed all its recent alerts
	Alerts     map[string]*followed `json:"alerts"`

	path    string
	write   func(path string, text []byte) error
	kind    api.AlertKind
	box     *coast.Bounds
	mu      sync.Mutex
	unsaved bool
}

type followed struct {
	Alert     api.Alert `json:"alert"`
	Delivered []string  `json:"delivered"`
	Folded    bool      `json:"folded,omitzero"` // the pager knows its call by another id
	Undone    string    `json:"undone,omitzero"` // the last acknowledgement that was taken back

	departed  bool // from the outstanding list
	pause     time.Duration
	dueAt     time.Time
	underWay  bool
	bareSince time.Time // since when the lists have lacked its acknowledgement
}

func (f *followed) isOver() bool {
	return f.Alert.EndedMs != 0 && (f.Alert.Acknowledged != nil || f.Alert.FoldedInto != "")
}

// next returns its first event that has not been delivered, or "".
func (f *followed) next() string {
	switch {
	case f.Folded:
	case !slices.Contains(f.Delivered, raised):
		return raised
	case f.Alert.Acknowledged != nil && !slices.Contains(f.Delivered, acknowledged):
		return acknowledged
	case f.Alert.Acknowledged == nil && slices.Contains(f.Delivered, acknowledged):
		return unacknowledged
	case f.Alert.EndedMs != 0 && !slices.Contains(f.Delivered, ended):
		return ended
	}
	return ""
}

func openState(path string, kind api.AlertKind, box *coast.Bounds) (*state, error) {
	s := &state{SearchedMs: time.Now().UnixMilli(), Alerts: map[string]*followed{}, path: path, write: wholefile.Write, kind: kind, box: box, unsaved: true}
	text, err := os.ReadFile(path)
	if err == nil && (json.Unmarshal(text, s) != nil || s.Alerts == nil || slices.Contains(slices.Collect(maps.Values(s.Alerts)), nil)) {
		err = errors.New("it is damaged: delete it, and the outstanding alerts are sent again")
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	return s, s.save()
}

// save is for one goroutine. It writes without the lock, so that a slow disk holds up no alert.
func (s *state) save() error {
	text, err := s.takeUnsaved()
	if text != nil {
		err = s.write(s.path, text)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.unsaved = s.unsaved || err != nil
	return err
}

func (s *state) takeUnsaved() ([]byte, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.unsaved {
		return nil, nil
	}
	s.unsaved = false
	return json.Marshal(s)
}

// hear takes in a list. One node's may be older than another's was, so nothing is taken back here: see noteUndoings.
//
// A call that several sectors have raised is listed under any of its ids, and the pager hears of it under those that it knows.
// A search can have one of them alone, since its range parts them. Only the outstanding list shows that one stands by itself.
func (s *state) hear(alerts []api.Alert, outstanding bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	isKnown := func(id string) bool { return s.Alerts[id] != nil && (!outstanding || !s.Alerts[id].Folded) }
	for _, alert := range alerts {
		ids := append([]string{alert.ID}, alert.Folded...)
		if !slices.ContainsFunc(ids, isKnown) {
			// A search reaches further back only to explain a known alert. Any other of that time has been delivered and forgotten.
			if !outstanding && alert.RaisedMs < s.SearchedMs-overlapMs {
				continue
			}
			if !s.concerns(&alert) {
				continue
			}
			s.Alerts[alert.ID], s.unsaved = &followed{Alert: alert}, true
		}
		for k, id := range ids {
			if s.Alerts[id] == nil {
				s.Alerts[id], s.unsaved = &followed{Alert: alert, Folded: true}, true
			}
			was, now := &s.Alerts[id].Alert, alert
			now.ID, now.RaisedMs, now.Folded = id, was.RaisedMs, slices.Concat(ids[:k], ids[k+1:])
			now.Acknowledged, now.EndedMs = cmp.Or(now.Acknowledged, was.Acknowledged), cmp.Or(now.EndedMs, was.EndedMs)
			*was = now
		}
	}
}

// noteUndoings takes a list of all sectors. An acknowledgement has been undone if those lack it for longer than a node lags.
func (s *state) noteUndoings(outstanding []api.Alert) {
	const lagsWithin = 2 * time.Second
	s.mu.Lock()
	defer s.mu.Unlock()
	for i := range outstanding {
		listed := &outstanding[i]
		for _, id := range append([]string{listed.ID}, listed.Folded...) {
			switch f := s.Alerts[id]; {
			case f == nil:
			case listed.Acknowledged != nil || f.Alert.Acknowledged == nil:
				f.bareSince = time.Time{}
			case f.bareSince.IsZero():
				f.bareSince = time.Now()
			case time.Since(f.bareSince) >= lagsWithin:
				f.Undone, f.Alert.Acknowledged, f.bareSince, s.unsaved = f.Alert.Acknowledged.Act, nil, time.Time{}, true
			}
		}
	}
}

// concerns reports whether an alert may be about the box. One that lies at a site's mast may be about any water.
func (s *state) concerns(a *api.Alert) bool {
	return s.box == nil || a.LiesIn(s.box.Contains) || a.AtLatest().IsUnplaced() || len(a.Sites) > 0
}

func (s *state) noteOutstanding(alerts []api.Alert) {
	s.mu.Lock()
	defer s.mu.Unlock()
	listed := idsOf(alerts)
	for id, f := range s.Alerts {
		f.departed = !listed[id]
	}
}

func idsOf(alerts []api.Alert) map[string]bool {
	ids := make(map[string]bool, len(alerts))
	for k := range alerts {
		ids[alerts[k].ID] = true
		for _, id := range alerts[k].Folded {
			ids[id] = true
		}
	}
	return ids
}

// toSearch returns where a search must begin, and the alerts that it should explain.
func (s *state) toSearch() (fromMs int64, departed map[string]bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	fromMs, departed = s.SearchedMs-overlapMs, map[string]bool{}
	for id, f := range s.Alerts {
		if f.departed && !f.isOver() {
			fromMs, departed[id] = min(fromMs, f.Alert.RaisedMs), true
		}
	}
	return fromMs, departed
}

// noteSearch forgets the delivered alerts that no list will have again. Until a call ends, another sector may raise it too.
func (s *state) noteSearch(beganMs int64, departed map[string]bool, found []api.Alert) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.SearchedMs, s.unsaved = beganMs, true
	listed := idsOf(found)
	maps.DeleteFunc(s.Alerts, func(id string, f *followed) bool {
		// One that has left the list unacknowledged, as the oldest of a flood do, will have no further event either.
		longOver := (f.isOver() || departed[id]) && f.Alert.EndedMs != 0 && f.Alert.EndedMs < beganMs-overlapMs
		return f.next() == "" && f.departed && (departed[id] && !listed[id] || longOver)
	})
}

// pending returns each alert's next event: new emergencies first, and then those that have waited longest for a try.
func (s *state) pending() (events []event) {
	s.mu.Lock()
	defer s.mu.Unlock()
	var others []event
	for _, f := range s.Alerts {
		e := event{Event: f.next(), Alert: f.Alert, dueAt: f.dueAt, underWay: f.underWay}
		switch e.Event {
		case acknowledged:
			e.act = f.Alert.Acknowledged.Act
		case unacknowledged:
			e.act = f.Undone
		}
		if e.Event == raised && f.Alert.Rank == api.Emergency {
			events = append(events, e)
		} else if e.Event != "" {
			others = append(others, e)
		}
	}
	for _, list := range [][]event{events, others} {
		slices.SortFunc(list, func(a, b event) int {
			return cmp.Or(a.dueAt.Compare(b.dueAt), cmp.Compare(a.Alert.RaisedMs, b.Alert.RaisedMs))
		})
	}
	return append(events, others...)
}

func (s *state) noteUnderWay(e event) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if f := s.Alerts[e.Alert.ID]; f != nil {
		f.underWay = true
	}
}

// noteAttempt takes the outcome of a post. An event that met a pause of the whole pager needs none of its own.
func (s *state) noteAttempt(e event, began time.Time, delivered, paused bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	f := s.Alerts[e.Alert.ID]
	if f == nil {
		return
	}
	switch f.underWay = false; {
	case delivered && e.Event == unacknowledged:
		f.Delivered, f.pause, s.unsaved = slices.DeleteFunc(f.Delivered, func(event string) bool { return event == acknowledged }), 0, true
	case delivered:
		f.Delivered, f.pause, s.unsaved = append(f.Delivered, e.Event), 0, true
	case paused:
		f.dueAt = began
	default:
		f.pause = min(max(2*f.pause, time.Second), longestPause)
		f.dueAt = began.Add(f.pause)
	}
}
