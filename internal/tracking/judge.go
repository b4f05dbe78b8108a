package tracking

import (
	"math"

	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/parallel"
	"coastpic/internal/tracking/portable"
	"coastpic/internal/tracking/scene"
)

// verdict is whether a vessel is believed in.
type verdict struct {
	existence        float64
	shown, everShown bool
	mostFeeds        float64 // that have reported it at once, fading slowly
	silence          float64 // the number of unrelated feeds that would be expected to see it, and do not
}

// A vessel is shown from the first probability, and hidden again below the second. A missed one is worse than a false one.
const showAbove, hideBelow = 0.45, 0.3

// judge decides how likely each vessel is to exist, and which are shown.
func judge(vessels []vessel, s *scene.Scene, sites siteList, now *moment) {
	watchers := watchersOf(sites, now)
	parallel.Each(len(vessels), 256, func(g int) {
		v, group := &vessels[g], &s.Groups[g]
		if group.Voices == 0 {
			v.shown = false
			return
		}
		e := evidenceOf(v, group, s, now)
		if group.Standing != scene.Current {
			v.shown = v.host == none && v.coasts(&e, group.Standing)
			return
		}
		if v.silence = 0; v.feeds < 2*corroborated {
			v.silence = silence(group, s, watchers, e.broadcast && e.underWay)
		}
		v.mostFeeds = max(v.feeds, float64(0.97*v.mostFeeds))
		v.existence = 1 / (1 + portable.Exp(-v.logOdds(&e)))
		v.shown = v.host == none && (v.existence >= showAbove || v.shown && v.existence >= hideBelow)
		v.everShown = v.everShown || v.shown
	})
}

// evidence is what a vessel's sources say for its existence.
type evidence struct {
	claimed   float64 // the greatest probability that any of them gives, so that no site has a veto
	clutter   float64 // the worst of their sites' records
	ageS      float64 // for how long it has been reported
	unheardMs int32   // since its newest report
	broadcast bool
	underWay  bool
}

func evidenceOf(v *vessel, g *scene.Group, s *scene.Scene, now *moment) evidence {
	const copyLagMs = 1500
	e, heldMs := evidence{unheardMs: math.MaxInt32, underWay: isUnderWay(g)}, int32(0)
	for source := range s.Voices(g) {
		e.unheardMs = min(e.unheardMs, source.AgeMs)
	}
	for source := range s.Voices(g) {
		// A slow copy of a track says nothing against the original's having faded since.
		if v.feeds >= corroborated || source.AgeMs-e.unheardMs <= copyLagMs {
			e.claimed = max(e.claimed, float64(source.Existence))
		}
		heldMs = max(heldMs, source.HeldMs+source.AgeMs-e.unheardMs)
		e.clutter = max(e.clutter, now.known.site(int(source.Site), &now.Sites[source.Site]).clutter)
		e.broadcast = e.broadcast || source.Broadcast || source.MMSI != 0
	}
	e.ageS = float64(min(int64(heldMs), now.TimeMs+secondMs-v.foundedMs)) / 1000
	return e
}

// isUnderWay reports whether a group is surely moving.
func isUnderWay(g *scene.Group) bool {
	const sigmas = 3
	return g.Speed2() > sigmas*sigmas*(g.Cov[gaussian.UU]+g.Cov[gaussian.VV])/2
}

// logOdds returns the log odds that a vessel exists: what its sites claim, less what tells against that, and more for each
// further feed. The factors began as a logistic regression's (journal/existence.md). Silence is bounded so that age
// outweighs it: a vessel that one site goes on holding is shown in the end.
func (v *vessel) logOdds(e *evidence) float64 {
	const (
		leastDoubt, credibleOdds, mostVotes = 0.005, 3, 3
		perClutter, perSilence              = -7.5, -2.9
		underWay, oldAge, oldAgeS           = 1.8, 5.3, 60
		perFeed, perFormerFeed              = 3, 1.2
	)
	claimed := max(leastDoubt, min(1-leastDoubt, e.claimed))
	claim := portable.Log(claimed / (1 - claimed))
	tested := min(claim, credibleOdds) + float64(perClutter*e.clutter) + float64(perSilence*math.Sqrt(min(v.silence, mostVotes)))
	tested += float64(oldAge * min(1, e.ageS/oldAgeS))
	if e.underWay {
		tested += underWay
	}
	if !e.broadcast {
		claim = min(claim, tested)
	}
	return claim + float64(perFeed*(min(v.feeds, mostVotes)-1)) + float64(perFormerFeed*(min(v.mostFeeds, mostVotes)-1))
}

// coasts reports whether a vessel that no site reports now is still shown.
func (v *vessel) coasts(e *evidence, standing scene.Standing) bool {
	const sure, establishedS = 0.65, 5
	if !v.everShown || v.existence < sure {
		return false
	}
	return standing == scene.Missed || e.unheardMs <= coastMs && e.ageS >= establishedS
}
