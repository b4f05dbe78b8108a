package naming

import (
	"cmp"
	"math"
	"slices"

	"coastpic/api"
	"coastpic/internal/tracking/geo"
	"coastpic/internal/tracking/judge"
	"coastpic/internal/tracking/local"
	"coastpic/internal/tracking/parallel"
	"coastpic/internal/tracking/scan"
	"coastpic/internal/tracking/scene"
	"coastpic/internal/tracking/state"
	"coastpic/internal/tracking/trackid"
)

// A new id lists in `maybe_was` the ids that it may have had. Odds rank those, but cannot choose them: a fast craft that turns
// about is less likely than a newcomer, and is still the same craft. So an id that no vessel has taken back is a candidate
// wherever its vessel could have got to unseen. Where there are too many to list, the track is flagged `reacquired` as well.

// More are kept than listed, since most are ruled out as their vessels return.
const (
	mostCandidates = 32
	MostListed     = 10
)

// leastOdds are asked of a candidate whose id is back on another vessel.
const leastOdds = 0.01

// noteCandidates adds some candidates, or gives them new odds.
func noteCandidates(r *state.Reacquisition, nowMs int64, news ...state.Candidate) {
	if len(news) == 0 {
		return
	}
	all := slices.Concat(news, r.MaybeWas) // an earlier memory shares the list
	slices.SortStableFunc(all, func(a, b state.Candidate) int { return cmp.Compare(a.ID, b.ID) })
	all = slices.CompactFunc(all, func(a, b state.Candidate) bool { return a.ID == b.ID })
	slices.SortStableFunc(all, func(a, b state.Candidate) int { return cmp.Compare(b.Odds, a.Odds) })
	r.MaybeWas, r.GuessedMs = slices.Clone(all[:min(len(all), mostCandidates)]), nowMs
}

// isFading reports whether a dark vessel's firm track has lately become doubtful, or a part. Its trackers may have lost the craft in
// a turn or beside a ship, and then run on for a while, though new ones already follow it.
func isFading(v *state.Vessel, nowMs int64) bool {
	const runsOnMs = 30_000
	return v.ID != 0 && v.Dark && v.FirmMs != 0 && nowMs-v.FirmMs <= runsOnMs && (v.Existence < judge.CoastsFrom || v.WholeID != 0)
}

// asLost returns a fading vessel as one to be sought. It may have turned away at any time since it was firm.
func asLost(v *state.Vessel) state.Gone {
	const sigmas = 4
	g := state.Gone{ID: v.ID, Fix: v.Fix, Absorbed: true}
	asideM := v.Fix.Speed() * float64(v.Fix.TimeMs-v.FirmMs) / 1000 / sigmas
	g.VarianceM2 += float64(asideM * asideM)
	return g
}

// carryCandidates gives each vessel that has just got an id the candidates that the id has had, in this memory or in the final.
// A new id also gets those of the ids that it lists. A dark one that comes out of a track may be any that went into it.
func carryCandidates(before, final *state.Memory, vessels []state.Vessel, now *state.Moment) {
	nowMs := now.TimeMs
	renamed := map[trackid.ID][]*state.Vessel{}
	for g := range vessels {
		if v := &vessels[g]; v.ID != 0 && (g >= len(before.Vessels) || before.Vessels[g].ID != v.ID) {
			for _, former := range v.Was {
				if former != 0 && nowMs-v.NamedMs < state.YoungMs {
					renamed[former] = append(renamed[former], v)
				}
			}
			renamed[v.ID] = append(renamed[v.ID], v)
		}
	}
	for _, m := range slices.Compact([]*state.Memory{now.Excerpt.Whole, final}) {
		for g := 0; g < len(m.Outlines) && len(renamed) > 0; g++ {
			for _, v := range renamed[m.Outlines[g].ID] {
				then := m.Vessels[g]
				noteCandidates(&v.Reacquisition, max(v.GuessedMs, then.GuessedMs), then.MaybeWas...)
				for _, absorbed := range then.Was {
					if absorbed != 0 && v.Dark && v.ID != then.ID {
						noteCandidates(&v.Reacquisition, nowMs, state.Candidate{ID: absorbed, Odds: leastOdds})
					}
				}
			}
		}
	}
}

// reviewCandidates drops those that the vessel can no longer be.
func (l *gapList) reviewCandidates(v *state.Vessel, nowMs int64) {
	if v.MaybeWas == nil {
		return
	}
	if own := l.of(v.ID); own != nil && own.Proven && own.MMSI != 0 {
		v.MaybeWas = nil
	}
	isRuledOut := func(c state.Candidate) bool {
		g := l.of(c.ID)
		if g != nil && g.MMSI == 0 && isUnsure(&v.Reacquisition, nowMs) { // labels prove nothing once two have shared an echo
			g = nil
		}
		return c.ID == v.ID || nowMs-v.GuessedMs > doubtListedMs || g != nil && (g.Proven || !isMissing(g) && c.Odds < leastOdds)
	}
	if slices.ContainsFunc(v.MaybeWas, isRuledOut) {
		v.MaybeWas = append([]state.Candidate(nil), slices.DeleteFunc(slices.Clone(v.MaybeWas), isRuledOut)...)
	}
}

// listCandidates gives each vessel whose id is new the ids that it may have had.
func (l *gapList) listCandidates(vessels []state.Vessel, s *scene.Scene, sites local.Sites, now *state.Moment) {
	var open, missing []state.Gone
	for _, g := range l.all {
		if !g.Proven && (!g.Held || now.TimeMs-g.BackMs <= secondSiteWaitMs) {
			g.Guessed, g.DarkMMSI = true, 0
			if open = append(open, g.Gone); isMissing(&g) {
				missing = append(missing, g.Gone)
			}
		}
	}
	for g := range vessels {
		if v := &vessels[g]; isFading(v, now.TimeMs) && v.Existence < judge.ShowAbove {
			missing = append(missing, asLost(v))
			if g := l.of(v.ID); g != nil && g.Proven { // only lately, and by labels that have not held
				g.Proven, g.Again = false, true
			}
		}
	}
	if open == nil && missing == nil {
		return
	}
	newcomers := slices.DeleteFunc(returnersOf(vessels, s, sites, now), func(r returner) bool { return l.of(vessels[r.group].ID) != nil })
	if missing != nil {
		doubtNewcomers(newcomers, vessels, sites, now.TimeMs)
	}
	x, found := indexReturners(newcomers, open), make([][]state.Candidate, len(newcomers))
	add := func(among []state.Gone, matches []match, overlapMs int64) {
		for _, m := range matches {
			if g := &among[m.gone]; vessels[newcomers[m.returner].group].NamedMs > g.TimeMs-overlapMs {
				found[m.returner] = append(found[m.returner], state.Candidate{ID: g.ID, Odds: m.odds})
			}
		}
	}
	add(open, slices.DeleteFunc(x.matches(open, now), func(m match) bool { return m.odds < leastOdds }), 0)
	for k, r := range newcomers {
		for _, c := range found[k] {
			awaitSecondSite(&vessels[r.group], l.of(c.ID), vessels[r.group].NamedMs, &s.Groups[r.group], s, now.TimeMs)
		}
	}
	add(missing, x.withinReach(missing, vessels, sites, now), state.YoungMs) // a stale local track can keep an id going beside its successor
	for k, r := range newcomers {
		noteCandidates(&vessels[r.group].Reacquisition, now.TimeMs, found[k]...)
	}
}

// withinReach pairs each missing vessel with the newcomers that it could have become unseen: in the time that sites take to
// find a vessel again, or while those of the newcomer were silent. The odds only put first those that are near, and as fast.
func (x *returnerIndex) withinReach(missing []state.Gone, vessels []state.Vessel, sites local.Sites, now *state.Moment) []match {
	const foundWithinMs, mostMatches = 30_000, 64
	unseenFromMs := make([]int64, len(x.returners)) // it may be any vessel that went missing after this
	for k, r := range x.returners {
		namedMs := vessels[r.group].NamedMs
		if !slices.ContainsFunc(r.marks, func(m state.SiteLabel) bool { return namedMs-sites[m.Site].ResumedMs <= foundWithinMs }) {
			unseenFromMs[k] = namedMs - foundWithinMs
		}
	}
	earliestMs := slices.Min(append(unseenFromMs, now.TimeMs))
	byGone := make([][]match, len(missing))
	parallel.Each(len(missing), 64, func(at int) {
		g := &missing[at]
		if g.TimeMs < earliestMs {
			return
		}
		var matches []match
		point := now.PointOf(&scan.Reading{State: api.State{Lat: g.Lat, Lon: g.Lon}}, g.TimeMs, g.TimeMs)
		furthestM := reachM(&g.Fix, &state.Fix{TimeMs: now.TimeMs, Ve: state.CraftMps})
		for k := range x.byPlace.Within(&point, geo.ScaleAt(g.Lat), furthestM, furthestM) {
			r := &x.returners[k]
			if g.TimeMs < unseenFromMs[k] || isBeliedBy(g, r) {
				continue
			}
			if awayM2, reachM := g.WayTo(r.fix, 0).LengthM2(), reachM(&g.Fix, r.fix); awayM2 <= reachM*reachM {
				fasterMps := r.fix.Speed() - g.Speed()
				unlike := 1 + float64(fasterMps*fasterMps)
				matches = append(matches, match{gone: at, returner: int(k), odds: leastOdds / (2 + awayM2) / unlike / unlike})
			}
		}
		slices.SortStableFunc(matches, func(a, b match) int { return cmp.Compare(b.odds, a.odds) })
		byGone[at] = matches[:min(len(matches), mostMatches)]
	})
	return slices.Concat(byGone...)
}

// reachM is how far a vessel can have gone between two fixes, if it was never much faster than in either.
func reachM(f *state.Fix, then *state.Fix) float64 {
	const slackM, sigmas, slackMps, spurt = 150, 4, 2, 1.3
	speedMps := slackMps + float64(spurt*max(f.Speed(), then.Speed()))
	return slackM + float64(sigmas*math.Sqrt(f.VarianceM2+then.VarianceM2)) + float64(speedMps*float64(then.TimeMs-f.TimeMs)/1000)
}
