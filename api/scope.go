package api

// Scope narrows what a console's token sees.
type Scope struct {
	Zones   []string `json:"zones,omitempty"` // its waters; the whole coast if there are none
	Hide    []Class  `json:"hide,omitempty"`
	Sources bool     `json:"sources"` // whether its tracks name their reports
}
