package tracking

import (
	"slices"

	"coastpic/internal/tracking/parallel"
	"coastpic/internal/tracking/prefetch"
	"coastpic/internal/tracking/scene"
)

// excerpt is the part of the sea that the rules see in one step. To them it is the whole: a memory of the vessels that are awake or
// passive, numbered anew, and sites that have only those vessels' strands and the new ones.
type excerpt struct {
	before   *Memory
	sites    siteList
	places   []int32   // beside its vessels: where each is in the whole memory
	turns    []int64   // beside those: how many of its vessels come before
	stepsS   []uint8   // beside those: see stepS
	vessels  int64     // how many it has
	ats      [][]int32 // by site: where each of its strands is among the site's
	complete bool      // every vessel is awake, or else sleeps

	whole   *Memory
	roles   []role // beside its vessels
	glance  *glance
	strands *[]strand
	room    *[]vessel // for the rules to work in
}

var (
	excerptStrands scratch[[]strand]
	excerptVessels scratch[[]vessel]
)

func excerptOf(whole *Memory, sites siteList, roles []role, glance *glance, now *moment) *excerpt {
	e := &excerpt{before: new(*whole), sites: slices.Clone(sites), roles: roles, whole: whole, glance: glance, complete: true}
	e.room = excerptVessels.borrow()
	within := make([]int32, len(roles)+1) // each vessel's place in the excerpt, after one for none
	within[0] = none
	for g, r := range roles {
		if within[g+1] = none; r == vacant {
			continue
		}
		if r != resting {
			within[g+1], e.places, e.turns = int32(len(e.places)), append(e.places, int32(g)), append(e.turns, e.vessels)
		}
		e.vessels, e.complete = e.vessels+1, e.complete && (r == awake || glance.asleep[g])
	}
	e.before.vessels, e.stepsS = make([]*vessel, len(e.places)), make([]uint8, len(e.places))
	parallel.Each(len(e.places), 256, func(k int) {
		v, o := whole.vessels[e.places[k]], &whole.outlines[e.places[k]]
		if e.stepsS[k] = 1; o.rested {
			e.stepsS[k] = uint8(min((now.TimeMs-o.steppedMs)/secondMs, 2*restForS))
		}
		roused := o.rested && !e.isPassive(k)
		if roused || !o.isSettled() && v.refers() {
			v = new(*v)
			v.renumber(within)
		}
		if e.before.vessels[k] = v; roused {
			v.rouse(o, whole.timeMs, now)
		}
	})
	e.chooseStrands()
	e.copyStrands(sites, within, now.TimeMs)
	return e
}

func (e *excerpt) chooseStrands() {
	e.glance.ats = append(e.glance.ats, make([][]int32, max(0, len(e.sites)-len(e.glance.ats)))...)
	e.ats = e.glance.ats[:len(e.sites)]
	parallel.Each(len(e.sites), 1, func(number int) {
		s, glimpses := &e.sites[number], e.glance.glimpses[number]
		e.ats[number] = emptied(e.ats[number], len(glimpses))
		for k := range glimpses {
			g := glimpses[k].vessel
			if g == none || e.roles[g] != resting {
				e.ats[number] = append(e.ats[number], int32(k))
			}
			if glimpses[k].asleep && e.roles[g] != awake { // it has nothing to tell the audit
				continue
			}
			if g != none && !s.glanced && e.roles[g] != awake {
				s.glanced = e.glance.outlines[g].wellSeen && glimpses[k].standing != scene.Ended
			}
			if g != none && !s.partial {
				s.partial, s.roused = e.roles[g] != awake, s.roused || e.whole.outlines[g].rested
			}
		}
	})
}

// hasAllOf reports whether the excerpt has all of a site's strands. The rules then work on those in place.
func (e *excerpt) hasAllOf(number int) bool {
	return len(e.ats[number]) == len(e.glance.glimpses[number])
}

func (e *excerpt) copyStrands(sites siteList, within []int32, nowMs int64) {
	const ahead = 4
	count, copied, firsts := 0, 0, make([]int, len(sites))
	for number := range sites {
		e.sites[number].first, firsts[number], count = int32(count), copied, count+len(e.ats[number])
		if !e.hasAllOf(number) {
			copied += len(e.ats[number])
		}
	}
	e.strands = excerptStrands.borrow()
	*e.strands = emptied(*e.strands, copied)[:copied]
	parallel.Each(len(sites), 1, func(number int) {
		all, ats, own := sites[number].strands, e.ats[number], &e.sites[number]
		inPlace, reviewed := e.hasAllOf(number), e.blockForReview(number, nowMs)
		if !inPlace {
			own.strands = (*e.strands)[firsts[number]:][:len(ats)]
		}
		for k, at := range ats {
			prefetch.Value(&all[ats[min(k+2*ahead, len(ats)-1)]])
			prefetch.Value(all[ats[min(k+ahead, len(ats)-1)]].history)
			t := &own.strands[k]
			if !inPlace {
				*t = all[at]
			}
			if e.isReviewed(&e.glance.glimpses[number][at], nowMs) {
				reviewed.own(t)
			} else if t.vessel == none || e.roles[t.vessel] == awake {
				t.own()
			}
			if t.vessel != none && e.glance.rests && e.glance.outlines[t.vessel].isSettled() {
				e.glance.slidings[number].forget(t.crowding)
			}
			t.vessel, t.heldOn = within[t.vessel+1], within[t.heldOn+1]
		}
	})
}

// ownActive lets the rules change the strands of the groups that have stopped being passive.
func ownActive(s *scene.Scene, sites siteList, now *moment) {
	for g := range s.Groups {
		if group := &s.Groups[g]; !group.Passive && (!group.Unjoined || now.excerpt.isPassive(g)) {
			for _, i := range group.Members {
				sites.strandOf(&s.Sources[i]).own()
			}
		}
	}
}

// renumber changes the places that a vessel refers to. The new ones come after one for none.
func (v *vessel) renumber(places []int32) {
	for _, other := range v.others() {
		*other = places[*other+1]
	}
}

// AwakeShare returns the share of the strands that the rules have seen in the step. Most of its cost follows that.
func (s *Step) AwakeShare() float64 { return s.awakeShare }

func (e *excerpt) awakeShare() float64 {
	all := 0
	for _, glimpses := range e.glance.glimpses {
		all += len(glimpses)
	}
	return float64(e.sites.strands()) / float64(max(1, all))
}

// isPassive reports that of a group that the step began with.
func (e *excerpt) isPassive(g int) bool { return g < len(e.places) && e.roles[e.places[g]] == passive }

// showsCrowds reports whether the excerpt has enough of a group's neighbours to say whether it is in a crowd.
func (e *excerpt) showsCrowds(g int) bool {
	return g >= len(e.places) || e.complete || !e.glance.gatherings[e.places[g]].narrow && !e.isPassive(g)
}

// turnOf returns the number by which a group takes its turns.
func (e *excerpt) turnOf(g int) int64 {
	if g >= len(e.places) {
		return int64(g-len(e.places)) + e.vessels
	}
	return e.turns[g]
}

// stepS returns the seconds that this step stands for to a group: more than one if it has rested.
func (m *moment) stepS(g int) uint8 {
	if g < len(m.excerpt.stepsS) {
		return m.excerpt.stepsS[g]
	}
	return 1
}

// isTurnOfGroup reports whether the slower checks of a group are due. Those of a vessel that has rested through a turn are.
func (m *moment) isTurnOfGroup(g int) bool {
	return m.isTurnOf(m.excerpt.turnOf(g)) || m.stepS(g) > reviewEveryS
}

// placeAsleep returns the place of the vessel that has an id and is not awake, or none.
func (e *excerpt) placeAsleep(id ID) int32 {
	if g := e.whole.placeOf(id); g != none && e.roles[g] != awake {
		return g
	}
	return none
}
