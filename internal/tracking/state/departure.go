package state

import (
	"slices"

	"coastpic/internal/tracking/scan"
)

// Departure says that some of a site's labels have reports of a time, which this fusion may never be given: they can lie
// in another's waters. An earlier report of such a label is no longer its newest.
type Departure struct {
	Site   string
	TimeMs int64
	Keys   []scan.Key // in order
	Mark   *Mark      // in place of them
}

// Mark is what a site's home says of one fix of an MMSI.
type Mark struct {
	MMSI   uint32   `json:"mmsi"`
	TimeMs int64    `json:"time_ms"`
	AsOf   int64    `json:"as_of"`          // rises through the home's log
	Leap   *FarLeap `json:"leap,omitempty"` // nil takes an earlier mark back
}

// DeparturesBySite returns each site's departures up to the moment.
func (m *Moment) DeparturesBySite() [][]Departure {
	bySite, numbers := make([][]Departure, len(m.Sites)), m.Numbers()
	for _, d := range m.Departures {
		if number, known := numbers[d.Site]; known && d.TimeMs <= m.TimeMs {
			bySite[number] = append(bySite[number], d)
		}
	}
	return bySite
}

// WithFirstSites returns the memory without what it has of all but the first so many sites, which are to be numbered
// anew. A live step reads their open reports again.
func (m *Memory) WithFirstSites(count int) *Memory {
	if m == nil || len(m.Sites) <= count {
		return m
	}
	next := *m
	next.Sites = slices.Clip(m.Sites[:count])
	if len(m.Knowledge.Sites) > count { // a live memory learns only until the final can tell it
		next.Knowledge = Knowledge{}
	}
	return &next
}
