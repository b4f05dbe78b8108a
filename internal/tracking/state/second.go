package state

import (
	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/tracking/geo"
	"coastpic/internal/tracking/scan"
)

// Second is what a step reads, besides the memories.
type Second struct {
	TimeMs int64
	// Sites are as in force at TimeMs. Batch.Site indexes them, and the list only grows, but see Memory.WithFirstSites.
	Sites []coast.Site
	// Batches are the accepted reports with times after the final memory's and up to TimeMs, in any order.
	// A live step that comes over a second after the last also gets those that have closed since.
	Batches []*scan.Batch
	// Departures are those of the open seconds. They end the local tracks whose reports the fusion Reaches.
	Departures []Departure
	Reaches    func(*api.State) bool
	// Halved means that the memory may be from before a division, and have local tracks that the fusion no longer Reaches.
	Halved bool
	Names  []Name
	// Renamings are former ids to list, which another fusion has shown.
	Renamings []Renaming
	// Leaps are those that other fusions have seen.
	Leaps []Distrust
	// Silences are the broadcasts that they have lately lost.
	Silences []Silence
	// Lapsed, unless it is nil, returns the id that a vessel at some place is to take for its own, or "".
	Lapsed func(id string, lat, lon float64) string
	// Spent, unless it is nil, tells the missing ids whose vessels another fusion has found. None is given back.
	Spent func(id string, goneMs int64, dark bool) bool
	// Known, unless it is nil, returns the id that a vessel which has just been heard at some place has as a remote one, or "".
	Known func(mmsi uint32, lat, lon float64) string
	// Lessons are those of the memories that went before. Only a new memory reads them.
	Lessons []Lesson
	// Mint is mixed into new ids. Two fusions that share reports, and have different mints, never make the same one.
	Mint uint64
	// MintedFromMs is since when the sector has had a Mint of its own, if it was divided from another.
	MintedFromMs int64
	Rulings      []Ruling
	// Unmerges are the merges that have just been undone. Merges are those and the standing ones, as the last final left them.
	Unmerges []Ruling
	Merges   Merges
	// Restless has the rules see every vessel in every second. That takes several times as long, and is only for comparing
	// pictures with and without rest (journal/rest.md).
	Restless bool
}

// Label is a site's name for one of its tracks.
type Label struct {
	Site  string `json:"site"`
	Label string `json:"label"`
}

// Name is an id to take over, with the labels of the vessel that bears it.
type Name struct {
	ID     string
	Labels []Label
	// Reacquired means that the id has crossed a gap in another fusion, and nothing has proved it.
	Reacquired bool
	// A vessel that has stopped broadcasting also takes over what it last said.
	MMSI        uint32
	Particulars *api.Particulars
	// Lat and Lon are where it lately was. Both are 0 if that is not known.
	Lat, Lon float64
	// IfNew means that it is only for a vessel whose id no final has confirmed.
	IfNew bool
}

// Renaming says that a vessel has also been shown under another id.
type Renaming struct {
	ID  string `json:"id"`
	Was string `json:"was"`
	// Maybe means that only its motion says so.
	Maybe bool `json:"maybe,omitempty"`
	// Odds are those of a Maybe against its being a newcomer. They are even if left out.
	Odds float64 `json:"odds,omitempty"`
}

// IsNear reports whether a vessel can be the one that is meant. Its sites may have given the labels to another since.
func (n *Name) IsNear(lat, lon float64) bool {
	const furthestM = 1000
	return n.Lat == 0 && n.Lon == 0 || geo.Within(furthestM, n.Lat, n.Lon, lat, lon)
}
