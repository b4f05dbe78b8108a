package api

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
	Rank         Rank       `json:"rank"`
	Reason       string     `json:"reason"`          // a sentence for the operator, true when it was raised
	Sites        []string   `json:"sites,omitempty"` // those whose silence left water unseen
	// Witness is the site on whose word alone it was raised, if there is one.
	Witness string `json:"witness,omitempty"`
}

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
)

// AlertKinds lists every kind of alert.
var AlertKinds = []AlertKind{
	AlertDistress, AlertCollision, AlertZone, AlertAISOff, AlertSpoof, AlertRendezvous, AlertAnchor, AlertLost, AlertBlind,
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
	By     string `json:"by"`
	TimeMs int64  `json:"time_ms"`
	Act    string `json:"act,omitempty"` // the act's id, by which it can be undone
}
