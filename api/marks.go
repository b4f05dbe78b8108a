package api

// Class says whose side a vessel is on. It is a track's `identity`. Empty means that nobody has said.
type Class string

// The classes.
const (
	Own     Class = "own"
	Friend  Class = "friend"
	Neutral Class = "neutral"
	Suspect Class = "suspect"
	Unknown Class = "unknown"
)

// Classes lists every class. History stores each by its place here, so add only at the end.
var Classes = []Class{Own, Friend, Neutral, Suspect, Unknown}

// List gives some vessels a class, or an alert when they are shown, or both.
type List struct {
	ID       string     `json:"id"`
	MMSI     []uint32   `json:"mmsi"`
	Identity Class      `json:"identity,omitempty"`
	Alert    bool       `json:"alert"`
	Written  *Signature `json:"written,omitempty"` // only in answers
}

// ManualTrack is a position that an operator has entered, as from a radio call.
type ManualTrack struct {
	ID       string  `json:"id,omitempty"`      // the sector derives it from the act's
	TimeMs   int64   `json:"time_ms,omitempty"` // of the position; by default, when it is entered
	Lat      float64 `json:"lat"`
	Lon      float64 `json:"lon"`
	SigmaM   float64 `json:"sigma_m"`
	Ve       float64 `json:"ve"`
	Vn       float64 `json:"vn"`
	SigmaMps float64 `json:"sigma_mps,omitempty"` // by default 1 m/s, or a quarter of the speed if that is more
	Name     string  `json:"name,omitempty"`
	Distress bool    `json:"distress"`
}

// Classing is the class that an operator has given a vessel.
type Classing struct {
	Track    string `json:"track"` // the vessel's id now, or its last
	Identity Class  `json:"identity"`
	Signature
}

// The kinds of an operator's act that add to the pictures.
const (
	PutClass    ActKind = "class"
	PutList     ActKind = "put_list"
	RemoveList  ActKind = "remove_list"
	PutTrack    ActKind = "put_track"
	MergeTrack  ActKind = "merge_track" // a manual track into one that sensors hold
	RemoveTrack ActKind = "remove_track"
)
