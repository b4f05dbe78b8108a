package tracking

import (
	"slices"

	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/scene"
)

// solidity says whether long ships show their length on this coast. They do not where the sites already allow for it,
// and to allow for it twice would only blur the picture. Real ships have hulls, so they are assumed until the reports show none.
//
// How much evidence each measure takes depends on what a mistake would cost. What may be one end of a ship is widened as long as hulls
// are assumed. Every dark vessel is widened once they are likely. But a track is hidden as a piece only once they are proven.
type solidity struct {
	excess, ships float64 // sums over the long ships that broadcast
	// These are slow means of the number of other vessels that several feeds see, and of those that look long.
	unstated, long float64
}

// Hulls show in full from this excess for each ship, and no look at one counts for more than the second.
const fullAt, mostExcess = 0.2, 2

// share is the part of the usual allowance for a hull that is made.
func (s solidity) share() float64 {
	const assumedShips = 3
	const fewLooks, enoughLooks = 10, 15 // the echoes of a ship or two may lie on their antennas by chance
	return max(0, min(1, max((enoughLooks-s.ships)/(enoughLooks-fewLooks), (s.excess/fullAt+assumedShips)/(s.ships+assumedShips))))
}

// proven is the share that the broadcasts alone support. One look at a ship proves nothing: it may be of a neighbour.
func (s solidity) proven() float64 {
	return max(0, min(1, (s.excess-mostExcess)/fullAt/(s.ships+1)))
}

// likely is the share that the evidence supports, with that of dark vessels. One that looks long may be a mix-up.
func (s solidity) likely() float64 { return s.supportedBy((s.long - 0.5) / (s.unstated + 1)) }

// isAssumed reports whether hulls are likely, or too few vessels have been well seen to show that none is long.
func (s solidity) isAssumed() bool { return s.supportedBy(s.longShare()) >= 0.5 }

// assumed is the share of the allowance for an unmeasured hull that is made. It falls with each vessel that is well seen and not long.
func (s solidity) assumed() float64 {
	if !s.isAssumed() {
		return 0
	}
	return max(s.likely(), s.share()*min(1, s.longShare()/assumedLongShare))
}

// Before any vessel is well seen, this share of them is taken to be long, on the strength of so many.
const assumedLongShare, assumedVessels = 0.1, 10

func (s solidity) longShare() float64 {
	return (s.long + assumedLongShare*assumedVessels) / (s.unstated + assumedVessels)
}

// supportedBy returns the share of the allowance, given the share of vessels that look long. Among points a few do, through being mixed up.
func (s solidity) supportedBy(longShare float64) float64 {
	const mixedUp, plain = 0.012, 0.025
	return max(s.proven(), s.share()*min(1, (longShare-mixedUp)/(plain-mixedUp)))
}

// after adds a scene's evidence.
func (s solidity) after(vessels []vessel, sc *scene.Scene, sites siteList, now *moment) solidity {
	s.excess, s.ships = s.afterBroadcasts(vessels, sc, sites, now)
	s.countLong(vessels, now.TimeMs)
	return s
}

// countLong takes in the vessels that state no length, and that several feeds see clear of others.
func (s *solidity) countLong(vessels []vessel, nowMs int64) {
	const upGain, downGain = 0.2, 0.01 // a hull shows its length only now and then
	const telling = 1.9                // further feeds: with two in all, a long ship mostly passes for two vessels
	const showsInMs = 60_000
	follow := func(mean *float64, count float64) {
		if count > *mean {
			*mean += float64(upGain * (count - *mean))
		} else {
			*mean += float64(downGain * (count - *mean))
		}
	}
	long, all := 0.0, 0.0
	for g := range vessels {
		if v := &vessels[g]; v.shown && !v.stated && !v.crowded && v.gauged {
			worth := min(1, (v.feeds-1)*(v.feeds-1)/(telling*telling))
			if worth < 1 { // then a hull takes a while to show
				worth *= min(1, float64(nowMs-v.foundedMs)/showsInMs)
			}
			if all += worth; v.looksLong() {
				long++
			}
		}
	}
	follow(&s.unstated, all)
	follow(&s.long, long)
}

// afterBroadcasts adds a scene's evidence: how much further the middle radar is from each long ship's antenna than their covariances
// allow. In a crowd some are on a neighbour; to take that for a hull would widen the gate to more neighbours, and run away.
// So a new ship that may be mixed up with another is left out.
func (s solidity) afterBroadcasts(vessels []vessel, sc *scene.Scene, sites siteList, now *moment) (excess, ships float64) {
	const longM, keep, sortedOutMs = 80, 0.9, 10_000
	next := solidity{excess: float64(keep * s.excess), ships: float64(keep * s.ships)}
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
		return s.excess, s.ships
	}
	return next.excess, next.ships
}
