// Package trail puts together where one vessel was shown, from the tracks that have borne its MMSI or its ids. It is pure.
package trail

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"coastpic/api"
)

// Question names a vessel, by its MMSI or else by ids, and a range of seconds.
type Question struct {
	MMSI uint32
	// IDs are those that the vessel is known to have had. The one that was asked for is first.
	IDs          []string
	FromMs, ToMs int64
}

// mostKnownIDs is how many a question may name.
const mostKnownIDs = 2 * mostIDs

// Know adds ids that the vessel has had, as far as there is room.
func (q *Question) Know(ids ...string) { q.add(mostKnownIDs, ids) }

func (q *Question) add(most int, ids []string) {
	for _, id := range ids {
		if len(q.IDs) < most && !slices.Contains(q.IDs, id) {
			q.IDs = append(q.IDs, id)
		}
	}
}

// Check says what is wrong with a question, if anything.
func (q Question) Check() error {
	if nameless := q.MMSI == 0 && len(q.IDs) == 0; nameless || len(q.IDs) > mostKnownIDs {
		return fmt.Errorf("name a vessel by its MMSI, or by 1 to %d ids", mostKnownIDs)
	}
	return nil
}

// Sighting is one track in one picture.
type Sighting struct {
	api.TrailPoint
	Final bool     `json:"final,omitempty"`
	Was   []string `json:"was,omitempty"`
	// The rest is for a scope to judge it by. Akin are the ids in its part_of and maybe_was.
	MMSI  uint32    `json:"mmsi,omitempty"`
	Class api.Class `json:"class,omitempty"`
	Akin  []string  `json:"akin,omitempty"`
}

// Search gathers the sightings that may be of a vessel. Fed pictures from the newest back, it learns the vessel's former ids as it goes.
type Search struct {
	Question
	sightings map[key]Sighting
}

type key struct {
	id     string
	timeMs int64
}

// mostIDs bounds a search through a crowd in which tracks keep merging and splitting.
const mostIDs = 64

// NewSearch starts a search.
func NewSearch(q Question) *Search {
	q.IDs = slices.Clone(q.IDs)
	return &Search{q, map[key]Sighting{}}
}

// Known counts the ids that the search knows. If a picture has added to them, it must be searched again.
func (s *Search) Known() int { return len(s.IDs) }

// Wants reports whether a track may be the vessel. Its former ids are parted by spaces.
func (s *Search) Wants(id, was string, mmsi uint32) bool {
	if s.MMSI != 0 {
		return mmsi == s.MMSI
	}
	if slices.Contains(s.IDs, id) {
		return true
	}
	return strings.Contains(was, s.IDs[0]) && slices.Contains(strings.Fields(was), s.IDs[0])
}

// Add takes a sighting of a track that is wanted. A final replaces its second's revision 0.
func (s *Search) Add(sighting Sighting) {
	if s.MMSI == 0 {
		s.learn(sighting.ID)
		s.learn(sighting.Was...)
	}
	k := key{sighting.ID, sighting.TimeMs}
	if s.FromMs <= k.timeMs && k.timeMs <= s.ToMs && !s.sightings[k].Final {
		s.sightings[k] = sighting
	}
}

func (s *Search) learn(ids ...string) { s.add(mostIDs, ids) }

// Sightings returns all that were found, oldest first.
func (s *Search) Sightings() []Sighting {
	return slices.SortedFunc(maps.Values(s.sightings), byTime)
}

func byTime(a, b Sighting) int {
	return cmp.Or(cmp.Compare(a.TimeMs, b.TimeMs), cmp.Compare(a.ID, b.ID))
}
