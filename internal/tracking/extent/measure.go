package extent

import (
	"math"
	"slices"

	"coastpic/api"
	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/hull"
	"coastpic/internal/tracking/local"
	"coastpic/internal/tracking/portable"
	"coastpic/internal/tracking/prefetch"
	"coastpic/internal/tracking/scan"
	"coastpic/internal/tracking/scene"
	"coastpic/internal/tracking/state"
)

// Measure brings each vessel's size and axis up to date, with the pieces that it had a second ago.
func Measure(vessels []state.Vessel, s *scene.Scene, sites local.Sites, now *state.Moment) {
	pieces := map[int32][]int32{}
	for _, g := range state.Where(vessels, func(v *state.Vessel, _ int32) bool { return v.Piece && v.Host != scene.None }) {
		pieces[vessels[g].Host] = append(pieces[vessels[g].Host], g)
	}
	s.EachAfter(prefetch.Value, func(g int) {
		v, group := &vessels[g], &s.Groups[g]
		particulars, heading, fix := v.Particulars, api.Optional[float64]{}, NewestBroadcast(group, sites)
		if fix != nil {
			if heading = fix.Report.HeadingDeg; fix.Particulars != nil {
				particulars = fix.Particulars
			}
		}
		v.Hull = hull.Stated(particulars, axisOf(&v.Shape, heading, group))
		v.Stated = v.Hull.LengthM > 0
		seen := echoesOf(int32(g), pieces[int32(g)], s)
		twoFeeds := v.Feeds >= state.Corroborated || hasUnrelatedEchoes(group, s)
		v.Gauged = twoFeeds && !mayBeOneSensor(now, group, s)
		if now.Excerpt.ShowsCrowds(g) {
			v.Crowded = !state.IsUnderWay(group) && isCrowded(int32(g), vessels, s) || s.IsInFleet(&group.Consensus)
		}
		if twoFeeds || len(pieces[int32(g)]) > 0 {
			lengthen(&v.Shape, &seen, !state.IsUnderWay(group) || v.MayHoldTwo(now.TimeMs), now)
			compareScatter(&v.Shape, &seen)
		}
		if !v.Stated && v.Compared > 0 && isContested(now, group, s) {
			v.Compared = 0
		}
		v.Hull = v.Hull.AtLeast(v.ExcessM2)
		if fix == nil { // a revision may still draw it from its last
			v.CheckedS, v.Misplaced, v.Turned = 0, state.Faded(v.Misplaced), state.Faded(v.Turned)
		} else {
			checkAntenna(&v.Shape, &seen, broadcastFrom(group, s), particulars, fix.Report.Status.Given, now)
			v.Turned = turnedAbout(int32(g), &seen, particulars, vessels, s).Plus(now.Hulls.Share, offCourse(group, fix.Report, particulars))
		}
		group.Spread = now.EchoOf(v)
	})
}

// axisOf returns the way that a vessel points. The course of one that may be still is only its trackers' noise.
func axisOf(h *state.Shape, heading api.Optional[float64], g *scene.Group) hull.Axis {
	const mostNoiseMps = 2
	if heading.Given || state.IsUnderWay(g) || g.Speed2() > mostNoiseMps*mostNoiseMps {
		return hull.AxisOf(heading, g.Ve, g.Vn)
	}
	return hull.AxisAlong(h.Scatter)
}

// hasUnrelatedEchoes reports whether two of a group's sites see it each for itself. A relay of both is like either,
// and so leaves the group with less than two feeds, but it takes nothing from what they show.
func hasUnrelatedEchoes(g *scene.Group, s *scene.Scene) bool {
	const fewest, most = 3, 6
	if len(g.Members) < fewest || len(g.Members) > most {
		return false
	}
	isEcho := func(source *scene.Source) bool {
		return source.Standing == scene.Current && source.MMSI == 0 && !source.Hearsay && !source.Discredited
	}
	for k, i := range g.Members {
		for _, j := range g.Members[:k] {
			if a, b := &s.Sources[i], &s.Sources[j]; isEcho(a) && isEcho(b) && 2/s.Copies(a, []*scene.Source{a, b}) >= state.Corroborated {
				return true
			}
		}
	}
	return false
}

// mayBeOneSensor reports whether a group has many sources, all from one mast. What little each copy differs by then adds up to feeds.
func mayBeOneSensor(now *state.Moment, g *scene.Group, s *scene.Scene) bool {
	const many = 4
	first := &now.Sites[s.Sources[g.Members[0]].Site]
	return len(g.Members) > many && !slices.ContainsFunc(g.Members, func(i int32) bool {
		site := &now.Sites[s.Sources[i].Site]
		return site.Lat != first.Lat || site.Lon != first.Lon
	})
}

// isContested reports whether a group has an echo that is moved to meet another site's, with nothing to say which is out of line.
// Their agreeing then says nothing against a hull.
func isContested(now *state.Moment, g *scene.Group, s *scene.Scene) bool {
	return slices.ContainsFunc(g.Members, func(i int32) bool {
		site := int(s.Sources[i].Site)
		return now.Knowledge.Site(site, &now.Sites[site]).Record.IsContested()
	})
}

// isCrowded reports whether a still vessel has too little room to be a long ship at anchor. What looks like a hull is then a row of boats.
func isCrowded(g int32, vessels []state.Vessel, s *scene.Scene) bool {
	const roomM, crowd, byMMSI = 200, 3, 2
	group, count := &s.Groups[g], 0
	for h := range s.Around(&group.Point, group.Scale, roomM, roomM) {
		other := &s.Groups[h]
		if h == g || other.Standing != scene.Current || state.IsUnderWay(other) {
			continue
		}
		if other.MMSI != 0 {
			count += byMMSI
		} else if vessels[h].Host == scene.None {
			count++
		}
		if count >= crowd {
			return true
		}
	}
	return false
}

// lengthen takes in one second's echoes, by how much more they are scattered along the hull than a point's would be. That
// takes more scatter where hulls are in doubt. A hull shows its length only now and then, and keeps it in between.
func lengthen(h *state.Shape, seen *echoes, mayPart bool, now *state.Moment) {
	const amongHulls, amongPoints, upGain, downGain, axisGain = 2.0, 3.5, 0.1, 0.03, 0.08
	h.Scatter = h.Scatter.Plus(axisGain, seen.scatter.Plus(-1, seen.cov).Plus(-1, h.Scatter))
	if isPulledApart(h, seen) && mayPart {
		h.ExcessM2 = min(h.ExcessM2, 0)
		return
	}
	allowance := amongPoints
	if !h.Crowded {
		allowance += float64(now.Hulls.Likely * (amongHulls - amongPoints))
	}
	news, gain := h.Hull.Along(seen.scatter.Plus(-allowance, seen.cov))-h.ExcessM2, downGain
	if news > 0 || h.Crowded {
		gain = upGain
	}
	h.ExcessM2 += float64(gain * news)
}

// isPulledApart reports whether some echoes have long sailed away from the rest. On a hull they wander to and fro. A boat that
// leaves a buoy goes on, and the hull would grow just as fast to hold it.
func isPulledApart(h *state.Shape, seen *echoes) bool {
	const plainM, closing = 50, 4 // the first is a scatter, so the echoes are twice as far apart
	h.OpenedM2 = max(0, min(h.OpenedM2+min(seen.opening, closing*seen.opening), seen.scatter.EE+seen.scatter.NN))
	return !h.Stated && h.OpenedM2 > max(plainM*plainM, 0.8*(seen.scatter.EE+seen.scatter.NN))
}

// compareScatter takes one second's echoes into lengthwise. That shows a hull which is too short to stand out from their errors.
func compareScatter(h *state.Shape, seen *echoes) {
	const gain, faint = 0.07, 0.5 // a scatter that is faint beside the errors says little
	along := max(0, h.Hull.Along(seen.scatter)) / max(1, h.Hull.Along(seen.cov))
	across := max(0, h.Hull.Across(seen.scatter)) / max(1, h.Hull.Across(seen.cov))
	h.Compared = portable.Ramp(seen.sharpFeeds, 1.1, 1.5)
	h.ScatterRatio += float64(gain * (along - h.ScatterRatio))
	h.Lengthwise += float64(gain * ((along-across)/(along+across+faint) - h.Lengthwise))
}

// checkAntenna holds the centre that a broadcast gives against the echoes.
func checkAntenna(h *state.Shape, seen *echoes, centre gaussian.Vector, particulars *api.Particulars, isShip bool, now *state.Moment) {
	const longestS, noiseShare = 20, 0.7
	if seen.feeds == 0 {
		h.CheckedS, h.Misplaced = 0, gaussian.Plane{}.Plus(now.Hulls.Share, h.Hull.Unchecked(isShip))
		return
	}
	h.CheckedS = min(h.CheckedS+1, longestS)
	gain := 1 / float64(h.CheckedS)
	h.EchoesM[0] += float64(gain * (seen.mean.E - centre.E - h.EchoesM[0]))
	h.EchoesM[1] += float64(gain * (seen.mean.N - centre.N - h.EchoesM[1]))
	noise := gaussian.Plane{}.Plus(noiseShare/math.Sqrt(max(1, seen.feeds)), seen.cov)
	h.Misplaced = gaussian.Plane{}.Plus(now.Hulls.Share, h.Hull.Misplaced(particulars, h.EchoesM, noise))
}

// turnedAbout returns what to allow for a ship whose centre lies on another side of its antenna than it says. Echoes rule that out
// only if they are sharp enough, and surely its own: it may have been put on a neighbour's, while its own pass for a dark ship.
func turnedAbout(g int32, seen *echoes, particulars *api.Particulars, vessels []state.Vessel, s *scene.Scene) gaussian.Plane {
	const reaching, unchecked = 0.15, 0.05        // the second is less, since misplaced then does most of it
	const asideUnderWay, asideAtRest = 0.01, 0.03 // at rest no course shows that its compass is out
	const possible, ruledOut = 6, 16              // squared distances
	h, group := &vessels[g].Shape, &s.Groups[g]
	east, north, _ := hull.Centre(particulars, h.Hull.Axis)
	way, spread := gaussian.Vector{E: float64(-2 * east), N: float64(-2 * north)}, gaussian.Plane{}
	if way.LengthM2() == 0 {
		return spread
	}
	aside := asideAtRest
	if state.IsUnderWay(group) {
		aside = asideUnderWay
	}
	spread = spread.Plus(aside, gaussian.Outer(way.N, -way.E))
	if seen.feeds == 0 {
		return spread.Plus(unchecked, gaussian.Outer(way.E, way.N))
	}
	const ofTheirMean = 0.25
	least := seen.cov.Plus(ofTheirMean, h.Hull.Echo()).Distance(h.EchoesM[0]-way.E, h.EchoesM[1]-way.N)
	reachM := math.Sqrt(way.LengthM2()) + float64(h.Hull.LengthM/2)
	for k := range s.Around(&group.Point, group.Scale, reachM, reachM) {
		other := &s.Groups[k]
		if k == g || other.MMSI != 0 || other.Standing != scene.Current || 2*vessels[k].Feeds <= seen.feeds {
			continue
		}
		if d := other.From(&group.Point, group.Scale); state.MoveAlike(d, &group.Cov, &other.Cov) {
			least = min(least, other.Cov.Position().Plus(1, h.Hull.Echo()).Distance(d.E-way.E, d.N-way.N))
		}
	}
	return gaussian.Plane{}.Plus(portable.Ramp(least, ruledOut, possible), spread.Plus(reaching, gaussian.Outer(way.E, way.N)))
}

// offCourse returns what to allow for a compass that is out by too little to be overruled: the centre may lie where the course would put it.
func offCourse(g *scene.Group, fix *scan.Reading, particulars *api.Particulars) gaussian.Plane {
	course := hull.AxisOf(api.Optional[float64]{}, g.Ve, g.Vn)
	if !state.IsUnderWay(g) || !course.IsKnown() {
		return gaussian.Plane{}
	}
	east, north, _ := hull.Centre(particulars, hull.AxisOf(fix.HeadingDeg, fix.Ve, fix.Vn))
	byCourseEast, byCourseNorth, _ := hull.Centre(particulars, course)
	return gaussian.Outer(byCourseEast-east, byCourseNorth-north)
}

// broadcastFrom returns the way from a group's consensus to its sharpest broadcast, which it must have.
func broadcastFrom(g *scene.Group, s *scene.Scene) gaussian.Vector {
	return SharpestFix(g, s).From(&g.Point, g.Scale)
}

// SharpestFix returns a group's broadcast of least area, or nil.
func SharpestFix(g *scene.Group, s *scene.Scene) (sharpest *scene.Source) {
	for source := range s.Voices(g) {
		if source.Broadcast && (sharpest == nil || source.Area < sharpest.Area) {
			sharpest = source
		}
	}
	return sharpest
}

// echoes sums up the radar and camera tracks of one hull.
type echoes struct {
	mean         gaussian.Vector // from the group's consensus
	scatter, cov gaussian.Plane  // about that mean; and what a typical one of them states
	opening      float64         // what their velocities add to the scatter in a second
	feeds        float64
	sharpFeeds   float64 // the number of equally sharp ones that they amount to
}

// echoesOf sums up a group and its pieces. It leaves out tracks with an MMSI, which may be the broadcast passed on.
func echoesOf(g int32, pieces []int32, s *scene.Scene) (e echoes) {
	group, says, squaredSays := &s.Groups[g], 0.0, 0.0
	add := func(part *scene.Group) {
		for source := range s.Voices(part) {
			if source.MMSI != 0 || source.Hearsay || source.Mixed || source.Standing == scene.Ended {
				continue
			}
			d, cov := source.From(&group.Point, group.Scale), source.Cov.Position()
			spreadM2 := cov.EE + cov.NN + group.Spread.EE + group.Spread.NN
			say := float64(source.Worth) / spreadM2
			squaredSays += say / spreadM2
			e.mean, e.scatter, e.cov = e.mean.Plus(say, d), e.scatter.Plus(say, gaussian.Outer(d.E, d.N)), e.cov.Plus(say, cov)
			e.opening += float64(say * outwards(d))
			e.feeds, says = e.feeds+float64(source.Worth), says+say
		}
	}
	add(group)
	for _, piece := range pieces {
		add(&s.Groups[piece])
	}
	if says == 0 {
		return e
	}
	e.sharpFeeds = says * says / squaredSays
	e.mean, e.cov = gaussian.Vector{}.Plus(1/says, e.mean), gaussian.Plane{}.Plus(1/says, e.cov)
	e.scatter = gaussian.Plane{}.Plus(1/says, e.scatter).Plus(-1, gaussian.Outer(e.mean.E, e.mean.N))
	e.opening = 2 * (e.opening/says - outwards(e.mean))
	return e
}

// outwards returns half the rate at which the squared length of a way grows.
func outwards(d gaussian.Vector) float64 { return float64(d.E*d.U) + float64(d.N*d.V) }

// NewestBroadcast returns the local track with the freshest fix among a group's broadcasts that have not ended, or nil.
func NewestBroadcast(g *scene.Group, sites local.Sites) *local.Track {
	if fix := g.NewestFix(); fix != nil {
		return sites.TrackOf(fix)
	}
	return nil
}

// MayBeDisplaced reports whether a group has no broadcast but those that mixed sites pass on.
func MayBeDisplaced(g *scene.Group, s *scene.Scene) bool {
	return !slices.ContainsFunc(g.Members, func(i int32) bool { return s.Sources[i].Broadcast && !s.Sources[i].Mixed })
}
