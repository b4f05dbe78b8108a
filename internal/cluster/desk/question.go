package desk

import (
	"cmp"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"time"

	"coastpic/api"
	"coastpic/internal/alerts"
	"coastpic/internal/cluster/answer"
	"coastpic/internal/coast"
	"coastpic/internal/passage"
	"coastpic/internal/trail"
)

// textBytes is the longest name that a report may carry, and so the longest that is worth searching for.
const textBytes = 256

// topic is what a question is about.
type topic string

const (
	nothing           topic = ""            // it only waits until the sector shows every act
	outstandingAlerts topic = "outstanding" // not ended, or not acknowledged
	raisedAlerts      topic = "raised"
	callersAlerts     topic = "callers" // of some callers, unless they ended before FromMs
	oneAlert          topic = "alert"
	zones             topic = "zones"
	notes             topic = "notes"
	acts              topic = "acts"
	oneAct            topic = "act"
	lostVessels       topic = "lost"
	contacts          topic = "contacts"
	sightings         topic = "sightings"
	watchLists        topic = "lists"
	marked            topic = "marks"   // classes and manual tracks
	classed           topic = "classed" // and the zones: all that scopes are judged by
	passages          topic = "passages"
	oneTrack          topic = "track" // its identity, its sources and its note
)

// question is put to each sector. Nodes send it to each other as JSON.
type question struct {
	Topic topic
	// Sure asks for all that any node has answered for. The lists that consoles poll do without.
	Sure bool
	// Key is that of a write. It also asks what the key has been used for, and what a new act must know.
	Key string `json:",omitempty"`
	// Scoped also asks for what a scope needs to judge the findings.
	Scoped bool `json:",omitempty"`
	// Fate asks which vessel had a track's id at AtMs, and whether it was lost then.
	Fate bool `json:",omitempty"`
	// StepMs asks the sector to wait for its step of that second.
	StepMs int64 `json:",omitempty"`

	ID, Text           string
	FromMs, ToMs, AtMs int64
	Kind               api.AlertKind // empty for all
	Box                *coast.Bounds
	Callers            []uint32         `json:",omitempty"`
	Limit              int              // 0 for no limit
	Trail              trail.Question   `json:",omitzero"`
	Passages           passage.Question `json:",omitzero"`
}

func about(t topic, id string) question {
	return question{Topic: t, ID: id, Sure: true, ToMs: alerts.Now, AtMs: alerts.Now}
}

// parse reads a request's question, or answers with what is wrong with it.
func parse(w http.ResponseWriter, r *http.Request, t topic) (q question, ok bool) {
	q = about(t, r.PathValue("id"))
	q.Text, q.Kind = r.FormValue("q"), api.AlertKind(r.FormValue("kind"))
	var limit int64
	err := cmp.Or(readNumber(r, "from_ms", &q.FromMs), readNumber(r, "to_ms", &q.ToMs), readNumber(r, "at_ms", &q.AtMs), readNumber(r, "limit", &limit))
	if q.Limit = int(limit); err == nil && r.Form.Has("bbox") {
		q.Box = new(coast.Bounds)
		*q.Box, err = coast.ParseBox(r.FormValue("bbox"))
	}
	if err = cmp.Or(err, q.check()); err != nil {
		answer.Errorf(w, http.StatusBadRequest, "%v", err)
	}
	return q, err == nil
}

// check serves for a peer's question too, since any viewer's token can pose as one.
func (q question) check() error {
	switch {
	case !slices.ContainsFunc(api.AlertKinds, q.wants):
		return fmt.Errorf("kind is %.40q: give one of %v", q.Kind, api.AlertKinds)
	case len(q.Text) > textBytes:
		return fmt.Errorf("q has %d bytes: give at most %d", len(q.Text), textBytes)
	case q.Limit < 0:
		return fmt.Errorf("limit is %d: give 0 or more", q.Limit)
	case q.Box != nil:
		return q.Box.Check()
	}
	return nil
}

func readNumber(r *http.Request, name string, into *int64) error {
	text := r.FormValue(name)
	if text == "" {
		return nil
	}
	number, err := strconv.ParseInt(text, 10, 64)
	if err != nil || number < 0 {
		return fmt.Errorf("%s is %.40q: give a whole number, 0 or more", name, text)
	}
	*into = number
	return nil
}

func (q question) isRange() bool { return q.Topic == raisedAlerts || q.Topic == acts }

// readsEntries reports whether the answer is made of acts that a sector copies from the directory.
func (q question) readsEntries() bool {
	return slices.Contains([]topic{zones, notes, acts, oneAct, oneTrack, watchLists, marked, classed}, q.Topic)
}

func (q question) patience() time.Duration {
	if q.isRange() || q.Topic == sightings || q.Topic == passages || q.AtMs != alerts.Now {
		return pastWithin
	}
	return presentWithin
}

func (q question) covers(lat, lon float64) bool { return q.Box == nil || q.Box.Contains(lat, lon) }

func (q question) coversAlert(a *api.Alert) bool { return a.LiesIn(q.covers) }

// isFold reports whether an alert holds folded calls, which may lie in any waters.
func isFold(a *api.Alert) bool { return a.Holds != api.Period{} }

func (q question) wants(kind api.AlertKind) bool { return q.Kind == "" || q.Kind == kind }

func (q question) spans(timeMs int64) bool { return q.FromMs <= timeMs && timeMs <= q.ToMs }

func limited[T any](q question, list []T) []T {
	return list[:min(len(list), cmp.Or(q.Limit, len(list)))]
}
