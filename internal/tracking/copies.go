package tracking

import (
	"math"

	"coastpic/internal/coast"
	"coastpic/internal/tracking/scene"
)

// A relay may pass on a few of a neighbour's tracks, seconds late and carried on. Their positions then differ as two sensors' do,
// and the two sites' other tracks really are their own. But carrying a track on leaves its velocity as it was, and no two filters
// come to the same velocities again and again. So each strand's newest is sought among the recent ones of its vessel's other strands.

// copying is a strand's recent velocities, and whose it repeats.
type copying struct {
	recent  [recentMarks]velocityMark // that differ, the newest first
	tenths  [recentMarks]int16        // the times at which it first had them
	of      int32                     // the site that had them first, while there are any matches
	matches uint8                     // of its new velocities, less those that had none
	late    bool                      // it had already been carried on when its velocity last changed
	isNew   bool                      // the newest has not been sought yet
	// shadowed is the site whose track it wanders after, while shadowing is over 0. See shadow.go.
	shadowing uint8
	shadowed  int32
}

const recentMarks = 16

// tenthOf returns a time in tenths of a second, which wrap around.
func tenthOf(timeMs int64) int16 { return int16(timeMs / 100) }

// velocityMark is a velocity in units of roundingMps, which wrap around. The zero mark matches nothing.
type velocityMark [2]int16

func (m velocityMark) matches(other velocityMark, within int16) bool {
	return max(uint16(m[0]-other[0]+within), uint16(m[1]-other[1]+within)) <= uint16(2*within) && other != velocityMark{}
}

// A match counts for this much, and so much goes for each new velocity that has none. One that is only as near as coarse rounding
// would leave it counts for 1, since that happens by chance.
const exactMatch = 2

// coarseRounding returns by how many marks a relay may have rounded a report's velocity: to a tenth of a knot, if that is little beside its error.
func (r *Reading) coarseRounding() int16 {
	const mostMps, ofSigma = 0.03, 0.04
	_, sigmaMps := r.sigmas()
	return int16(min(mostMps, ofSigma*sigmaMps) / roundingMps)
}

func (c *copying) note(r *Reading, timeMs int64) {
	mark := velocityMark{int16(int64(math.Round(r.Ve / roundingMps))), int16(int64(math.Round(r.Vn / roundingMps)))}
	if mark == c.recent[0] || mark == (velocityMark{}) {
		return
	}
	c.isNew = c.recent[0] != velocityMark{} || r.growthM2() > 0 // a velocity that never changes may be simply true
	c.late = r.correlation() > lateFrom
	copy(c.recent[1:], c.recent[:])
	copy(c.tenths[1:], c.tenths[:])
	c.recent[0], c.tenths[0] = mark, tenthOf(timeMs)
}

// origin returns the site whose track a strand of some site repeats, or else that site. One match may be chance, but a new strand has shown nothing else.
func (t *strand) origin(site int32, now *moment) int32 {
	if c := &t.copying; (c.matches >= 2*exactMatch || c.matches >= exactMatch && t.timeMs-t.sinceMs < settledMs) && uint(c.of) < uint(len(now.Sites)) {
		return c.of
	}
	if c := &t.copying; c.shadowing > 0 && uint(c.shadowed) < uint(len(now.Sites)) {
		return c.shadowed
	}
	return site
}

// A filter that has just had an echo has a correlation of position and velocity of at most 1/√2, once it has settled.
// Carrying it on until its variance has nearly doubled gives this. A fresher copy lies so near its original that their sites seem alike.
const lateFrom = 0.75

// mayBeLateCopy reports whether a strand's news is old by the time that its site has it. If so, it may be any sharper track's,
// though no velocity matches: a site may pass its neighbour tracks that it never sends here.
func (t *strand) mayBeLateCopy(described *coast.Site) bool {
	return t.copying.late && !described.Independent
}

// findCopies brings each source's Origin up to date.
func findCopies(s *scene.Scene, sites siteList, now *moment) {
	const mostTried, mostMatches = 32, 8 * exactMatch
	s.Each(func(g int) {
		members := s.Groups[g].Members
		members = members[:min(len(members), mostTried)]
		if len(members) > 1 && now.isTurnOf(int64(g)) {
			findShadows(members, s, sites, now)
		}
		for _, i := range members {
			source := &s.Sources[i]
			if source.Broadcast { // all of those are one witness anyway
				continue
			}
			t := sites.strandOf(source)
			c := &t.copying
			if !c.isNew || c.matches == 0 && source.TenureS*secondMs > settledMs && !now.isTurnOf(int64(g)) {
				continue
			}
			if site := firstToReport(c.recent[0], 1, source.Site, members, s, sites); site != none {
				c.of, c.matches = site, min(c.matches+exactMatch, mostMatches)
			} else if site := firstToReport(c.recent[0], t.report.coarseRounding(), source.Site, members, s, sites); site != none && (c.matches == 0 || site == c.of) {
				c.of, c.matches = site, min(c.matches+1, mostMatches)
			} else {
				c.matches -= min(c.matches, exactMatch)
			}
			c.isNew, source.Origin = false, t.origin(source.Site, now)
		}
	})
}

// firstToReport returns the other site that had a velocity longest ago, among some sources, or none.
func firstToReport(mark velocityMark, within int16, own int32, members []int32, s *scene.Scene, sites siteList) int32 {
	first, longest := int32(none), -1
	for _, i := range members {
		other := &s.Sources[i]
		if other.Site == own {
			continue
		}
		recent := &sites.strandOf(other).copying.recent
		for age := len(recent) - 1; age > longest; age-- {
			if mark.matches(recent[age], within) {
				first, longest = other.Site, age
			}
		}
	}
	return first
}

func (c *copying) code(to *codec) {
	for k := range c.recent {
		integers(to, &c.recent[k][0], &c.recent[k][1])
		integers(to, &c.tenths[k])
	}
	integers(to, &c.of, &c.shadowed)
	integers(to, &c.matches, &c.shadowing)
	to.flags(&c.isNew, &c.late)
}
