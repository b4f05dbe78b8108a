package alerts

import (
	"crypto/sha256"
	"encoding/base32"
	"fmt"
	"slices"

	"coastpic/api"
)

// subject is what an alert is about. There is at most one open alert for each.
type subject struct {
	Kind   api.AlertKind
	Tracks [2]string // none, one, or two in order of id
	Place  string    // the id of a zone or a site, or an MMSI
}

func about(kind api.AlertKind, id string) subject {
	return subject{Kind: kind, Tracks: [2]string{id}}
}

func between(kind api.AlertKind, a, b string) subject {
	return subject{Kind: kind, Tracks: [2]string{min(a, b), max(a, b)}}
}

// condition is something that is amiss, or was a moment ago.
type condition struct {
	Subject subject
	SinceMs int64
	ProofMs int64      // how long it must hold to raise its alert
	HeldMs  int64      // the last second in which it held
	Alert   *api.Alert // as it was raised; nil until then
}

// endAfterMs is how long the condition of an alert must be absent for that to end.
var endAfterMs = map[api.AlertKind]int64{
	api.AlertDistress: 60_000, api.AlertCollision: 20_000, api.AlertZone: 15_000,
	api.AlertAISOff: 60_000, api.AlertSpoof: 60_000, api.AlertRendezvous: 30_000,
	api.AlertAnchor: 60_000, api.AlertLost: 5000, api.AlertBlind: 5000,
}

// mostConditions of one kind are followed at once, so that a flood of one kind hides no other.
const mostConditions = 20_000

// conditions are those of one step.
type conditions struct {
	timeMs  int64
	all     []condition
	places  map[subject]int
	counts  map[api.AlertKind]int
	changed []api.Alert
}

// resume takes up the last step's conditions under their tracks' new ids.
func resume(before []condition, renamed map[string]string, timeMs int64) *conditions {
	c := &conditions{
		timeMs: timeMs, all: make([]condition, 0, len(before)),
		places: make(map[subject]int, len(before)), counts: map[api.AlertKind]int{},
	}
	for _, old := range before {
		old.Subject = old.Subject.renamed(renamed)
		place, twice := c.places[old.Subject]
		switch {
		case !twice:
			c.add(old)
		case c.all[place].Alert == nil:
			c.all[place] = old
		default: // two tracks with an alert each have merged
			c.end(old)
		}
	}
	return c
}

func (s subject) renamed(ids map[string]string) subject {
	for i, id := range s.Tracks {
		if now, ok := ids[id]; ok {
			s.Tracks[i] = now
		}
	}
	if s.Tracks[1] != "" {
		slices.Sort(s.Tracks[:])
	}
	return s
}

func (c *conditions) add(one condition) {
	c.places[one.Subject] = len(c.all)
	c.counts[one.Subject.Kind]++
	c.all = append(c.all, one)
}

// raised reports whether an alert is open. A detector asks less of a condition then, so that a
// vessel on the threshold raises one alert and not many.
func (c *conditions) raised(s subject) bool {
	place, ok := c.places[s]
	return ok && c.all[place].Alert != nil
}

// hold notes that a condition holds in this second. Once it has held for proofMs, describe gives its
// alert's tracks, position, rank and reason.
func (c *conditions) hold(s subject, proofMs int64, describe func() api.Alert) {
	if _, known := c.places[s]; !known {
		if c.counts[s.Kind] >= mostConditions {
			return
		}
		c.add(condition{Subject: s, SinceMs: c.timeMs})
	}
	held := &c.all[c.places[s]]
	held.HeldMs, held.ProofMs = c.timeMs, proofMs
	if held.Alert != nil || c.timeMs-held.SinceMs < proofMs {
		return
	}
	alert := describe()
	alert.ID, alert.Kind, alert.RaisedMs = alertID(s, c.timeMs), s.Kind, c.timeMs
	held.Alert = &alert
	c.changed = append(c.changed, alert)
}

// conclude forgets the conditions that are over, and returns every alert that was raised or ended.
func (c *conditions) conclude() []api.Alert {
	kept := c.all[:0]
	for _, one := range c.all {
		if c.timeMs-one.HeldMs > one.patienceMs() {
			c.end(one)
		} else {
			kept = append(kept, one)
		}
	}
	c.all, c.places = kept, nil
	return c.changed
}

// patienceMs is the longest break that a condition outlives. One that has raised nothing yet
// outlives only a flicker.
func (c condition) patienceMs() int64 {
	if c.Alert == nil {
		return c.ProofMs / 5
	}
	return endAfterMs[c.Subject.Kind]
}

func (c *conditions) end(over condition) {
	if over.Alert != nil {
		alert := *over.Alert
		alert.EndedMs = c.timeMs
		c.changed = append(c.changed, alert)
	}
}

var idDigits = base32.NewEncoding("0123456789ABCDEFGHJKMNPQRSTVWXYZ")

// alertID needs no counter, so it is unique across sectors and across changes of the rules.
func alertID(s subject, raisedMs int64) string {
	const digits = 10
	sum := sha256.Sum256(fmt.Appendf(nil, "%q %q %q %d", s.Kind, s.Tracks, s.Place, raisedMs))
	return idDigits.EncodeToString(sum[:])[:digits]
}
