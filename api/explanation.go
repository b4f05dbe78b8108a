package api

// Explanation says why one track of one picture is where it is.
type Explanation struct {
	Region   string `json:"region"`
	TimeMs   int64  `json:"time_ms"`
	Version  int64  `json:"version"`
	Revision int    `json:"revision"`
	Final    bool   `json:"final"`
	Track    Track  `json:"track"`
	// Inputs has an entry for each of the track's sources whose report is still kept.
	Inputs []Input `json:"inputs"`
	// Naive is what the inputs would claim if they were taken to be independent. It is not to be trusted.
	Naive *State `json:"naive,omitempty"`
	// Revisions is given on request: the track in each revision of its second that shows it.
	Revisions []TrackRevision `json:"revisions,omitempty"`
}

// Input is the report that a source names.
type Input struct {
	Source
	Reported State `json:"reported"` // as its site sent it
	// Predicted is the report with its source's corrections, carried forward to the picture's time.
	Predicted State  `json:"predicted"`
	MMSI      uint32 `json:"mmsi,omitempty"`
	SeenMs    int64  `json:"seen_ms,omitempty"` // the report's, if it was measured before its time
}

// TrackRevision is a track as one revision has it.
type TrackRevision struct {
	Revision int  `json:"revision"`
	Final    bool `json:"final"`
	State
	Extent  [3]float64 `json:"extent,omitzero"` // as in a track
	Sources int        `json:"sources"`         // how many
}

// Matches is the answer to a search.
type Matches struct {
	Tracks []Match `json:"tracks"`
	More   bool    `json:"more"` // some were left out, for the limit
	// Unsearched lists the regions that could not be reached.
	Unsearched []string `json:"unsearched"`
}

// Match is a track that a search found.
type Match struct {
	ID          string       `json:"id"`
	Region      string       `json:"region"`
	Lat         float64      `json:"lat"`
	Lon         float64      `json:"lon"`
	MMSI        uint32       `json:"mmsi,omitempty"`
	Flags       Flags        `json:"flags"`
	Particulars *Particulars `json:"particulars,omitempty"`
}
