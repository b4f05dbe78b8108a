package sector

import (
	"cmp"
	"slices"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/tracking"
)

// Sites is a sector's sites through time. It is never changed once made, so cuts and other goroutines can share it.
type Sites struct {
	list   siteList
	places map[string]int // in the list
	// The fusion's numbers for the sites touch ids and last digits, so they must not follow the order of the log. They follow
	// the second of effect, and then the id. Only those of sites that no final has seen can still change.
	order, numbers []int // the places by number, and the numbers by place
}

// siteList is the part of Sites that a snapshot holds.
type siteList struct {
	Edition int64 `json:"edition"`
	// Histories only grows, since the watch names a site by its place.
	Histories []siteHistory        `json:"histories"`
	Standings timeline[Standing]   `json:"standings"`
	Limits    timeline[api.Limits] `json:"limits"`
	Changes   []api.Change         `json:"changes"`
	// Guests has the log's clock from which each has been another sector's. It is only ever replaced.
	Guests map[string]int64 `json:"guests"`
	// Told has the AsOf of the newest word on each guest's standings. It too is only ever replaced.
	Told map[string]int64 `json:"told,omitempty"`
	// Copied is the number of the last of the directory's entries that the sector has, about a site or not.
	Copied int64 `json:"copied,omitempty"`
	// FormerLimitsUntilMs is past every second that earlier rules may have judged by their own defaults.
	FormerLimitsUntilMs int64 `json:"former_limits_until_ms,omitempty"`
}

// siteHistory is one site's versions, in order of effect. It has at least one.
type siteHistory []siteVersion

type siteVersion struct {
	Site     coast.Site `json:"site"`
	EffectMs int64      `json:"effect_ms"` // the first second whose steps see it; 0 for the first sites
	// Logged keeps a replay from before a checkpoint from judging records by what came after them.
	Logged position `json:"logged"`
}

func newSites(first []coast.Site) Sites {
	var list siteList
	for _, site := range first {
		list.Histories = append(list.Histories, siteHistory{{Site: site}})
	}
	return list.indexed()
}

func (l siteList) indexed() Sites {
	s := Sites{list: l, places: make(map[string]int, len(l.Histories))}
	for place, history := range l.Histories {
		s.places[history[0].Site.ID], s.order = place, append(s.order, place)
	}
	slices.SortStableFunc(s.order, func(i, j int) int {
		a, b := l.Histories[i][0], l.Histories[j][0]
		if a.EffectMs == 0 && b.EffectMs == 0 {
			return 0
		}
		return cmp.Or(cmp.Compare(a.EffectMs, b.EffectMs), cmp.Compare(a.Site.ID, b.Site.ID))
	})
	s.numbers = make([]int, len(s.order))
	for number, place := range s.order {
		s.numbers[place] = number
	}
	return s
}

func (s Sites) idOf(place int) string { return s.list.Histories[place][0].Site.ID }

// idAt is idOf for the fusion's number.
func (s Sites) idAt(number int) string { return s.idOf(s.order[number]) }

// setSites replaces the sites by some that may have one more, or have one sooner, and so number others anew.
func (s *Sector) setSites(sites Sites) {
	before, kept := s.sites, 0
	for s.sites = sites; kept < len(before.order) && before.order[kept] == sites.order[kept]; {
		kept++
	}
	if kept == len(before.order) {
		return
	}
	s.batches = slices.Clone(s.batches)
	for i, b := range s.batches {
		s.batches[i].Batch = b.Of(sites.numbers[before.order[b.Site]])
	}
	s.live.change(func(m *tracking.Memory) *tracking.Memory { return m.WithFirstSites(kept) })
}

// found returns the sites with which the log begins. Only the first record that names them counts.
func (s Sites) found(first, others []coast.Site, clockMs int64, layout *coast.Layout, index int) Sites {
	if s.list.Edition != 0 {
		return s
	}
	if others == nil {
		others = layout.Coast.Sites
	}
	s = newSites(first).withNeighbours(others, layout, index)
	s.list.Edition = clockMs
	return s
}

// Edition is 0 until the log has named the sites. Then it is the log's clock at their last change, or just after the edition before.
func (s Sites) Edition() int64 { return s.list.Edition }

func (l siteList) nextEdition(clockMs int64) siteList {
	l.Edition = max(l.Edition+1, clockMs)
	return l
}

// At returns the sites in force at a second, each at its number.
func (s Sites) At(timeMs int64) []coast.Site {
	sites := make([]coast.Site, 0, len(s.order))
	for _, place := range s.order {
		if s.list.Histories[place][0].EffectMs <= timeMs {
			sites = append(sites, s.at(place, timeMs))
		}
	}
	return sites
}

// at returns a site as it is at a second. It is ignored until it takes effect.
func (s Sites) at(place int, timeMs int64) coast.Site {
	site := s.during(place, timeMs)
	site.Ignored = timeMs < s.list.Histories[place][0].EffectMs || s.list.Standings.of(site.ID, timeMs, endOfLog) != Admitted
	site.MostTracks = mostTracks(site.Kind, s.limitsAt(site.ID, timeMs))
	return site
}

// Own returns the sites but for the guests, and so not at their numbers, as they will be once every change has taken effect.
func (s Sites) Own() []coast.Site {
	return slices.DeleteFunc(s.At(maxTimeMs), func(site coast.Site) bool { return s.isGuest(site.ID, maxTimeMs) })
}

// through counts the versions that take effect by a time.
func (h siteHistory) through(timeMs int64) int {
	if later := slices.IndexFunc(h, func(v siteVersion) bool { return v.EffectMs > timeMs }); later >= 0 {
		return later
	}
	return len(h)
}

// placeFor returns the place of a site whose scan of some time may be accepted at a position in the log.
func (s Sites) placeFor(id string, timeMs int64, now position) (place int, ok bool) {
	place, ok = s.places[id]
	if !ok {
		return 0, false
	}
	first := s.list.Histories[place][0]
	return place, first.Logged.before(now) && timeMs > first.EffectMs-1000
}

// with returns the sites with one more version, and the second at which that takes effect.
func (s Sites) with(v siteVersion) (_ Sites, effectMs int64) {
	list := s.list.nextEdition(v.Logged.ClockMs)
	list.Histories = slices.Clone(list.Histories)
	if place, known := s.places[v.Site.ID]; known {
		history := list.Histories[place]
		v.EffectMs = max(v.EffectMs, history[0].EffectMs)
		list.Histories[place] = slices.Insert(slices.Clone(history), history.through(v.EffectMs), v)
	} else {
		list.Histories = append(list.Histories, siteHistory{v})
	}
	return list.indexed(), v.EffectMs
}
