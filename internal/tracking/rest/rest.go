package rest

import (
	"coastpic/internal/tracking/audit"
	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/geo"
	"coastpic/internal/tracking/local"
	"coastpic/internal/tracking/scan"
	"coastpic/internal/tracking/scene"
	"coastpic/internal/tracking/state"
	"coastpic/internal/tracking/trackid"
)

// Most vessels are just as they were a second ago, and the rules would only say so again. So a vessel that is settled rests.
// Each step still holds all its tracks against each other (glance.go), and it is drawn from its newest reports. The rules run
// on an excerpt of the sea (excerpt.go): the vessels that have some reason to be awake (wake.go), and their neighbours.
// pace.go says which vessels are settled. See journal/rest.md.

// From so many feeds, a vessel is well seen.
const wellSeenFrom = 2.5

// restOf returns what a vessel is held to, which is nothing unless it is settled. It takes its turns by some number.
func restOf(v *state.Vessel, g *scene.Group, turn int64, s *scene.Scene, sites local.Sites, now *state.Moment) state.Rest {
	pace := paceOf(v, g, s, sites, now)
	if pace == everySecond {
		return state.Rest{}
	}
	r := state.Rest{SteppedMs: now.TimeMs, HeardMs: v.Fix.TimeMs, Course: [2]float32{float32(g.Ve), float32(g.Vn)}}
	r.WellSeen, r.InRounds = v.Feeds >= wellSeenFrom, pace == inRounds
	echoes, scarce := false, !r.WellSeen
	for _, i := range g.Members {
		if source := &s.Sources[i]; source.Standing == scene.Current {
			r.Voices, echoes = r.Voices+1, echoes || !source.Broadcast
			scarce = scarce || now.Knowledge.Site(int(source.Site), &now.Sites[source.Site]).Record.Sparse
		}
	}
	r.DueMs = nextReviewMs(now, &g.Point, pace)
	if v.Was != [3]trackid.ID{} {
		r.DueMs = min(r.DueMs, v.RenamedMs+state.WasListedMs+scan.SecondMs)
	}
	// Among so few feeds, one copy would change what is vouched for, and so would a radar's silence. The audit needs each look.
	if scarce && (echoes || now.IsWatchedAt(&g.Point)) {
		if pace == inRounds {
			return state.Rest{}
		}
		r.DueMs = now.TimeMs + scan.SecondMs
		for !state.IsTurnAt(r.DueMs, turn) && (!now.Learns || r.DueMs/scan.SecondMs%audit.RoundS != 0) {
			r.DueMs += scan.SecondMs
		}
	}
	return r
}

// nextReviewMs returns when the rules are next to see a vessel at some place. A memory that learns reviews all its vessels at
// once, since the audit needs a fair sample. The live one goes by tiles, so that each of its seconds costs about the same.
func nextReviewMs(now *state.Moment, p *gaussian.Point, every pace) int64 {
	return now.TimeMs + (int64(every)-now.SinceReviewS(p)%int64(every))*scan.SecondMs
}

// placesOfOthers returns the places of the vessels that one refers to.
func placesOfOthers(v *state.Vessel) [6]*int32 {
	return [...]*int32{&v.Parent, &v.Host, &v.Twin, &v.Echo, &v.Likeliest, &v.Parting.From}
}

func refers(v *state.Vessel) bool {
	return max(v.Parent, v.Host, v.Twin, v.Echo, v.Likeliest, v.Parting.From) != scene.None
}

// Rouse brings a vessel that has rested up to the last second, as far as the rules look back.
func Rouse(v *state.Vessel, o *state.Outline, lastMs int64, now *state.Moment) {
	if o.HeardMs > v.Fix.TimeMs {
		point := o.Point
		point.Advance(float64(o.HeardMs-lastMs)/1000, geo.ScaleAt(point.Lat))
		v.Fix.TimeMs, v.Fix.Ve, v.Fix.Vn = o.HeardMs, point.Ve, point.Vn
		v.Fix.Lat, v.Fix.Lon = now.Place(&point)
	}
	v.FirmMs = lastMs
}
