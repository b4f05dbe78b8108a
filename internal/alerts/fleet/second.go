package fleet

import (
	"coastpic/api"
	"coastpic/internal/alerts/calls"
	"coastpic/internal/coast"
	"coastpic/internal/identity"
	"coastpic/internal/marks"
)

// NotedShip is a sector's word that it shows a note's ship.
type NotedShip struct {
	Note      uint64  `json:"note"` // a hash of its act's id, which may be long
	Track     string  `json:"track"`
	Lat       float64 `json:"lat"`
	Lon       float64 `json:"lon"`
	SeenMs    int64   `json:"seen_ms"`
	FoundMs   int64   `json:"found_ms,omitempty"`   // as the note's entry has it
	Vessel    string  `json:"vessel,omitempty"`     // of a note that has no MMSI
	DoubtedMs int64   `json:"doubted_ms,omitempty"` // of such a note
}

// Second is what one step reads, besides a memory. Its functions are called from several goroutines at once.
type Second struct {
	TimeMs   int64
	Sector   string           // its id
	Tracks   []api.Track      // the live picture of the whole sector, in order of id
	Events   []identity.Event // the tracker's, after the memory's EventsMs
	Sites    []Site
	Zones    []api.Zone   // the coast file's
	Acts     []api.Act    // the operators' that take effect now, in the log's order
	Calls    []calls.Call // for help, that no step has read
	Marks    marks.Marks  // as the acts have left them
	Merged   calls.Merged
	Unmerged [][2]Unmerged
	Adrift   []string // the ids of the vessels that a neighbour has seen lose command
	// SwitchedOff is the same for those that it has heard stop broadcasting.
	SwitchedOff  []string
	NotedShips   []NotedShip         // that other sectors show
	Aliases      []identity.Transfer // of the vessels that neighbours claim
	Acknowledged []api.Alert         // some of the other sectors' AcknowledgedCalls
	FarWaters    []FarWaters         // that no step has read
	Wakes        []Wake              // of the vessels that neighbours have lost
	// Forgotten counts the missing vessels whose ids the tracker has had no room to keep.
	Forgotten int
	// Belief, unless it is nil, gives a track's existence before the cap that a young dark one is published with.
	Belief func(id string) float64
	// UnsureMs, unless it is nil, gives when a track last may have changed places with another.
	UnsureMs func(id string) int64
	// DisplacedM has, by MMSI, how far the tracker finds a broadcast from its vessel.
	DisplacedM map[uint32]float64
	// Owns tells the sector's tracks from its neighbours', and Within its waters from theirs. If they are nil, all are its own.
	Owns   func(*api.Track) bool
	Within func(lat, lon float64) bool
	// ShownAs, unless it is nil, gives the id under which the picture has a track near a border, or "".
	ShownAs func(*api.Track) string
	// Leaves, unless it is nil, tells the tracks that are about to leave the sector's reach.
	Leaves func(*api.Track) bool
	// HasNamesake, unless it is nil, tells the tracks whose MMSIs another sector shows beyond that reach.
	HasNamesake func(*api.Track) bool
	// Precedes reports whether the sector comes before the one that owns a neighbour's track. It is needed with Owns.
	Precedes func(*api.Track) bool
	// Claimed tells the ids that a neighbour has given for its tracks, from those that only this sector knows. It is needed with Owns.
	Claimed func(id string) bool
	// Shared, unless it is nil, tells the ids that neighbours have had. The watch may have forgotten those vessels on losing them.
	Shared func(id string) bool
	// Established, unless it is nil, tells those of them that were no fleeting echoes.
	Established func(id string) bool
	// Heirs are own tracks, each with the id of the neighbour's lost vessel that the finals take it for. Matches are the same by that neighbour's word.
	Heirs, Matches []identity.Finding
	// Found are the ids that neighbours keep, and Sighted those that their finals have had back.
	Found, Sighted []identity.Finding
	// Inherited tells the ids that earlier rules had shown, whose tracks are not as young as they seem. No vessel dozes unless it is nil.
	Inherited func(id string) bool
}

// Site is a site, and when it last spoke.
type Site struct {
	coast.Site
	HeardMs  int64 // the time of its newest scan that counted, empty or not. It may be 0 if an earlier step was told
	Hung     bool  // its scans bring no news, so they are as good as none
	Excluded bool  // an administrator removed or quarantined it
	Removed  bool  // for good, so nobody awaits it
	Guest    bool  // it is another sector's, and is heard only while it has tracks near the border
	// MayHaveHung means that for half a minute only its tracks with an MMSI have moved. Its waters may be unwatched, yet it still misses a vessel.
	MayHaveHung bool
}
