package tracking

import (
	"slices"

	"coastpic/internal/tracking/parallel"
	"coastpic/internal/tracking/prefetch"
)

// outcome is what the rules have made of an excerpt. Its lists are by group, and the strands' vessels are groups too.
type outcome struct {
	vessels  []vessel
	outlines []outline
	lives    []bool // the group has strands
}

// vacancy stands in a memory's places that hold no vessel, so that a step need not renumber the vessels that rest.
var vacancy = newVessel(0)

// join gives a memory all the vessels: those that have rested, as they were, and those of an outcome. They keep their order, and
// new ones come last. It ties the strands to them, and returns each group's place, after one for none.
func (e *excerpt) join(m *Memory, out *outcome, now *moment) []int32 {
	m.vessels, m.outlines = append(make([]*vessel, 0, cap(e.glance.outlines)), e.whole.vessels...), e.glance.outlines
	for g, r := range e.roles {
		m.outlines[g].rested = r == resting
	}
	places := slices.Repeat([]int32{none}, len(out.vessels)+1)
	for group, lives := range out.lives {
		switch isNew := group >= len(e.places); {
		case isNew && lives:
			places[group+1], m.vessels, m.outlines = int32(len(m.vessels)), append(m.vessels, nil), append(m.outlines, out.outlines[group])
		case lives:
			places[group+1], m.outlines[e.places[group]] = e.places[group], out.outlines[group]
		case !isNew:
			m.vessels[e.places[group]], m.outlines[e.places[group]] = &vacancy, outline{under: none, vacant: true}
		}
	}
	parallel.Each(len(out.vessels), 256, func(group int) {
		if place := places[group+1]; place != none {
			m.vessels[place] = new(out.vessels[group])
			m.vessels[place].renumber(places)
			m.outlines[place].under = places[m.outlines[place].under+1]
		}
	})
	for _, g := range now.contested {
		m.outlines[g].dueMs = min(m.outlines[g].dueMs, now.TimeMs)
	}
	parallel.Each(len(m.sites), 1, func(number int) { e.tie(number, &m.sites[number], places, now) })
	clear(*e.strands)
	excerptStrands.giveBack(e.strands)
	excerptVessels.giveBack(e.room)
	if m.closeVacancies(places, e.glance.glimpses) {
		m.orderAllIDs()
	} else {
		m.orderIDs(occupied(places), e.whole.byID, func(g int32) bool { return e.roles[g] == resting })
	}
	m.listMembers(e.glance.glimpses)
	return places
}

// closeVacancies renumbers a new memory's vessels once many places are vacant, and some places and glimpses with them.
// It reports whether it has.
func (m *Memory) closeVacancies(places []int32, glimpses [][]glimpse) bool {
	const oneIn = 8
	moved, count := slices.Repeat([]int32{none}, len(m.vessels)+1), int32(0)
	for g := range m.outlines {
		if !m.outlines[g].vacant {
			moved[g+1], count = count, count+1
		}
	}
	if oneIn*(len(m.vessels)-int(count)) < len(m.vessels) {
		return false
	}
	vessels, outlines := make([]*vessel, 0, count), make([]outline, 0, count)
	for g, o := range m.outlines {
		if o.vacant {
			continue
		}
		if !o.isSettled() { // or it refers to none, and may be shared
			m.vessels[g].renumber(moved)
		}
		o.under = moved[o.under+1]
		vessels, outlines = append(vessels, m.vessels[g]), append(outlines, o)
	}
	m.vessels, m.outlines = vessels, outlines
	parallel.Each(len(m.sites), 1, func(number int) {
		for k := range m.sites[number].strands {
			t := &m.sites[number].strands[k]
			t.vessel, t.heldOn = moved[t.vessel+1], moved[t.heldOn+1]
			glimpses[number][k].vessel = t.vessel
		}
	})
	for k, place := range places {
		places[k] = moved[place+1]
	}
	return true
}

// tie puts a site's part of the excerpt back among its strands.
func (e *excerpt) tie(number int, s *site, places []int32, now *moment) {
	const ahead = 6
	second, ats, dragged := &e.glance.slidings[number], e.ats[number], 0
	for k, at := range ats {
		prefetch.Value(&s.strands[ats[min(k+ahead, len(ats)-1)]])
		t, seen := &s.strands[at], &e.glance.glimpses[number][at]
		if own := &e.sites[number].strands[k]; own != t {
			*t = *own
		}
		t.vessel, t.heldOn = places[t.vessel+1], places[t.heldOn+1]
		seen.vessel, seen.share = t.vessel, t.share
		if second.note(t.crowding); t.dragged {
			dragged++
		}
	}
	s.sliding.add(*second)
	s.noteDragged(dragged, now.TimeMs)
}
