package desk

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net/http"
	"reflect"
	"slices"
	"time"

	"coastpic/api"
	"coastpic/internal/alerts"
	"coastpic/internal/cluster/answer"
	"coastpic/internal/cluster/credential"
	"coastpic/internal/sleep"
)

// Every write takes one path. It asks the sectors how things stand, and what its key has been used for. A retry then takes up the
// act that was logged, and a new request makes one. The act is logged in each sector that it concerns, and is confirmed once all show it.

const (
	keyHeader = "Idempotency-Key"
	bodyBytes = 128 << 10
)

// Digest stands for a request, with its caller and its content.
func Digest(r *http.Request, content []byte) string {
	sum := sha256.Sum256(fmt.Appendf(nil, "%q %q %q %s", credential.Caller(r.Context()).Who(), r.Method, r.URL.Path, content))
	return base64.RawURLEncoding.EncodeToString(sum[:16])
}

// write is one operator's request. Its methods answer the request whenever they return false.
type write struct {
	*Desk
	w      http.ResponseWriter
	r      *http.Request
	body   []byte
	before survey
}

func (d *Desk) writing(handle func(*write)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, bodyBytes))
		if err != nil {
			answer.Errorf(w, http.StatusBadRequest, "the body cannot be read: %v", err)
			return
		}
		if r.Header.Get(keyHeader) == "" {
			r.Header.Set(keyHeader, rand.Text()) // one id in every sector
		}
		handle(&write{Desk: d, w: w, r: r, body: bytes.TrimSpace(body)})
	}
}

// refuse answers if there is an error.
func (x *write) refuse(err error) bool {
	if err != nil {
		answer.Errorf(x.w, http.StatusBadRequest, "%v", err)
	}
	return err != nil
}

// look asks how things stand. Some sectors may not answer.
func (x *write) look(t topic, id string) {
	q := about(t, id)
	q.Key = x.r.Header.Get(keyHeader)
	x.before = x.survey(x.r, q)
}

// lookEverywhere is look, for an act that concerns every sector and so cannot do without one.
func (x *write) lookEverywhere(t topic, id string) bool {
	if x.look(t, id); x.before.problem != nil {
		x.before.unavailable(x.w)
	}
	return x.before.problem == nil
}

// act returns the act that an earlier try has logged, or else a new one.
func (x *write) act(kind api.ActKind, compose func() (api.Operation, bool)) (act api.Act, ok bool) {
	act = api.Act{Kind: kind, Request: Digest(x.r, x.body)}
	var earlier *api.Act
	for _, found := range x.before.bySector {
		if found.UnderWay && found.Earlier.Request == act.Request {
			answer.Errorf(x.w, http.StatusServiceUnavailable, "an earlier try of this request is just being saved: send it again")
			return act, false
		}
		if earlier = cmp.Or(earlier, found.Earlier); found.NewestOrder != 0 {
			act.Order = max(act.Order, found.NewestOrder+1)
		}
	}
	switch {
	case earlier != nil && earlier.Request == act.Request && earlier.Kind == kind:
		return *earlier, true
	case earlier == nil || earlier.Request == "": // the first version kept no digests, so only the content can tell
		if act.Operation, ok = compose(); !ok || x.refuse(alerts.Check(&act)) {
			return act, false
		}
		if earlier == nil {
			return act, true
		}
		if earlier.By == credential.Caller(x.r.Context()).Who() && isSameChange(*earlier, act) {
			return *earlier, true
		}
	}
	answer.Errorf(x.w, http.StatusConflict, "this %s was used for another request, so this one is not saved: give each a key of its own, such as a UUID", keyHeader)
	return act, false
}

func isSameChange(a, b api.Act) bool {
	sameTracks := slices.EqualFunc(a.Tracks, b.Tracks, func(x, y api.Sighting) bool { return x.ID == y.ID })
	a.Tracks, b.Tracks, a.Replaces, b.Replaces = nil, nil, nil, nil
	return a.Kind == b.Kind && sameTracks && reflect.DeepEqual(a.Operation, b.Operation)
}

// save logs an act in some sectors, and in any that has meanwhile divided from one of those. It returns once each shows it, with
// the act as the first has it, and with what they all answer to a question.
func (x *write) save(act api.Act, sectors []int, then question) (first api.Act, after []findings, done bool) {
	act.EffectMs = 0
	for reached := len(x.before.bySector); len(sectors) > 0; {
		for _, index := range sectors {
			logged, done := x.node.Act(x.w, x.r, index, act)
			if !done {
				return first, nil, false
			}
			if first.Kind == "" {
				first = logged
			}
		}
		found, problems := x.askEach(x.r, sectors, then)
		heirs, err := x.heirsIn(x.r.Context(), found)
		if err = cmp.Or(errors.Join(problems...), err); err != nil {
			answer.Errorf(x.w, http.StatusServiceUnavailable, "it is logged as act %s, but does not show everywhere yet: %v", first.ID, err)
			return first, nil, false
		}
		after, sectors = append(after, found...), slices.DeleteFunc(heirs, func(index int) bool { return index < reached })
	}
	return first, after, true
}

// heirsIn returns the sectors that have divided from those which gave some findings, once this node has heard of them all.
func (d *Desk) heirsIn(ctx context.Context, all []findings) (heirs []int, err error) {
	ctx, cancel := context.WithTimeout(ctx, presentWithin)
	defer cancel()
	for _, found := range all {
		for _, id := range found.Heirs {
			index, known := d.layout().SectorIndex(id)
			for ; !known; index, known = d.layout().SectorIndex(id) {
				if !sleep.For(ctx, 20*time.Millisecond) {
					return nil, errUnheardOf(id)
				}
			}
			heirs = append(heirs, index)
		}
	}
	slices.Sort(heirs)
	return slices.Compact(heirs), nil
}

func errUnheardOf(sector string) error {
	return fmt.Errorf("sector %s has just been made by a division, and this node is yet to hear of it", sector)
}

// saveEverywhere makes an act and saves it in every sector. What is done to a vessel is too, since it may sail there.
func (x *write) saveEverywhere(kind api.ActKind, compose func() (api.Operation, bool)) (logged api.Act, done bool) {
	if logged, done = x.act(kind, compose); done {
		logged, _, done = x.save(logged, x.before.having(func(findings) bool { return true }), about(nothing, ""))
	}
	return logged, done && x.hadNoRival(logged)
}
