package tracking

import (
	"coastpic/internal/tracking/audit"
	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/geo"
	"coastpic/internal/tracking/scene"
)

// Most vessels are just as they were a second ago, and the rules would only say so again. So a vessel that is settled rests.
// Each step still holds all its tracks against each other (glance.go), and it is drawn from its newest reports. The rules run
// on an excerpt of the sea (excerpt.go): the vessels that have some reason to be awake (wake.go), and their neighbours.
// pace.go says which vessels are settled. See journal/rest.md.

const (
	// restForS is the time between two reviews of a settled vessel.
	restForS = 16
	// From so many feeds, a vessel is well seen.
	wellSeenFrom = 2.5
)

// rest is what a settled vessel is held to. That of any other is zero.
type rest struct {
	steppedMs     int64      // when the rules last saw it
	dueMs         int64      // of its next review
	sleepsUntilMs int64      // see sleep.go
	heardMs       int64      // the time of its newest report
	course        [2]float32 // its velocity when the rules last saw it
	voices        int32      // its current strands then
	wellSeen      bool       // so many feeds see it that no one track decides much
	inRounds      bool       // that is its pace
	rested        bool       // the rules passed it over in the last step
}

func (r *rest) isSettled() bool { return r.dueMs != 0 }

// isLight reports whether the histories of a vessel's strands can stand still. In rounds they go on, to show a copy or a slip.
func (r *rest) isLight() bool { return r.wellSeen && !r.inRounds }

// restOf returns what a vessel is held to, which is nothing unless it is settled. It takes its turns by some number.
func (v *vessel) restOf(g *scene.Group, turn int64, s *scene.Scene, sites siteList, now *moment) rest {
	pace := v.paceOf(g, s, sites, now)
	if pace == everySecond {
		return rest{}
	}
	r := rest{steppedMs: now.TimeMs, heardMs: v.fix.timeMs, course: [2]float32{float32(g.Ve), float32(g.Vn)}}
	r.wellSeen, r.inRounds = v.feeds >= wellSeenFrom, pace == inRounds
	echoes, scarce := false, !r.wellSeen
	for _, i := range g.Members {
		if source := &s.Sources[i]; source.Standing == scene.Current {
			r.voices, echoes = r.voices+1, echoes || !source.Broadcast
			scarce = scarce || now.known.site(int(source.Site), &now.Sites[source.Site]).record.Sparse
		}
	}
	r.dueMs = now.nextReviewMs(&g.Point, pace)
	if v.was != [3]ID{} {
		r.dueMs = min(r.dueMs, v.renamedMs+wasListedMs+secondMs)
	}
	// Among so few feeds, one copy would change what is vouched for, and so would a radar's silence. The audit needs each look.
	if scarce && (echoes || now.isWatchedAt(&g.Point)) {
		if pace == inRounds {
			return rest{}
		}
		r.dueMs = now.TimeMs + secondMs
		for !isTurnAt(r.dueMs, turn) && (!now.learns || r.dueMs/secondMs%audit.RoundS != 0) {
			r.dueMs += secondMs
		}
	}
	return r
}

// nextReviewMs returns when the rules are next to see a vessel at some place. A memory that learns reviews all its vessels at
// once, since the audit needs a fair sample. The live one goes by tiles, so that each of its seconds costs about the same.
func (m *moment) nextReviewMs(p *gaussian.Point, every pace) int64 {
	return m.TimeMs + (int64(every)-m.sinceReviewS(p)%int64(every))*secondMs
}

func (m *moment) sinceReviewS(p *gaussian.Point) int64 {
	const tilesPerDegree, rowsApart = 32, 5
	turn := m.TimeMs / secondMs
	if !m.learns {
		turn += int64((p.Lon+360)*tilesPerDegree) + rowsApart*int64((p.Lat+90)*tilesPerDegree)
	}
	return turn % restForS
}

func (m *moment) isReviewAt(p *gaussian.Point) bool { return m.sinceReviewS(p) == 0 }

// others returns the places of the vessels that one refers to.
func (v *vessel) others() [6]*int32 {
	return [...]*int32{&v.parent, &v.host, &v.twin, &v.echo, &v.likeliest, &v.parting.from}
}

func (v *vessel) refers() bool {
	return max(v.parent, v.host, v.twin, v.echo, v.likeliest, v.parting.from) != none
}

// rouse brings a vessel that has rested up to the last second, as far as the rules look back.
func (v *vessel) rouse(o *outline, lastMs int64, now *moment) {
	if o.heardMs > v.fix.timeMs {
		point := o.Point
		point.Advance(float64(o.heardMs-lastMs)/1000, geo.ScaleAt(point.Lat))
		v.fix.timeMs, v.fix.ve, v.fix.vn = o.heardMs, point.Ve, point.Vn
		v.fix.lat, v.fix.lon = now.place(&point)
	}
	v.firmMs = lastMs
}
