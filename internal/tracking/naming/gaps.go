package naming

import (
	"cmp"
	"slices"

	"coastpic/internal/tracking/extent"
	"coastpic/internal/tracking/local"
	"coastpic/internal/tracking/parallel"
	"coastpic/internal/tracking/scene"
	"coastpic/internal/tracking/state"
	"coastpic/internal/tracking/trackid"
)

// Two boats that exchange berths and labels while nobody watches send the very reports of two that stay. So an id that comes
// out of a gap may be on the wrong vessel, however good its odds, and a new id may be on a known one. The first is flagged
// `reacquired`, and the second lists its candidates in `maybe_was`. Gaps are kept by id, so the doubt goes wherever the id does.

const (
	// doubtListedMs is how long a track shows either doubt, if nothing settles it.
	doubtListedMs = 10 * 60_000
	// secondSiteWaitMs is how long an id stays open to its rivals, while only one of its sites is back.
	secondSiteWaitMs = 60_000
)

// followGaps returns the gaps after a step, and marks the vessels that may have crossed one.
func followGaps(
	before, final *state.Memory, cutOff []state.Gone, vessels []state.Vessel, s *scene.Scene, sites local.Sites, now *state.Moment,
) []state.Gap {
	gaps := gapList{places: map[trackid.ID]int{}}
	for _, g := range before.Gaps {
		if now.ClosedMs == now.TimeMs || g.BackMs == 0 || g.BackMs > now.ClosedMs { // or else late reports may have filled it
			gaps.add(g)
		}
	}
	for _, g := range final.Gaps {
		gaps.add(g)
	}
	for _, name := range now.Names {
		if name.Reacquired {
			gaps.add(state.Gap{Gone: state.Gone{ID: trackid.Parse(name.ID), DarkMMSI: name.MMSI, Fix: state.Fix{TimeMs: now.TimeMs}}, BackMs: now.TimeMs, Again: true})
		}
	}
	for k := range gaps.all {
		gaps.all[k].Held = placeAsleep(now.Excerpt, gaps.all[k].ID) != scene.None
	}
	awaited := make(map[trackid.ID]bool, len(cutOff))
	for _, g := range cutOff {
		gaps.open(g)
		awaited[g.ID] = true
	}
	gaps.openForUnheard(before.Vessels, vessels, lentIDs(before), now.TimeMs)
	for g := range vessels {
		gaps.review(&vessels[g], &s.Groups[g], s, sites, now)
		gaps.doubtFormerIDs(&vessels[g], now.TimeMs)
	}
	carryCandidates(before, final, vessels, now)
	listFormerBearers(before.Vessels, vessels, now.TimeMs)
	gaps.doubtLeavers(vessels, now.TimeMs)
	parallel.Each(len(vessels), state.Grain, func(g int) { gaps.reviewCandidates(&vessels[g], now.TimeMs) })
	gaps.listCandidates(vessels, s, sites, now)
	for g := range vessels {
		v := &vessels[g]
		v.Reacquired = v.Reacquired || v.MMSI == 0 && isUnsure(&v.Reacquisition, now.TimeMs)
	}
	kept := slices.DeleteFunc(gaps.all, func(g state.Gap) bool {
		agoMs := now.TimeMs - max(g.TimeMs, g.BackMs)
		return !awaited[g.ID] && (g.Proven && (g.MMSI == 0 || agoMs > state.SettlingMs) || agoMs > doubtListedMs)
	})
	return append([]state.Gap(nil), kept...)
}

// placeAsleep returns the place of the vessel that has an id and is not awake, or none.
func placeAsleep(e *state.Excerpt, id trackid.ID) int32 {
	if g := e.Whole.PlaceOf(id); g != scene.None && e.Roles[g] != state.Awake {
		return g
	}
	return scene.None
}

// listFormerBearers gives a track that has just taken an MMSI from another the id of that as a candidate. A broadcast that leaves
// a neighbour's echoes is outnumbered by them, and so can leave its id behind.
func listFormerBearers(before []*state.Vessel, vessels []state.Vessel, nowMs int64) {
	takers := map[uint32]*state.Vessel{}
	for g := range vessels {
		if v := &vessels[g]; v.Shown && v.MMSI != 0 && !v.Dark && !v.Conflict && (g >= len(before) || before[g].MMSI != v.MMSI) {
			takers[v.MMSI] = v
		}
	}
	takenFrom := map[trackid.ID]*state.Vessel{}
	for g := 0; g < len(before) && len(takers) > 0; g++ {
		if then, v := before[g], takers[before[g].MMSI]; v != nil && then.Shown && then.IsSteady() && then.ID != v.ID && !slices.Contains(v.Was[:], then.ID) {
			takenFrom[then.ID] = v
		}
	}
	for g := 0; g < len(vessels) && len(takenFrom) > 0; g++ {
		if left, v := &vessels[g], takenFrom[vessels[g].ID]; v != nil && left.Shown && left.Sightings > 0 {
			noteCandidates(&v.Reacquisition, nowMs, state.Candidate{ID: left.ID, Odds: plainOdds})
		}
	}
}

// gapList has one gap for each id, oldest first.
type gapList struct {
	all    []state.Gap
	places map[trackid.ID]int
}

func (l *gapList) of(id trackid.ID) *state.Gap {
	if id == 0 {
		return nil
	}
	if k, listed := l.places[id]; listed {
		return &l.all[k]
	}
	return nil
}

func (l *gapList) add(g state.Gap) {
	if l.of(g.ID) == nil {
		g.Held = false
		l.places[g.ID], l.all = len(l.all), append(l.all, g)
	}
}

func (l *gapList) open(g state.Gone) {
	switch earlier := l.of(g.ID); {
	case earlier == nil:
		l.add(state.Gap{Gone: g})
	case g.TimeMs == earlier.TimeMs && earlier.Absorbed && earlier.Marks == nil: // more is known of it now
		earlier.Gone = g
	case g.TimeMs <= earlier.TimeMs:
	case earlier.Proven:
		*earlier = state.Gap{Gone: g}
	default:
		g.MMSI = earlier.MMSI
		*earlier = state.Gap{Gone: g, Again: true}
	}
}

// openForUnheard opens a gap for each id that has left the picture while nothing reported its vessel. As the sites' last reports
// age, neighbours run together or hide each other, and that says nothing of who they are. So it does for each track that has faded away.
func (l *gapList) openForUnheard(before []*state.Vessel, vessels []state.Vessel, lent []trackid.ID, nowMs int64) {
	const unheardMs = 2000
	moved := map[trackid.ID]bool{} // to another group
	for _, id := range lent {
		moved[id] = true
	}
	for g := range vessels {
		if v := &vessels[g]; v.Shown && (g >= len(before) || v.ID != before[g].ID) {
			moved[v.ID] = true
		}
	}
	for g := range before {
		then, v := before[g], &vessels[g]
		switch {
		case !then.Shown, then.ID == v.ID && v.Shown, moved[then.ID]:
		case v.Fix.TimeMs == then.Fix.TimeMs && nowMs-then.Fix.TimeMs > unheardMs:
			l.open(state.Gone{ID: then.ID, Fix: then.Fix, DarkMMSI: then.MMSI, Absorbed: true})
		case isFading(then, nowMs):
			l.open(asLost(then))
		}
	}
}

// review flags a vessel that has an unproven id, or lists one as a former.
func (l *gapList) review(v *state.Vessel, group *scene.Group, s *scene.Scene, sites local.Sites, now *state.Moment) {
	v.Reacquired = v.Reacquired && v.DisownedS > 0 // what the final has proved is of the vessel that has the id there
	for _, id := range [...]trackid.ID{v.ID, v.Was[0], v.Was[1], v.Was[2]} {
		g := l.of(id)
		if g != nil && g.Absorbed && id != v.ID {
			continue
		}
		if g == nil || !v.Shown || v.Fix.TimeMs <= g.TimeMs {
			v.Reacquired = v.Reacquired || g != nil && g.Again
			continue
		}
		if g.BackMs == 0 {
			if g.BackMs = now.TimeMs; id == v.ID && isUsualFor(g, group, s, sites, now) {
				v.BorneOutMs = now.TimeMs
			}
		}
		if id == v.ID {
			noteHolder(g, v, now.TimeMs)
		}
		if proven := isProvenBy(g, v, extent.NewestBroadcast(group, sites)); proven || id == v.ID && (v.RenamedMs == now.TimeMs || g.MMSI != 0 && g.MMSI != v.MMSI) {
			g.Proven = proven
		}
		if !g.Proven {
			v.Reacquired = true
			awaitSecondSite(v, g, g.BackMs, group, s, now.TimeMs)
		}
	}
}

// doubtFormerIDs makes a mere candidate of each former id whose vessel went into a gap beside this one. Either may have come out.
func (l *gapList) doubtFormerIDs(v *state.Vessel, nowMs int64) {
	if v.Was[0] == 0 || !v.Reacquired || nowMs-v.RenamedMs <= cutOffAfterMs { // readers must first see which track has become which
		return
	}
	own := l.of(v.ID)
	if own == nil || own.BackMs == 0 {
		return
	}
	_ = slices.DeleteFunc(v.Was[:], func(id trackid.ID) bool { // which clears the end
		g := l.of(id)
		wereTwo := g != nil && !g.Proven && g.Fix != own.Fix && max(g.TimeMs-own.TimeMs, own.TimeMs-g.TimeMs) < cutOffAfterMs
		if wereTwo {
			noteCandidates(&v.Reacquisition, nowMs, state.Candidate{ID: id, Odds: leastOdds})
		}
		return wereTwo
	})
}

// noteHolder goes on judging the fit for as long as a new track's velocity takes.
func noteHolder(g *state.Gap, v *state.Vessel, nowMs int64) {
	if g.Held = true; nowMs-max(g.BackMs, v.RenamedMs) <= state.YoungMs {
		g.Fits = g.OddsByMotion(&v.Fix, float64(v.Fix.TimeMs-g.TimeMs)/1000) >= 1
	}
}

// isMissing reports whether the id's vessel is yet to be found: no track has the id, or only one that its labels have led it to.
func isMissing(g *state.Gap) bool { return !g.Proven && (!g.Held || !g.Fits) }

// isUsualFor reports whether a gap was only the time between two scans of a slow site, which was not yet known to be so.
func isUsualFor(g *state.Gap, group *scene.Group, s *scene.Scene, sites local.Sites, now *state.Moment) bool {
	for source := range s.Voices(group) {
		t := sites.TrackOf(source)
		if t.SinceMs <= g.TimeMs && t.TimeMs-g.TimeMs <= sites[source.Site].ExpectedGapMs(t, &now.Sites[source.Site]) && !source.Broadcast {
			return true
		}
	}
	return false
}

// isProvenBy reports whether a vessel has broadcast the MMSI again, or two sites have each followed it through a short gap.
// The latter says nothing of a neighbour whose id it only lists.
func isProvenBy(g *state.Gap, v *state.Vessel, broadcast *local.Track) bool {
	if mmsi := cmp.Or(g.MMSI, g.DarkMMSI); mmsi != 0 && broadcast != nil && broadcast.TimeMs > g.TimeMs {
		return broadcast.Report.MMSI == mmsi && !v.Conflict
	}
	return g.ID == v.ID && !g.Again && g.BackMs-g.TimeMs <= goneAfterMs && v.BorneOutMs >= g.BackMs
}

// awaitSecondSite keeps a vessel's id open while one site alone reports it, if more did before. That site may be a poor one.
func awaitSecondSite(v *state.Vessel, g *state.Gap, sinceMs int64, group *scene.Group, s *scene.Scene, nowMs int64) {
	if nowMs-sinceMs > secondSiteWaitMs || !ofSeveralSites(g.Marks) {
		return
	}
	var reporting []state.SiteLabel
	for source := range s.Voices(group) {
		reporting = append(reporting, state.SiteLabel{Site: source.Site})
	}
	if !ofSeveralSites(reporting) && !v.HoldsID(nowMs) {
		v.WaitedMs = nowMs
	}
}

func ofSeveralSites(marks []state.SiteLabel) bool {
	return slices.ContainsFunc(marks, func(m state.SiteLabel) bool { return m.Site != marks[0].Site })
}

// isBorneOutBy reports whether two sites have the labels for a returner that they had for the vessel.
func isBorneOutBy(g *state.Gone, r *returner) bool {
	return ofSeveralSites(slices.DeleteFunc(slices.Clone(g.Marks), func(m state.SiteLabel) bool { return !slices.Contains(r.marks, m) }))
}
