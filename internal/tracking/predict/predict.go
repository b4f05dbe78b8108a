package predict

import (
	"math"
	"slices"
	"unsafe"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/tracking/audit"
	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/geo"
	"coastpic/internal/tracking/hull"
	"coastpic/internal/tracking/local"
	"coastpic/internal/tracking/parallel"
	"coastpic/internal/tracking/prefetch"
	"coastpic/internal/tracking/scan"
	"coastpic/internal/tracking/scene"
	"coastpic/internal/tracking/scratch"
	"coastpic/internal/tracking/state"
)

// NewScene returns the scene of a moment: a source for each local track, in the group of its vessel or else in a fresh one.
func NewScene(sites local.Sites, vessels []*state.Vessel, now *state.Moment) *scene.Scene {
	s := Scenes.Borrow()
	layOut(s, sites, vessels, now)
	parallel.Each(len(sites), 1, func(number int) {
		site, described := &sites[number], &now.Sites[number]
		record := &now.Knowledge.Site(number, described).Record
		relays := relaysBroadcasts(now, number)
		heardMs := now.HeardMs(site.NewestMs)
		var e Estimate
		for k, i := range s.Sites[number].Sources {
			prefetchAfter(site, k, s, s.Sites[number].Sources, vessels)
			t, source := &site.Tracks[k], &s.Sources[i]
			source.Track, source.Site, source.MMSI, source.Side = site.First+int32(k), int32(number), t.Report.Sender(), 0
			source.Broadcast, source.Beacon = t.Report.IsBroadcast(described), state.IsBeacon(t.Report.MMSI)
			source.Calling, source.Discount, source.Moving = state.IsCall(t.Report.Status), 0, described.Moving
			source.Hearsay = source.Broadcast || t.Report.ViaAIS || source.MMSI != 0 && (relays || t.RepeatsBroadcast())
			source.Former, source.TenureS, source.Existence = t.Vessel, int32(t.TenureS), float32(t.Report.Existence)
			source.AgeMs, source.SeenAgoMs, source.HeldMs = scan.Span(t.TimeMs, now.TimeMs), scan.Span(t.MeasuredMs(), now.TimeMs), scan.Span(t.SinceMs, t.TimeMs)
			source.Origin, source.FormerS, source.CoastedMs = state.Origin(t, source.Site, now), 0, t.CoastedMs()
			source.Standing = site.Standing(t, described, heardMs)
			if site.HasFrozen(t) || t.IsStale() { // its times are new and its news is not, so no vessel may coast on it
				source.AgeMs = max(source.AgeMs, scan.DormantMs)
			}
			var v *state.Vessel
			if t.Vessel != scene.None {
				if v, source.Group = vessels[t.Vessel], t.Vessel; t.Home == v.ListedAs {
					source.FormerS = source.TenureS
				}
			}
			SetEstimate(now, &e, t, number, source.Broadcast, v, now.TimeMs)
			source.Mixing, source.InCrowd, source.ClaimM2 = t.Mixing, t.InCrowd && !t.Report.IsStill(), float32(t.Report.ClaimedM2())
			if source.InCrowd {
				s.Sites[number].InCrowds++
			}
			scene.AllowForSliding(&e.Cov, (*gaussian.Matrix)(&t.Report.Cov).Position(), t.Mixing)
			noteEstimate(t, &e, source.Standing, now.TimeMs)
			source.Point, source.Scale, source.Cov, source.Area = e.Point, e.Scale, e.Cov, math.Sqrt(e.Cov.PositionDet())
			source.Info.SetInverse(&source.Cov)
			source.Discredited, source.Mixed = record.Discredits(), record.HasGhosts()
			if source.ViaAIS, source.SoundMs = t.Report.ViaAIS, t.SeenMs(); t.Astray || source.Discredited {
				source.SoundMs = math.MinInt64
			}
			source.ProvenMs, source.Surely = t.Proof()
			source.Stuck, source.LeftByEcho = t.Slip.StuckMs > site.Motion.RepeatsMs, t.LeftByEcho
		}
	})
	markSplits(s, sites, now)
	rejoinEchoes(s, vessels)
	return s
}

// rejoinEchoes puts the echoes that were detached a second ago back with their vessels.
func rejoinEchoes(s *scene.Scene, before []*state.Vessel) {
	for g := range before {
		if v := before[g]; v.Detached && v.Host != scene.None && int(v.Host) != g {
			s.Transfer(s.Groups[g].Members, v.Host)
		}
	}
}

// noteEstimate notes how the rules take a local track's report. It is done as that is predicted, while it is in the cache.
func noteEstimate(t *local.Track, e *Estimate, standing scene.Standing, nowMs int64) {
	cov := t.Roughly(nowMs)
	t.Ended, t.Overdue, t.ShiftM = standing == scene.Ended, t.IsOverdue(nowMs), [2]float32{float32(e.ShiftM[0]), float32(e.ShiftM[1])}
	t.ExtraM2 = float32(max(0, (e.Cov[gaussian.EE]+e.Cov[gaussian.NN]-cov.EE-cov.NN)/2))
}

// Scenes keeps the space of a scene between steps. Give it back what NewScene has returned.
var Scenes scratch.Space[scene.Scene]

// prefetchAfter asks memory for what predict will need of the local tracks that come a little after one.
func prefetchAfter(s *local.Site, k int, in *scene.Scene, sources []int32, vessels []*state.Vessel) {
	const ahead = 6
	if k+2*ahead < len(s.Tracks) {
		prefetch.Value(&s.Tracks[k+2*ahead])
	}
	if k+ahead < len(s.Tracks) {
		prefetch.Value(s.Tracks[k+ahead].Report)
		s.Tracks[k+ahead].PrefetchFindings()
		prefetch.Value(&in.Sources[sources[k+ahead]])
		if v := s.Tracks[k+ahead].Vessel; v != scene.None {
			prefetchCourse(vessels[v])
		}
	}
}

// prefetchCourse asks memory for what the estimates of a vessel's local tracks read of it.
func prefetchCourse(v *state.Vessel) {
	const latestAt, toldAt = unsafe.Offsetof(state.Vessel{}.Latest), unsafe.Offsetof(state.Vessel{}.Doubts) + unsafe.Offsetof(state.Doubts{}.Told)
	prefetch.Head(v)
	prefetch.Part(v, latestAt, latestAt+unsafe.Sizeof(v.Latest))
	prefetch.Part(v, toldAt, toldAt+unsafe.Sizeof(v.Told))
}

// relaysBroadcasts reports whether a site is a receiver, or its tracks are too like a receiver's to be all its own.
func relaysBroadcasts(now *state.Moment, site int) bool {
	for other := range now.Sites {
		if now.Sites[other].Kind == coast.AIS && now.Knowledge.Likeness.Relate(int32(site), int32(other)) {
			return true
		}
	}
	return false
}

// layOut gives each local track a source and a group. The sources lie vessel by vessel, since that is how most stages read them.
func layOut(s *scene.Scene, sites local.Sites, vessels []*state.Vessel, now *state.Moment) {
	count := sites.TrackCount()
	members, places := make([]int32, count), make([]int32, count) // a local track's place holds its vessel at first
	parallel.Each(len(sites), 1, func(number int) {
		site := &sites[number]
		for k := range site.Tracks {
			places[int(site.First)+k] = site.Tracks[k].Vessel
		}
	})
	next := make([]int32, len(vessels)+1) // the last is for the fresh local tracks, which have no vessel
	for _, v := range places {
		next[v+1]++
	}
	fresh := int(next[0])
	next[0] = 0
	for i := range members {
		members[i] = int32(i)
	}
	s.Sources, s.Groups, s.Sites, s.Likeness = scratch.Emptied(s.Sources, count)[:count], scratch.Emptied(s.Groups, len(vessels)+fresh), s.Sites[:0], now.Knowledge.Likeness
	for v := range vessels {
		next[v+1] += next[v]
	}
	s.Groups = s.Groups[:len(vessels)]
	parallel.Each(len(vessels), state.Grain, func(v int) {
		s.Groups[v] = scene.Group{
			Members: slices.Clip(members[next[v]:next[v+1]]), Spread: now.EchoOf(vessels[v]), Known: vessels[v].MMSI, Parent: scene.None,
			Attested: vessels[v].Attested && now.Hulls.Proven < 0.5,
			Unjoined: true, Passive: now.Excerpt.IsPassive(v),
		}
	})
	for number := range sites {
		own := places[sites[number].First:][:len(sites[number].Tracks)]
		for k, g := range own {
			at := &next[len(vessels)]
			if g == scene.None {
				s.Sources[*at].Group = int32(len(s.Groups))
				s.Groups = append(s.Groups, scene.Group{Members: members[*at : *at+1 : *at+1], Parent: scene.None, Fresh: true})
			} else {
				at = &next[g]
			}
			own[k] = *at
			*at++
		}
		s.Sites = append(s.Sites, scene.Site{Sources: own, Doubling: now.Knowledge.Site(number, &now.Sites[number]).Doubling, Swings: sites[number].IsSwinging()})
	}
}

// Estimate is a report as fusion takes it.
type Estimate struct {
	gaussian.Point
	Scale     geo.Scale
	Cov       gaussian.Matrix
	Inflation float64 // 0 for none
	Widened   float64 // the factor on its variance of position, by all that is held against its site
	ShiftM    [2]float64
	Doubt     gaussian.Plane // of its site's alignment, as far as only fusion allows for that
	// Corrected is how far the audit has moved it, and claimed its covariance of position before the audit.
	Corrected gaussian.Vector
	Claimed   gaussian.Plane
	OnHull    gaussian.Plane // the part of cov that is only for where on the hull it lies
}

// EstimateOf carries a local track's report to a time, corrects it for what is known of its site, and moves a broadcast to
// its hull's centre. The covariance only ever gains, so it stays above the floor that the report sets. The vessel may be nil.
func EstimateOf(now *state.Moment, t *local.Track, site int, broadcast bool, v *state.Vessel, timeMs int64) (e Estimate) {
	SetEstimate(now, &e, t, site, broadcast, v, timeMs)
	return e
}

// SetEstimate is estimate, with no copying.
func SetEstimate(now *state.Moment, e *Estimate, t *local.Track, site int, broadcast bool, v *state.Vessel, timeMs int64) {
	e.Doubt, e.OnHull = gaussian.Plane{}, gaussian.Plane{}
	Carry(now, e, t, &now.Sites[site], broadcast, timeMs)
	correction := &now.Knowledge.Site(site, &now.Sites[site]).Record.Correction
	e.Claimed = e.Cov.Position()
	var shift gaussian.Vector
	var inflation float64
	if broadcast {
		shift, inflation = correction.ApplyToFix(&e.Point, &e.Cov, e.Scale)
	} else {
		shift, inflation = correction.Apply(&e.Point, &e.Cov, e.Scale)
	}
	if e.Corrected = shift; correction.Doubts() {
		e.allowFor(correction, shift, v)
	}
	now.JoiningFloor(site).Widen(&e.Cov, float64(max(0, timeMs-t.TimeMs))/1000)
	if t.Report.MMSI != 0 {
		correction.WidenFix(&e.Cov)
	}
	e.Widened = (e.Cov[gaussian.EE] + e.Cov[gaussian.NN]) / (e.Claimed.EE + e.Claimed.NN)
	if inflation > 0 {
		e.Inflation = max(1, e.Inflation) * inflation
	}
	if broadcast {
		centre := Centre(now, e, t, v)
		shift = shift.Plus(1, centre)
	}
	if v != nil && (!v.Told.Borrowed || t.Report.MMSI != v.Told.MMSI) { // another vessel's course is no turn
		widenForTurn(&v.Latest, e, t, timeMs)
	}
	e.Cov.AddPosition(t.Creep.Spread())
	e.ShiftM = [2]float64{shift.E + 0, shift.N + 0}
	e.Cov.Load()
}

// allowFor widens an estimate for the doubts of its site. In a crowd, association would then join neighbours, so there it is all left to fusion.
func (e *Estimate) allowFor(doubted *audit.Correction, shift gaussian.Vector, v *state.Vessel) {
	joining, rest := doubted.Doubted(&e.Point, shift, e.Scale)
	if v != nil && v.Crowded {
		e.Doubt = rest.Plus(1, joining)
		return
	}
	e.Cov.AddPosition(joining)
	e.Doubt = rest
}

// Carry sets e to a local track's report at a time, with no correction but its site's stated floor.
func Carry(now *state.Moment, e *Estimate, t *local.Track, site *coast.Site, broadcast bool, timeMs int64) {
	e.Cov = t.Report.Cov
	e.Scale = now.SetPoint(&e.Point, t.Report, t.TimeMs, timeMs)
	e.Inflation = applyFloors(&e.Cov, site)
	e.Cov.Predict(float64(timeMs-t.TimeMs)/1000, t.Report.Livelier(local.Manoeuvres(t.Report, broadcast)))
	e.Cov.AddRound(t.UnseenTurn(timeMs, broadcast))
}

// Centre moves a broadcast from the antenna to the hull's centre, and returns by how much.
func Centre(now *state.Moment, e *Estimate, t *local.Track, v *state.Vessel) (shift gaussian.Vector) {
	particulars := t.Particulars
	if particulars == nil && v != nil && v.MMSI == t.Report.MMSI {
		particulars = v.Particulars
	}
	var doubt gaussian.Plane
	shift.E, shift.N, doubt = hull.Centre(particulars, hull.AxisOf(t.Report.HeadingDeg, e.Ve, e.Vn))
	e.Move(shift, e.Scale)
	e.AllowForHull(gaussian.Plane{}.Plus(now.Hulls.Share, doubt), 1)
	return shift
}

// AllowForHull widens an estimate for its lying on some other part of the hull than the centre. Some share of that is extent.
func (e *Estimate) AllowForHull(spread gaussian.Plane, share float64) {
	e.Cov.AddPosition(spread)
	e.OnHull = e.OnHull.Plus(share, spread)
}

// applyFloors widens a covariance that claims more than its site can know. It returns the factor by
// which the whole was inflated, or 0.
func applyFloors(cov *gaussian.Matrix, site *coast.Site) (inflation float64) {
	const leastSpeed2 = 0.02 * 0.02
	floorM := min(site.MinSigmaM, coast.MostSigmaM) // a site that was stored without this limit may state more
	if floor := float64(floorM * floorM); floor > 0 {
		if least := max(0, cov.LeastPositionVariance()); least < floor {
			// A claim that is far out says little about the rest of the covariance.
			const most = 1e4
			inflation = min(floor/least, most)
			cov.Scale(inflation)
			cov.AddRound(max(0, floor-float64(least*inflation)), 0)
		}
	}
	cov[gaussian.UU], cov[gaussian.VV] = max(cov[gaussian.UU], leastSpeed2), max(cov[gaussian.VV], leastSpeed2)
	return inflation
}

// Predicted returns a report as fusion saw it at a picture's time, given its entry among the sources.
// It leaves out what was added for the hull and for doubt.
func Predicted(report *api.Report, source api.Source, timeMs int64) api.State {
	point, scale := gaussian.Point{Lat: report.Lat, Lon: report.Lon, Ve: report.Ve, Vn: report.Vn}, geo.ScaleAt(report.Lat)
	seconds := float64(timeMs-source.TimeMs) / 1000
	point.Advance(seconds, scale)
	point.Move(gaussian.Vector{E: source.ShiftM[0], N: source.ShiftM[1]}, scale)
	cov := gaussian.Matrix(report.Cov)
	cov.Scale(max(1, source.Inflation))
	cov.Predict(seconds, local.Manoeuvres(&scan.Reading{State: report.State}, report.MMSI != 0))
	return api.State{Lat: point.Lat, Lon: geo.WrapLon(point.Lon), Ve: point.Ve, Vn: point.Vn, Cov: cov}
}
