package doubt

import (
	"cmp"
	"math"

	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/local"
	"coastpic/internal/tracking/scan"
	"coastpic/internal/tracking/scene"
	"coastpic/internal/tracking/state"
)

// No vessel can leap, so a broadcast that does is false either before or after, and no radar is needed to tell. Nothing says which,
// so its ellipse reaches both places: until it leaps back, or radars have long seen the vessel at the new one.

// leapFromGone finds the leap of a broadcast that is heard anew after a short silence, further from its course than it can have sailed.
// Where several ships have gone with its MMSI, nothing says which it is, so a leap can only be undone. It also hands its last fix on, for followSwerve.
func leapFromGone(list []state.Gone, vessels []state.Vessel, s *scene.Scene, sites local.Sites, now *state.Moment) {
	silent := silentByMMSI(list, now)
	for i := 0; i < len(s.Sources) && len(silent) > 0; i++ {
		source := &s.Sources[i]
		if !source.Broadcast || len(silent[source.MMSI]) > mostSenders {
			continue
		}
		for _, g := range silent[source.MMSI] {
			if source.Former != scene.None && !tookOverFrom(&vessels[source.Group], g, sites.TrackOf(source)) {
				continue
			}
			leapAfter(sites.TrackOf(source), g, len(silent[source.MMSI]) == 1 && !g.Leapt)
			if told := &vessels[source.Group].Told; told.MMSI == g.MMSI && g.Swerve.Last.TimeMs > told.Swerve.Last.TimeMs {
				told.Swerve = g.Swerve
			}
		}
	}
}

// tookOverFrom reports whether a broadcast was first heard after another's last fix. Under another label, or at another
// receiver, it is there some seconds before the other is known to have gone.
func tookOverFrom(v *state.Vessel, g *state.Gone, t *local.Track) bool {
	return t.Leap == local.Leap{} && min(t.SinceMs, v.HeardFromMs) > g.TimeMs
}

func leapAfter(t *local.Track, last *state.Gone, trusted bool) {
	const slackM, slackMps, sigmas = 200, 3, 4
	then := state.Fix{TimeMs: t.TimeMs, Lat: t.Report.Lat, Lon: t.Report.Lon, Ve: t.Report.Ve, Vn: t.Report.Vn}
	seconds := float64(then.TimeMs-last.TimeMs) / 1000
	sigmaM, _ := t.Report.Sigmas()
	reachM := slackM + float64(sigmas*(sigmaM+math.Sqrt(last.VarianceM2))) + float64((slackMps+last.Speed()+max(last.Speed(), then.Speed()))*seconds)
	switch way := last.WayTo(&then, seconds); {
	case seconds <= 0:
	case way.LengthM2() <= reachM*reachM:
		if last.TimeMs <= t.Leap.AfterMs+scan.SecondMs && way.Plus(1, t.Leap.Back()).LengthM2() > reachM*reachM { // its last fix was a stray
			t.Leap.WayM = [2]float32{}
		}
	case t.Leap.IsPlain() && way.Plus(-1, t.Leap.Back()).LengthM2() < reachM*reachM: // it is back where it leapt from
		t.Leap.WayM = [2]float32{}
	case trusted && t.Leap == local.Leap{} && way.LengthM2() < state.DoubtedWithinM*state.DoubtedWithinM:
		t.Leap = local.Leap{WayM: [2]float32{float32(way.E), float32(way.N)}, AfterMs: last.TimeMs, FromFirst: last.Once}
	}
}

// followLeap brings a vessel's leap up to date. The sites that heard it before the leap vote on it. Those that came later know
// nothing, so they take it up, and can then see it undone.
func (q *inquiry) followLeap(g int32, sites local.Sites) {
	v, group := &q.vessels[g], &q.Groups[g]
	mmsi := cmp.Or(group.MMSI, group.Passed)
	votes := func(source *scene.Source) bool {
		return source.Hearsay && source.MMSI == mmsi && (source.Broadcast || group.MMSI == 0 && v.Sightings == 0)
	}
	if mmsi == 0 || mmsi != group.Known {
		v.Leap = local.Leap{}
	}
	for source := range q.Voices(group) {
		if t := sites.TrackOf(source); t.Leap.IsPlain() && votes(source) && (!v.Leap.IsPlain() || v.Leap.FromFirst) {
			v.Leap = t.Leap // one receiver's first fix may be another's hundredth
		}
	}
	if !v.Leap.IsPlain() {
		return
	}
	settled, majority, before := q.isSettled(g) || v.Leap.HasLapsed(q.now.TimeMs), 0, v.Leap
	var longest local.Leap // since a site that lost the broadcast for a while has missed some of its steps
	for source := range q.Voices(group) {
		t := sites.TrackOf(source)
		switch {
		case settled:
			t.Leap = local.Leap{}
		case !votes(source):
		case t.Leap.IsPlain():
			if majority++; gaussian.Length2(t.Leap.WayM) >= gaussian.Length2(longest.WayM) {
				v.Leap, longest = t.Leap, t.Leap
			}
		case t.Leap == local.Leap{} && t.SinceMs > before.AfterMs:
			t.Leap, majority = before, majority+1
		default:
			majority--
		}
	}
	if majority < 0 || settled {
		v.Leap = local.Leap{}
	}
}

// addVisited allows for a dark vessel that keeps station where a broadcast has leapt to and come back from. A stray fix seldom
// lands on one, and a false broadcast's one true fix always does. The odds are too slight to flag it, and end once there is no such vessel.
func (q *inquiry) addVisited(odds *state.Suspicion, g int32, sites local.Sites) {
	const slight = 0.2
	group, weighed := &q.Groups[g], false
	for source := range q.Voices(group) {
		if !source.Broadcast {
			continue
		}
		t := sites.TrackOf(source)
		if t.VisitedM == [2]float32{} || t.Leap.IsPlain() {
			continue
		}
		sender := q.darkCompanionAt(g, gaussian.Vector{E: float64(t.VisitedM[0]), N: float64(t.VisitedM[1])})
		if sender == scene.None {
			t.VisitedM = [2]float32{}
			continue
		}
		way := q.Groups[sender].From(&group.Point, group.Scale)
		if t.VisitedM = [2]float32{float32(way.E), float32(way.N)}; !weighed {
			addSuspicion(odds, slight, way)
		}
		weighed = true
	}
}

// darkCompanionAt returns a vessel that is seen some way from a broadcast, moves as that does, and has no other of its own; or none.
func (q *inquiry) darkCompanionAt(g int32, way gaussian.Vector) int32 {
	group := &q.Groups[g]
	place := group.Point
	place.Move(way, group.Scale)
	for h := range q.Around(&place, group.Scale, sameWayM, sameWayM) {
		v, other := &q.vessels[h], &q.Groups[h]
		if h != g && v.Sightings > 0 && (other.MMSI == group.MMSI || maySendAnother(v, other)) && !q.vessels[g].ClaimedCourse(group).PartsFrom(&v.Course) {
			return h
		}
	}
	return scene.None
}

// lendLeaps passes a guest's leap to a host that bears its MMSI, unless the host is about where it leapt from.
func lendLeaps(vessels []state.Vessel, s *scene.Scene) {
	for _, g := range state.Where(vessels, func(v *state.Vessel, _ int32) bool { return v.Host != scene.None }) {
		v, group := &vessels[g], &s.Groups[g]
		if !v.Leap.IsPlain() || vessels[v.Host].MMSI != group.MMSI || vessels[v.Host].Leap.IsPlain() {
			continue
		}
		way := s.Groups[v.Host].From(&group.Point, group.Scale).Plus(-1, v.Leap.Back())
		if reachM := v.Leap.ReachM(); way.LengthM2() > reachM*reachM {
			vessels[v.Host].Leap = local.Leap{WayM: [2]float32{float32(way.E), float32(way.N)}, AfterMs: v.Leap.AfterMs, FromFirst: v.Leap.FromFirst}
		}
	}
}

// isSettled reports whether radars have long seen a vessel where its broadcast has leapt to, and see none where it would have been.
// The first alone is not enough: in a lane, a false fix often lies on another vessel's echo.
func (q *inquiry) isSettled(g int32) bool {
	v, group := &q.vessels[g], &q.Groups[g]
	if v.Sightings == 0 || v.FirmnessWith(group) < 2*state.FirmBond || v.Echo != scene.None {
		return false
	}
	former, reachM := group.Point, v.Leap.ReachM()
	former.Move(v.Leap.Back(), group.Scale)
	for h := range q.Around(&former, group.Scale, reachM, reachM) {
		other := &q.Groups[h]
		if h != g && q.vessels[h].Sightings > 0 && state.MoveAlike(other.From(&former, group.Scale), &group.Cov, &other.Cov) {
			return false
		}
	}
	return true
}

// OtherPlaces returns what is added to a vessel's covariance for the other places where it may be.
func OtherPlaces(v *state.Vessel) gaussian.Plane {
	var either state.Suspicion
	switch {
	case v.HasLeapt():
		addSuspicion(&either, 1./2, v.Leap.Back())
	case v.Told.Swerve.IsPlain() && v.Sightings == 0:
		addSuspicion(&either, swerveChance, v.Told.Swerve.Back())
	}
	return v.Elsewhere.Plus(1, either.Elsewhere)
}
