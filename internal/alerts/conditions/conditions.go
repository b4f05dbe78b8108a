package conditions

import (
	"cmp"
	"crypto/sha256"
	"encoding/base32"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"coastpic/api"
	"coastpic/internal/alerts/calls"
	"coastpic/internal/alerts/fleet"
	"coastpic/internal/alerts/plane"
)

// Subject is what an alert is about. There is at most one open alert for each.
type Subject struct {
	Kind   api.AlertKind
	Tracks [2]string // none, one, or two in order of id
	Place  string    // the id of a zone or a site, or an MMSI
}

// Condition is something that is amiss, or was a moment ago.
type Condition struct {
	Subject Subject
	SinceMs int64      // when it began, unless it has been reweighed
	ProofMs int64      // how long it must hold to raise its alert
	HeldMs  int64      // the last second in which it held
	Alert   *api.Alert // as it now stands; nil until it is raised
	Site    string     // on whose word alone it began, if on one's
	Surplus bool       `json:",omitzero"` // there was no room for it, but it is a call for help
	// Distress has these: who calls, where it was at FixMs, and what it has said.
	Caller    calls.Caller
	FixMs     int64
	Calls     calls.StandingCalls
	CeasedMs  ceasings
	AfterMs   int64 // as in its next alert
	HeardNear bool  `json:",omitzero"` // a repeat has borne out its track, though the set may have kept another's site
	// Entered are the manual tracks that its caller's track last stood for.
	Entered []string `json:",omitzero"`
	// Cancellations include those that do not stand.
	Cancellations cancellations `json:",omitzero"`
	// An earlier release kept only the last of scans' calls, and when it came. See AdoptCalls.
	Message   calls.Call
	MessageMs int64
	AdoptedMs int64 `json:",omitzero"` // when that became a set
	// It has been graver than its alert says in each step from the first of these times to the second.
	WorseSinceMs, WorseMs int64
	EasedMs               int64 // since when it has been milder than its alert says, or 0
}

// Conditions are those of one step.
type Conditions struct {
	TimeMs  int64
	Sector  string
	All     []Condition
	Places  map[Subject]int
	Likely  int // a place that PlaceOf tries first. Any will do
	Shares  map[Share]int
	lone    map[api.AlertKind]int // the sum of the sites' shares
	byZone  map[string]int
	changed []api.Alert
	issued  map[string]bool // ids
	// Overlooked has, for each kind, the place of the first thing that there was no room or time for.
	Overlooked map[api.AlertKind]plane.Point
}

// About returns the subject of an alert on one track.
func About(kind api.AlertKind, id string) Subject {
	return Subject{Kind: kind, Tracks: [2]string{id}}
}

// Between returns the subject of an alert on two tracks, in either order.
func Between(kind api.AlertKind, a, b string) Subject {
	return Subject{Kind: kind, Tracks: [2]string{min(a, b), max(a, b)}}
}

// endAfterMs is how long the condition of an alert must be absent for that to end.
var endAfterMs = map[api.AlertKind]int64{
	api.AlertDistress: calls.DistressEndsAfterMs, api.AlertCollision: 20_000, api.AlertZone: 15_000,
	api.AlertAISOff: 60_000, api.AlertSpoof: 60_000, api.AlertRendezvous: 30_000,
	api.AlertAnchor: 60_000, api.AlertLost: 5000, api.AlertBlind: 5000, api.AlertListed: 60_000,
}

// Of one kind, so many conditions are followed at once that rest on several sites, and as many that rest on one. Even then
// each site has its reserve. So a flood hides no other kind, and nothing that another site reports.
// Each zone has a reserve too, so that a few which hold every vessel hide no entry into another.
const (
	MostConditions     = 20_000
	reservedConditions = 256
	ReservedEntries    = 64
)

// Share is the conditions of one kind that rest on one site, or with no site on several.
type Share struct {
	Kind api.AlertKind
	Site string
}

// Resume takes up the last step's conditions under their tracks' new ids.
// A vessel that has been watched for itself takes over no other's entry into a zone, which would hide its own.
func Resume(before []Condition, f *fleet.Fleet) *Conditions {
	c := &Conditions{
		TimeMs: f.TimeMs, All: make([]Condition, 0, len(before)+len(before)/8),
		Places: make(map[Subject]int, len(before)), Shares: map[Share]int{}, lone: map[api.AlertKind]int{}, byZone: map[string]int{},
		Overlooked: map[api.AlertKind]plane.Point{}, issued: map[string]bool{},
	}
	for _, old := range before {
		if old.Subject.Kind == api.AlertZone && f.Swallowed[old.Subject.Tracks[0]] {
			c.end(old)
			continue
		}
		if len(f.Renamed) > 0 {
			old.Subject = old.Subject.renamed(f.Renamed)
		}
		place, twice := c.Places[old.Subject]
		switch {
		case !twice:
			c.Add(old)
		case c.All[place].Alert == nil:
			c.All[place] = old
		default: // two tracks with an alert each have merged
			c.end(old)
		}
	}
	return c
}

func (s Subject) renamed(ids map[string]string) Subject {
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

// Add lists a condition, and counts it against its site's share and its zone's.
func (c *Conditions) Add(one Condition) {
	c.Places[one.Subject] = len(c.All)
	c.All = append(c.All, one)
	pool := one.Subject.pool()
	if c.Shares[Share{pool, one.Site}]++; one.Site != "" {
		c.lone[pool]++
	}
	if one.Subject.Kind == api.AlertZone {
		c.byZone[one.Subject.Place]++
	}
}

// Move makes a condition on one track that of another, unless that has its like.
func (c *Conditions) Move(place int, track string) {
	from := c.All[place].Subject
	to := from
	if to.Tracks[0] = track; !c.Begun(to) {
		delete(c.Places, from)
		c.All[place].Subject, c.Places[to] = to, place
	}
}

// PlaceOf finds a subject's condition. A close pass asks five times, and to hash its subject takes longer than all the rest.
func (c *Conditions) PlaceOf(s Subject) (place int, found bool) {
	if c.Likely < len(c.All) && c.All[c.Likely].Subject == s {
		return c.Likely, true
	}
	place, found = c.Places[s]
	return place, found
}

// HasRoom reports whether one more condition may begin on the word of a site, or of several if that is "".
func (c *Conditions) HasRoom(about Subject, site string) bool {
	s := Share{about.pool(), site}
	switch {
	case about.Kind == api.AlertZone && c.byZone[about.Place] < ReservedEntries:
		return true
	case site == "":
		return c.Shares[s] < MostConditions
	}
	return c.lone[s.Kind] < MostConditions || c.Shares[s] < reservedConditions
}

// Raised reports whether an alert is open. A detector asks less of a condition then, so that a
// vessel on the threshold raises one alert and not many.
func (c *Conditions) Raised(s Subject) bool { return c.open(s) != nil }

// open returns the condition of an alert that is raised, or nil.
func (c *Conditions) open(s Subject) *Condition {
	if place, ok := c.PlaceOf(s); ok && c.All[place].Alert != nil {
		return &c.All[place]
	}
	return nil
}

// Begun reports whether a condition is followed, whether or not it has raised its alert.
func (c *Conditions) Begun(s Subject) bool {
	_, ok := c.PlaceOf(s)
	return ok
}

// LastedMs is 0 for a condition that is new, or that came with a handover.
func (c *Conditions) LastedMs(s Subject) int64 {
	if !c.Begun(s) {
		return 0
	}
	return c.TimeMs - cmp.Or(c.All[c.Places[s]].SinceMs, c.TimeMs)
}

// Hold notes that a condition holds in this second, on the word of one site or else of several. Once it has held for proofMs,
// describe gives its alert's tracks, position, rank and reason, and is asked again in each later second.
func (c *Conditions) Hold(s Subject, site string, proofMs int64, describe func() api.Alert) {
	place, begun := c.PlaceOf(s)
	if !begun {
		place = len(c.All)
		if !c.Begin(s, site, func() plane.Point { return calls.LatestPlace(new(describe())) }) {
			return
		}
	}
	held := &c.All[place]
	held.HeldMs, held.ProofMs = c.TimeMs, proofMs
	if held.Alert != nil {
		held.Follow(describe())
	}
	if held.Alert != nil || c.TimeMs-held.SinceMs < proofMs {
		return
	}
	alert := describe()
	if len(alert.Sites) > 0 {
		s.Place = alert.Sites[0] // or two sectors' blackouts in one second would share an id
	}
	if s.Place == Overflow {
		s.Place += fmt.Sprint(alert.Lat, alert.Lon) // or their overflows would
	}
	if alert.Caller != nil {
		s.Place += fmt.Sprint(*alert.Caller, alert.Rank, alert.Calls, c.Sector) // or two calls of one caller would, or two copies of one
	}
	if held.IsSafetyText() {
		s.Place += c.Sector
	}
	alert.ID, alert.Kind, alert.RaisedMs, alert.Witness = c.newID(s), s.Kind, c.TimeMs, site
	held.Alert = &alert
	c.changed = append(c.changed, alert)
}

// Begin follows a condition, if it is new. It reports false if there is no room for it.
func (c *Conditions) Begin(s Subject, site string, at func() plane.Point) bool {
	if c.Begun(s) {
		return true
	}
	if s.Place != Overflow && !c.HasRoom(s, site) {
		if _, told := c.Overlooked[s.Kind]; !told {
			c.Overlook(s.Kind, at())
		}
		return false
	}
	c.Add(Condition{Subject: s, SinceMs: c.TimeMs, Site: site})
	return true
}

// newID returns an id that no other alert of this step has.
func (c *Conditions) newID(s Subject) string {
	for c.issued[alertID(s, c.TimeMs)] {
		s.Place += "'"
	}
	id := alertID(s, c.TimeMs)
	c.issued[id] = true
	return id
}

// Overflow is the place of the alert which says that a kind has overflowed. No zone or site can have it as an id.
const Overflow = "\x00overflow"

// Overlook notes that something of a kind could not be followed.
func (c *Conditions) Overlook(kind api.AlertKind, at plane.Point) {
	if _, told := c.Overlooked[kind]; !told {
		c.Overlooked[kind] = at
	}
}

// Follow brings an open alert up to date with what it would be if it were raised now.
func (c *Condition) Follow(present api.Alert) {
	const stillM = 25 // so that a list of alerts does not change with every error of a position
	was, is := c.Alert.AtLatest(), present.AtLatest()
	same := was.Reason == is.Reason && was.Distant == is.Distant && slices.Equal(was.Tracks, is.Tracks) && slices.Equal(was.Calls, is.Calls)
	if !same || was.Holds != is.Holds || !slices.Equal(was.Statuses, is.Statuses) || calls.LatestPlace(c.Alert).DistanceM(calls.LatestPlace(&present)) > stillM {
		c.Alert = new(*c.Alert)
		c.Alert.Latest = new(is)
	}
}

// Reweigh keeps the share of its proof that a condition has, when the next hold will ask for another time.
// Otherwise a minute of weak evidence, or of a break in it, and one second of strong would pass for a minute of strong.
func (c *Conditions) Reweigh(s Subject, proofMs int64) {
	if !c.Begun(s) {
		return
	}
	if held := &c.All[c.Places[s]]; held.Alert == nil && held.ProofMs > 0 {
		held.SinceMs, held.ProofMs = c.TimeMs-(c.TimeMs-held.SinceMs)*proofMs/held.ProofMs, proofMs
	}
}

// Worsen ends an open alert whose condition has had a graver rank for proofMs, so that hold raises a new one. So it does if the
// alert's own rank comes back after it had eased for long enough to end, had nothing milder kept it open.
// To change the alert would not do: it may be acknowledged, and a console sounds only for a new id.
func (c *Conditions) Worsen(s Subject, rank api.Rank, proofMs int64) {
	const relapseMs = 60_000
	held := c.open(s)
	if held == nil {
		return
	}
	relapsed := held.EasedMs != 0 && c.TimeMs-held.EasedMs > relapseMs
	switch {
	case held.Alert.RaisedMs == c.TimeMs: // the two would have one id
		return
	case rank > held.Alert.Rank:
		c.Ease(s)
		return
	case rank == held.Alert.Rank && !relapsed:
		held.EasedMs = 0
		return
	}
	if held.WorseMs < held.HeldMs {
		held.WorseSinceMs = c.TimeMs
	}
	if held.WorseMs = c.TimeMs; c.TimeMs-held.WorseSinceMs >= proofMs {
		c.Renew(held)
	}
}

// Renew ends a condition's alert, so that hold raises another.
func (c *Conditions) Renew(held *Condition) {
	c.end(*held)
	held.Alert, held.EasedMs = nil, 0
}

// Reopen ends an open alert whose proof has been made longer than its condition has lasted. The condition goes on counting.
func (c *Conditions) Reopen(s Subject, proofMs int64) {
	if held := c.open(s); held != nil && 0 < held.ProofMs && held.ProofMs < proofMs && c.TimeMs-held.SinceMs < proofMs {
		c.Renew(held)
	}
}

// Ease notes that an open alert's condition holds, but mildly.
func (c *Conditions) Ease(s Subject) {
	if held := c.open(s); held != nil {
		held.EasedMs = cmp.Or(held.EasedMs, c.TimeMs)
	}
}

// Conclude forgets the conditions that are over, and returns every alert that was raised or ended.
func (c *Conditions) Conclude() []api.Alert {
	kept := c.All[:0]
	for k := range c.All {
		if one := &c.All[k]; one.HeldMs != c.TimeMs && c.TimeMs-one.HeldMs > one.PatienceMs() {
			c.end(*one)
		} else {
			kept = append(kept, *one)
		}
	}
	c.All, c.Places = kept, nil
	return c.changed
}

// PatienceMs is the longest break that a condition outlives. One that has raised nothing yet
// outlives only a flicker.
func (c *Condition) PatienceMs() int64 {
	if c.Alert == nil {
		return c.ProofMs / 5
	}
	return endAfterMs[c.Subject.Kind]
}

func (c *Conditions) end(over Condition) {
	if over.Alert != nil {
		alert := *over.Alert
		alert.EndedMs = c.TimeMs
		c.changed = append(c.changed, alert)
	}
}

var idDigits = base32.NewEncoding("0123456789ABCDEFGHJKMNPQRSTVWXYZ")

// alertID needs no counter, so it is unique across sectors and across changes of the rules.
func alertID(s Subject, raisedMs int64) string {
	const digits = 10
	sum := sha256.Sum256(fmt.Appendf(nil, "%q %q %q %d", s.Kind, s.Tracks, s.Place, raisedMs))
	return idDigits.EncodeToString(sum[:])[:digits]
}

// NamesSite reports whether a subject has an open alert that lists a site.
func (c *Conditions) NamesSite(s Subject, site string) bool {
	return c.Raised(s) && slices.Contains(c.All[c.Places[s]].Alert.Sites, site)
}

// Entries returns the ids of the tracks that have a condition in each zone.
func (c *Conditions) Entries() map[string]map[string]bool {
	inside := map[string]map[string]bool{}
	for i := range c.All {
		if about := &c.All[i].Subject; about.Kind == api.AlertZone {
			if inside[about.Place] == nil {
				inside[about.Place] = map[string]bool{}
			}
			inside[about.Place][about.Tracks[0]] = true
		}
	}
	return inside
}

// MMSI is for a subject whose place is one.
func (s Subject) MMSI() uint32 {
	mmsi, _ := strconv.ParseUint(s.Place, 10, 32) // FormatMMSI wrote it
	return uint32(mmsi)
}

// pool is the kind whose room a condition takes. Stays have their own, since every vessel inside has one, and long after it has left.
func (s Subject) pool() api.AlertKind {
	if s.Kind == api.AlertZone && strings.HasSuffix(s.Place, "\x00"+string(api.RuleStay)) {
		return api.AlertZone + " " + api.AlertKind(api.RuleStay)
	}
	return s.Kind
}
