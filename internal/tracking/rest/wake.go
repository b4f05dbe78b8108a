package rest

import (
	"math"
	"slices"

	"coastpic/internal/coast"
	"coastpic/internal/tracking/audit"
	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/geo"
	"coastpic/internal/tracking/local"
	"coastpic/internal/tracking/parallel"
	"coastpic/internal/tracking/scan"
	"coastpic/internal/tracking/scene"
	"coastpic/internal/tracking/state"
)

// waking decides each vessel's role.
type waking struct {
	*state.Glance
	before *state.Memory
	sites  local.Sites
	now    *state.Moment
	roles  []state.Role
}

// RolesOf returns the role of each of a memory's vessels.
func RolesOf(g *state.Glance, before, final *state.Memory, sites local.Sites, now *state.Moment) []state.Role {
	w := waking{Glance: g, before: before, sites: sites, now: now, roles: make([]state.Role, len(before.Outlines))}
	for k := range w.roles {
		if o := &g.Outlines[k]; o.Vacant {
			w.roles[k] = state.Vacant
		} else if !g.Rests {
			w.roles[k] = state.Awake
		}
	}
	if g.Rests {
		gather(g, sites, now)
		w.wakeAll(final)
	}
	return w.roles
}

func (w *waking) wakeAll(final *state.Memory) {
	w.Index.Reset()
	for g := range int32(len(w.Outlines)) {
		o := &w.Outlines[g]
		if o.DueMs <= w.now.TimeMs || w.Gatherings[g].Stirred || w.Reviews && !w.Asleep[g] {
			w.wake(g)
		}
		if !o.Vacant {
			w.Index.Add(&o.Point, g)
		}
	}
	w.Index.Sort()
	for _, glimpses := range w.Glimpses {
		for k := range glimpses {
			if seen := &glimpses[k]; seen.Stirs {
				w.wake(seen.Vessel)
			}
		}
	}
	w.wakeForSites()
	w.wakeForIgnored()
	w.wakeCopies()
	w.wakeMeetings()
	w.wakeNamed(final)
	w.wakeRuled()
	w.wakeNamesakes()
	w.addNeighbours()
}

func reviewsAll(now *state.Moment) bool {
	return now.Learns && now.TimeMs/scan.SecondMs%state.RestForS == 0
}

// isMostlySettled reports whether enough of the last second's vessels are settled for rest to save more than it costs:
// a third, or two thirds if they only rest between rounds.
func isMostlySettled(now *state.Moment, before *state.Memory) bool {
	if now.TimeMs-before.TimeMs > scan.SecondMs {
		return false
	}
	saved := 0.0
	for g := range int32(len(before.Outlines)) {
		if o := &before.Outlines[g]; o.InRounds && o.IsSettled() {
			saved += float64(float64(len(before.MembersOf(g))) / 2)
		} else if o.IsSettled() {
			saved += float64(len(before.MembersOf(g)))
		}
	}
	return saved > 0 && 3*saved >= float64(len(before.Members))
}

func (w *waking) wake(g int32) { w.raise(g, state.Awake) }

// raise gives a vessel, which may be none, at least some role.
func (w *waking) raise(g int32, least state.Role) {
	if g != scene.None {
		w.roles[g] = max(w.roles[g], least)
	}
}

// A site is in doubt for this long after a jump or a silence.
const latelyMs = 20_000

// isCalm reports whether nothing is held against a site, by the audit or by its own past.
func isCalm(s *local.Site, number int, now *state.Moment) bool {
	return isSteady(s, number, now) && now.Knowledge.Site(number, &now.Sites[number]).Record.IsCalm()
}

// isSteady is isCalm, but for a site that the audit only finds somewhat far from the others.
func isSteady(s *local.Site, number int, now *state.Moment) bool {
	changed := now.TimeMs-max(s.JumpedMs, s.ResumedMs) < latelyMs || s.Drags(now.TimeMs)
	hangs := s.HasHung() || s.Motion.DarkStuck || s.Motion.IdleMs > 0 || s.PassesOnHung
	return !changed && !hangs && s.Slippage.FloorM2 == 0 && s.Lagging() == 0 && now.Knowledge.Site(number, &now.Sites[number]).Record.IsSteady()
}

// wakeForSites wakes the vessels of each site that is in doubt, so that the audit can look at it in every second.
// For one that is steady, it is enough to look in each round.
func (w *waking) wakeForSites() {
	isRound := w.now.Learns && w.now.TimeMs/scan.SecondMs%audit.RoundS == 0
	for number := range w.sites {
		s := &w.sites[number]
		calm := isCalm(s, number, w.now) || !isRound && isSteady(s, number, w.now)
		if calm && !w.Quarrels[number] && w.now.Floors[number] == 0 && !mayHaveJolted(s, number, w.now) {
			continue
		}
		for k := range w.Glimpses[number] {
			if seen := &w.Glimpses[number][k]; !seen.Asleep || s.Motion.Frozen { // a sleeper has no witness, and is widened as it is drawn
				w.wake(seen.Vessel)
			}
		}
		if w.now.TimeMs-max(s.JumpedMs, s.ResumedMs) < latelyMs || w.now.Knowledge.Site(number, &w.now.Sites[number]).Record.MayBeAstray() {
			w.addWatersOf(number)
		}
	}
}

// mayHaveJolted reports whether the audit would look for a distortion in a site's own past.
func mayHaveJolted(s *local.Site, number int, now *state.Moment) bool {
	if !now.Knowledge.Site(number, &now.Sites[number]).Record.Sparse {
		return false
	}
	slip := func(k int) (gaussian.Vector, float64) { return s.SlipOf(&s.Tracks[k]) }
	step := func(k int) (gaussian.Vector, float64) { return s.StepOf(&s.Tracks[k]) }
	return now.Sites[number].Kind != coast.AIS && audit.HaveSlipped(len(s.Tracks), slip) || audit.HaveStepped(len(s.Tracks), step)
}

// wakeForIgnored wakes the vessels of each site that has just been ignored. Its local tracks have gone, so no glimpse can stir.
func (w *waking) wakeForIgnored() {
	for number := range min(len(w.sites), len(w.before.Sites)) {
		tracks := w.before.Sites[number].Tracks
		for k := 0; k < len(tracks) && w.now.Sites[number].Ignored; k++ {
			w.wake(tracks[k].Vessel)
		}
	}
}

// wakeMeetings wakes the vessels that may be taken for each other, unless both lie still and settled.
func (w *waking) wakeMeetings() {
	const gate, stillMps = 36, 1
	met := make([][]int32, (len(w.Outlines)+state.Grain-1)/state.Grain)
	parallel.Ranges(len(w.Outlines), state.Grain, func(first, end int) {
		for g := int32(first); g < int32(end); g++ {
			o := &w.Outlines[g]
			if o.Under != g || w.roles[g] != state.Awake && o.Speed2() < stillMps*stillMps {
				continue
			}
			place, scale := o.Place(), geo.ScaleAt(o.Lat)
			for h := range w.Index.Within(&o.Point, scale, math.Sqrt(2*gate*place.EE), math.Sqrt(2*gate*place.NN)) {
				other := &w.Outlines[h]
				if w.roles[g] == state.Awake && w.roles[h] == state.Awake || h == g || other.Under != h {
					continue
				}
				if o.IsSettled() && other.IsSettled() && max(o.Speed2(), other.Speed2()) < stillMps*stillMps {
					continue
				}
				d := other.From(&o.Point, scale)
				distance := place.Plus(1, other.Place()).Distance(d.E, d.N)
				if min(w.Gatherings[g].Voices, w.Gatherings[h].Voices) > fewVoices {
					distance += gaussian.Round(float64(o.SpeedVariance+other.SpeedVariance)).Distance(d.U, d.V)
				}
				if distance < gate {
					met[first/state.Grain] = append(met[first/state.Grain], g, h)
				}
			}
		}
	})
	for _, g := range slices.Concat(met...) {
		w.wake(g)
	}
}

// Association looks further around a vessel with no more voices than this.
const fewVoices = 3
