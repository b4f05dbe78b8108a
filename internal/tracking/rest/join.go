package rest

import (
	"slices"

	"coastpic/internal/tracking/local"
	"coastpic/internal/tracking/parallel"
	"coastpic/internal/tracking/prefetch"
	"coastpic/internal/tracking/scene"
	"coastpic/internal/tracking/state"
)

// vacancy stands in a memory's places that hold no vessel, so that a step need not renumber the vessels that rest.
var vacancy = state.NewVessel(0)

// Join gives a memory all the vessels: those that have rested, as they were, and those of an outcome. They keep their order, and
// new ones come last. It ties the local tracks to them, and returns each group's place, after one for none.
func Join(e *state.Excerpt, m *state.Memory, out *Outcome, now *state.Moment) []int32 {
	m.Vessels, m.Outlines = append(make([]*state.Vessel, 0, cap(e.Glance.Outlines)), e.Whole.Vessels...), e.Glance.Outlines
	for g, r := range e.Roles {
		m.Outlines[g].Rested = r == state.Resting
	}
	places := slices.Repeat([]int32{scene.None}, len(out.vessels)+1)
	for group, lives := range out.lives {
		switch isNew := group >= len(e.Places); {
		case isNew && lives:
			places[group+1], m.Vessels, m.Outlines = int32(len(m.Vessels)), append(m.Vessels, nil), append(m.Outlines, out.outlines[group])
		case lives:
			places[group+1], m.Outlines[e.Places[group]] = e.Places[group], out.outlines[group]
		case !isNew:
			m.Vessels[e.Places[group]], m.Outlines[e.Places[group]] = &vacancy, state.Outline{Under: scene.None, Vacant: true}
		}
	}
	parallel.Each(len(out.vessels), 256, func(group int) {
		if place := places[group+1]; place != scene.None {
			m.Vessels[place] = new(out.vessels[group])
			renumberVessel(m.Vessels[place], places)
			m.Outlines[place].Under = places[m.Outlines[place].Under+1]
		}
	})
	for _, g := range now.Contested {
		m.Outlines[g].DueMs = min(m.Outlines[g].DueMs, now.TimeMs)
	}
	parallel.Each(len(m.Sites), 1, func(number int) { tie(e, number, &m.Sites[number], places, now) })
	clear(*e.Tracks)
	excerptTracks.GiveBack(e.Tracks)
	excerptVessels.GiveBack(e.Room)
	if closeVacancies(m, places, e.Glance.Glimpses) {
		m.OrderAllIDs()
	} else {
		m.OrderIDs(state.Occupied(places), e.Whole.ByID, func(g int32) bool { return e.Roles[g] == state.Resting })
	}
	m.ListMembers(e.Glance.Glimpses)
	return places
}

// closeVacancies renumbers a new memory's vessels once many places are vacant, and some places and glimpses with them.
// It reports whether it has.
func closeVacancies(m *state.Memory, places []int32, glimpses [][]state.Glimpse) bool {
	const oneIn = 8
	moved, count := slices.Repeat([]int32{scene.None}, len(m.Vessels)+1), int32(0)
	for g := range m.Outlines {
		if !m.Outlines[g].Vacant {
			moved[g+1], count = count, count+1
		}
	}
	if oneIn*(len(m.Vessels)-int(count)) < len(m.Vessels) {
		return false
	}
	vessels, outlines := make([]*state.Vessel, 0, count), make([]state.Outline, 0, count)
	for g, o := range m.Outlines {
		if o.Vacant {
			continue
		}
		if !o.IsSettled() { // or it refers to none, and may be shared
			renumberVessel(m.Vessels[g], moved)
		}
		o.Under = moved[o.Under+1]
		vessels, outlines = append(vessels, m.Vessels[g]), append(outlines, o)
	}
	m.Vessels, m.Outlines = vessels, outlines
	parallel.Each(len(m.Sites), 1, func(number int) {
		for k := range m.Sites[number].Tracks {
			t := &m.Sites[number].Tracks[k]
			t.Vessel, t.HeldOn = moved[t.Vessel+1], moved[t.HeldOn+1]
			glimpses[number][k].Vessel = t.Vessel
		}
	})
	for k, place := range places {
		places[k] = moved[place+1]
	}
	return true
}

// tie puts a site's part of the excerpt back among its local tracks.
func tie(e *state.Excerpt, number int, s *local.Site, places []int32, now *state.Moment) {
	const ahead = 6
	second, ats, dragged := &e.Glance.Slidings[number], e.Ats[number], 0
	for k, at := range ats {
		prefetch.Value(&s.Tracks[ats[min(k+ahead, len(ats)-1)]])
		t, seen := &s.Tracks[at], &e.Glance.Glimpses[number][at]
		if own := &e.Sites[number].Tracks[k]; own != t {
			*t = *own
		}
		t.Vessel, t.HeldOn = places[t.Vessel+1], places[t.HeldOn+1]
		seen.Vessel, seen.Share = t.Vessel, t.Share
		if second.Note(t.Crowding); t.Dragged {
			dragged++
		}
	}
	s.Sliding.Add(*second)
	s.NoteDragged(dragged, now.TimeMs)
}
