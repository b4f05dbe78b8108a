package api

import "encoding/json"

// Act is something that a person did: a change of the coast, or an operator's decision. It is a record in a
// sector's log, and a line of a recording. Its kind says which of the optional fields it has.
type Act struct {
	// ID is chosen by whoever makes the act. One with a known id is a repeat, and does nothing.
	ID   string  `json:"id"`
	Kind ActKind `json:"kind"`
	By   string  `json:"by"`
	// EffectMs is the first second whose pictures take account of it. If it is left out, the sector chooses.
	// A second that is final already is replaced by the first that is not.
	EffectMs int64 `json:"effect_ms,omitempty"`

	Site *Site `json:"site,omitempty"` // put_site
	Operation
}

func (a *Act) text() []byte {
	text, _ := json.Marshal(a) // only a number that is not finite can fail, and JSON has brought none
	return text
}

// ActKind says what an act does.
type ActKind string

// PutSite adds a site, or changes one.
const PutSite ActKind = "put_site"

// Site is a site as in the coast file.
type Site struct {
	ID        string  `json:"id"`
	Kind      string  `json:"kind"`
	Lat       float64 `json:"lat"`
	Lon       float64 `json:"lon"`
	RangeM    float64 `json:"range_m"`
	MinSigmaM float64 `json:"min_sigma_m,omitempty"`
}
