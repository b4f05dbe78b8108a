package sector

import (
	"slices"

	"coastpic/api"
	"coastpic/internal/coast"
)

// Sites is a sector's sites through time. It is never changed once made, so cuts and other goroutines can share it.
type Sites struct {
	list   siteList
	places map[string]int // in the list
}

// siteList is the part of Sites that a checkpoint and a handover hold.
type siteList struct {
	Edition int64 `json:"edition"`
	// Histories only grows, since batches and memories name a site by its place. Each takes effect no sooner than the one before.
	Histories []siteHistory        `json:"histories"`
	Standings timeline[Standing]   `json:"standings"`
	Limits    timeline[api.Limits] `json:"limits"`
	Changes   []api.Change         `json:"changes"`
	// Guests has the log's clock from which each has been another sector's. It is only ever replaced.
	Guests map[string]int64 `json:"guests"`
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
		s.places[history[0].Site.ID] = place
	}
	return s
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

// At returns the sites in force at a second, each in its place.
func (s Sites) At(timeMs int64) []coast.Site {
	sites := make([]coast.Site, 0, len(s.list.Histories))
	for _, history := range s.list.Histories {
		if inForce := history.through(timeMs); inForce > 0 {
			site := history[inForce-1].Site
			site.Ignored = s.list.Standings.of(site.ID, timeMs, endOfLog) != Admitted
			sites = append(sites, site)
		}
	}
	return sites
}

// Own returns the sites but for the guests, and so not in their places, as they will be once every change has taken effect.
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
		v.EffectMs = max(v.EffectMs, list.Histories[len(list.Histories)-1][0].EffectMs)
		list.Histories = append(list.Histories, siteHistory{v})
	}
	return list.indexed(), v.EffectMs
}
