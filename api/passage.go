package api

// Passage is one track's unbroken stay in an area, by the finals.
type Passage struct {
	ID string `json:"id"`
	// These three are the last that the track had there.
	MMSI     uint32 `json:"mmsi,omitempty"`
	Name     string `json:"name,omitempty"`
	Identity Class  `json:"identity,omitempty"`
	// EnteredMs and LeftMs are its first second there and its last, within the time that was asked about.
	EnteredMs int64 `json:"entered_ms"`
	LeftMs    int64 `json:"left_ms"`
}

// Passages is the answer to GET /v1/passages.
type Passages struct {
	Passages []Passage `json:"passages"` // in order of entry
	Complete bool      `json:"complete"`
	// Gaps are the seconds that could not be searched.
	Gaps []TrailGap `json:"gaps,omitempty"`
}

// NotSearched is the cause of a gap that lies beyond what one request may take. Ask again from its start.
const NotSearched GapCause = "not_searched"
