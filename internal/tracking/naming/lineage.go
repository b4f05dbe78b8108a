package naming

import (
	"iter"
	"slices"
	"sync/atomic"

	"coastpic/internal/tracking/local"
	"coastpic/internal/tracking/parallel"
	"coastpic/internal/tracking/scene"
	"coastpic/internal/tracking/state"
	"coastpic/internal/tracking/trackid"
)

// An id belongs to a group, but association moves local tracks one by one. Within seconds a group can so come to follow its
// neighbour, though no step has merged or split anything. So each local track has a home: the id that it has long been listed under.
// A track that comes to hold most of an id's local tracks lists that id. It does not take it: the sites may be the ones that erred.

// settlesAfterS is how long a local track is listed under another id before that is its home.
const settlesAfterS = 30

// listedUnder returns the group whose track lists a group's local tracks, or none.
func listedUnder(vessels []state.Vessel, g int32) int32 {
	if v := &vessels[g]; !v.Shown && v.Host != scene.None {
		g = v.Host
	}
	if !vessels[g].Shown {
		return scene.None
	}
	return g
}

// migration is the local tracks of one home that are listed under other ids, or under none.
type migration struct {
	home   trackid.ID
	to     state.Tally // by the group that lists them
	tracks []migrant
	shown  atomic.Bool  // some track still has the id
	moved  bool         // one of them has come to its track in this step
	stayed atomic.Int32 // how many local tracks are still there
}

type migrant struct {
	*local.Track
	from  trackid.ID
	to    int32
	moved bool // in this step
}

// followHomes runs once the vessels are named, given the seconds since the rules last saw each.
// After an outage, local tracks say nothing of an id that has been given up or matched to its vessel.
func followHomes(vessels []state.Vessel, cutOff []state.Gone, s *scene.Scene, sites local.Sites, stepS func(g int) uint8, nowMs int64) {
	s.EachGroup(func(g int) { settleTracks(int32(g), stepS(g), vessels, s, sites) })
	migrations, byHome := migrationsOf(vessels, s, sites)
	for _, m := range migrations {
		if to := m.to.Winner(); to != scene.None && m.to.Most() > max(m.stayed.Load(), byHome[vessels[to].ID].stayed.Load()) {
			vessels[to].MainlyWas = m.home
		}
	}
	for k := range cutOff {
		if m := byHome[cutOff[k].ID]; m != nil && !cutOff[k].Absorbed && (m.shown.Load() || nowMs-cutOff[k].TimeMs > goneAfterMs) {
			m.settle(vessels)
			m.to = state.Tally{}
		}
	}
	// `was` has little room, so the id with the most local tracks is listed last, and pushes out those of pieces.
	migrations = slices.DeleteFunc(migrations, func(m *migration) bool { return m.to.Winner() == scene.None || m.to.Most() <= m.stayed.Load() })
	slices.SortStableFunc(migrations, func(a, b *migration) int { return int(a.to.Most() - b.to.Most()) })
	for _, m := range migrations {
		heir := &vessels[m.to.Winner()]
		if byHome[heir.ID].stayed.Load() == 0 { // it is only a new name for them
			m.settle(vessels)
		}
		if (m.moved || m.stayed.Load() > 0) && !slices.Contains(heir.Was[:], m.home) {
			noteFormer(&heir.Naming, m.home, nowMs)
		}
		if m.moved {
			heir.Took = append(slices.Clip(heir.Took), state.Takeover{ID: m.home, Most: true})
		}
	}
}

// settleTracks gives a group's new local tracks their home, and notes whether any is away from its own.
func settleTracks(g int32, stepS uint8, vessels []state.Vessel, s *scene.Scene, sites local.Sites) {
	v, id := &vessels[g], trackid.ID(0)
	if under := listedUnder(vessels, g); under != scene.None {
		id = vessels[under].ID
	}
	v.Relisted = v.ListedAs != id
	unsettled := v.Relisted || v.HasMigrants
	v.ListedAs, v.HasMigrants = id, false
	if !unsettled && s.Groups[g].Unjoined {
		return
	}
	state.PrefetchHomes(&s.Groups[g], s, sites)
	for _, i := range s.Groups[g].Members {
		if source := &s.Sources[i]; unsettled || source.Former != g {
			t := sites.TrackOf(source)
			if t.AwayS += stepS; t.Home == 0 || t.Home == id || t.AwayS > settlesAfterS {
				t.Home, t.AwayS = id, 0
			}
			v.HasMigrants = v.HasMigrants || t.Home != id
		}
	}
}

func migrationsOf(vessels []state.Vessel, s *scene.Scene, sites local.Sites) (all []*migration, byHome map[trackid.ID]*migration) {
	byHome = map[trackid.ID]*migration{}
	for _, t := range parallel.Gather(len(vessels), state.Grain, func(found []migrant, g int) []migrant { return appendMigrants(found, int32(g), vessels, s, sites) }) {
		m := byHome[t.from]
		if m == nil {
			m = &migration{home: t.from}
			all, byHome[t.from] = append(all, m), m
		}
		if t.Track != nil {
			m.to.Add(t.to)
			m.moved, m.tracks = m.moved || t.moved, append(m.tracks, t)
		}
	}
	state.EachOf(vessels, func(v *state.Vessel, g int32) {
		m := byHome[v.ListedAs]
		if m == nil {
			return
		}
		m.shown.Store(true)
		for t := range reportedTracks(&s.Groups[g], s, sites) {
			if t.Home == m.home {
				m.stayed.Add(1)
			}
		}
	})
	return all, byHome
}

// appendMigrants appends a group's local tracks that are away from home. First comes one with no local track, so that its own are counted too.
func appendMigrants(list []migrant, g int32, vessels []state.Vessel, s *scene.Scene, sites local.Sites) []migrant {
	v := &vessels[g]
	if !v.HasMigrants || s.Groups[g].Passive {
		return list
	}
	if v.ListedAs != 0 {
		list = append(list, migrant{from: v.ListedAs})
	}
	for t := range reportedTracks(&s.Groups[g], s, sites) {
		if t.Home != v.ListedAs {
			list = append(list, migrant{t, t.Home, listedUnder(vessels, g), v.Relisted || t.Vessel != g})
		}
	}
	return list
}

// reportedTracks yields those of a group's local tracks that have not ended.
func reportedTracks(g *scene.Group, s *scene.Scene, sites local.Sites) iter.Seq[*local.Track] {
	return func(yield func(*local.Track) bool) {
		state.PrefetchHomes(g, s, sites)
		for _, i := range g.Members {
			if source := &s.Sources[i]; source.Standing != scene.Ended && !yield(sites.TrackOf(source)) {
				return
			}
		}
	}
}

// settle makes each local track's present id its home, if it has one.
func (m *migration) settle(vessels []state.Vessel) {
	for _, t := range m.tracks {
		if t.to != scene.None {
			t.Home = vessels[t.to].ID
		}
	}
}
