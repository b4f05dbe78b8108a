package rest

import (
	"math"

	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/geo"
	"coastpic/internal/tracking/local"
	"coastpic/internal/tracking/parallel"
	"coastpic/internal/tracking/portable"
	"coastpic/internal/tracking/prefetch"
	"coastpic/internal/tracking/scan"
	"coastpic/internal/tracking/scene"
	"coastpic/internal/tracking/scratch"
	"coastpic/internal/tracking/state"
)

// Each step takes a quick consensus of every vessel, with places and velocities apart, and holds each local track against that.
// It only decides which vessels the rules must see, so it may err towards waking them.

// place returns the covariance of its position.
func place(l *state.Lie) gaussian.Plane {
	return gaussian.Plane{EE: float64(l.Cov[0]), EN: float64(l.Cov[1]), NN: float64(l.Cov[2])}
}

var glances scratch.Space[state.Glance]

// NewGlance begins a step's glance at the vessels of the last memory. Call PutAway at the step's end.
func NewGlance(before *state.Memory, now *state.Moment) *state.Glance {
	const newVesselsIn = 64
	g, count, seconds := glances.Borrow(), len(before.Outlines), float64(now.TimeMs-before.TimeMs)/1000
	g.Reviews, g.Asleep = !isMostlySettled(now, before) || reviewsAll(now), scratch.Emptied(g.Asleep, count)[:count]
	g.Outlines = make([]state.Outline, count, count+count/newVesselsIn)
	g.Glimpses = append(g.Glimpses, make([][]state.Glimpse, max(0, len(now.Sites)-len(g.Glimpses)))...)[:len(now.Sites)]
	g.Lies = append(g.Lies, make([][]state.Lie, max(0, len(now.Sites)-len(g.Lies)))...)[:len(now.Sites)]
	g.Slidings, g.Quarrels = make([]local.Sliding, len(now.Sites)), make([]bool, len(now.Sites))
	g.Gatherings = scratch.Emptied(g.Gatherings, count)[:count]
	maySleep := mayLeaveAsleep(now, before)
	parallel.Each(count, 4096, func(k int) {
		g.Outlines[k], g.Gatherings[k] = before.Outlines[k], state.Gathering{YoungMs: math.MaxInt32}
		g.Outlines[k].Advance(seconds, geo.ScaleAt(g.Outlines[k].Lat))
		g.Asleep[k] = maySleep && g.Outlines[k].SleepsAt(now.TimeMs)
	})
	if g.Rests = !g.Reviews || hasManyAsleep(g); !g.Rests {
		clear(g.Asleep)
	}
	return g
}

// PutAway keeps a glance's space for the next step.
func PutAway(g *state.Glance) {
	g.Outlines = nil
	glances.GiveBack(g)
}

// Look takes a glimpse of each of a site's local tracks.
func Look(g *state.Glance, number int, s *local.Site, now *state.Moment) {
	const ahead = 6
	described, heardMs := &now.Sites[number], now.HeardMs(s.NewestMs)
	g.Glimpses[number], g.Slidings[number] = scratch.Emptied(g.Glimpses[number], len(s.Tracks))[:len(s.Tracks)], local.Sliding{}
	if g.Rests {
		g.Lies[number] = scratch.Emptied(g.Lies[number], len(s.Tracks))[:len(s.Tracks)]
	}
	for k := range s.Tracks {
		t, seen := &s.Tracks[k], &g.Glimpses[number][k]
		if lookAsleep(g, t, seen) {
			g.Slidings[number].Note(t.Crowding)
			continue
		}
		if seen.Vessel, seen.Share, seen.Asleep = t.Vessel, t.Share, false; !g.Rests {
			continue
		}
		if next := &s.Tracks[min(k+ahead, len(s.Tracks)-1)]; next.Vessel != scene.None {
			prefetch.Value(&g.Outlines[next.Vessel])
		}
		seen.Standing = s.Standing(t, described, heardMs)
		if seen.Stirs = t.Stirred || t.Ended != (seen.Standing == scene.Ended); t.Vessel == scene.None {
			continue
		}
		o, overdue := &g.Outlines[t.Vessel], !t.Ended && t.IsOverdue(now.TimeMs)
		seen.Stirs = seen.Stirs || o.SleepsAt(now.TimeMs) // but this local track does not
		// One of many radars may lose a vessel for a while, and that says nothing while another is sure of it.
		seen.Stirs = seen.Stirs || !t.Ended && overdue != t.Overdue && (!o.WellSeen || t.Report.Sender() != 0)
		seen.Sure = !overdue && t.Report.Existence >= local.SureFrom
		if seen.Strange = t.Report.MMSI != 0 && t.Report.MMSI != o.MMSI; o.IsSettled() {
			g.Slidings[number].Note(t.Crowding)
		}
		if seen.Standing != scene.Ended {
			seen.Sharp = t.Sharp
			measureLie(&g.Lies[number][k], t, o, now)
		}
	}
}

func measureLie(l *state.Lie, t *local.Track, from *state.Outline, now *state.Moment) {
	const driftM2PerS3 = 0.025
	var point gaussian.Point
	scale := now.SetPoint(&point, t.Report, t.TimeMs, now.TimeMs)
	way, cov := point.From(&from.Point, scale), t.Roughly(now.TimeMs)
	l.Way = [4]float32{float32(way.E) + t.ShiftM[0], float32(way.N) + t.ShiftM[1], float32(way.U), float32(way.V)}
	l.Cov = [3]float32{float32(cov.EE) + t.ExtraM2, float32(cov.EN), float32(cov.NN) + t.ExtraM2}
	l.AgeMs, l.Say = scan.Span(t.TimeMs, now.TimeMs), t.Say
	drift := float64(driftM2PerS3 * float64(1+l.AgeMs/scan.SecondMs))
	l.SpeedVariance = float32(float64((t.Report.Cov[gaussian.UU]+t.Report.Cov[gaussian.VV])/2) + drift)
}

// gather takes the consensus of each vessel, and holds its local tracks against that.
func gather(g *state.Glance, sites local.Sites, now *state.Moment) {
	for number, glimpses := range g.Glimpses {
		for k := range glimpses {
			if seen := &glimpses[k]; seen.Vessel != scene.None && !seen.Asleep {
				addGlimpse(&g.Gatherings[seen.Vessel], seen, &g.Lies[number][k])
			}
		}
	}
	parallel.Each(len(g.Outlines), 4096, func(k int) {
		if a := &g.Gatherings[k]; g.Asleep[k] && !a.Stirred {
			doze(a, &g.Outlines[k], now)
		} else {
			conclude(a, &g.Outlines[k], now)
		}
	})
	parallel.Each(len(sites), 1, func(number int) { g.Quarrels[number] = checkFits(g, g.Glimpses[number], g.Lies[number]) })
}

func addGlimpse(a *state.Gathering, seen *state.Glimpse, l *state.Lie) {
	if a.Stirred = a.Stirred || seen.Stirs; seen.Standing == scene.Ended {
		return
	}
	if a.YoungMs = min(a.YoungMs, l.AgeMs); seen.Standing == scene.Current {
		a.Voices, a.Sure = a.Voices+1, a.Sure || seen.Sure
	}
	a.VaguestM2 = [2]float32{max(a.VaguestM2[0], l.Cov[0]), max(a.VaguestM2[1], l.Cov[2])}
	info, speedInfo := gaussian.Plane{}.Plus(float64(l.Say), place(l).Inverse()), float64(l.Say/l.SpeedVariance)
	east, north := info.Times(float64(l.Way[0]), float64(l.Way[1]))
	a.Info, a.SpeedInfo = a.Info.Plus(1, info), a.SpeedInfo+speedInfo
	a.Way = a.Way.Plus(1, gaussian.Vector{E: east, N: north}).Plus(speedInfo, gaussian.Vector{U: float64(l.Way[2]), V: float64(l.Way[3])})
}

// conclude moves an outline to its consensus. That stirs it, if it has jumped or turned, or has lost or gained many voices.
func conclude(a *state.Gathering, o *state.Outline, now *state.Moment) {
	const gate, slackMps = 9, 0.3
	east, north := a.Info.Inverse().Times(a.Way.E, a.Way.N)
	if a.Way = (gaussian.Vector{E: east, N: north, U: a.Way.U / a.SpeedInfo, V: a.Way.V / a.SpeedInfo}); !portable.IsFinite(a.Way.LengthM2() + a.Way.U + a.Way.V) {
		a.Way, a.Stirred = gaussian.Vector{}, true
		return
	}
	o.Move(a.Way, geo.ScaleAt(o.Lat))
	o.HeardMs = now.TimeMs - int64(a.YoungMs)
	turn := gaussian.Vector{E: o.Ve - float64(o.Course[0]), N: o.Vn - float64(o.Course[1])}
	turned := turn.LengthM2() > gate*(float64(o.SpeedVariance)+slackMps*slackMps)
	jumped := !(o.Place().Distance(east, north) < gate)
	a.Stirred = a.Stirred || !a.Sure || turned || jumped || 4*min(a.Voices, o.Voices) < 3*max(a.Voices, o.Voices)
}

// checkFits stirs those of a site's local tracks that fit their vessels badly, and reports whether too many fit poorly.
func checkFits(g *state.Glance, glimpses []state.Glimpse, lies []state.Lie) bool {
	// These are squared distances. The third is for a local track that would draw the track far with it.
	const gate, speedGate, fewGate, honestMean = 9, 12, 3, 2
	const fewest, sigmas = 3, 2
	sum, count := 0.0, 0.0
	for k := range glimpses {
		seen, l := &glimpses[k], &lies[k]
		if seen.Vessel == scene.None || seen.Standing != scene.Current {
			continue
		}
		a, o := &g.Gatherings[seen.Vessel], &g.Outlines[seen.Vessel]
		if a.Voices < 2 {
			continue
		}
		d := gaussian.Vector{E: float64(l.Way[0]), N: float64(l.Way[1]), U: float64(l.Way[2]), V: float64(l.Way[3])}.Plus(-1, a.Way)
		misfit := place(l).Plus(1, o.Place()).Distance(d.E, d.N)
		turned := gaussian.Vector{E: d.U, N: d.V}.LengthM2() > speedGate*float64(l.SpeedVariance+o.SpeedVariance)
		if turned || !(misfit < gate) {
			seen.Stirs, misfit = true, gate
		} else if misfit > fewGate && (seen.Sharp || !o.WellSeen) {
			seen.Stirs = true
		}
		sum, count = sum+misfit, count+1
	}
	return count >= fewest && sum > honestMean*(count+float64(sigmas*math.Sqrt(count)))
}
