package tracking

import (
	"slices"

	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/scene"
)

// solidity says whether long ships show their length on this coast. They do not where the sites already allow for it,
// and to allow for it twice would only blur the picture.
type solidity struct{ excess, ships float64 }

// Hulls show in full from this excess for each ship, and no look at one counts for more than the second.
const fullAt, mostExcess = 0.2, 2

// share is the part of the usual allowance for a hull that is made.
func (s solidity) share() float64 {
	const assumedShips = 3
	return max(0, min(1, (s.excess/fullAt+assumedShips)/(s.ships+assumedShips)))
}

// proven is the share that the evidence alone supports. One look at a ship proves nothing: it may be of a neighbour.
func (s solidity) proven() float64 {
	return max(0, min(1, (s.excess-mostExcess)/fullAt/(s.ships+1)))
}

// after adds a scene's evidence: how much further the middle radar is from each long ship's antenna than their covariances
// allow. In a crowd some are on a neighbour; to take that for a hull would widen the gate to more neighbours, and run away.
// So a new ship that may be mixed up with another is left out.
func (s solidity) after(vessels []vessel, sc *scene.Scene, sites siteList, now *moment) solidity {
	const longM, keep, sortedOutMs = 80, 0.9, 10_000
	next := solidity{float64(keep * s.excess), float64(keep * s.ships)}
	var excesses []float64
	for g := range vessels {
		v, group := &vessels[g], &sc.Groups[g]
		if v.hull.LengthM < longM || !now.isTurnOf(int64(g)) {
			continue
		}
		if now.TimeMs-v.foundedMs < sortedOutMs && v.confusion != (gaussian.Plane{}) {
			continue
		}
		fix := newestBroadcast(group, sc, sites)
		if fix == nil || mayBeDisplaced(group, sc) { // a displaced fix would pass for a hull
			continue
		}
		antenna, echo := now.pointOf(fix.report, fix.timeMs, now.TimeMs), v.hull.Echo()
		excesses = excesses[:0]
		for _, i := range group.Members {
			if source := &sc.Sources[i]; source.MMSI == 0 && !source.Mixed && source.Standing == scene.Current && source.Area < echo.EE+echo.NN {
				allowed := source.Cov[gaussian.EE] + source.Cov[gaussian.NN] + fix.report.Cov[gaussian.EE] + fix.report.Cov[gaussian.NN]
				excesses = append(excesses, max(-1, min(mostExcess, (source.From(&antenna, source.Scale).LengthM2()-allowed)/(echo.EE+echo.NN))))
			}
		}
		if slices.Sort(excesses); len(excesses) > 0 {
			middle := float64((excesses[(len(excesses)-1)/2] + excesses[len(excesses)/2]) / 2)
			next.excess, next.ships = next.excess+middle, next.ships+1
		}
	}
	if next.ships < float64(keep*s.ships)+1 { // without news, nothing is forgotten
		return s
	}
	return next
}
