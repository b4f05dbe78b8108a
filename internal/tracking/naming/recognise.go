package naming

import (
	"slices"

	"coastpic/api"
	"coastpic/internal/tracking/associate"
	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/geo"
	"coastpic/internal/tracking/local"
	"coastpic/internal/tracking/nearby"
	"coastpic/internal/tracking/parallel"
	"coastpic/internal/tracking/scan"
	"coastpic/internal/tracking/scene"
	"coastpic/internal/tracking/state"
	"coastpic/internal/tracking/trackid"
)

// A wrong id brings another vessel's notes and rulings, and a new one only loses them. So each pair of a vessel that has gone and
// one that has appeared is given odds, and an id goes back only where its pair is far likelier than all the rivals of both together.

// plainOdds is how many times likelier.
const plainOdds = 10

// returner is a vessel that is about to get its first id, has just got it, or is just back from being cut off.
type returner struct {
	group int
	point *gaussian.Point // where it is now
	fix   *state.Fix
	sent  []uint32 // the MMSIs that it broadcasts
	marks []state.SiteLabel
	firm  bool // one of its sources is surely no clutter
}

// match is a vessel that has gone and a returner, by their places, with the odds that they are one rather than strangers.
type match struct {
	gone, returner int
	odds           float64
	intact         bool // it has all its labels still
}

// claimForgotten claims an earlier id for each returner that is plainly its vessel, if that id is free.
// It returns those ids, but for the ones that their returners have already.
func claimForgotten(
	claims []claim, vessels []state.Vessel, forgotten []state.Gone, s *scene.Scene, sites local.Sites, now *state.Moment,
) (claimed []trackid.ID) {
	if len(forgotten) == 0 {
		return nil
	}
	returners := returnersOf(vessels, s, sites, now)
	if len(returners) == 0 {
		return nil
	}
	held := heldIDs(forgotten, vessels, now.TimeMs)
	forgotten = slices.DeleteFunc(slices.Clone(forgotten), func(g state.Gone) bool { return held[g.ID] })
	ids, formers := make([]trackid.ID, len(returners)), make([]state.Name, len(returners))
	for _, m := range plainMatches(indexReturners(returners, forgotten).matches(forgotten, now), len(forgotten), len(returners)) {
		g, r := &forgotten[m.gone], &returners[m.returner]
		if now.Spent != nil && now.Spent(g.ID.String(), g.TimeMs, g.MMSI == 0) {
			continue
		}
		if v := &vessels[r.group]; v.ID == g.ID && isBorneOutBy(g, r) {
			v.BorneOutMs = now.TimeMs
		}
		if v := &vessels[r.group]; v.SurelyMs == 0 { // it may have been found in clutter
			v.SurelyMs = g.TimeMs
		}
		ids[m.returner], formers[m.returner] = g.ID, state.Name{MMSI: g.DarkMMSI, Particulars: g.Particulars}
	}
	for k, r := range returners {
		v, c := &vessels[r.group], &claims[r.group]
		aheadOfFinal := v.BackMs > now.ClosedMs && c.strength < byName // which has yet to see it return
		if ids[k] != 0 && (c.id == 0 || aheadOfFinal) {
			if *c = (claim{ids[k], now.TimeMs, byMatch}); v.ID != 0 {
				c.namedMs = v.NamedMs
			}
			if remember(&v.Identity, &formers[k], now.TimeMs); c.id != v.ID {
				claimed = append(claimed, c.id)
			}
		}
	}
	return claimed
}

// listBySender has a ship list the id that it had before it went, once it broadcasts again, and returns the rest of the list.
// A moored one can take three minutes to do so, and by then its radar track has long had another id.
func listBySender(list []state.Gone, vessels []state.Vessel, nowMs int64) []state.Gone {
	senders, listed := map[uint32]*state.Gone{}, map[trackid.ID]bool{}
	for k := range list {
		senders[list[k].MMSI] = &list[k]
	}
	delete(senders, 0)
	for k := 0; k < len(vessels) && len(senders) > 0; k++ {
		v := &vessels[k]
		g := senders[v.MMSI]
		if g == nil || !v.Shown || v.Dark || v.Conflict || !v.HoldsID(nowMs) || v.NamedMs <= g.TimeMs {
			continue
		}
		if oddsOf(g, &returner{fix: &v.Fix, sent: []uint32{v.MMSI}}) >= plainOdds {
			noteFormer(&v.Naming, g.ID, nowMs)
			listed[g.ID] = true
		}
	}
	return slices.DeleteFunc(list, func(g state.Gone) bool { return listed[g.ID] })
}

func returnersOf(vessels []state.Vessel, s *scene.Scene, sites local.Sites, now *state.Moment) (returners []returner) {
	for _, g := range state.Where(vessels, func(v *state.Vessel, g int32) bool {
		return v.Shown && !v.HoldsID(now.TimeMs) && (v.ID == 0 || s.Groups[g].Standing != scene.Ended)
	}) {
		returners = append(returners, returner{group: int(g), point: &s.Groups[g].Point, fix: &vessels[g].Fix})
	}
	parallel.Each(len(returners), 256, func(k int) {
		r := &returners[k]
		r.marks = make([]state.SiteLabel, 0, s.Groups[r.group].Voices)
		for source := range s.Voices(&s.Groups[r.group]) {
			r.marks = append(r.marks, state.SiteLabel{Site: source.Site, Key: sites.TrackOf(source).Key})
			r.firm = r.firm || !associate.MayBeClutter(source)
			if source.Broadcast {
				r.sent = append(r.sent, source.MMSI)
			}
		}
	})
	return returners
}

// matches pairs each vessel that has gone with the returners that have its MMSI or one of its labels, or lie near its course.
func (x *returnerIndex) matches(forgotten []state.Gone, now *state.Moment) []match {
	const mostTries = 1_000_000 // by place, for all together, so that no crowd can hold up the step
	tries := mostTries / max(1, len(forgotten))
	byGone := make([][]match, len(forgotten))
	parallel.Each(len(forgotten), 64, func(at int) { byGone[at] = x.matchesOf(&forgotten[at], at, tries, now) })
	return slices.Concat(byGone...)
}

// returnerIndex finds returners by their places in its list.
type returnerIndex struct {
	returners []returner
	byPlace   nearby.Index
	byMark    map[state.SiteLabel]int
	byMMSI    map[uint32][]int
}

// indexReturners lists only the labels and MMSIs of some vessels that are sought. After a start every vessel is a returner, and few are sought.
func indexReturners(returners []returner, sought []state.Gone) *returnerIndex {
	const mostNamesakes = 12
	x := &returnerIndex{returners: returners, byMark: map[state.SiteLabel]int{}, byMMSI: map[uint32][]int{}}
	for k := range sought {
		x.byMMSI[sought[k].MMSI] = nil
		for _, label := range sought[k].Marks {
			x.byMark[label] = scene.None
		}
	}
	for k := range returners {
		r := &returners[k]
		x.byPlace.Add(r.point, int32(k))
		for _, label := range r.marks {
			if _, isSought := x.byMark[label]; isSought {
				x.byMark[label] = k
			}
		}
		for _, mmsi := range r.sent {
			if namesakes, isSought := x.byMMSI[mmsi]; isSought && mmsi != 0 && len(namesakes) < mostNamesakes {
				x.byMMSI[mmsi] = append(namesakes, k)
			}
		}
	}
	x.byPlace.Sort()
	return x
}

// matchesOf returns a vessel's best few matches, best first. It searches outwards from its course while it has tries left,
// and far off only if nothing near fits so well that no distant rival could matter.
func (x *returnerIndex) matchesOf(g *state.Gone, at, tries int, now *state.Moment) (matches []match) {
	const nearestM, nearM, furthestM, beyondRivals, mostMatches = 50, 200, 1000, 1000 * plainOdds, 16
	tried := make([]int32, 0, 64) // each reach holds the last one's again
	try := func(k int) {
		r := &x.returners[k]
		m, place := match{at, k, oddsOf(g, r), g.Marks != nil && labelsShared(g, r) == len(g.Marks)}, len(matches)
		for place > 0 && matches[place-1].odds < m.odds {
			place--
		}
		if m.odds > 0 && place < mostMatches && !slices.Contains(matches, m) {
			matches = slices.Insert(matches[:min(len(matches), mostMatches-1)], place, m)
		}
	}
	for _, k := range x.byMMSI[g.MMSI] {
		try(k)
	}
	for _, label := range g.Marks {
		if k := x.byMark[label]; k != scene.None {
			try(k)
		}
	}
	if !isKnownByPlace(g, now.TimeMs) {
		return matches
	}
	point := now.PointOf(&scan.Reading{State: api.State{Lat: g.Lat, Lon: g.Lon, Ve: g.Ve, Vn: g.Vn}}, g.TimeMs, now.TimeMs)
	sailedM := g.Speed() * float64(now.TimeMs-g.TimeMs) / 1000
	for _, reachM := range []float64{nearestM, nearM, min(nearM+sailedM, furthestM)} {
		for k := range x.byPlace.Within(&point, geo.ScaleAt(g.Lat), reachM, reachM) {
			if tries--; tries < 0 {
				return matches
			}
			if !slices.Contains(tried, k) {
				tried = append(tried, k)
				try(int(k))
			}
		}
		if reachM >= nearM && len(matches) > 0 && matches[0].odds >= beyondRivals {
			break
		}
	}
	return matches
}

// isKnownByPlace reports whether a returner needs no label or MMSI of the vessel's. That must have been lost in an outage, and
// too lately for another to have taken its berth.
func isKnownByPlace(g *state.Gone, nowMs int64) bool {
	const longestMs = 5 * 60_000
	return g.Guessed || (g.Marks != nil || isInAShadow(g)) && nowMs-g.TimeMs <= longestMs
}

// plainMatches returns the matches that are far likelier than their rivals. Each one that is settled takes rivals from others.
// They are in the order of the vessels that have gone.
func plainMatches(matches []match, gones, returners int) (plain []match) {
	const rounds = 6
	for range rounds {
		settledGone, settledReturner, before := make([]bool, gones), make([]bool, returners), len(plain)
		for _, c := range couplesOf(matches, gones, returners) {
			if c.odds >= plainOdds*c.rivals {
				plain, settledGone[c.gone], settledReturner[c.returner] = append(plain, c.match), true, true
			}
		}
		if len(plain) == before {
			break
		}
		matches = slices.DeleteFunc(matches, func(m match) bool { return settledGone[m.gone] || settledReturner[m.returner] })
	}
	return plain
}

// couple is a match that is the best of both its sides, with the odds of all else that they could be.
type couple struct {
	match
	rivals float64
}

// couplesOf weighs each couple's rivals. A match between two intact couples counts only as far as it could make up for parting both,
// or else every boat in a marina would be outvoted by its neighbours. Where labels have changed, trackers have been confused, and it counts in full.
func couplesOf(matches []match, gones, returners int) []couple {
	ofGone, ofReturner := make([]couple, gones), make([]match, returners)
	for _, m := range matches {
		if m.odds > ofGone[m.gone].odds {
			ofGone[m.gone] = couple{m, 1} // a newcomer is the first rival
		}
		if m.odds > ofReturner[m.returner].odds {
			ofReturner[m.returner] = m
		}
	}
	isCouple := func(c *couple) bool { return c.odds > 0 && ofReturner[c.returner] == c.match }
	for _, m := range matches {
		one, other := &ofGone[m.gone], &ofGone[ofReturner[m.returner].gone]
		switch taken := other.returner == m.returner; {
		case taken && one == other: // the couple itself
		case taken && isCouple(one) && one.intact && other.intact:
			one.rivals += m.odds * (1 + oddsIn(matches, other.gone, one.returner)) / other.odds
			other.rivals += m.odds / one.odds
		case taken:
			one.rivals, other.rivals = one.rivals+m.odds, other.rivals+m.odds
		default:
			one.rivals += m.odds
		}
	}
	return slices.DeleteFunc(slices.Clone(ofGone), func(c couple) bool { return !isCouple(&c) })
}

func oddsIn(matches []match, gone, returner int) float64 {
	k, _ := slices.BinarySearchFunc(matches, gone, func(m match, gone int) int { return m.gone - gone })
	for ; k < len(matches) && matches[k].gone == gone; k++ {
		if matches[k].returner == returner {
			return matches[k].odds
		}
	}
	return 0
}
