package learn

import (
	"slices"

	"coastpic/internal/tracking/extent"
	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/local"
	"coastpic/internal/tracking/portable"
	"coastpic/internal/tracking/scan"
	"coastpic/internal/tracking/scene"
	"coastpic/internal/tracking/state"
)

// suspected is the share that is made even for well seen vessels, which takes some sign of a hull.
func suspected(s state.Solidity) float64 {
	const faint, plain = 0.3, 1.3
	return max(s.Likely(), s.Share()*portable.Ramp(s.LogOdds(), faint, plain))
}

// A new vessel may be mixed up with a neighbour for this long.
const sortedOutMs = 10_000

// solidityAfter adds a scene's evidence.
func solidityAfter(s state.Solidity, vessels []state.Vessel, sc *scene.Scene, sites local.Sites, now *state.Moment) state.Solidity {
	s.Excess, s.Ships = afterBroadcasts(s, vessels, sc, sites, now)
	s.PastProof = proofNow(s)
	followSigns(&s.Signs, signsOf(vessels, now.TimeMs))
	return s
}

// proofNow returns what is left of a past proof. In full harbours the first few looks may all be of neighbours. So it ends once
// the echoes of dozens of ships lie on their antennas, which is no chance.
func proofNow(s state.Solidity) float64 {
	const kept, manyLooks = 0.995, 100
	switch {
	case s.Ships >= state.FewLooks && s.Proven() == 1:
		return 1
	case s.Ships >= manyLooks && s.Excess < 0:
		return 0
	}
	return s.PastProof * kept
}

// followSigns takes in one second's signs. A hull shows its length only now and then, so the counts fall slowly.
func followSigns(s *state.Signs, now state.Signs) {
	const upGain, downGain = 0.2, 0.01
	follow := func(mean *float64, count float64) {
		if count > *mean {
			*mean += float64(upGain * (count - *mean))
		} else {
			*mean += float64(downGain * (count - *mean))
		}
	}
	follow(&s.Unstated, now.Unstated)
	follow(&s.Long, now.Long)
	follow(&s.Watched, now.Watched)
	follow(&s.InLine, now.InLine)
	s.Lengthwise += float64(upGain * (now.Lengthwise - s.Lengthwise))
}

// signsOf sums up the vessels that are shown clear of others.
func signsOf(vessels []state.Vessel, nowMs int64) (sum state.Signs) {
	for g := range vessels {
		v := &vessels[g]
		if !v.Shown || v.Crowded {
			continue
		}
		if sum.Watched++; mayBeAnEnd(&v.Shape) && nowMs-v.FoundedMs >= sortedOutMs {
			sum.InLine++
		}
		if v.Stated || !v.Gauged {
			continue
		}
		sum.Unstated, sum.Lengthwise = sum.Unstated+wellSeen(v, nowMs), sum.Lengthwise+v.Lengthwise
		if looksLong(v) {
			sum.Long++
		}
	}
	return sum
}

// mayBeAnEnd reports whether a group lies where the other end of a neighbour's hull would.
func mayBeAnEnd(h *state.Shape) bool {
	const likely = 1
	return h.AsEnd.OwnOdds < likely && h.AsEnd.WeighedS > 0
}

// looksLong reports whether a vessel's echoes are spread like a ship's, or it is plainly one end of one. Two echoes often lie far apart by chance.
func looksLong(v *state.Vessel) bool {
	const longM, plainly, threeFeeds, beyondChance = 50, -2, 2.5, 4
	spread := v.Hull.LengthM > longM && (v.Feeds >= threeFeeds || v.ScatterRatio > beyondChance)
	return spread || v.AsEnd.OwnOdds < plainly && v.AsEnd.WeighedS > 2
}

// wellSeen returns how surely, from 0 to 1, a hull would have shown on a vessel that several feeds see.
func wellSeen(v *state.Vessel, nowMs int64) float64 {
	const byTwoFeeds, byBroadcast, withoutAxis = 0.7, 0.5, 0.5
	// With two feeds the signs take most of a minute to show, and the vessels of a busy coast must not outvote them meanwhile.
	const showsToTwoMs, showsToThreeMs = 60_000, 15_000
	ageMs := float64(nowMs - v.FoundedMs)
	toTwo, toThree := portable.Ramp(ageMs, 0, showsToTwoMs), portable.Ramp(ageMs, -scan.SecondMs, showsToThreeMs)
	worth := max(byTwoFeeds*toTwo*toTwo, portable.Ramp(v.Feeds, 2, 3)*toThree)
	if v.Dark {
		worth *= v.Compared
	} else { // a ship would mostly have stated its length
		worth *= max(v.Compared, byBroadcast)
	}
	if !v.Hull.IsKnown() {
		return float64(withoutAxis * worth)
	}
	return float64(worth)
}

// afterBroadcasts adds a scene's evidence: how much further the middle radar is from each long ship's antenna than their covariances
// allow. In a crowd some are on a neighbour; to take that for a hull would widen the gate to more neighbours, and run away.
// So a new ship that may be mixed up with another is left out.
func afterBroadcasts(s state.Solidity, vessels []state.Vessel, sc *scene.Scene, sites local.Sites, now *state.Moment) (excess, ships float64) {
	const longM, keep = 80, 0.9
	next := state.Solidity{Excess: float64(keep * s.Excess), Ships: float64(keep * s.Ships)}
	var excesses []float64
	for g := range vessels {
		v, group := &vessels[g], &sc.Groups[g]
		if v.Hull.LengthM < longM || !now.IsTurnOfGroup(g) {
			continue
		}
		if now.TimeMs-v.FoundedMs < sortedOutMs && v.Confusion != (gaussian.Plane{}) {
			continue
		}
		fix := extent.NewestBroadcast(group, sites)
		if fix == nil || extent.MayBeDisplaced(group, sc) { // a displaced fix would pass for a hull
			continue
		}
		antenna, echo := now.PointOf(fix.Report, fix.TimeMs, now.TimeMs), v.Hull.Echo()
		excesses = excesses[:0]
		for _, i := range group.Members {
			if source := &sc.Sources[i]; source.MMSI == 0 && !source.Mixed && source.Standing == scene.Current && source.Area < echo.EE+echo.NN {
				allowed := source.Cov[gaussian.EE] + source.Cov[gaussian.NN] + fix.Report.Cov[gaussian.EE] + fix.Report.Cov[gaussian.NN]
				excesses = append(excesses, max(-1, min(state.MostExcess, (source.From(&antenna, source.Scale).LengthM2()-allowed)/(echo.EE+echo.NN))))
			}
		}
		if slices.Sort(excesses); len(excesses) > 0 {
			middle := float64((excesses[(len(excesses)-1)/2] + excesses[len(excesses)/2]) / 2)
			next.Excess, next.Ships = next.Excess+middle, next.Ships+1
		}
	}
	if next.Ships < float64(keep*s.Ships)+1 { // without news, nothing is forgotten
		return s.Excess, s.Ships
	}
	return next.Excess, next.Ships
}

// Allowances returns the shares of the allowances for hulls that some evidence supports.
func Allowances(s state.Solidity) state.Allowances {
	return state.Allowances{Share: s.Share(), Proven: s.Proven(), Likely: s.Likely(), Assumed: s.Assumed(), Suspected: suspected(s)}
}
