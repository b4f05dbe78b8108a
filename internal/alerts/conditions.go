package alerts

import (
	"cmp"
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
	SinceMs int64      // when it began, unless it has been reweighed
	ProofMs int64      // how long it must hold to raise its alert
	HeldMs  int64      // the last second in which it held
	Alert   *api.Alert // as it now stands; nil until it is raised
	Site    string     // on whose word alone it began, if on one's
	Surplus bool       `json:",omitzero"` // there was no room for it, but it is a call for help
	// Distress has these: who calls, where it was at FixMs, and what it has said.
	Caller    Caller
	FixMs     int64
	Calls     standingCalls
	CeasedMs  ceasings
	AfterMs   int64 // as in its next alert
	HeardNear bool  `json:",omitzero"` // a repeat has borne out its track, though the set may have kept another's site
	// Cancellations include those that do not stand.
	Cancellations cancellations `json:",omitzero"`
	// An earlier release kept only the last of scans' calls, and when it came. See adoptCalls.
	Message   Call
	MessageMs int64
	AdoptedMs int64 `json:",omitzero"` // when that became a set
	// It has been graver than its alert says in each step from the first of these times to the second.
	WorseSinceMs, WorseMs int64
	EasedMs               int64 // since when it has been milder than its alert says, or 0
}

// endAfterMs is how long the condition of an alert must be absent for that to end.
var endAfterMs = map[api.AlertKind]int64{
	api.AlertDistress: 60_000, api.AlertCollision: 20_000, api.AlertZone: 15_000,
	api.AlertAISOff: 60_000, api.AlertSpoof: 60_000, api.AlertRendezvous: 30_000,
	api.AlertAnchor: 60_000, api.AlertLost: 5000, api.AlertBlind: 5000, api.AlertListed: 60_000,
}

// Of one kind, so many conditions are followed at once that rest on several sites, and as many that rest on one. Even then
// each site has its reserve. So a flood hides no other kind, and nothing that another site reports.
// Each zone has a reserve too, so that a few which hold every vessel hide no entry into another.
const mostConditions, reservedConditions, reservedEntries = 20_000, 256, 64

// share is the conditions of one kind that rest on one site, or with no site on several.
type share struct {
	kind api.AlertKind
	site string
}

// conditions are those of one step.
type conditions struct {
	timeMs  int64
	sector  string
	all     []condition
	places  map[subject]int
	likely  int // a place that placeOf tries first. Any will do
	shares  map[share]int
	lone    map[api.AlertKind]int // the sum of the sites' shares
	byZone  map[string]int
	changed []api.Alert
	issued  map[string]bool // ids
	// overlooked has, for each kind, the place of the first thing that there was no room or time for.
	overlooked map[api.AlertKind]point
}

// resume takes up the last step's conditions under their tracks' new ids.
// A vessel that has been watched for itself takes over no other's entry into a zone, which would hide its own.
func resume(before []condition, f *fleet) *conditions {
	c := &conditions{
		timeMs: f.timeMs, all: make([]condition, 0, len(before)+len(before)/8),
		places: make(map[subject]int, len(before)), shares: map[share]int{}, lone: map[api.AlertKind]int{}, byZone: map[string]int{},
		overlooked: map[api.AlertKind]point{}, issued: map[string]bool{},
	}
	for _, old := range before {
		if old.Subject.Kind == api.AlertZone && f.swallowed[old.Subject.Tracks[0]] {
			c.end(old)
			continue
		}
		if len(f.renamed) > 0 {
			old.Subject = old.Subject.renamed(f.renamed)
		}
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
	c.all = append(c.all, one)
	pool := one.Subject.pool()
	if c.shares[share{pool, one.Site}]++; one.Site != "" {
		c.lone[pool]++
	}
	if one.Subject.Kind == api.AlertZone {
		c.byZone[one.Subject.Place]++
	}
}

// placeOf finds a subject's condition. A close pass asks five times, and to hash its subject takes longer than all the rest.
func (c *conditions) placeOf(s subject) (place int, found bool) {
	if c.likely < len(c.all) && c.all[c.likely].Subject == s {
		return c.likely, true
	}
	place, found = c.places[s]
	return place, found
}

func (c *conditions) hasRoom(about subject, site string) bool {
	s := share{about.pool(), site}
	switch {
	case about.Kind == api.AlertZone && c.byZone[about.Place] < reservedEntries:
		return true
	case site == "":
		return c.shares[s] < mostConditions
	}
	return c.lone[s.kind] < mostConditions || c.shares[s] < reservedConditions
}

// raised reports whether an alert is open. A detector asks less of a condition then, so that a
// vessel on the threshold raises one alert and not many.
func (c *conditions) raised(s subject) bool { return c.open(s) != nil }

// open returns the condition of an alert that is raised, or nil.
func (c *conditions) open(s subject) *condition {
	if place, ok := c.placeOf(s); ok && c.all[place].Alert != nil {
		return &c.all[place]
	}
	return nil
}

// begun reports whether a condition is followed, whether or not it has raised its alert.
func (c *conditions) begun(s subject) bool {
	_, ok := c.placeOf(s)
	return ok
}

// lastedMs is 0 for a condition that is new, or that came with a handover.
func (c *conditions) lastedMs(s subject) int64 {
	if !c.begun(s) {
		return 0
	}
	return c.timeMs - cmp.Or(c.all[c.places[s]].SinceMs, c.timeMs)
}

// hold notes that a condition holds in this second, on the word of one site or else of several. Once it has held for proofMs,
// describe gives its alert's tracks, position, rank and reason, and is asked again in each later second.
func (c *conditions) hold(s subject, site string, proofMs int64, describe func() api.Alert) {
	place, begun := c.placeOf(s)
	if !begun {
		place = len(c.all)
		if !c.begin(s, site, func() point { return latestPlace(new(describe())) }) {
			return
		}
	}
	held := &c.all[place]
	held.HeldMs, held.ProofMs = c.timeMs, proofMs
	if held.Alert != nil {
		held.follow(describe())
	}
	if held.Alert != nil || c.timeMs-held.SinceMs < proofMs {
		return
	}
	alert := describe()
	if len(alert.Sites) > 0 {
		s.Place = alert.Sites[0] // or two sectors' blackouts in one second would share an id
	}
	if s.Place == overflow {
		s.Place += fmt.Sprint(alert.Lat, alert.Lon) // or their overflows would
	}
	if alert.Caller != nil {
		s.Place += fmt.Sprint(*alert.Caller, alert.Rank, alert.Calls, c.sector) // or two calls of one caller would, or two copies of one
	}
	if held.isSafetyText() {
		s.Place += c.sector
	}
	alert.ID, alert.Kind, alert.RaisedMs, alert.Witness = c.newID(s), s.Kind, c.timeMs, site
	held.Alert = &alert
	c.changed = append(c.changed, alert)
}

// begin follows a condition, if it is new. It reports false if there is no room for it.
func (c *conditions) begin(s subject, site string, at func() point) bool {
	if c.begun(s) {
		return true
	}
	if s.Place != overflow && !c.hasRoom(s, site) {
		if _, told := c.overlooked[s.Kind]; !told {
			c.overlook(s.Kind, at())
		}
		return false
	}
	c.add(condition{Subject: s, SinceMs: c.timeMs, Site: site})
	return true
}

// newID returns an id that no other alert of this step has.
func (c *conditions) newID(s subject) string {
	for c.issued[alertID(s, c.timeMs)] {
		s.Place += "'"
	}
	id := alertID(s, c.timeMs)
	c.issued[id] = true
	return id
}

// overflow is the place of the alert which says that a kind has overflowed. No zone or site can have it as an id.
const overflow = "\x00overflow"

// overlook notes that something of a kind could not be followed.
func (c *conditions) overlook(kind api.AlertKind, at point) {
	if _, told := c.overlooked[kind]; !told {
		c.overlooked[kind] = at
	}
}

// detectOverflows comes after the other detectors, so that none of their limits is reached in silence.
func detectOverflows(s *scene) {
	for _, kind := range api.AlertKinds {
		if at, overlooked := s.conditions.overlooked[kind]; overlooked {
			s.conditions.hold(subject{Kind: kind, Place: overflow}, "", 0, func() api.Alert {
				alert := reason(api.Warning, "There is too much here to follow, so some %s alerts may be missing. If a site is flooding, quarantine it.", kind)
				alert.Lat, alert.Lon = at.Lat, at.Lon
				return alert
			})
		}
	}
}

// follow brings an open alert up to date with what it would be if it were raised now.
func (c *condition) follow(present api.Alert) {
	const stillM = 25 // so that a list of alerts does not change with every error of a position
	was, is := c.Alert.AtLatest(), present.AtLatest()
	same := was.Reason == is.Reason && was.Distant == is.Distant && slices.Equal(was.Tracks, is.Tracks) && slices.Equal(was.Calls, is.Calls)
	if !same || was.Holds != is.Holds || !slices.Equal(was.Statuses, is.Statuses) || latestPlace(c.Alert).distanceM(latestPlace(&present)) > stillM {
		c.Alert = new(*c.Alert)
		c.Alert.Latest = new(is)
	}
}

// reweigh keeps the share of its proof that a condition has, when the next hold will ask for another time.
// Otherwise a minute of weak evidence, or of a break in it, and one second of strong would pass for a minute of strong.
func (c *conditions) reweigh(s subject, proofMs int64) {
	if !c.begun(s) {
		return
	}
	if held := &c.all[c.places[s]]; held.Alert == nil && held.ProofMs > 0 {
		held.SinceMs, held.ProofMs = c.timeMs-(c.timeMs-held.SinceMs)*proofMs/held.ProofMs, proofMs
	}
}

// worsen ends an open alert whose condition has had a graver rank for proofMs, so that hold raises a new one. So it does if the
// alert's own rank comes back after it had eased for long enough to end, had nothing milder kept it open.
// To change the alert would not do: it may be acknowledged, and a console sounds only for a new id.
func (c *conditions) worsen(s subject, rank api.Rank, proofMs int64) {
	const relapseMs = 60_000
	held := c.open(s)
	if held == nil {
		return
	}
	relapsed := held.EasedMs != 0 && c.timeMs-held.EasedMs > relapseMs
	switch {
	case held.Alert.RaisedMs == c.timeMs: // the two would have one id
		return
	case rank > held.Alert.Rank:
		c.ease(s)
		return
	case rank == held.Alert.Rank && !relapsed:
		held.EasedMs = 0
		return
	}
	if held.WorseMs < held.HeldMs {
		held.WorseSinceMs = c.timeMs
	}
	if held.WorseMs = c.timeMs; c.timeMs-held.WorseSinceMs >= proofMs {
		c.renew(held)
	}
}

// renew ends a condition's alert, so that hold raises another.
func (c *conditions) renew(held *condition) {
	c.end(*held)
	held.Alert, held.EasedMs = nil, 0
}

// ease notes that an open alert's condition holds, but mildly.
func (c *conditions) ease(s subject) {
	if held := c.open(s); held != nil {
		held.EasedMs = cmp.Or(held.EasedMs, c.timeMs)
	}
}

// conclude forgets the conditions that are over, and returns every alert that was raised or ended.
func (c *conditions) conclude() []api.Alert {
	kept := c.all[:0]
	for k := range c.all {
		if one := &c.all[k]; one.HeldMs != c.timeMs && c.timeMs-one.HeldMs > one.patienceMs() {
			c.end(*one)
		} else {
			kept = append(kept, *one)
		}
	}
	c.all, c.places = kept, nil
	return c.changed
}

// patienceMs is the longest break that a condition outlives. One that has raised nothing yet
// outlives only a flicker.
func (c *condition) patienceMs() int64 {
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
