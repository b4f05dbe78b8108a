package desk

import (
	"crypto/rand"
	"encoding/json"
	"errors"
	"net/http"
	"slices"

	"coastpic/api"
	"coastpic/internal/alerts"
	"coastpic/internal/cluster/answer"
	"coastpic/internal/coast"
)

const bodyBytes = 128 << 10

// decode reads a request's body, or answers with what it should have been.
func decode(w http.ResponseWriter, r *http.Request, into any, wanted string) bool {
	decoder := json.NewDecoder(http.MaxBytesReader(w, r.Body, bodyBytes))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(into); err != nil {
		answer.Errorf(w, http.StatusBadRequest, "the body is not %s: %v", wanted, err)
		return false
	}
	return true
}

// refuse answers if there is an error.
func refuse(w http.ResponseWriter, err error) bool {
	if err != nil {
		answer.Errorf(w, http.StatusBadRequest, "%v", err)
	}
	return err != nil
}

// do logs one act in some sectors, and returns once it shows in the last of them, with that one's
// answer to a question. Otherwise it answers the request.
func (d *Desk) do(w http.ResponseWriter, r *http.Request, sectors []int, act api.Act, then question) (logged api.Act, found findings, done bool) {
	if refuse(w, alerts.Check(&act)) {
		return act, found, false
	}
	if r.Header.Get("Idempotency-Key") == "" {
		r.Header.Set("Idempotency-Key", rand.Text()) // one id in every sector
	}
	for _, index := range sectors {
		if logged, done = d.node.Act(w, r, index, act); !done {
			return act, found, false
		}
	}
	found, err := d.ask(r, sectors[len(sectors)-1], then)
	if err != nil {
		answer.Errorf(w, http.StatusServiceUnavailable, "it is logged as act %s, but does not show yet: %v", logged.ID, err)
	}
	return logged, found, err == nil
}

// answerWithAct is do, for an act that is its own answer.
func (d *Desk) answerWithAct(w http.ResponseWriter, r *http.Request, sectors []int, kind api.ActKind, operation api.Operation) {
	if logged, _, done := d.do(w, r, sectors, api.Act{Kind: kind, Operation: operation}, about(nothing, "")); done {
		answer.JSON(w, http.StatusOK, logged)
	}
}

// having lists the sectors whose findings pass a test.
func (s survey) having(test func(findings) bool) (sectors []int) {
	for index, found := range s.bySector {
		if test(found) {
			sectors = append(sectors, index)
		}
	}
	return sectors
}

// gatherAll is gather, for an act that may concern every sector and so cannot do without one.
func (d *Desk) gatherAll(w http.ResponseWriter, r *http.Request, q question) (survey, bool) {
	s, ok := d.gather(w, r, q)
	if ok && s.problem != nil {
		s.unavailable(w)
		return s, false
	}
	return s, ok
}

func (d *Desk) acknowledge(w http.ResponseWriter, r *http.Request) {
	q := about(oneAlert, r.PathValue("id"))
	s, ok := d.gather(w, r, q)
	if !ok {
		return
	}
	sectors := s.having(func(f findings) bool { return len(f.Alerts) > 0 })
	if len(sectors) == 0 {
		s.notFound(w, "there is no alert %.40q, or it ended long ago", q.ID)
		return
	}
	alert := s.bySector[sectors[0]].Alerts[0]
	if alert.Acknowledged == nil {
		_, found, done := d.do(w, r, sectors, api.Act{Kind: api.Acknowledge, Operation: api.Operation{Alert: q.ID}}, q)
		if !done {
			return
		}
		alert = append(found.Alerts, alert)[0] // unless the book has just dropped it
	}
	answer.JSON(w, http.StatusOK, alert)
}

func (d *Desk) putZone(w http.ResponseWriter, r *http.Request) {
	zone := api.Zone{ID: r.PathValue("id")}
	if !decode(w, r, &zone, `a zone, such as {"polygon": [[lon, lat], ...]}`) || refuse(w, d.checkZone(zone, r.PathValue("id"))) {
		return
	}
	s, ok := d.gatherAll(w, r, about(zones, ""))
	if !ok {
		return
	}
	if others := slices.DeleteFunc(s.zones(), isCalled(zone.ID)); len(others) >= coast.MostZones {
		answer.Errorf(w, http.StatusBadRequest, "there are %d zones already: remove one first", len(others))
		return
	}
	zone.Drawn = nil
	everywhere := s.having(func(findings) bool { return true })
	if act, _, done := d.do(w, r, everywhere, api.Act{Kind: api.PutZone, Operation: api.Operation{Zone: &zone}}, about(nothing, "")); done {
		zone.Drawn = new(act.Signature())
		answer.JSON(w, http.StatusOK, zone)
	}
}

func isCalled(id string) func(api.Zone) bool { return func(z api.Zone) bool { return z.ID == id } }

func (d *Desk) checkZone(zone api.Zone, id string) error {
	if err := coast.CheckZone(zone); err != nil {
		return err
	}
	switch {
	case zone.ID != id:
		return errors.New(`the body's "id" is not the path's`)
	case !coast.NewRing(zone.Polygon).Bounds.Overlaps(d.layout().Coast.Bounds):
		return errors.New("the zone lies outside the coast's bounds: write each corner as [longitude, latitude]")
	}
	return nil
}

func (d *Desk) removeZone(w http.ResponseWriter, r *http.Request) {
	id := r.PathValue("id")
	s, ok := d.gatherAll(w, r, about(zones, ""))
	if !ok {
		return
	}
	if sectors := s.having(func(f findings) bool { return slices.ContainsFunc(f.Zones, isCalled(id)) }); len(sectors) > 0 {
		d.answerWithAct(w, r, sectors, api.RemoveZone, api.Operation{Zone: &api.Zone{ID: id}})
	} else {
		s.notFound(w, "there is no zone %.40q", id)
	}
}

func (d *Desk) putNote(w http.ResponseWriter, r *http.Request) {
	var body struct {
		Text *string `json:"text"`
		// A note that was read can be sent back.
		Track string `json:"track"`
		api.Signature
	}
	if !decode(w, r, &body, `a note, such as {"text": "boarded"}`) {
		return
	}
	if body.Text == nil {
		answer.Errorf(w, http.StatusBadRequest, `the note has no "text": give an empty one to remove it`)
		return
	}
	sectors, found, ok := d.locate(w, r, r.PathValue("id"))
	if !ok {
		return
	}
	if !d.hasRoomForNote(w, r, sectors[len(sectors)-1], found) {
		return
	}
	operation := api.Operation{Text: *body.Text, Tracks: []api.Sighting{found.sighting()}}
	if act, _, done := d.do(w, r, sectors, api.Act{Kind: api.PutNote, Operation: operation}, about(nothing, "")); done {
		answer.JSON(w, http.StatusOK, api.Note{Track: found.Identity.ID, Text: act.Text, Signature: act.Signature()})
	}
}

func (d *Desk) hasRoomForNote(w http.ResponseWriter, r *http.Request, index int, vessel findings) bool {
	all, _ := d.ask(r, index, question{Topic: notes, AtMs: alerts.Now}) // if this fails, so will the act
	if len(all.Notes)-len(vessel.Notes) >= alerts.MostNotes {
		answer.Errorf(w, http.StatusBadRequest, "there are %d notes already: remove one first", len(all.Notes))
		return false
	}
	return true
}

func (f findings) sighting() api.Sighting {
	return api.Sighting{ID: f.Identity.ID, Reports: f.Reports[:min(len(f.Reports), alerts.MostReports)]}
}

func (d *Desk) merge(w http.ResponseWriter, r *http.Request) {
	var body struct {
		Tracks []api.Sighting `json:"tracks"`
	}
	if !decode(w, r, &body, `two tracks, such as {"tracks": [{"id": "A"}, {"id": "B"}]}`) {
		return
	}
	if len(body.Tracks) != 2 {
		answer.Errorf(w, http.StatusBadRequest, `a merge needs two "tracks", not %d`, len(body.Tracks))
		return
	}
	var sectors []int
	var owners [2]int
	for i, seen := range body.Tracks {
		answering, found, ok := d.locate(w, r, seen.ID)
		if !ok {
			return
		}
		if sectors, owners[i] = answering, answering[len(answering)-1]; len(seen.Reports) == 0 {
			body.Tracks[i] = found.sighting()
		}
	}
	if owners[0] != owners[1] {
		answer.Errorf(w, http.StatusBadRequest, "the tracks are in different sectors, and cannot be merged")
		return
	}
	d.answerWithAct(w, r, sectors, api.Merge, api.Operation{Tracks: body.Tracks})
}

func (d *Desk) split(w http.ResponseWriter, r *http.Request) {
	var body struct {
		Reports []api.ReportID `json:"reports"`
	}
	if !decode(w, r, &body, `some of a track's sources, such as {"reports": [{"site": "radar-1", "label": "7", "time_ms": 1798761600420}]}`) {
		return
	}
	sectors, found, ok := d.locate(w, r, r.PathValue("id"))
	if !ok {
		return
	}
	rest := found.sighting()
	rest.Reports = slices.DeleteFunc(rest.Reports, func(report api.ReportID) bool { return slices.ContainsFunc(body.Reports, report.SameLabel) })
	d.answerWithAct(w, r, sectors, api.Split, api.Operation{Tracks: []api.Sighting{rest, {ID: rest.ID, Reports: body.Reports}}})
}

func (d *Desk) undo(w http.ResponseWriter, r *http.Request) {
	id := r.PathValue("id")
	s, ok := d.gatherAll(w, r, about(oneAct, id))
	if !ok {
		return
	}
	switch sectors := s.having(func(f findings) bool { return len(f.Acts) > 0 }); {
	case len(sectors) == 0:
		s.notFound(w, "there is no operator's act %.40q, or it is too old to be undone", id)
	case s.bySector[sectors[0]].Acts[0].Kind == api.Undo:
		answer.Errorf(w, http.StatusBadRequest, "an undo cannot be undone: do the act again")
	default:
		d.answerWithAct(w, r, sectors, api.Undo, api.Operation{Undoes: id})
	}
}
