package api

// Note is what an operator wrote about a vessel. It follows the vessel through changes of id.
type Note struct {
	Track string `json:"track"` // the vessel's id now, or its last if it is lost
	Text  string `json:"text"`
	// Unconfirmed means that it may be on another vessel than it was meant for. An operator confirms it by writing it again.
	Unconfirmed bool `json:"unconfirmed,omitempty"`
	// Joined lists the acts of the older notes whose texts it holds, since their tracks have merged. Act then ends in a mark of those.
	Joined []string `json:"joined,omitempty"`
	Signature
}

// LostVessel is a vessel that has left the picture.
type LostVessel struct {
	ID  string   `json:"id"`
	Was []string `json:"was,omitempty"`
	// State is as it was last shown while a sensor still measured it, at about SeenMs.
	State
	SeenMs      int64        `json:"seen_ms"`
	LostMs      int64        `json:"lost_ms"` // the first second whose picture lacked it
	MMSI        uint32       `json:"mmsi,omitempty"`
	Particulars *Particulars `json:"particulars,omitempty"`
	Dark        bool         `json:"dark"`
	// ReturnedAs is the track that appeared where this one was expected, and is taken for the same vessel.
	ReturnedAs string `json:"returned_as,omitempty"`
}

// TrailPoint is where a vessel was shown at one second.
type TrailPoint struct {
	TimeMs int64   `json:"time_ms"`
	SeenMs int64   `json:"seen_ms"`
	Lat    float64 `json:"lat"`
	Lon    float64 `json:"lon"`
	ID     string  `json:"id"` // of the track that stood for it then
}

// Identity says what became of a track's id.
type Identity struct {
	ID  string   `json:"id"`  // the vessel's id now, or its last
	Was []string `json:"was"` // its former ids, oldest first
	// Unconfirmed means that it has crossed a gap with nothing to prove who it is, so an id may have been another vessel's.
	Unconfirmed bool        `json:"unconfirmed,omitempty"`
	Lost        *LostVessel `json:"lost,omitempty"`
}
