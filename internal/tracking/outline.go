package tracking

import (
	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/prefetch"
	"coastpic/internal/tracking/scene"
)

// outline is what each step reads of every vessel. It is small, and has no pointers.
type outline struct {
	gaussian.Point // its consensus
	id             ID
	under          int32      // the place of the vessel whose track lists its strands, or none
	mmsi           uint32     // that it has, or has a bond with
	piece          bool       // of that vessel's hull
	vacant         bool       // the place holds no vessel
	entangled      bool       // some of its strands have their homes, or are held, on other vessels
	listsIDs       bool       // it has had others lately
	silent         bool       // it is seen, and no receiver hears it
	inCrowd        bool       // it is under way among several that move alike
	spread         [3]float32 // see place
	speedVariance  float32    // of its consensus
	rest
}

// place returns the covariance of a vessel's echoes about its consensus, but for their own errors.
func (o *outline) place() gaussian.Plane {
	return gaussian.Plane{EE: float64(o.spread[0]), EN: float64(o.spread[1]), NN: float64(o.spread[2])}
}

// outlinesOf returns an outline of each of a step's vessels, and tells the strands how they lie in those.
func outlinesOf(vessels []vessel, s *scene.Scene, sites siteList, now *moment) []outline {
	outlines := make([]outline, len(vessels))
	sites.eachGroup(s, func(t *strand) {
		t.prefetchTies()
		prefetch.Value(t.report)
	}, func(g int) {
		for _, i := range s.Groups[g].Members {
			t := sites.strandOf(&s.Sources[i])
			t.lieAs(&s.Sources[i], &s.Groups[g])
			outlines[g].inCrowd = outlines[g].inCrowd || t.inCrowd && !t.report.isStill()
			outlines[g].entangled = outlines[g].entangled || vessels[g].hasMigrants || t.heldOn != none && t.heldOn != int32(g)
		}
		if !now.Restless {
			outlines[g].rest = vessels[g].restOf(&s.Groups[g], now.excerpt.turnOf(g), s, sites, now)
			vessels[g].fallAsleep(&outlines[g].rest, &s.Groups[g], s, sites, now)
		}
	})
	eachOf(vessels, func(v *vessel, g int32) {
		group, o := &s.Groups[g], &outlines[g]
		if e := now.excerpt; group.Passive {
			last := &e.glance.outlines[e.places[g]]
			o.rest = last.rest
			o.dueMs = 0
			if was, pace := e.before.vessels[g], v.ownPace(group, now); pace > everySecond && v.id == was.id && v.ambiguous == was.ambiguous {
				o.dueMs = last.dueMs
				if pace == inRounds {
					o.dueMs = min(o.dueMs, now.nextReviewMs(&group.Point, pace))
				}
			}
			if last.sleepsAt(now.TimeMs) && v.staysAsleep(e.before.vessels[g]) {
				o.dueMs = last.dueMs
			}
			o.rested, o.entangled = true, last.entangled
		}
		place := group.Cov.Position().Plus(1, group.Spread)
		o.Point, o.spread = group.Point, [3]float32{float32(place.EE), float32(place.EN), float32(place.NN)}
		o.speedVariance = float32((group.Cov[gaussian.UU] + group.Cov[gaussian.VV]) / 2)
		v.outline(o, g)
	})
	for _, g := range where(vessels, func(v *vessel, _ int32) bool { return v.refers() }) { // a vessel that another refers to stays awake
		for _, other := range vessels[g].others() {
			if *other != none {
				outlines[*other].dueMs = 0
			}
		}
	}
	return outlines
}

// outline fills in what the vessel at some place says of itself.
func (v *vessel) outline(o *outline, place int32) {
	o.id, o.mmsi, o.piece, o.under = v.id, max(v.mmsi, v.bondMMSI, v.restedMMSI), v.piece, v.host
	o.listsIDs, o.silent = v.was != [3]ID{}, v.sightings > 0 && (v.dark || v.heardUntilMs == 0)
	if v.shown {
		o.under = place
	}
}

func (o *outline) code(c *codec) {
	c.floats(&o.Lat, &o.Lon, &o.Ve, &o.Vn)
	c.smallFloats(&o.spread[0], &o.spread[1], &o.spread[2], &o.speedVariance, &o.course[0], &o.course[1])
	integers(c, &o.steppedMs, &o.dueMs, &o.heardMs, &o.sleepsUntilMs)
	integers(c, &o.voices)
	c.flags(&o.wellSeen, &o.inRounds, &o.rested, &o.vacant, &o.entangled, &o.inCrowd)
}

// restore makes again what a memory does not store.
func (m *Memory) restore() {
	m.outlines = append(m.outlines, make([]outline, len(m.vessels)-len(m.outlines))...)
	for g, v := range m.vessels {
		v.outline(&m.outlines[g], int32(g))
	}
	m.orderAllIDs()
	glimpses := make([][]glimpse, len(m.sites))
	for number := range m.sites {
		for _, t := range m.sites[number].strands {
			glimpses[number] = append(glimpses[number], glimpse{vessel: t.vessel, share: t.share})
		}
	}
	m.listMembers(glimpses)
}
