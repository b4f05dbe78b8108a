package naming

import (
	"slices"

	"coastpic/internal/tracking/state"
)

// oddsOf returns the odds that a returner is the vessel, rather than a newcomer. Its motion counts for most.
// Labels count for little between neighbours, since trackers exchange those, and a site that has restarted deals them all anew.
// But they are enough where nothing else fits: two wherever the vessel can have got to, and one if it has roughly held its course.
func oddsOf(g *state.Gone, r *returner) float64 {
	const (
		slackM, fastestMps, nearM, driftMps = 300, 25, 100, 0.5
		perLabel, mostLabels, byLabelAlone  = 4, 3, 1.5 * plainOdds
		perMMSI, leastWithMMSI              = 1e5, 0.1
		oneIsDark                           = 0.2 // a receiver may be slower to return than the radars
	)
	then := r.fix
	seconds := float64(then.TimeMs-g.TimeMs) / 1000
	within := func(reachM, speed float64) bool {
		reachM += float64(speed * seconds)
		return g.WayTo(then, seconds).LengthM2() <= reachM*reachM
	}
	if seconds < 0 || seconds > state.GoneKeptMs/1000 || isBeliedBy(g, r) {
		return 0
	}
	if reachM := reachM(&g.Fix, then); !within(slackM, fastestMps) && g.WayTo(then, 0).LengthM2() > reachM*reachM {
		return 0
	}
	const longestShadowS = 60
	if isInAShadow(g) && (!r.firm || seconds > longestShadowS || !within(nearM/2, driftMps+float64(g.Speed()/8))) {
		return 0
	}
	odds, shared := g.OddsByMotion(then, seconds), labelsShared(g, r)
	for range min(shared, mostLabels) {
		odds = float64(odds * perLabel)
	}
	if shared > 1 || shared == 1 && within(nearM, driftMps+float64(g.Speed()/2)) {
		odds += float64(byLabelAlone * float64(shared))
	}
	switch {
	case g.MMSI != 0 && slices.Contains(r.sent, g.MMSI):
		return perMMSI * (odds + leastWithMMSI)
	case g.MMSI != 0, r.sent != nil:
		return oneIsDark * odds
	}
	return odds
}

// isBeliedBy reports whether a returner broadcasts, but not the vessel's MMSI.
func isBeliedBy(g *state.Gone, r *returner) bool {
	return g.MMSI != 0 && r.sent != nil && !slices.Contains(r.sent, g.MMSI)
}

func labelsShared(g *state.Gone, r *returner) (shared int) {
	for _, label := range g.Marks {
		if slices.Contains(r.marks, label) {
			shared++
		}
	}
	return shared
}
