package tracking

import (
	"math"

	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/portable"
	"coastpic/internal/tracking/scene"
)

// verdict is whether a vessel is believed in.
type verdict struct {
	existence        float64
	leftOver         float64 // the chance that it is only a second track of its neighbours, which existence allows for
	graceS           int32   // the seconds for which it has been sure, less those for which it has not since. It is kept for so long
	firmMs           int64   // the last step in which it was a vessel of its own, with all the grace that there is
	shown, everShown bool
	wholeID          ID      // of the vessel that it is listed as a part of, or 0
	mostFeeds        float64 // that have reported it at once, fading slowly
	silence          float64 // the number of unrelated feeds that would be expected to see it, and do not
	mostSilence      float64 // the most that that may be. It can flag a vessel, and never hides one
}

// A vessel is shown from the first probability, and hidden again below the second. A missed one is worse than a false one.
const showAbove, hideBelow = 0.5, 0.45

// From this probability a vessel is sure.
const sureFrom = 0.9

// judge decides how likely each vessel is to exist, and which are shown.
func judge(vessels []vessel, s *scene.Scene, sites siteList, now *moment) {
	watchers, vouches := now.watchers, make([]bool, len(vessels))
	s.Each(func(g int) {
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
		near := company{distance: companyGate}
		if !e.broadcast {
			near = companyOf(int32(g), vessels, s)
		}
		if v.silence, v.mostSilence = 0, 0; v.feeds < 2*corroborated || v.sightings == 0 || near.distance < companyGate {
			v.silence, v.mostSilence = silence(group, s, watchers, e.broadcast && e.underWay)
		}
		if v.silence > 0 && v.told.ownEchoMs != 0 && v.hull.LengthM < shipM && isAlongside(group, vessels, s) { // a ship would still show
			v.silence = 0
		}
		v.allowForSwing(&e, group, s, sites)
		v.mostFeeds = max(v.feeds, float64(0.97*v.mostFeeds))
		unseen := near.unseen(v.silence, v.feeds)
		v.leftOver = near.leftOver(unseen, e.area)
		notClutter := probability(v.logOdds(&e, unseen))
		v.existence = notClutter * (1 - v.leftOver)
		v.countGrace(now.TimeMs)
		if v.confusion = (gaussian.Plane{}); group.Voices > 1 {
			v.confusion = near.crossing(v.leftOver)
		}
		// A call for help, and what an operator has parted from another vessel, are shown however doubtful.
		wanted := v.inDistress() || isCall(v.status) || group.Side != 0
		believed := wanted || v.existence >= showAbove && !v.mustWait(&e, notClutter) || v.shown && v.existence >= hideBelow
		v.shown, vouches[g] = believed && v.host == none, believed && v.host != none
		v.everShown = v.everShown || v.shown
	})
	// A guest is listed only with its host. Judged by itself, that may even be hidden as the guest's own leftover.
	for g := range vessels {
		if !vouches[g] {
			continue
		}
		if h := vessels[g].host; !vessels[h].shown && s.Groups[h].Standing == scene.Current {
			vessels[h].existence, vessels[h].shown, vessels[h].everShown = max(vessels[h].existence, vessels[g].existence), true, true
		}
	}
	showUnexplained(vessels, s)
}

// mustWait reports whether a young group that several feeds do not see is held back, since it may still be clutter. Once shown it
// would be kept. Such groups are mostly one radar's, with its relays' copies for further feeds.
func (v *vessel) mustWait(e *evidence, notClutter float64) bool {
	return !v.everShown && !e.broadcast && v.silence >= unseenVotes && e.ageS < youngMs/secondMs && notClutter < sureFrom
}

// countGrace lets a track that has been sure outlast a few missed echoes, for no longer than it would coast.
func (v *vessel) countGrace(nowMs int64) {
	const mostS = coastMs / secondMs
	if v.existence >= sureFrom {
		v.graceS = min(v.graceS+1, mostS)
	} else {
		v.graceS = max(v.graceS-1, 0)
	}
	if v.graceS == mostS && v.shown && v.wholeID == 0 {
		v.firmMs = nowMs
	}
}

// No radar is expected to take longer than this to turn.
const slowTurnMs = 5000

// evidence is what a vessel's sources say for its existence.
type evidence struct {
	claimed    float64 // the greatest probability that any of them gives, so that no site has a veto
	clutter    float64 // the worst of their sites' records
	ageS       float64 // for how long it has been reported
	unheardMs  int32   // since its newest report
	reckonedMs int32   // for how long all its sites have plainly only carried it on
	area       float64 // of its sharpest source
	broadcast  bool
	underWay   bool
}

func evidenceOf(v *vessel, g *scene.Group, s *scene.Scene, now *moment) evidence {
	const copyLagMs = 1500
	e, heldMs := evidence{unheardMs: math.MaxInt32, reckonedMs: math.MaxInt32, area: math.Inf(1), underWay: isUnderWay(g)}, int32(0)
	for source := range s.Voices(g) {
		e.unheardMs = min(e.unheardMs, source.AgeMs)
	}
	for source := range s.Voices(g) {
		// A slow copy of a track says nothing against the original's having faded since.
		if v.feeds >= corroborated || source.AgeMs-e.unheardMs <= copyLagMs {
			e.claimed = max(e.claimed, float64(source.Existence))
		}
		e.reckonedMs = min(e.reckonedMs, source.CoastedMs)
		heldMs = max(heldMs, source.HeldMs+source.AgeMs-e.unheardMs)
		e.clutter = max(e.clutter, now.known.site(int(source.Site), &now.Sites[source.Site]).clutter)
		e.area, e.broadcast = min(e.area, source.Area), e.broadcast || source.Broadcast
	}
	// No tracker is sure of the velocity of a few chance echoes.
	const vagueSpeed2, leastShare = 1, 0.3
	e.clutter *= max(leastShare, min(1, (g.Cov[gaussian.UU]+g.Cov[gaussian.VV])/(2*vagueSpeed2)))
	// Echoes that are strung together by chance make any speed, and few craft make 55 knots.
	const rareMps, wildMps, wildClutter = 28, 36, 0.2
	e.clutter = max(e.clutter, wildClutter*ramp(g.Speed2(), rareMps*rareMps, wildMps*wildMps))
	e.ageS = float64(min(int64(heldMs), now.TimeMs+secondMs-v.foundedMs)) / 1000
	return e
}

// isUnderWay reports whether a group is surely moving.
func isUnderWay(g *scene.Group) bool {
	const sigmas = 3
	return g.Speed2() > sigmas*sigmas*(g.Cov[gaussian.UU]+g.Cov[gaussian.VV])/2
}

// logOdds returns the log odds that a group is not clutter, given the share of the feeds that should see it and do not. With nothing
// against it, they are what its sites claim, and more for each further feed. Age outweighs all that is against it, so a small craft
// that one radar goes on holding is shown in the end. The factors are a logistic regression's, rounded (journal/existence.md).
func (v *vessel) logOdds(e *evidence, unseen float64) float64 {
	const (
		leastDoubt, credibleOdds, perDoubt   = 0.005, 3, 0.2
		perReckonedMs                        = 0.0005
		perClutter, clutterLastsS, perUnseen = 22, 15, 9
		underWay, oldAge, oldAgeS            = 1.7, 4.6, 60
		perFeed, mostFeeds                   = 3, 4
	)
	claimed := max(leastDoubt, min(1-leastDoubt, e.claimed))
	claim := portable.Log(claimed / (1 - claimed))
	if !e.broadcast {
		credible, age := min(claim, credibleOdds), min(1, e.ageS/oldAgeS)
		against := float64(perClutter*e.clutter*portable.Exp(-e.ageS/clutterLastsS)) + float64(perUnseen*unseen*(1-float64(age/2)))
		tested := credible - float64(against*(1+float64(perDoubt*(credibleOdds-credible)))) + float64(oldAge*age)
		tested -= float64(perReckonedMs * float64(max(0, e.reckonedMs-slowTurnMs)))
		if e.underWay {
			tested += underWay
		}
		claim = min(claim, tested)
	}
	return claim + float64(perFeed*(min(v.mostFeeds, mostFeeds)-1))
}

func probability(logOdds float64) float64 { return 1 / (1 + portable.Exp(-logOdds)) }

// A vessel coasts only from this existence, and beyond a missed turn only from this age.
const coastsFrom, establishedS = 0.65, 5

// coasts reports whether a vessel that no site reports now is still shown.
func (v *vessel) coasts(e *evidence, standing scene.Standing) bool {
	if standing == scene.Missed && e.broadcast && v.mmsi != 0 && !v.everShown { // its next fix is only now due, and it may just have left another's echoes
		v.existence, v.everShown = e.claimed, e.claimed >= coastsFrom
	}
	if !v.everShown || v.existence < coastsFrom {
		return false
	}
	return standing == scene.Missed || e.unheardMs <= coastMs && e.ageS >= establishedS
}
