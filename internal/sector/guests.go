package sector

import (
	"maps"
	"slices"

	"coastpic/internal/coast"
)

// A guest is another sector's site, whose reports come by mail. It has a place among the sites like any other.

// guestsWithinM beyond its range, a site of the coast file is a guest from the start.
const guestsWithinM = 100_000

// withNeighbours returns the sites with which a sector begins.
func (s Sites) withNeighbours(others []coast.Site, layout *coast.Layout, index int) Sites {
	list := s.list
	list.Histories, list.Guests = slices.Clone(list.Histories), map[string]int64{}
	for _, site := range others {
		if _, known := s.places[site.ID]; known || layout.SectorAt(site.Lat, site.Lon) == index {
			continue
		}
		if near := layout.Waters(index, site.RangeM+guestsWithinM); near.Contains(site.Lat, site.Lon) {
			list.Histories, list.Guests[site.ID] = append(list.Histories, siteHistory{{Site: site}}), 0
		}
	}
	return list.indexed()
}

// withGuest returns the sites with a guest as a letter describes it for an open second. One that was not there from the
// start counts from the second of its earliest letter, whenever that comes.
func (s Sites) withGuest(site coast.Site, timeMs int64) Sites {
	place, known := s.places[site.ID]
	switch {
	case !known:
		s, _ = s.with(siteVersion{Site: site, EffectMs: timeMs})
		s.list.Guests = with(s.list.Guests, site.ID, 0)
	case !s.isGuest(site.ID, maxTimeMs):
	case timeMs < s.list.Histories[place][0].EffectMs:
		list := s.list
		list.Histories = slices.Clone(list.Histories)
		list.Histories[place] = slices.Concat(siteHistory{{Site: site, EffectMs: timeMs}}, list.Histories[place])
		s = list.indexed()
	case s.during(place, timeMs) != site:
		s, _ = s.with(siteVersion{Site: site, EffectMs: timeMs})
	}
	return s
}

// hasBy reports whether the steps of a second have a site.
func (s Sites) hasBy(id string, timeMs int64) bool {
	place, known := s.places[id]
	return known && s.list.Histories[place][0].EffectMs <= timeMs
}

// isGuest reports whether another sector gives a site's verdicts when the log's clock is at a time.
func (s Sites) isGuest(id string, clockMs int64) bool {
	fromMs, guest := s.list.Guests[id]
	return guest && clockMs >= fromMs
}

// during returns a site as the steps that read a report of some time see it.
func (s Sites) during(place int, timeMs int64) coast.Site {
	history := s.list.Histories[place]
	return history[max(0, history.through(secondOf(timeMs))-1)].Site
}

// with returns a copy of a map that has one more entry.
func with(m map[string]int64, key string, value int64) map[string]int64 {
	next := map[string]int64{}
	maps.Copy(next, m)
	next[key] = value
	return next
}
