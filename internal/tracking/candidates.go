package tracking

import (
	"cmp"
	"math"
	"slices"

	"coastpic/api"
	"coastpic/internal/tracking/geo"
	"coastpic/internal/tracking/parallel"
	"coastpic/internal/tracking/scene"
)

// A new id lists in `maybe_was` the ids that it may have had. Odds rank those, but cannot choose them: a fast craft that turns
// about is less likely than a newcomer, and is still the same craft. So an id that no vessel has taken back is a candidate
// wherever its vessel could have got to unseen. Where there are too many to list, the track is flagged `reacquired` as well.

const (
	// More are kept than listed, since most are ruled out as their vessels return.
	mostCandidates, mostListed = 32, 10
	// leastOdds are asked of a candidate whose id is back on another vessel.
	leastOdds = 0.01
)

// candidate is an id that a vessel may have had, with the odds of that against its being a newcomer.
type candidate struct {
	id   ID
	odds float64
}

// noteCandidates adds some, or gives them new odds.
func (r *reacquisition) noteCandidates(nowMs int64, news ...candidate) {
	if len(news) == 0 {
		return
	}
	all := slices.Concat(news, r.maybeWas) // an earlier memory shares the list
	slices.SortStableFunc(all, func(a, b candidate) int { return cmp.Compare(a.id, b.id) })
	all = slices.CompactFunc(all, func(a, b candidate) bool { return a.id == b.id })
	slices.SortStableFunc(all, func(a, b candidate) int { return cmp.Compare(b.odds, a.odds) })
	r.maybeWas, r.guessedMs = slices.Clone(all[:min(len(all), mostCandidates)]), nowMs
}

// shortlist returns the candidates that a track lists, and whether those are all. In a crowd, dozens can be within reach.
func (r *reacquisition) shortlist() (listed []candidate, all bool) {
	return r.maybeWas[:min(len(r.maybeWas), mostListed)], len(r.maybeWas) <= mostListed
}

// isFading reports whether a dark vessel's firm track has lately become doubtful, or a part. Its trackers may have lost the craft in
// a turn or beside a ship, and then run on for a while, though new ones already follow it.
func (v *vessel) isFading(nowMs int64) bool {
	const runsOnMs = 30_000
	return v.id != 0 && v.dark && v.firmMs != 0 && nowMs-v.firmMs <= runsOnMs && (v.existence < coastsFrom || v.wholeID != 0)
}

// asLost returns a fading vessel as one to be sought. It may have turned away at any time since it was firm.
func (v *vessel) asLost() gone {
	const sigmas = 4
	g := gone{id: v.id, fix: v.fix, absorbed: true}
	asideM := v.fix.speed() * float64(v.fix.timeMs-v.firmMs) / 1000 / sigmas
	g.varianceM2 += float64(asideM * asideM)
	return g
}

// carryCandidates gives each vessel that has just got an id the candidates that the id has had, in this memory or in the final.
// A new id also gets those of the ids that it lists. A dark one that comes out of a track may be any that went into it.
func carryCandidates(before, final *Memory, vessels []vessel, now *moment) {
	nowMs := now.TimeMs
	renamed := map[ID][]*vessel{}
	for g := range vessels {
		if v := &vessels[g]; v.id != 0 && (g >= len(before.vessels) || before.vessels[g].id != v.id) {
			for _, former := range v.was {
				if former != 0 && nowMs-v.namedMs < youngMs {
					renamed[former] = append(renamed[former], v)
				}
			}
			renamed[v.id] = append(renamed[v.id], v)
		}
	}
	for _, m := range slices.Compact([]*Memory{now.excerpt.whole, final}) {
		for g := 0; g < len(m.outlines) && len(renamed) > 0; g++ {
			for _, v := range renamed[m.outlines[g].id] {
				then := m.vessels[g]
				v.noteCandidates(max(v.guessedMs, then.guessedMs), then.maybeWas...)
				for _, absorbed := range then.was {
					if absorbed != 0 && v.dark && v.id != then.id {
						v.noteCandidates(nowMs, candidate{absorbed, leastOdds})
					}
				}
			}
		}
	}
}

// reviewCandidates drops those that the vessel can no longer be.
func (l *gapList) reviewCandidates(v *vessel, nowMs int64) {
	if v.maybeWas == nil {
		return
	}
	if own := l.of(v.id); own != nil && own.proven && own.mmsi != 0 {
		v.maybeWas = nil
	}
	isRuledOut := func(c candidate) bool {
		g := l.of(c.id)
		if g != nil && g.mmsi == 0 && v.isUnsure(nowMs) { // labels prove nothing once two have shared an echo
			g = nil
		}
		return c.id == v.id || nowMs-v.guessedMs > doubtListedMs || g != nil && (g.proven || !g.isMissing() && c.odds < leastOdds)
	}
	if slices.ContainsFunc(v.maybeWas, isRuledOut) {
		v.maybeWas = append([]candidate(nil), slices.DeleteFunc(slices.Clone(v.maybeWas), isRuledOut)...)
	}
}

// listCandidates gives each vessel whose id is new the ids that it may have had.
func (l *gapList) listCandidates(vessels []vessel, s *scene.Scene, sites siteList, now *moment) {
	var open, missing []gone
	for _, g := range l.all {
		if !g.proven && (!g.held || now.TimeMs-g.backMs <= secondSiteWaitMs) {
			g.guessed, g.darkMMSI = true, 0
			if open = append(open, g.gone); g.isMissing() {
				missing = append(missing, g.gone)
			}
		}
	}
	for g := range vessels {
		if v := &vessels[g]; v.isFading(now.TimeMs) && v.existence < showAbove {
			missing = append(missing, v.asLost())
			if g := l.of(v.id); g != nil && g.proven { // only lately, and by labels that have not held
				g.proven, g.again = false, true
			}
		}
	}
	if open == nil && missing == nil {
		return
	}
	newcomers := slices.DeleteFunc(returnersOf(vessels, s, sites, now), func(r returner) bool { return l.of(vessels[r.group].id) != nil })
	if missing != nil {
		doubtNewcomers(newcomers, vessels, sites, now.TimeMs)
	}
	x, found := indexReturners(newcomers, open), make([][]candidate, len(newcomers))
	add := func(among []gone, matches []match, overlapMs int64) {
		for _, m := range matches {
			if g := &among[m.gone]; vessels[newcomers[m.returner].group].namedMs > g.timeMs-overlapMs {
				found[m.returner] = append(found[m.returner], candidate{g.id, m.odds})
			}
		}
	}
	add(open, slices.DeleteFunc(x.matches(open, now), func(m match) bool { return m.odds < leastOdds }), 0)
	for k, r := range newcomers {
		for _, c := range found[k] {
			vessels[r.group].awaitSecondSite(l.of(c.id), vessels[r.group].namedMs, &s.Groups[r.group], s, now.TimeMs)
		}
	}
	add(missing, x.withinReach(missing, vessels, sites, now), youngMs) // a stale local track can keep an id going beside its successor
	for k, r := range newcomers {
		vessels[r.group].noteCandidates(now.TimeMs, found[k]...)
	}
}

// withinReach pairs each missing vessel with the newcomers that it could have become unseen: in the time that sites take to
// find a vessel again, or while those of the newcomer were silent. The odds only put first those that are near, and as fast.
func (x *returnerIndex) withinReach(missing []gone, vessels []vessel, sites siteList, now *moment) []match {
	const foundWithinMs, mostMatches = 30_000, 64
	unseenFromMs := make([]int64, len(x.returners)) // it may be any vessel that went missing after this
	for k, r := range x.returners {
		namedMs := vessels[r.group].namedMs
		if !slices.ContainsFunc(r.marks, func(m mark) bool { return namedMs-sites[m.site].resumedMs <= foundWithinMs }) {
			unseenFromMs[k] = namedMs - foundWithinMs
		}
	}
	earliestMs := slices.Min(append(unseenFromMs, now.TimeMs))
	byGone := make([][]match, len(missing))
	parallel.Each(len(missing), 64, func(at int) {
		g := &missing[at]
		if g.timeMs < earliestMs {
			return
		}
		var matches []match
		point := now.pointOf(&Reading{State: api.State{Lat: g.lat, Lon: g.lon}}, g.timeMs, g.timeMs)
		furthestM := g.reachM(&fix{timeMs: now.TimeMs, ve: craftMps})
		for k := range x.byPlace.Within(&point, geo.ScaleAt(g.lat), furthestM, furthestM) {
			r := &x.returners[k]
			if g.timeMs < unseenFromMs[k] || g.isBeliedBy(r) {
				continue
			}
			if awayM2, reachM := g.wayTo(r.fix, 0).LengthM2(), g.reachM(r.fix); awayM2 <= reachM*reachM {
				fasterMps := r.fix.speed() - g.speed()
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
func (f *fix) reachM(then *fix) float64 {
	const slackM, sigmas, slackMps, spurt = 150, 4, 2, 1.3
	speedMps := slackMps + float64(spurt*max(f.speed(), then.speed()))
	return slackM + float64(sigmas*math.Sqrt(f.varianceM2+then.varianceM2)) + float64(speedMps*float64(then.timeMs-f.timeMs)/1000)
}
