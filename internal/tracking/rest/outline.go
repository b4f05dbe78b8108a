package rest

import (
	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/local"
	"coastpic/internal/tracking/parallel"
	"coastpic/internal/tracking/prefetch"
	"coastpic/internal/tracking/scene"
	"coastpic/internal/tracking/state"
)

// Outcome is what the rules have made of an excerpt. Its lists are by group, and the local tracks' vessels are groups too.
type Outcome struct {
	vessels  []state.Vessel
	outlines []state.Outline
	lives    []bool // the group has local tracks
}

// OutcomeOf ties the local tracks to their groups, and returns what the rules have made of an excerpt.
func OutcomeOf(vessels []state.Vessel, s *scene.Scene, sites local.Sites, now *state.Moment) *Outcome {
	parallel.Each(len(sites), 1, func(number int) {
		const ahead = 12
		own := s.Sites[number].Sources
		for k, i := range own {
			next := min(k+ahead, len(own)-1)
			prefetch.Head(&s.Sources[own[next]])
			sites[number].Tracks[next].PrefetchPending()
			t, source := &sites[number].Tracks[k], &s.Sources[i]
			t.Vessel, t.TenureS, t.Share.Worth = source.Group, int16(source.TenureS), source.Worth
			if !s.Groups[source.Group].Passive {
				t.Share.Discount, t.Plain, t.Dragged = source.Discount, t.IsPlain(), source.Standing == scene.Current && isDraggedFar(&t.Seduction)
			}
		}
	})
	out := &Outcome{vessels, outlinesOf(vessels, s, sites, now), make([]bool, len(vessels))}
	for g := range vessels {
		out.lives[g] = len(s.Groups[g].Members) > 0
	}
	return out
}

func isDraggedFar(s *local.Seduction) bool {
	return gaussian.Length2(s.BackM) > state.DraggedFarM*state.DraggedFarM
}

// outlinesOf returns an outline of each of a step's vessels, and tells the local tracks how they lie in those.
func outlinesOf(vessels []state.Vessel, s *scene.Scene, sites local.Sites, now *state.Moment) []state.Outline {
	outlines := make([]state.Outline, len(vessels))
	sites.EachGroup(s, func(t *local.Track) {
		t.PrefetchTies()
		prefetch.Value(t.Report)
	}, func(g int) {
		for _, i := range s.Groups[g].Members {
			t := sites.TrackOf(&s.Sources[i])
			t.LieAs(&s.Sources[i], &s.Groups[g])
			outlines[g].InCrowd = outlines[g].InCrowd || t.InCrowd && !t.Report.IsStill()
			outlines[g].Entangled = outlines[g].Entangled || vessels[g].HasMigrants || t.HeldOn != scene.None && t.HeldOn != int32(g)
		}
		if !now.Restless {
			outlines[g].Rest = restOf(&vessels[g], &s.Groups[g], now.Excerpt.TurnOf(g), s, sites, now)
			fallAsleep(&vessels[g], &outlines[g].Rest, &s.Groups[g], s, sites, now)
		}
	})
	state.EachOf(vessels, func(v *state.Vessel, g int32) {
		group, o := &s.Groups[g], &outlines[g]
		if e := now.Excerpt; group.Passive {
			last := &e.Glance.Outlines[e.Places[g]]
			o.Rest = last.Rest
			o.DueMs = 0
			if was, pace := e.Before.Vessels[g], ownPace(v, group, now); pace > everySecond && v.ID == was.ID && v.Ambiguous == was.Ambiguous {
				o.DueMs = last.DueMs
				if pace == inRounds {
					o.DueMs = min(o.DueMs, nextReviewMs(now, &group.Point, pace))
				}
			}
			if last.SleepsAt(now.TimeMs) && staysAsleep(v, e.Before.Vessels[g]) {
				o.DueMs = last.DueMs
			}
			o.Rested, o.Entangled = true, last.Entangled
		}
		place := group.Cov.Position().Plus(1, group.Spread)
		o.Point, o.Spread = group.Point, [3]float32{float32(place.EE), float32(place.EN), float32(place.NN)}
		o.SpeedVariance = float32((group.Cov[gaussian.UU] + group.Cov[gaussian.VV]) / 2)
		v.Outline(o, g)
	})
	for _, g := range state.Where(vessels, func(v *state.Vessel, _ int32) bool { return refers(v) }) { // a vessel that another refers to stays awake
		for _, other := range placesOfOthers(&vessels[g]) {
			if *other != scene.None {
				outlines[*other].DueMs = 0
			}
		}
	}
	return outlines
}
