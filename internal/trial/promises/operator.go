package promises

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"time"

	"coastpic/api"
	"coastpic/client"
	"coastpic/internal/sleep"
)

const (
	actEvery = 500 * time.Millisecond
	// actWithin is how long an operator waits for one node.
	actWithin = 4 * time.Second
	// recentMs is how far back an operator looks for alerts.
	recentMs = 30_000
)

// desk is an operator's connection to one node alone.
type desk struct {
	url, token string
	http       *http.Client
}

// book is what a node lists of the watch.
type book struct {
	Acts           []api.Act   `json:"acts"`
	Alerts         []api.Alert `json:"alerts"`
	Notes          []api.Note  `json:"notes"`
	Zones          []api.Zone  `json:"zones"`
	MissingSectors []string    `json:"missing_sectors"`
	// CompleteFromMs is set by a list that lacks what ended before it.
	CompleteFromMs int64 `json:"complete_from_ms"`
}

// ask makes one attempt. Only a write has a key.
func (d desk) ask(ctx context.Context, method, path, key string, body, into any) error {
	text, _ := json.Marshal(body) // its numbers came as JSON
	request, err := http.NewRequestWithContext(ctx, method, d.url+path, bytes.NewReader(text))
	if err != nil {
		return err
	}
	request.Header = http.Header{"Authorization": {"Bearer " + d.token}, "Content-Type": {"application/json"}, "Idempotency-Key": {key}}
	response, err := d.http.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if text, err = io.ReadAll(response.Body); err != nil {
		return err
	} else if response.StatusCode != http.StatusOK {
		return &client.StatusError{Status: response.StatusCode, Body: text}
	}
	return json.Unmarshal(text, into)
}

// list adds one list to a book, if every sector answered.
func (d desk) list(ctx context.Context, path string, into *book) error {
	tried := *into // or the next try would decode its alerts over these, and keep the fields that they lack
	if err := d.ask(ctx, http.MethodGet, path, "", nil, &tried); err != nil {
		return err
	} else if len(tried.MissingSectors) > 0 {
		return fmt.Errorf("%s lacks %v", path, tried.MissingSectors)
	}
	*into = tried
	return nil
}

// Book returns all the acts, and the alerts, notes and zones up to a time.
func (d desk) Book(ctx context.Context, untilMs int64) (b book, err error) {
	for _, path := range []string{"/v1/alerts?to_ms=%d", "/v1/notes?at_ms=%d", "/v1/zones?at_ms=%d", "/v1/acts?to_ms=%d"} {
		path = fmt.Sprintf(path, untilMs)
		for err = d.list(ctx, path, &b); err != nil; err = d.list(ctx, path, &b) {
			if !sleep.For(ctx, time.Second) {
				return b, err
			}
		}
	}
	return b, nil
}

// operate is one operator's shift. A zone round a vessel makes sure that there are alerts to acknowledge.
func (o *observer) operate() {
	for turn := 0; sleep.For(o.ctx, actEvery); turn++ {
		key := fmt.Sprintf("check-%d-%d", o.record.startMs, turn)
		unseen, vessel := o.readAlerts(), o.vessel.Load()
		switch {
		case vessel == nil:
		case turn%8 == 0:
			o.drawZone(key, vessel)
		case turn%2 == 0 && len(unseen) > 0:
			o.acknowledge(key, unseen[rand.IntN(len(unseen))])
		default:
			o.writeNote(key, vessel)
		}
	}
}

// readAlerts asks any node for the recent alerts, and returns those that nobody has acknowledged.
func (o *observer) readAlerts() (unseen []string) {
	ctx, cancel := context.WithTimeout(o.ctx, actWithin)
	defer cancel()
	var recent book
	n, fromMs := o.nodes[rand.IntN(len(o.nodes))], nowMs()-recentMs
	if n.list(ctx, fmt.Sprintf("/v1/alerts?from_ms=%d", fromMs), &recent) != nil {
		return nil
	}
	o.record.logbook.listed(n.name, recent.Alerts)
	for _, alert := range recent.Alerts {
		if alert.Acknowledged == nil {
			unseen = append(unseen, alert.ID)
		}
	}
	return unseen
}

func (o *observer) drawZone(key string, round *api.Track) {
	const halfDeg = 0.004
	west, south, east, north := round.Lon-halfDeg, round.Lat-halfDeg, round.Lon+halfDeg, round.Lat+halfDeg
	asked := api.Zone{Name: key, Polygon: [][2]float64{{west, south}, {east, south}, {east, north}, {west, north}}}
	asked.ID = fmt.Sprintf("check-%d", rand.IntN(4))
	var drawn api.Zone
	if o.write(http.MethodPut, "/v1/zones/"+asked.ID, key, asked, &drawn) {
		o.record.logbook.confirm(api.Act{Kind: api.PutZone, Operation: api.Operation{Zone: &asked}}, drawn.Drawn)
	}
}

func (o *observer) acknowledge(key, id string) {
	var alert api.Alert
	if o.write(http.MethodPost, "/v1/alerts/"+id+"/acknowledge", key, nil, &alert) {
		o.record.logbook.confirm(api.Act{Kind: api.Acknowledge, Operation: api.Operation{Alert: id}}, alert.Acknowledged)
	}
}

func (o *observer) writeNote(key string, on *api.Track) {
	var note api.Note
	if o.write(http.MethodPut, "/v1/tracks/"+on.ID+"/note", key, map[string]string{"text": key}, &note) {
		o.record.logbook.confirm(api.Act{Kind: api.PutNote, Operation: api.Operation{Text: key}}, &note.Signature)
	}
}

// write tries each node once, under one key, and reports whether one confirmed the act.
func (o *observer) write(method, path, key string, body, into any) bool {
	for _, i := range rand.Perm(len(o.nodes)) {
		ctx, cancel := context.WithTimeout(o.ctx, actWithin)
		err := o.nodes[i].ask(ctx, method, path, key, body, into)
		cancel()
		if refusal, is := errors.AsType[*client.StatusError](err); err == nil || is && refusal.Status < http.StatusInternalServerError {
			return err == nil
		}
	}
	return false
}
