package tracking

import (
	"math"
	"slices"

	"coastpic/internal/tracking/audit"
	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/geo"
	"coastpic/internal/tracking/parallel"
)

// role is a vessel's part in a step.
type role uint8

const (
	resting role = iota
	// A passive vessel is in the excerpt only for its neighbours' sake. The rules pass it over, unless one of those changes it.
	passive
	awake
	vacant // its place holds no vessel
)

// waking decides each vessel's role.
type waking struct {
	*glance
	before *Memory
	sites  siteList
	now    *moment
	roles  []role
}

// rolesOf returns the role of each of a memory's vessels.
func (g *glance) rolesOf(before, final *Memory, sites siteList, now *moment) []role {
	w := waking{glance: g, before: before, sites: sites, now: now, roles: make([]role, len(before.outlines))}
	for k := range w.roles {
		if o := &g.outlines[k]; o.vacant {
			w.roles[k] = vacant
		} else if !g.rests {
			w.roles[k] = awake
		}
	}
	if g.rests {
		g.gather(sites, now)
		w.wakeAll(final)
	}
	return w.roles
}

func (w *waking) wakeAll(final *Memory) {
	w.index.Reset()
	for g := range int32(len(w.outlines)) {
		o := &w.outlines[g]
		if o.dueMs <= w.now.TimeMs || w.gatherings[g].stirred || w.reviews && !w.asleep[g] {
			w.wake(g)
		}
		if !o.vacant {
			w.index.Add(&o.Point, g)
		}
	}
	w.index.Sort()
	for _, glimpses := range w.glimpses {
		for k := range glimpses {
			if seen := &glimpses[k]; seen.stirs {
				w.wake(seen.vessel)
			}
		}
	}
	w.wakeForSites()
	w.wakeForIgnored()
	w.wakeMeetings()
	w.wakeNamed(final)
	w.wakeRuled()
	w.wakeNamesakes()
	w.addNeighbours()
}

func (m *moment) reviewsAll() bool { return m.learns && m.TimeMs/secondMs%restForS == 0 }

// isMostlySettled reports whether enough of the last second's vessels are settled for rest to save more than it costs:
// a third, or two thirds if they only rest between rounds.
func (m *moment) isMostlySettled(before *Memory) bool {
	if m.TimeMs-before.timeMs > secondMs {
		return false
	}
	saved := 0.0
	for g := range int32(len(before.outlines)) {
		if o := &before.outlines[g]; o.inRounds && o.isSettled() {
			saved += float64(float64(len(before.membersOf(g))) / 2)
		} else if o.isSettled() {
			saved += float64(len(before.membersOf(g)))
		}
	}
	return saved > 0 && 3*saved >= float64(len(before.members))
}

func (w *waking) wake(g int32) { w.raise(g, awake) }

// raise gives a vessel, which may be none, at least some role.
func (w *waking) raise(g int32, least role) {
	if g != none {
		w.roles[g] = max(w.roles[g], least)
	}
}

// A site is in doubt for this long after a jump or a silence.
const latelyMs = 20_000

// isCalm reports whether nothing is held against a site, by the audit or by its own past.
func (s *site) isCalm(number int, now *moment) bool {
	return s.isSteady(number, now) && now.known.site(number, &now.Sites[number]).record.IsCalm()
}

// isSteady is isCalm, but for a site that the audit only finds somewhat far from the others.
func (s *site) isSteady(number int, now *moment) bool {
	changed := now.TimeMs-max(s.jumpedMs, s.resumedMs) < latelyMs || s.drags(now.TimeMs)
	hangs := s.hasHung() || s.motion.darkStuck || s.motion.idleMs > 0 || s.passesOnHung
	return !changed && !hangs && s.slippage.floorM2 == 0 && s.lagging() == 0 && now.known.site(number, &now.Sites[number]).record.IsSteady()
}

// wakeForSites wakes the vessels of each site that is in doubt, so that the audit can look at it in every second.
// For one that is steady, it is enough to look in each round.
func (w *waking) wakeForSites() {
	isRound := w.now.learns && w.now.TimeMs/secondMs%audit.RoundS == 0
	for number := range w.sites {
		s := &w.sites[number]
		calm := s.isCalm(number, w.now) || !isRound && s.isSteady(number, w.now)
		if calm && !w.quarrels[number] && w.now.floors[number] == 0 && !s.mayHaveJolted(number, w.now) {
			continue
		}
		for k := range w.glimpses[number] {
			if seen := &w.glimpses[number][k]; !seen.asleep || s.motion.frozen { // a sleeper has no witness, and is widened as it is drawn
				w.wake(seen.vessel)
			}
		}
		if w.now.TimeMs-max(s.jumpedMs, s.resumedMs) < latelyMs || w.now.known.site(number, &w.now.Sites[number]).record.MayBeAstray() {
			w.addWatersOf(number)
		}
	}
}

// wakeForIgnored wakes the vessels of each site that has just been ignored. Its strands have gone, so no glimpse can stir.
func (w *waking) wakeForIgnored() {
	for number := range min(len(w.sites), len(w.before.sites)) {
		strands := w.before.sites[number].strands
		for k := 0; k < len(strands) && w.now.Sites[number].Ignored; k++ {
			w.wake(strands[k].vessel)
		}
	}
}

// wakeMeetings wakes the vessels that may be taken for each other, unless both lie still and settled.
func (w *waking) wakeMeetings() {
	const gate, stillMps = 36, 1
	met := make([][]int32, (len(w.outlines)+grain-1)/grain)
	parallel.Ranges(len(w.outlines), grain, func(first, end int) {
		for g := int32(first); g < int32(end); g++ {
			o := &w.outlines[g]
			if o.under != g || w.roles[g] != awake && o.Speed2() < stillMps*stillMps {
				continue
			}
			place, scale := o.place(), geo.ScaleAt(o.Lat)
			for h := range w.index.Within(&o.Point, scale, math.Sqrt(2*gate*place.EE), math.Sqrt(2*gate*place.NN)) {
				other := &w.outlines[h]
				if w.roles[g] == awake && w.roles[h] == awake || h == g || other.under != h {
					continue
				}
				if o.isSettled() && other.isSettled() && max(o.Speed2(), other.Speed2()) < stillMps*stillMps {
					continue
				}
				d := other.From(&o.Point, scale)
				distance := place.Plus(1, other.place()).Distance(d.E, d.N)
				if min(w.gatherings[g].voices, w.gatherings[h].voices) > fewVoices {
					distance += gaussian.Round(float64(o.speedVariance+other.speedVariance)).Distance(d.U, d.V)
				}
				if distance < gate {
					met[first/grain] = append(met[first/grain], g, h)
				}
			}
		}
	})
	for _, g := range slices.Concat(met...) {
		w.wake(g)
	}
}

const (
	grain = 1024 // of vessels, for one core
	// Association looks further around a vessel with no more voices than this.
	fewVoices = 3
)
