package tracking

import (
	"coastpic/api"
	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/hull"
	"coastpic/internal/tracking/parallel"
	"coastpic/internal/tracking/scene"
)

// measureHulls brings each vessel's size and axis up to date.
func measureHulls(vessels []vessel, s *scene.Scene, sites siteList, now *moment) {
	parallel.Each(len(vessels), 512, func(g int) {
		v, group := &vessels[g], &s.Groups[g]
		particulars, heading := v.particulars, api.Optional[float64]{}
		if t := newestBroadcast(group, s, sites); t != nil {
			if heading = t.report.HeadingDeg; t.particulars != nil {
				particulars = t.particulars
			}
		}
		v.hull = hull.Stated(particulars, hull.AxisOf(heading, group.Ve, group.Vn))
		if v.feeds >= corroborated {
			const gain = 0.1
			v.excessM2 += float64(gain * (excessAlong(v.hull.Axis, group, s) - v.excessM2))
		}
		v.hull = v.hull.AtLeast(v.excessM2)
		group.Spread = now.echoOf(v)
	})
}

// excessAlong returns how much more a group's sources are scattered along an axis than honest ones of a point would be.
func excessAlong(axis hull.Axis, g *scene.Group, s *scene.Scene) float64 {
	const allowance = 2.5
	excess, says := 0.0, 0.0
	for source := range s.Voices(g) {
		d := source.From(&g.Point, g.Scale)
		allowed := axis.Along(source.Cov.Position())
		say := float64(source.Worth) / allowed
		excess, says = excess+float64(say*(axis.Along(gaussian.Outer(d.E, d.N))-float64(allowance*allowed))), says+say
	}
	return excess / says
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

// splits reports whether a vessel is long enough for a radar to make two tracks of it.
func (m *moment) splits(v *vessel) bool {
	const shipM = 60
	return v.hull.LengthM > shipM && m.known.solidity.share() > 0.5
}

// solidity says whether long ships show their length on this coast. They do not where the sites already allow for it,
// and to allow for it twice would only blur the picture.
type solidity struct{ excess, ships float64 }

// share is the part of the usual allowance for a hull that is made.
func (s solidity) share() float64 {
	const assumedShips, fullAt = 3, 0.2
	return max(0, min(1, (s.excess/fullAt+assumedShips)/(s.ships+assumedShips)))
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
