// Package desk is the operators' side of the HTTP interface: alerts, zones, notes, lost vessels, trails and
// acts. It keeps nothing. A read puts one question to the watch of every sector, here or on
// another node, and joins the findings. An acknowledgement is an act in a sector's log. Any other write is an entry in
// the directory, which every sector copies.
package desk

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"coastpic/api"
	"coastpic/internal/alerts"
	"coastpic/internal/cluster/answer"
	"coastpic/internal/cluster/replica"
	"coastpic/internal/coast"
	"coastpic/internal/directory"
	"coastpic/internal/passage"
	"coastpic/internal/scope"
	"coastpic/internal/sector"
	"coastpic/internal/trail"
)

// Node is what a desk needs of the node that it is on.
type Node interface {
	// Watched is as in replica.Set.
	Watched(ctx context.Context, index int, sure bool) (*sector.Cut, error)
	// Restoring fails while a sector has yet to copy the last acts of the backup that the node has started from.
	Restoring(index int) error
	// WatchAfter reads the watch's memory from a checkpoint soon after a time, or returns nil if there is none.
	WatchAfter(ctx context.Context, index int, timeMs int64) (*alerts.Memory, error)
	// Past recomputes a second's revision 0, as the archive's Cut does.
	Past(ctx context.Context, index int, timeMs int64) (*sector.Cut, error)
	// Sightings searches the tracks that a sector has shown.
	Sightings(ctx context.Context, index int, q trail.Question) (trail.Found, error)
	// AskPeer gets a path from another node with a current replica, with the request's own token.
	AskPeer(ctx context.Context, r *http.Request, index int, path string) (*http.Response, error)
	// Act logs an act, or answers the request with why it could not.
	Act(w http.ResponseWriter, r *http.Request, index int, act api.Act) (logged api.Act, done bool)
	// Claim keeps other requests from the key of an act that is no entry, or answers the request if one has it.
	Claim(w http.ResponseWriter, r *http.Request, act api.Act) (ok bool)
	// Directory returns that, with every write that was confirmed before the request came.
	Directory() directory.State
	// Commit makes an act an entry there, unless the record's conditions fail, or answers the request with why it could not.
	Commit(w http.ResponseWriter, r *http.Request, record directory.Record) (_ *directory.Entry, ok bool)
	// Copy brings a sector up to the entry of an act.
	Copy(ctx context.Context, index int, id string) (sector.Receipt, error)
}

// Desk answers for the watch of a whole coast.
type Desk struct {
	// AskNode calls AnswerNode on another node with a current replica.
	AskNode func(ctx context.Context, index int, question []byte) ([]byte, error)
	// SyncDirectory returns once the node's directory has every write that was confirmed before the call.
	SyncDirectory func(ctx context.Context) error
	// SearchPassages searches the finals that a sector has shown.
	SearchPassages func(ctx context.Context, index int, q passage.Question) (passage.Found, error)
	// StoredAlerts is as archive.Archive's AlertsBetween. Without it, only the books are read.
	StoredAlerts func(ctx context.Context, index int, fromMs, toMs int64, wanted func(*api.Alert) bool) (alerts.Book, error)
	// Unproven lists the times of a range of which alerts and acts may have been lost. It is optional.
	Unproven func(ctx context.Context, fromMs, toMs int64) []api.TrailGap

	node         Node
	layout       func() *coast.Layout
	lists        sync.Map // of *atomic.Pointer[outstanding], by sector
	rulingTurns  chan struct{}
	sharedAlerts sync.Map // by sector
	rounds       rounds
}

// New returns a desk.
func New(node Node, layout func() *coast.Layout) *Desk {
	return &Desk{
		node: node, layout: layout, rulingTurns: make(chan struct{}, rulingsAtOnce),
		rounds: rounds{copied: map[int]string{}, said: map[int]map[api.Class]scope.Vessels{}},
	}
}

// Reads returns the routes that any viewer may use.
func (d *Desk) Reads() map[string]http.HandlerFunc {
	return map[string]http.HandlerFunc{
		"GET /v1/alerts":                 d.getAlerts,
		"GET /v1/zones":                  d.getZones,
		"GET /v1/notes":                  d.getNotes,
		"GET /v1/lists":                  d.getLists,
		"GET /v1/lists/{id}":             d.getList,
		"GET /v1/marks":                  d.getMarks,
		"GET /v1/acts":                   d.getActs,
		"GET /v1/lost":                   d.getLost,
		"GET /v1/passages":               d.getPassages,
		"GET /v1/trail":                  d.getTrail,
		"GET /v1/tracks/{id}":            d.getTrack,
		"GET /v1/tracks/{id}/note":       d.getNote,
		"GET /v1/sectors/{sector}/watch": d.answerPeer,
	}
}

// Acknowledging is the one of the Writes that does not need the directory.
const Acknowledging = "POST /v1/alerts/{id}/acknowledge"

// Writes returns the routes that need an operator.
func (d *Desk) Writes() map[string]http.HandlerFunc {
	return map[string]http.HandlerFunc{
		Acknowledging:                d.writing((*write).acknowledge),
		"PUT /v1/zones/{id}":         d.writing((*write).putZone),
		"DELETE /v1/zones/{id}":      d.writing((*write).removeZone),
		"PUT /v1/tracks/{id}/note":   d.writing((*write).putNote),
		"PUT /v1/tracks/{id}/class":  d.writing((*write).putClass),
		"PUT /v1/lists/{id}":         d.writing((*write).putList),
		"DELETE /v1/lists/{id}":      d.writing((*write).removeList),
		"POST /v1/tracks":            d.writing((*write).putTrack),
		"DELETE /v1/tracks/{id}":     d.writing((*write).removeTrack),
		"POST /v1/tracks/merge":      d.writing(inTurn((*write).merge)),
		"POST /v1/tracks/{id}/split": d.writing(inTurn((*write).split)),
		"POST /v1/acts/{id}/undo":    d.writing((*write).undo),
	}
}

// A sector that does not answer in this time is left out. Reading history takes longer.
const presentWithin, pastWithin = 3 * time.Second, time.Minute

// askWhole is ask, whatever the caller's scope.
func (d *Desk) askWhole(r *http.Request, index int, q question) (findings, error) {
	ctx, cancel := context.WithTimeout(r.Context(), q.patience())
	defer cancel()
	found, err := d.find(ctx, index, q)
	if !errors.Is(err, replica.ErrNotCurrent) {
		return found, err
	}
	if q.Scoped || q.Topic == classed || q.Topic == passages {
		return d.askAsNode(ctx, index, q)
	}
	text, _ := json.Marshal(q) // its numbers were checked
	response, err := d.node.AskPeer(ctx, r, index, fmt.Sprintf("/v1/sectors/%s/watch?question=%s", d.layout().Sectors[index].ID, url.QueryEscape(string(text))))
	if err != nil {
		return found, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return found, fmt.Errorf("a replica answered %s", response.Status)
	}
	err = json.NewDecoder(response.Body).Decode(&found)
	return found, err
}

func (d *Desk) answerPeer(w http.ResponseWriter, r *http.Request) {
	index, known := d.layout().SectorIndex(r.PathValue("sector"))
	var q question
	if err := json.Unmarshal([]byte(r.FormValue("question")), &q); err != nil || !known || q.Topic == passages {
		answer.Errorf(w, http.StatusBadRequest, "this route is for nodes: give a sector and a question")
		return
	}
	err := q.check()
	if q.Topic == sightings {
		err = cmp.Or(err, q.Trail.Check())
	}
	if err != nil {
		answer.Errorf(w, http.StatusBadRequest, "%v", err)
		return
	}
	ctx, cancel := context.WithTimeout(r.Context(), q.patience())
	defer cancel()
	found, err := d.find(ctx, index, q)
	if err != nil {
		answer.Errorf(w, http.StatusServiceUnavailable, "%v", err)
		return
	}
	answer.Long(w, r, func() any { return found })
}

// survey is every sector's findings. Those of a sector that did not answer are empty.
type survey struct {
	bySector []findings
	copies   []findings // that withCopies has asked for
	gaps
	problem error
}

// gaps says what a list lacks.
type gaps struct {
	MissingSectors []string `json:"missing_sectors,omitempty"`
	// CompleteFromMs is set if history no longer has all that was asked for.
	CompleteFromMs int64 `json:"complete_from_ms,omitempty"`
	// AsRaised means that it lacks no alert for all that, but only how the open ones then stood.
	AsRaised bool `json:"as_raised,omitempty"`
	// Unproven are the times of its range of which a log may have lost something.
	Unproven []api.TrailGap `json:"unproven,omitempty"`
}

// askEach puts a question to some sectors at once.
func (d *Desk) askEach(r *http.Request, sectors []int, q question) ([]findings, []error) {
	found, problems := make([]findings, len(sectors)), make([]error, len(sectors))
	answer.Each(len(sectors), func(i int) { found[i], problems[i] = d.ask(r, sectors[i], q) })
	return found, problems
}

// survey asks all the sectors.
// If none knows an id, but one has lately shown a vessel under it, the answers are about that vessel.
func (d *Desk) survey(r *http.Request, q question) survey {
	s := d.surveyAsAsked(r, q)
	present := s.having(func(f findings) bool { return f.ShownNowAs != "" })
	if len(present) == 0 || s.problem != nil || slices.ContainsFunc(s.bySector, func(f findings) bool { return f.acquaintance() > 0 }) {
		return s
	}
	formerID := q.ID
	q.ID = s.bySector[present[0]].ShownNowAs
	again := d.surveyAsAsked(r, q)
	_, best := again.bestAcquainted()
	if best.Identity == nil {
		return s
	}
	best.Identity.Was = append(best.Identity.Was, formerID)
	return again
}

func (d *Desk) surveyAsAsked(r *http.Request, q question) (s survey) {
	layout := d.layout()
	all := make([]int, len(layout.Sectors))
	for index := range all {
		all[index] = index
	}
	var problems []error
	s.bySector, problems = d.askEach(r, all, q)
	d.awaitNewOwner(r, q, s.bySector, problems)
	for index, err := range problems {
		found := &s.bySector[index]
		s.CompleteFromMs = max(s.CompleteFromMs, found.CompleteFromMs)
		if found.answered = err == nil; err != nil {
			s.MissingSectors, s.problem = append(s.MissingSectors, layout.Sectors[index].ID), err
		}
		for _, id := range found.Heirs {
			if _, asked := layout.SectorIndex(id); !asked {
				s.MissingSectors, s.problem = append(s.MissingSectors, id), errUnheardOf(id)
			}
		}
	}
	if q.isRange() && d.Unproven != nil {
		s.Unproven = d.Unproven(r.Context(), q.FromMs, q.ToMs)
	}
	s.AsRaised = s.CompleteFromMs != 0 && !slices.ContainsFunc(s.bySector, func(f findings) bool { return f.CompleteFromMs != 0 && !f.AsRaised })
	return s
}

// gather is survey, but if no sector answers it answers the request.
func (d *Desk) gather(w http.ResponseWriter, r *http.Request, q question) (s survey, ok bool) {
	if s = d.survey(r, q); !s.anyAnswered() {
		s.unavailable(w)
	}
	return s, s.anyAnswered()
}

// having lists the sectors whose findings pass a test.
func (s *survey) having(test func(findings) bool) (sectors []int) {
	for index, found := range s.bySector {
		if test(found) {
			sectors = append(sectors, index)
		}
	}
	return sectors
}

func hasAnswered(f findings) bool { return f.answered }

func (s *survey) anyAnswered() bool {
	return len(s.having(hasAnswered)) > 0
}

func (s *survey) unavailable(w http.ResponseWriter) {
	answer.Errorf(w, http.StatusServiceUnavailable, "no replica answered for sector %s: try again, or another node: %v", s.MissingSectors[0], s.problem)
}

// notFound answers for something that no sector has, unless one that did not answer might.
func (s *survey) notFound(w http.ResponseWriter, format string, values ...any) {
	if s.problem != nil {
		s.unavailable(w)
		return
	}
	answer.Errorf(w, http.StatusNotFound, format, values...)
}

// joined returns one list from all the sectors. It is never nil.
func joined[T any](s survey, list func(findings) []T) []T {
	all := []T{}
	for _, found := range s.bySector {
		all = append(all, list(found)...)
	}
	return all
}

func (d *Desk) listOf(index int) *atomic.Pointer[outstanding] {
	list, _ := d.lists.LoadOrStore(index, new(atomic.Pointer[outstanding]))
	return list.(*atomic.Pointer[outstanding])
}
