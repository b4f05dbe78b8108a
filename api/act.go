package api

import (
	"cmp"
	"encoding/json"
)

// Act is something that a person did: a change of the coast, or an operator's decision. It is a record in a
// sector's log, and a line of a recording. Its kind says which of the optional fields it has.
type Act struct {
	// ID is chosen by whoever makes the act. One with a known id is a repeat, and does nothing.
	ID   string  `json:"id"`
	Kind ActKind `json:"kind"`
	By   string  `json:"by"`
	// Subject is the provider's lasting id of a person who signed in. Two people may have one name.
	Subject string `json:"subject,omitempty"`
	// EffectMs is the first second whose pictures take account of it. If it is left out, the sector chooses.
	// A second that is final already is replaced by the first that is not.
	EffectMs int64 `json:"effect_ms,omitempty"`
	// Order places an operator's act among the whole coast's, whose sectors may log them in different orders. It may be left out.
	Order int64 `json:"order,omitempty"`
	// Request is a digest of the request that made it, and of its caller. Another request with the same id is refused.
	Request string `json:"request,omitempty"`
	// Credential is a digest of that caller's credential, or of the person who signed in, since two callers may have one name.
	Credential string `json:"credential,omitempty"`
	// SetAside says why the act is listed but has no effect: it made a step panic, and that was skipped.
	SetAside string `json:"set_aside,omitempty"`
	// Entry is only in a sector's log, and in the export of its mail.
	Entry *ActEntry `json:"entry,omitempty"`

	Site   *Site   `json:"site,omitempty"`    // put_site
	SiteID string  `json:"site_id,omitempty"` // remove_site, quarantine, release; limits, unless they are for every site
	Limits *Limits `json:"limits,omitempty"`  // limits
	Sector string  `json:"sector,omitempty"`  // divide
	Heir   string  `json:"heir,omitempty"`    // divide: the new sector's id, unless it is the usual one
	Operation
}

// ActEntry is an act's place in the cluster's directory, from which every sector copies it.
type ActEntry struct {
	Number int64  `json:"number"`
	After  int64  `json:"after,omitempty"` // the number of the entry before
	Home   string `json:"home,omitempty"`  // put_site: the sector that takes the site, if none has it
}

// Compare gives the coast's order of two acts. One that has no Order goes by its second of effect.
func (a *Act) Compare(b *Act) int {
	return cmp.Or(cmp.Compare(cmp.Or(a.Order, a.EffectMs), cmp.Or(b.Order, b.EffectMs)), cmp.Compare(a.ID, b.ID))
}

// Retries reports whether an act is of the same request and caller as an earlier one with its id. Earlier releases kept no Credential.
func (a *Act) Retries(earlier *Act) bool {
	return a.Request == earlier.Request && (a.Credential == earlier.Credential || min(a.Credential, earlier.Credential) == "")
}

func (a *Act) text() []byte {
	text, _ := json.Marshal(a) // only a number that is not finite can fail, and JSON has brought none
	return text
}

// ActKind says what an act does.
type ActKind string

// The kinds of an administrator's act.
const (
	PutSite    ActKind = "put_site" // adds a site, changes one, or brings a removed one back
	RemoveSite ActKind = "remove_site"
	Quarantine ActKind = "quarantine"
	Release    ActKind = "release"
	SetLimits  ActKind = "limits"
	Divide     ActKind = "divide" // parts a sector in two
	Skip       ActKind = "skip"   // starts the fusion again, past a step that panics
	// NewRules is only ever listed, with the rules as its text. The nodes log it themselves, once most have been upgraded.
	NewRules ActKind = "rules"
)

// Limits bound the reports that are accepted from one site for one second of their own time.
// In an act, a zero leaves the site with the limit of every site, and every site with the default.
type Limits struct {
	Reports   int `json:"reports"`
	Crowd     int `json:"crowd"`      // reports in one place
	TextBytes int `json:"text_bytes"` // of labels and particulars
	// Vessels is not for a second: it is the number of different MMSIs that a receiver may report in six minutes.
	Vessels int `json:"vessels,omitzero"`
}

// Site is a site as in the coast file.
type Site struct {
	ID        string  `json:"id"`
	Kind      string  `json:"kind"`
	Lat       float64 `json:"lat"`
	Lon       float64 `json:"lon"`
	RangeM    float64 `json:"range_m"`
	MinSigmaM float64 `json:"min_sigma_m,omitempty"`
	// Independent means that it has a sensor of its own, and passes on no other site's tracks.
	Independent bool      `json:"independent,omitempty"`
	Tolerance   Tolerance `json:"tolerance,omitzero"`
	// Moving means that it is carried by a boat or an aircraft. Lat and Lon are then its base.
	Moving bool `json:"moving,omitempty"`
}

// Tolerance is the most by which a site may be out of line. A track's BoundM holds within it. A zero stands for the default.
type Tolerance struct {
	BearingDeg float64 `json:"bearing_deg,omitempty"` // of a radar or a camera
	RangeM     float64 `json:"range_m,omitempty"`     // of a radar or a camera
	PositionM  float64 `json:"position_m,omitempty"`  // of a receiver
	ClockS     float64 `json:"clock_s,omitempty"`
}
