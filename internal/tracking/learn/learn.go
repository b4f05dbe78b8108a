package learn

import (
	"slices"

	"coastpic/internal/tracking/associate"
	"coastpic/internal/tracking/audit"
	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/integrity"
	"coastpic/internal/tracking/local"
	"coastpic/internal/tracking/parallel"
	"coastpic/internal/tracking/predict"
	"coastpic/internal/tracking/scene"
	"coastpic/internal/tracking/state"
)

// FromScene returns what is known of the sites after one more scene.
func FromScene(vessels []state.Vessel, s *scene.Scene, sites local.Sites, now *state.Moment) state.Knowledge {
	if len(s.Sources) == 0 {
		return now.Knowledge
	}
	next := state.Knowledge{TimeMs: now.TimeMs, Seconds: now.Knowledge.Seconds + 1, Sites: make([]state.SiteKnowledge, len(sites))}
	if next.Solidity = now.Knowledge.Solidity; now.Excerpt.Complete {
		next.Solidity = solidityAfter(next.Solidity, vessels, s, sites, now)
	}
	doublings := associate.Doublings(s)
	for number, record := range audit.Examine(examined(vessels, s, sites, now)) {
		next.Sites[number] = *now.Knowledge.Site(number, &now.Sites[number])
		if next.Sites[number].Record = record; !sites[number].Partial {
			next.Sites[number].Doubling = doublings[number]
		}
	}
	lagging := make([]float64, len(sites))
	for number := range sites {
		lagging[number] = sites[number].Lagging()
	}
	anyLags := slices.Max(lagging) > 0
	parallel.Each(len(sites), 1, func(number int) {
		gain := max(0.1, 1/float64(next.Seconds))
		known := &next.Sites[number]
		known.Clutter += float64(gain * (clutterOf(number, vessels, s, sites) - known.Clutter))
		followSurvival(&known.Survival, number, vessels, s, &sites[number], now.TimeMs)
		known.Alignment = alignmentAfter(now, number, vessels, s, sites)
		if anyLags && !sites[number].Partial {
			compareWithLagging(&known.Lead, number, lagging, s, sites)
		}
	})
	var landmarks []landmark
	if now.Excerpt.Complete {
		landmarks = landmarksOf(vessels, s, now)
	}
	watchers := now.Watchers
	parallel.Each(len(watchers), 1, func(k int) {
		if w := &watchers[k]; now.Excerpt.Complete && (sites[w.Site].Roused || now.IsTurnOf(int64(w.Site)) || now.Knowledge.IsYoung()) {
			next.Sites[w.Site].Field = survey(w, landmarks, s)
		}
	})
	next.CompareSites()
	return next
}

// SinceJumps returns the knowledge without the offsets of the sites that have jumped since. Otherwise a radar
// that has been put right would go on being shifted until the finals caught up.
func SinceJumps(k state.Knowledge, sites local.Sites) state.Knowledge {
	shared := true
	for number := range k.Sites {
		if sites[number].JumpedMs <= k.TimeMs {
			continue
		}
		if shared {
			k.Sites, shared = slices.Clone(k.Sites), false
		}
		k.Sites[number].Record.ForgetJumped()
		k.Sites[number].Alignment = integrity.Alignment{}
	}
	return k
}

// clutterOf returns the share of a site's young, uncorroborated local tracks that have ended.
func clutterOf(site int, vessels []state.Vessel, s *scene.Scene, sites local.Sites) float64 {
	const youngMs = 30_000
	lone, stillborn := 1.0, 0.0
	for k, i := range s.Sites[site].Sources {
		source, t := &s.Sources[i], &sites[site].Tracks[k]
		if t.TimeMs-t.SinceMs >= youngMs || vessels[source.Group].MostFeeds >= state.Corroborated || t.Report.MMSI != 0 {
			continue
		}
		if lone++; source.Standing == scene.Ended {
			stillborn++
		}
	}
	return stillborn / lone
}

// examined returns a scene as the audit takes it.
func examined(vessels []state.Vessel, s *scene.Scene, sites local.Sites, now *state.Moment) *audit.Second {
	second := &audit.Second{TimeMs: now.TimeMs, Scene: new(*s), Hulls: now.Hulls.Suspected, Sites: make([]audit.Site, len(sites))}
	second.Scene.Sites = slices.Clone(s.Sites)
	for number := range sites {
		if sites[number].Partial { // the tracks that are awake are its worst, so they are no sample
			second.Scene.Sites[number].Sources = nil
		}
		described := &now.Sites[number]
		second.Sites[number] = audit.Site{
			Mast: now.MastOf(number), Kind: described.Kind, Moving: described.Moving, Record: now.Knowledge.Site(number, described).Record,
			Slips: sites[number].Slippage.IsSuspect(), Smooth: sites[number].Sluggishness.IsSmooth(),
			Restless: sites[number].Slippage.IsSuspect() || sites[number].Surprise.Factor >= local.PlainUnderstatement,
		}
	}
	second.Host = func(g int32) int32 {
		if v := &vessels[g]; v.Parent != scene.None && v.StrayS == 0 {
			return v.Parent
		}
		return g
	}
	second.Excused = func(i int32) bool { return isExcused(&s.Sources[i], vessels, s, now) }
	second.Blur = func(g int32) gaussian.Plane {
		const antenna = 3 // a relay may follow that, which lies further from the centre than an echo does
		return gaussian.Plane{}.Plus(antenna, now.BlurOf(&vessels[g]))
	}
	second.Unshown = func(g int32) gaussian.Plane { return unshownHullOf(now, &vessels[g]) }
	second.Uncorrected = func(i int32) (gaussian.Point, gaussian.Matrix) {
		source := &s.Sources[i]
		var e predict.Estimate
		predict.Carry(now, &e, sites.TrackOf(source), &now.Sites[source.Site], source.Broadcast, now.TimeMs)
		if source.Broadcast {
			predict.Centre(now, &e, sites.TrackOf(source), &vessels[source.Group])
		}
		e.Cov.Load()
		return e.Point, e.Cov
	}
	second.Identity = func(i int32) int { return int(sites.TrackOf(&s.Sources[i]).Seed) }
	second.Slip = func(i int32) (gaussian.Vector, float64) {
		if source := &s.Sources[i]; !source.Hearsay {
			return sites[source.Site].SlipOf(sites.TrackOf(source))
		}
		return gaussian.Vector{}, 0
	}
	second.Step = func(i int32) (gaussian.Vector, float64) {
		return sites[s.Sources[i].Site].StepOf(sites.TrackOf(&s.Sources[i]))
	}
	return second
}

// unshownHullOf returns what fusion allows for beyond the blur, once there are signs of hulls: a length that has not shown yet,
// an antenna at one end, or a track that is only one end.
func unshownHullOf(now *state.Moment, v *state.Vessel) gaussian.Plane {
	const unshownM = 60
	unshown := v.Misplaced.Plus(1, v.EndOf)
	if !v.Stated {
		unshown = unshown.Plus(1, v.Hull.Of(unshownM).Echo())
	}
	return gaussian.Plane{}.Plus(now.Hulls.Suspected, unshown)
}

// isExcused reports whether a source's vessel is enough to explain its disagreeing with the others: a long hull, of which each
// site sees another part, or a broadcast that is false before any site hears it.
func isExcused(source *scene.Source, vessels []state.Vessel, s *scene.Scene, now *state.Moment) bool {
	const longM = 50
	v := &vessels[source.Group]
	falseFix := v.Echo != scene.None || v.IsSuspect() || v.HasLeapt() || source.LeftByEcho
	if v.Host != scene.None {
		falseFix = falseFix || s.Groups[v.Host].MMSI == 0
		v = &vessels[v.Host]
	}
	return source.Hearsay && falseFix || v.Hull.LengthM*now.Hulls.Share > longM
}

// SinceSilences returns the knowledge without the looks at the sites that have since come back from a long silence. A fault
// that began in it shows as no jump, so they start as wide as new ones, and are looked at as often.
func SinceSilences(k state.Knowledge, sites local.Sites) state.Knowledge {
	shared := true
	for number := range k.Sites {
		if sites[number].ResumedMs <= k.TimeMs {
			continue
		}
		if shared {
			k.Sites, shared = slices.Clone(k.Sites), false
		}
		k.Sites[number].Record.Looks, k.Sites[number].Alignment = 0, integrity.Alignment{}
	}
	return k
}
