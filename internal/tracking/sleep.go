package tracking

import (
	"math"

	"coastpic/internal/coast"
	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/geo"
	"coastpic/internal/tracking/scene"
)

// On an ocean, most vessels are only a broadcast that comes every few minutes, where no radar looks. Between two of those there is
// nothing to review, and nothing to hold against anything. So such a vessel sleeps, which is a deeper rest: no step reads its reports,
// and no review wakes it. Its next report does, and so does every other reason in wake.go. See journal/sleep.md.

// fallAsleep gives a vessel that may sleep a rest that says so, and tells its strands.
func (v *vessel) fallAsleep(r *rest, g *scene.Group, s *scene.Scene, sites siteList, now *moment) {
	if now.Halved || v.dark || v.sightings > 0 || g.Side != 0 || g.MayBeCalling() || len(g.Members) == 0 {
		return
	}
	untilMs, voices := int64(math.MaxInt64), int32(0)
	for _, i := range g.Members {
		source := &s.Sources[i]
		if untilMs = min(untilMs, sites.strandOf(source).sleepsUntilMs(v, source, now)); untilMs <= now.TimeMs+secondMs {
			return
		}
		if source.Standing == scene.Current {
			voices++
		}
	}
	if !v.isPlainSender() || now.isCovered(&g.Point) {
		return
	}
	dueMs := untilMs + restForS*secondMs
	if v.provisional || !v.holdsID(now.TimeMs) { // the rules then have only its age to attend to
		dueMs = min(untilMs, now.TimeMs+youngMs)
	}
	*r = rest{
		steppedMs: now.TimeMs, sleepsUntilMs: min(untilMs, dueMs), dueMs: dueMs,
		heardMs: v.fix.timeMs, course: [2]float32{float32(g.Ve), float32(g.Vn)}, voices: voices,
	}
	for _, i := range g.Members {
		t := sites.strandOf(&s.Sources[i])
		t.asleep, t.sleeperMMSI = true, t.report.MMSI
	}
}

// isPlainSender reports whether a vessel is a broadcast of which nothing is in doubt, and nothing fades with time.
func (v *vessel) isPlainSender() bool {
	isOwn := func(mmsi uint32) bool { return mmsi == 0 || mmsi == v.mmsi }
	named := v.id != 0 && isOwn(v.bondMMSI) && isOwn(v.restedMMSI) && !v.conflict && v.took == nil && v.disownedS == 0
	fades := v.was != [3]ID{} || v.maybeWas != nil || v.reacquired || v.weaving().EE > 0
	return v.shown && v.existence >= sureFrom && named && !fades && v.standsAlone() && v.isUndoubted()
}

// staysAsleep reports whether the rules have left a sleeper, which was only a neighbour in their excerpt, as it was.
func (v *vessel) staysAsleep(was *vessel) bool {
	return v.isPlainSender() && v.id == was.id && v.ambiguous == was.ambiguous
}

// sleepsUntilMs returns the first time at which a strand's standing may change with no report, or 0 if it may not sleep.
func (t *strand) sleepsUntilMs(v *vessel, source *scene.Source, now *moment) int64 {
	const slowMs = restForS * secondMs // or its reports would wake it more often than reviews do
	slow := t.gapMs > slowMs || now.TimeMs-t.timeMs >= slowMs || t.timeMs == t.sinceMs
	if !slow || !source.Broadcast || t.isSteady() || source.Standing == scene.Ended || t.report.MMSI != v.mmsi || t.home != v.id {
		return 0
	}
	isFounder := t.timeMs == t.sinceMs && v.foundedMs-t.sinceMs <= secondMs && v.feeds <= 1 && !source.InCrowd // with no past to doubt
	if !t.plain || t.astray || t.report.Existence < sureFrom || !isFounder && t.paceIn(v, source, now) < atReviews {
		return 0
	}
	gapMs := t.report.broadcastGapMs()
	overdueMs := t.measuredMs() + patienceMs(gapMs)
	if source.Standing == scene.Current {
		return min(overdueMs, t.timeMs+missedAfterMs(gapMs))
	}
	return overdueMs
}

// isCovered reports whether a point is within the range of some radar or camera, at work or not.
func (m *moment) isCovered(p *gaussian.Point) bool {
	return hasAny(m.covers(), func(w *watcher) bool {
		_, within := w.cellOf(p)
		return within
	})
}

func coversOf(now *moment) (covers []watcher) {
	for number := range now.Sites {
		if site, mast := &now.Sites[number], now.mastOf(number); site.Kind != coast.AIS && site.Kind != coast.Finder && !site.Moving {
			at := gaussian.Point{Lat: mast.Lat, Lon: mast.Lon}
			covers = append(covers, watcher{Point: at, scale: geo.ScaleAt(site.Lat), rangeM: site.RangeM})
		}
	}
	return covers
}

func (r *rest) sleepsAt(timeMs int64) bool { return timeMs < min(r.sleepsUntilMs, r.dueMs) }

// mayLeaveAsleep reports whether a step has all the strands that a memory had. One that has been taken away could wake nobody.
func (m *moment) mayLeaveAsleep(before *Memory) bool {
	return !m.Halved && !m.Restless && len(before.members) == before.sites.strands()
}

// hasManyAsleep reports whether so many vessels sleep that a review saves more by leaving them than the glance costs.
func (g *glance) hasManyAsleep() bool {
	const oneIn = 4
	count := 0
	for _, asleep := range g.asleep {
		if asleep {
			count++
		}
	}
	return oneIn*count > len(g.asleep)
}

// sleepsSince reports whether a vessel sleeps, and began after some time.
func (w *waking) sleepsSince(g int32, timeMs int64) bool {
	return w.asleep[g] && w.before.strand(w.before.membersOf(g)[0]).sinceMs > timeMs && len(w.before.membersOf(g)) == 1
}

// lookAsleep sets the glimpse of a strand whose vessel sleeps, and reports whether there is no more to see.
func (g *glance) lookAsleep(t *strand, seen *glimpse) bool {
	if t.asleep = t.asleep && !t.superseded && !t.stirred && g.asleep[t.vessel]; t.asleep {
		*seen = glimpse{vessel: t.vessel, share: t.share, standing: scene.Missed, asleep: true} // it says nothing new, as if it had missed a turn
	}
	return t.asleep
}

// doze stands in for the glimpses of a vessel that sleeps, should something else wake it.
func (a *gathering) doze(o *outline, now *moment) {
	seconds := float32(now.TimeMs-o.steppedMs) / 1000
	grownM2 := float32(o.speedVariance * seconds * seconds)
	a.voices, a.youngMs, a.vaguestM2 = o.voices, span(o.heardMs, now.TimeMs), [2]float32{o.spread[0] + grownM2, o.spread[2] + grownM2}
}
