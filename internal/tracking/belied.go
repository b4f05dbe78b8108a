package tracking

import "coastpic/internal/tracking/scene"

// In an outage a broadcast can turn false by less than its ship could have strayed, so that it has made no leap. But a radar's tracker
// works on meanwhile. If that still has the ship's label on the ship's course, the broadcast is doubted from its first fix.

// doubtBelied gives even odds to such an echo. They fade as any others do, once something bears the broadcast out.
func doubtBelied(cutOff []gone, vessels []vessel, s *scene.Scene, sites siteList) {
	unseen := map[uint32]int{}
	for g := 0; g < len(vessels) && len(cutOff) > 0; g++ {
		v, group := &vessels[g], &s.Groups[g]
		if group.MMSI != 0 && group.Standing == scene.Current && v.sightings == 0 && !v.isSuspect() && !v.callsForHelp(group) {
			unseen[group.MMSI] = g
		}
	}
	for k := range cutOff {
		then := &cutOff[k]
		g, found := unseen[then.mmsi]
		if !found || vessels[g].fix.timeMs-then.timeMs < coastMs {
			continue
		}
		v, group := &vessels[g], &s.Groups[g]
		h := then.echoOnCourse(vessels, s, sites)
		if h == none {
			continue
		}
		d := s.Groups[h].From(&group.Point, group.Scale)
		if d.LengthM2() > plainlyApartM*plainlyApartM && v.isApart(&vessels[h], d) && moveAlike(d, &group.Cov, &s.Groups[h].Cov) {
			var either suspicion
			either.add(1./2, d)
			v.falseness, v.elsewhere = either.falseness, either.elsewhere
		}
	}
}

// echoOnCourse returns the group with no broadcast that has one of a vessel's labels, and is where its course leads, or none.
func (g *gone) echoOnCourse(vessels []vessel, s *scene.Scene, sites siteList) int32 {
	for _, label := range g.marks {
		k, found := sites[label.site].find(label.key)
		if !found {
			continue
		}
		source := &s.Sources[s.Sites[label.site].Sources[k]]
		seen := &vessels[source.Group].fix
		if isSighting(source) && s.Groups[source.Group].MMSI == 0 && seen.timeMs > g.timeMs && g.oddsByMotion(seen, float64(seen.timeMs-g.timeMs)/1000) >= 1 {
			return source.Group
		}
	}
	return none
}
