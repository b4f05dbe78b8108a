package doubt

import (
	"coastpic/internal/tracking/local"
	"coastpic/internal/tracking/scan"
	"coastpic/internal/tracking/scene"
	"coastpic/internal/tracking/state"
)

// In an outage a broadcast can turn false by less than its ship could have strayed, so that it has made no leap. But a radar's tracker
// works on meanwhile. If that still has the ship's label on the ship's course, the broadcast is doubted from its first fix.

// doubtBelied gives even odds to such an echo. They fade as any others do, once something bears the broadcast out.
func doubtBelied(cutOff []state.Gone, vessels []state.Vessel, s *scene.Scene, sites local.Sites) {
	unseen := map[uint32]int{}
	for g := 0; g < len(vessels) && len(cutOff) > 0; g++ {
		v, group := &vessels[g], &s.Groups[g]
		if group.MMSI != 0 && group.Standing == scene.Current && v.Sightings == 0 && !v.IsSuspect() && !v.CallsForHelp(group) {
			unseen[group.MMSI] = g
		}
	}
	for k := range cutOff {
		then := &cutOff[k]
		g, found := unseen[then.MMSI]
		if !found || vessels[g].Fix.TimeMs-then.TimeMs < scan.CoastMs {
			continue
		}
		v, group := &vessels[g], &s.Groups[g]
		h := echoOnCourse(then, vessels, s, sites)
		if h == scene.None {
			continue
		}
		d := s.Groups[h].From(&group.Point, group.Scale)
		if d.LengthM2() > plainlyApartM*plainlyApartM && v.IsApart(&vessels[h], d) && state.MoveAlike(d, &group.Cov, &s.Groups[h].Cov) {
			var either state.Suspicion
			addSuspicion(&either, 1./2, d)
			v.Falseness, v.Elsewhere = either.Falseness, either.Elsewhere
		}
	}
}

// echoOnCourse returns the group with no broadcast that has one of a vessel's labels, and is where its course leads, or none.
func echoOnCourse(g *state.Gone, vessels []state.Vessel, s *scene.Scene, sites local.Sites) int32 {
	for _, label := range g.Marks {
		k, found := sites[label.Site].Find(label.Key)
		if !found {
			continue
		}
		source := &s.Sources[s.Sites[label.Site].Sources[k]]
		seen := &vessels[source.Group].Fix
		if state.IsSighting(source) && s.Groups[source.Group].MMSI == 0 && seen.TimeMs > g.TimeMs && g.OddsByMotion(seen, float64(seen.TimeMs-g.TimeMs)/1000) >= 1 {
			return source.Group
		}
	}
	return scene.None
}
