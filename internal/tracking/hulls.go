package tracking

import (
	"math"

	"coastpic/api"
	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/hull"
	"coastpic/internal/tracking/parallel"
	"coastpic/internal/tracking/scene"
)

// shape is what is remembered of a vessel's hull.
type shape struct {
	hull     hull.Hull
	stated   bool    // its broadcast gives a length
	excessM2 float64 // the slow mean of its echoes' squared scatter along the hull, beyond what they allow
	piece    bool    // it is only a part of its host's hull
	// echoesM is the slow mean of the way from where its broadcast puts its centre to its echoes, east and north, over checkedS seconds.
	echoesM  [2]float64
	checkedS int32
	// misplaced is added to its broadcast's covariance, for the chance that it describes itself wrongly.
	misplaced gaussian.Plane
}

// measureHulls brings each vessel's size and axis up to date, with the pieces that it had a second ago.
func measureHulls(vessels []vessel, s *scene.Scene, sites siteList, now *moment) {
	pieces := map[int32][]int32{}
	for g := range vessels {
		if v := &vessels[g]; v.piece && v.host != none {
			pieces[v.host] = append(pieces[v.host], int32(g))
		}
	}
	parallel.Each(len(vessels), 512, func(g int) {
		v, group := &vessels[g], &s.Groups[g]
		particulars, heading, fix := v.particulars, api.Optional[float64]{}, newestBroadcast(group, s, sites)
		if fix != nil {
			if heading = fix.report.HeadingDeg; fix.particulars != nil {
				particulars = fix.particulars
			}
		}
		v.hull = hull.Stated(particulars, hull.AxisOf(heading, group.Ve, group.Vn))
		v.stated = v.hull.LengthM > 0
		seen := echoesOf(int32(g), pieces[int32(g)], s)
		if v.feeds >= corroborated || len(pieces[int32(g)]) > 0 {
			v.lengthen(seen.excessAlong(v.hull.Axis, now.known.solidity.proven()))
		}
		v.hull = v.hull.AtLeast(v.excessM2)
		if fix == nil {
			v.checkedS, v.misplaced = 0, gaussian.Plane{}
		} else {
			v.check(&seen, broadcastFrom(group, s), fix.report.Status.Given, now)
		}
		group.Spread = now.echoOf(v)
	})
}

// lengthen takes in one second's scatter. A hull shows its length only now and then, and keeps it in between.
func (h *shape) lengthen(excessM2 float64) {
	const upGain, downGain = 0.1, 0.03
	gain := downGain
	if excessM2 > h.excessM2 {
		gain = upGain
	}
	h.excessM2 += float64(gain * (excessM2 - h.excessM2))
}

// check holds the centre that a broadcast gives against the echoes.
func (h *shape) check(seen *echoes, centre gaussian.Vector, isShip bool, now *moment) {
	const longestS, noiseShare = 20, 0.7
	if seen.feeds == 0 {
		h.checkedS, h.misplaced = 0, gaussian.Plane{}.Plus(now.known.solidity.share(), h.hull.Unchecked(isShip))
		return
	}
	h.checkedS = min(h.checkedS+1, longestS)
	gain := 1 / float64(h.checkedS)
	h.echoesM[0] += float64(gain * (seen.mean.E - centre.E - h.echoesM[0]))
	h.echoesM[1] += float64(gain * (seen.mean.N - centre.N - h.echoesM[1]))
	noise := gaussian.Plane{}.Plus(noiseShare/math.Sqrt(max(1, seen.feeds)), seen.cov)
	h.misplaced = gaussian.Plane{}.Plus(now.known.solidity.proven(), h.hull.Misplaced(h.stated, h.echoesM, noise))
}

// broadcastFrom returns the way from a group's consensus to its sharpest broadcast, which it must have.
func broadcastFrom(g *scene.Group, s *scene.Scene) gaussian.Vector {
	var sharpest *scene.Source
	for source := range s.Voices(g) {
		if source.Broadcast && (sharpest == nil || source.Area < sharpest.Area) {
			sharpest = source
		}
	}
	return sharpest.From(&g.Point, g.Scale)
}

// echoes sums up the radar and camera tracks of one hull.
type echoes struct {
	mean         gaussian.Vector // from the group's consensus
	scatter, cov gaussian.Plane  // about that mean; and what a typical one of them states
	feeds        float64
}

// echoesOf sums up a group and its pieces. It leaves out tracks with an MMSI, which may be the broadcast passed on.
func echoesOf(g int32, pieces []int32, s *scene.Scene) (e echoes) {
	group, says := &s.Groups[g], 0.0
	add := func(part *scene.Group) {
		for source := range s.Voices(part) {
			if source.MMSI != 0 || source.Broadcast || source.Standing == scene.Ended {
				continue
			}
			d, cov := source.From(&group.Point, group.Scale), source.Cov.Position()
			say := float64(source.Worth) / (cov.EE + cov.NN + group.Spread.EE + group.Spread.NN)
			e.mean, e.scatter, e.cov = e.mean.Plus(say, d), e.scatter.Plus(say, gaussian.Outer(d.E, d.N)), e.cov.Plus(say, cov)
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
	e.mean, e.cov = gaussian.Vector{}.Plus(1/says, e.mean), gaussian.Plane{}.Plus(1/says, e.cov)
	e.scatter = gaussian.Plane{}.Plus(1/says, e.scatter).Plus(-1, gaussian.Outer(e.mean.E, e.mean.N))
	return e
}

// excessAlong returns how much more the echoes are scattered along an axis than honest ones of a point would be.
// It takes more to convince where no hull has yet shown itself.
func (e *echoes) excessAlong(axis hull.Axis, proven float64) float64 {
	const amongHulls, amongPoints = 2.0, 3.5
	return axis.Along(e.scatter.Plus(float64(proven*(amongPoints-amongHulls))-amongPoints, e.cov))
}

// newestBroadcast returns the strand with the freshest fix among a group's broadcasts that have not ended, or nil.
func newestBroadcast(g *scene.Group, s *scene.Scene, sites siteList) *strand {
	var newest *scene.Source
	for _, i := range g.Members {
		if source := &s.Sources[i]; source.Broadcast && source.Standing != scene.Ended {
			if newest == nil || source.SeenAgoMs < newest.SeenAgoMs {
				newest = source
			}
		}
	}
	if newest == nil {
		return nil
	}
	return sites.strandOf(newest)
}

// seenMs is when the strand's sensor last measured its vessel.
func (t *strand) seenMs() int64 {
	if t.report.SeenMs != 0 {
		return min(t.report.SeenMs, t.timeMs)
	}
	return t.timeMs
}

// echoOf returns the covariance of a radar's point about a vessel's centre.
func (m *moment) echoOf(v *vessel) gaussian.Plane {
	if v.hull.LengthM == 0 {
		return gaussian.Plane{}
	}
	return gaussian.Plane{}.Plus(m.known.solidity.share(), v.hull.Echo())
}

// splitting returns a vessel's length if it is long enough for a radar to make two tracks of it, or else 0.
func (m *moment) splitting(v *vessel) float64 {
	const shipM = 60
	if v.hull.LengthM > shipM && m.known.solidity.proven() > 0.5 {
		return v.hull.LengthM
	}
	return 0
}

// solidity says whether long ships show their length on this coast. They do not where the sites already allow for it,
// and to allow for it twice would only blur the picture.
type solidity struct{ excess, ships float64 }

// share is the part of the usual allowance for a hull that is made.
func (s solidity) share() float64 {
	const assumedShips, fullAt = 3, 0.2
	return max(0, min(1, (s.excess/fullAt+assumedShips)/(s.ships+assumedShips)))
}

// proven is the share that the evidence alone supports.
func (s solidity) proven() float64 {
	const fullAt = 0.2
	return max(0, min(1, s.excess/fullAt/(s.ships+1)))
}

// after adds a scene's evidence: how much further the radars are from each long ship's antenna than their covariances allow.
func (s solidity) after(vessels []vessel, sc *scene.Scene, sites siteList, now *moment) solidity {
	const longM, keep, most = 80, 0.9, 2
	next := solidity{float64(keep * s.excess), float64(keep * s.ships)}
	for g := range vessels {
		v, group := &vessels[g], &sc.Groups[g]
		if v.hull.LengthM < longM || !now.isTurnOf(int64(g)) {
			continue
		}
		fix := newestBroadcast(group, sc, sites)
		if fix == nil {
			continue
		}
		antenna, echo := now.pointOf(fix.report, fix.timeMs, now.TimeMs), v.hull.Echo()
		excess, radars := 0.0, 0.0
		for _, i := range group.Members {
			if source := &sc.Sources[i]; source.MMSI == 0 && source.Standing == scene.Current && source.Area < echo.EE+echo.NN {
				allowed := source.Cov[gaussian.EE] + source.Cov[gaussian.NN] + fix.report.Cov[gaussian.EE] + fix.report.Cov[gaussian.NN]
				excess += max(-1, min(most, (source.From(&antenna, source.Scale).LengthM2()-allowed)/(echo.EE+echo.NN)))
				radars++
			}
		}
		if radars > 0 {
			next.excess, next.ships = next.excess+excess/radars, next.ships+1
		}
	}
	if next.ships < float64(keep*s.ships)+1 { // without news, nothing is forgotten
		return s
	}
	return next
}
