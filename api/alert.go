package api

import (
	"encoding/json"
	"slices"
)

// Alert is something that an operator should look at. Alerts are a function of a sector's log, so
// every node has the same ones.
type Alert struct {
	ID     string    `json:"id"`
	Kind   AlertKind `json:"kind"`
	Tracks []string  `json:"tracks"` // their ids when it was raised; none for blind water
	// Lat and Lon are of the first track when it was raised, or of the site that fell silent.
	Lat          float64    `json:"lat"`
	Lon          float64    `json:"lon"`
	RaisedMs     int64      `json:"raised_ms"`
	Acknowledged *Signature `json:"acknowledged,omitempty"`
	EndedMs      int64      `json:"ended_ms,omitempty"`
	Zone         string     `json:"zone,omitempty"`
	Rule         ZoneRule   `json:"rule,omitempty"`
	Rank         Rank       `json:"rank"`
	Reason       string     `json:"reason"`          // a sentence for the operator, true when it was raised
	Sites        []string   `json:"sites,omitempty"` // those whose silence left water unseen
	// Witness is the site on whose word alone it was raised, if there is one.
	Witness string  `json:"witness,omitempty"`
	Caller  *Caller `json:"caller,omitempty"` // of distress: the call that raised it
	// Calls are all of scans' calls from that caller that stood then, gravest first.
	Calls []HeardCall `json:"calls,omitempty"`
	// Statuses are the kinds of call that it was then making by its navigational status, or had been within a minute.
	Statuses []string `json:"statuses,omitempty"`
	// AfterMs is when a cancellation of that caller came, or an earlier call lapsed. No alert from before then is of the same call.
	AfterMs int64 `json:"after_ms,omitempty"`
	// Located is false if a call gave no position, so that the alert lies at the site that heard it. Otherwise it is left out.
	Located Answer `json:"located,omitzero"`
	// Distant means that its calls gave no position, and that its track lay beyond the usual reach of the sites that heard them.
	Distant bool `json:"distant,omitempty"`
	// Folded has the ids under which other sectors raised the same call. Each that tells as much acknowledges it too.
	Folded []string `json:"folded,omitempty"`
	// Holds is set on the alert into which a site's calls are folded when there are too many to list. They were raised in this period.
	Holds Period `json:"holds,omitzero"`
	// FoldedInto is the id of that alert, on a call that still stood when it was folded, at EndedMs.
	FoldedInto string `json:"folded_into,omitempty"`
	// Latest is how it stands now, or stood when it ended. It is left out while nothing has changed.
	Latest *Situation `json:"latest,omitempty"`
}

// Situation is those of an alert's fields that follow its vessels.
type Situation struct {
	Tracks   []string    `json:"tracks,omitempty"`
	Lat      float64     `json:"lat"`
	Lon      float64     `json:"lon"`
	Located  bool        `json:"located"`
	Distant  bool        `json:"distant,omitempty"`
	SeenMs   int64       `json:"seen_ms,omitempty"` // of a caller whose track has gone: the time of this position
	Reason   string      `json:"reason"`
	Calls    []HeardCall `json:"calls,omitempty"`
	Statuses []string    `json:"statuses,omitempty"`
	Holds    Period      `json:"holds,omitzero"`
}

// Period includes both its ends.
type Period struct {
	FromMs int64 `json:"from_ms"`
	ToMs   int64 `json:"to_ms"`
}

// HeardCall is a call for help, as it was last repeated. Its position is the one that it stated, wherever its sender is now.
type HeardCall struct {
	Kind    string            `json:"kind"`
	Text    string            `json:"text,omitempty"`
	Site    string            `json:"site"`
	HeardMs int64             `json:"heard_ms"`
	Lat     Optional[float64] `json:"lat,omitzero"`
	Lon     Optional[float64] `json:"lon,omitzero"`
	// PositionAgeMs is how old that position was when the call was heard, if it said so.
	PositionAgeMs int64 `json:"position_age_ms,omitempty"`
}

// AtLatest returns how the alert last stood.
func (a *Alert) AtLatest() Situation {
	if a.Latest != nil {
		return *a.Latest
	}
	return Situation{
		Tracks: a.Tracks, Lat: a.Lat, Lon: a.Lon, Located: !a.Located.No, Distant: a.Distant,
		Reason: a.Reason, Calls: a.Calls, Statuses: a.Statuses, Holds: a.Holds,
	}
}

// LiesIn goes by where the alert was raised, where it is, and each position that its calls gave. Folded calls may lie anywhere.
func (a *Alert) LiesIn(contains func(lat, lon float64) bool) bool {
	latest := a.AtLatest()
	return a.Holds != Period{} || contains(a.Lat, a.Lon) || contains(latest.Lat, latest.Lon) ||
		slices.ContainsFunc(latest.Calls, func(c HeardCall) bool { return c.Lat.Given && contains(c.Lat.Value, c.Lon.Value) })
}

// IsUnplaced reports whether a caller may be anywhere that its site can hear. A track with its MMSI may be a namesake's.
func (s Situation) IsUnplaced() bool {
	return !s.Located || s.Distant || len(s.Calls) > 0 && !slices.ContainsFunc(s.Calls, func(c HeardCall) bool { return c.Lat.Given })
}

// Answer is true unless it says no. In JSON it is a boolean.
type Answer struct{ No bool }

// MarshalJSON implements json.Marshaler.
func (a Answer) MarshalJSON() ([]byte, error) { return json.Marshal(!a.No) }

// UnmarshalJSON implements json.Unmarshaler.
func (a *Answer) UnmarshalJSON(text []byte) error {
	yes := true
	err := json.Unmarshal(text, &yes)
	a.No = !yes
	return err
}

// Caller says who called for help, and how.
type Caller struct {
	Kind string `json:"kind"` // that of a Call, or one of those below
	MMSI uint32 `json:"mmsi,omitempty"`
	Text string `json:"text,omitempty"`
}

// The kinds of call that a vessel makes by its navigational status. Status 14 is a BeaconCall.
const (
	AgroundCall = "aground"
	AdriftCall  = "not_under_command"
)

// ManualCall is a call that an operator has entered, as a manual track in distress.
const ManualCall = "manual"

// AlertKind is what an alert is about.
type AlertKind string

// The kinds of alert.
const (
	AlertDistress   AlertKind = "distress"
	AlertCollision  AlertKind = "collision"
	AlertZone       AlertKind = "zone"
	AlertAISOff     AlertKind = "ais_off"
	AlertSpoof      AlertKind = "spoof"
	AlertRendezvous AlertKind = "rendezvous"
	AlertAnchor     AlertKind = "anchor"
	AlertLost       AlertKind = "lost"
	AlertBlind      AlertKind = "blind"
	AlertListed     AlertKind = "listed"
)

// AlertKinds lists every kind of alert.
var AlertKinds = []AlertKind{
	AlertDistress, AlertCollision, AlertZone, AlertAISOff, AlertSpoof, AlertRendezvous, AlertAnchor, AlertLost, AlertBlind, AlertListed,
}

// Rank says how soon an alert needs an operator. The lowest comes first.
type Rank int

// The ranks.
const (
	Emergency Rank = iota + 1 // life is in danger
	Warning                   // act now
	Caution                   // look when there is time
)

// Signature says who did something, and when.
type Signature struct {
	By      string `json:"by"`
	TimeMs  int64  `json:"time_ms"`
	Act     string `json:"act,omitempty"`     // the act's id, by which it can be undone
	Subject string `json:"subject,omitempty"` // as in Act
	// Via is the id under which an alert was acknowledged, if that is of another that is folded with it.
	Via string `json:"via,omitempty"`
}
