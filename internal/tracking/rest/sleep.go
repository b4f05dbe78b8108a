package rest

import (
	"math"

	"coastpic/internal/coast"
	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/geo"
	"coastpic/internal/tracking/local"
	"coastpic/internal/tracking/scan"
	"coastpic/internal/tracking/scene"
	"coastpic/internal/tracking/scratch"
	"coastpic/internal/tracking/state"
	"coastpic/internal/tracking/trackid"
)

// On an ocean, most vessels are only a broadcast that comes every few minutes, where no radar looks. Between two of those there is
// nothing to review, and nothing to hold against anything. So such a vessel sleeps, which is a deeper rest: no step reads its reports,
// and no review wakes it. Its next report does, and so does every other reason in wake.go. See journal/sleep.md.

// fallAsleep gives a vessel that may sleep a rest that says so, and tells its local tracks.
func fallAsleep(v *state.Vessel, r *state.Rest, g *scene.Group, s *scene.Scene, sites local.Sites, now *state.Moment) {
	if now.Halved || v.Dark || v.Sightings > 0 || g.Side != 0 || g.MayBeCalling() || len(g.Members) == 0 {
		return
	}
	untilMs, voices := int64(math.MaxInt64), int32(0)
	for _, i := range g.Members {
		source := &s.Sources[i]
		if untilMs = min(untilMs, sleepsUntilMs(sites.TrackOf(source), v, source, now)); untilMs <= now.TimeMs+scan.SecondMs {
			return
		}
		if source.Standing == scene.Current {
			voices++
		}
	}
	if !isPlainSender(v) || isCovered(now, &g.Point) {
		return
	}
	dueMs := untilMs + state.RestForS*scan.SecondMs
	if v.Provisional || !v.HoldsID(now.TimeMs) { // the rules then have only its age to attend to
		dueMs = min(untilMs, now.TimeMs+state.YoungMs)
	}
	*r = state.Rest{
		SteppedMs: now.TimeMs, SleepsUntilMs: min(untilMs, dueMs), DueMs: dueMs,
		HeardMs: v.Fix.TimeMs, Course: [2]float32{float32(g.Ve), float32(g.Vn)}, Voices: voices,
	}
	for _, i := range g.Members {
		t := sites.TrackOf(&s.Sources[i])
		t.Asleep, t.SleeperMMSI = true, t.Report.MMSI
	}
}

// isPlainSender reports whether a vessel is a broadcast of which nothing is in doubt, and nothing fades with time.
func isPlainSender(v *state.Vessel) bool {
	isOwn := func(mmsi uint32) bool { return mmsi == 0 || mmsi == v.MMSI }
	named := v.ID != 0 && isOwn(v.BondMMSI) && isOwn(v.RestedMMSI) && !v.Conflict && v.Took == nil && v.DisownedS == 0
	fades := v.Was != [3]trackid.ID{} || v.MaybeWas != nil || v.Reacquired || v.Weaving().EE > 0
	return v.Shown && v.Existence >= local.SureFrom && named && !fades && standsAlone(v) && isUndoubted(v)
}

// staysAsleep reports whether the rules have left a sleeper, which was only a neighbour in their excerpt, as it was.
func staysAsleep(v *state.Vessel, was *state.Vessel) bool {
	return isPlainSender(v) && v.ID == was.ID && v.Ambiguous == was.Ambiguous
}

// sleepsUntilMs returns the first time at which a local track's standing may change with no report, or 0 if it may not sleep.
func sleepsUntilMs(t *local.Track, v *state.Vessel, source *scene.Source, now *state.Moment) int64 {
	const slowMs = state.RestForS * scan.SecondMs // or its reports would wake it more often than reviews do
	slow := t.GapMs > slowMs || now.TimeMs-t.TimeMs >= slowMs || t.TimeMs == t.SinceMs
	if !slow || !source.Broadcast || t.IsSteady() || source.Standing == scene.Ended || t.Report.MMSI != v.MMSI || t.Home != v.ID {
		return 0
	}
	isFounder := t.TimeMs == t.SinceMs && v.FoundedMs-t.SinceMs <= scan.SecondMs && v.Feeds <= 1 && !source.InCrowd // with no past to doubt
	if !t.Plain || t.Astray || t.Report.Existence < local.SureFrom || !isFounder && paceIn(t, v, source, now) < atReviews {
		return 0
	}
	gapMs := t.Report.BroadcastGapMs()
	overdueMs := t.MeasuredMs() + local.PatienceMs(gapMs)
	if source.Standing == scene.Current {
		return min(overdueMs, t.TimeMs+local.MissedAfterMs(gapMs))
	}
	return overdueMs
}

// isCovered reports whether a point is within the range of some radar or camera, at work or not.
func isCovered(now *state.Moment, p *gaussian.Point) bool {
	return scratch.HasAny(now.Covers(), func(w *state.Watcher) bool {
		_, within := w.CellOf(p)
		return within
	})
}

// CoversOf returns every radar and camera, at work or not, with only its place and range.
func CoversOf(now *state.Moment) (covers []state.Watcher) {
	for number := range now.Sites {
		if site, mast := &now.Sites[number], now.MastOf(number); site.Kind != coast.AIS && site.Kind != coast.Finder && !site.Moving {
			at := gaussian.Point{Lat: mast.Lat, Lon: mast.Lon}
			covers = append(covers, state.Watcher{Point: at, Scale: geo.ScaleAt(site.Lat), RangeM: site.RangeM})
		}
	}
	return covers
}

// mayLeaveAsleep reports whether a step has all the local tracks that a memory had. One that has been taken away could wake nobody.
func mayLeaveAsleep(now *state.Moment, before *state.Memory) bool {
	return !now.Halved && !now.Restless && len(before.Members) == before.Sites.TrackCount()
}

// hasManyAsleep reports whether so many vessels sleep that a review saves more by leaving them than the glance costs.
func hasManyAsleep(g *state.Glance) bool {
	const oneIn = 4
	count := 0
	for _, asleep := range g.Asleep {
		if asleep {
			count++
		}
	}
	return oneIn*count > len(g.Asleep)
}

// sleepsSince reports whether a vessel sleeps, and began after some time.
func (w *waking) sleepsSince(g int32, timeMs int64) bool {
	return w.Asleep[g] && w.before.Track(w.before.MembersOf(g)[0]).SinceMs > timeMs && len(w.before.MembersOf(g)) == 1
}

// lookAsleep sets the glimpse of a local track whose vessel sleeps, and reports whether there is no more to see.
func lookAsleep(g *state.Glance, t *local.Track, seen *state.Glimpse) bool {
	if t.Asleep = t.Asleep && !t.Superseded && !t.Stirred && g.Asleep[t.Vessel]; t.Asleep {
		*seen = state.Glimpse{Vessel: t.Vessel, Share: t.Share, Standing: scene.Missed, Asleep: true} // it says nothing new, as if it had missed a turn
	}
	return t.Asleep
}

// doze stands in for the glimpses of a vessel that sleeps, should something else wake it.
func doze(a *state.Gathering, o *state.Outline, now *state.Moment) {
	seconds := float32(now.TimeMs-o.SteppedMs) / 1000
	grownM2 := float32(o.SpeedVariance * seconds * seconds)
	a.Voices, a.YoungMs, a.VaguestM2 = o.Voices, scan.Span(o.HeardMs, now.TimeMs), [2]float32{o.Spread[0] + grownM2, o.Spread[2] + grownM2}
}
