package judge

import (
	"math"

	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/local"
	"coastpic/internal/tracking/portable"
	"coastpic/internal/tracking/scan"
	"coastpic/internal/tracking/scene"
	"coastpic/internal/tracking/state"
)

// A vessel is shown from the first probability, and hidden again below the second. A missed one is worse than a false one.
const (
	ShowAbove = 0.5
	HideBelow = 0.45
)

// Existence decides how likely each vessel is to exist, and which are shown.
func Existence(vessels []state.Vessel, s *scene.Scene, sites local.Sites, now *state.Moment) {
	watchers, vouches := now.Watchers, make([]bool, len(vessels))
	s.Each(func(g int) {
		v, group := &vessels[g], &s.Groups[g]
		if group.Voices == 0 {
			v.Shown = false
			return
		}
		e := EvidenceOf(v, group, s, now)
		if group.Standing != scene.Current {
			v.Shown = v.Host == scene.None && coasts(v, &e, group.Standing)
			return
		}
		near := company{distance: companyGate}
		if !e.broadcast {
			near = companyOf(int32(g), vessels, s)
		}
		if v.Silence, v.MostSilence = 0, 0; v.Feeds < 2*state.Corroborated || v.Sightings == 0 || near.distance < companyGate {
			v.Silence, v.MostSilence = silence(group, s, watchers, e.broadcast && e.underWay)
		}
		if v.Silence > 0 && v.Told.OwnEchoMs != 0 && v.Hull.LengthM < state.ShipM && isAlongside(group, vessels, s) { // a ship would still show
			v.Silence = 0
		}
		allowForSwing(v, &e, group, s, sites)
		v.MostFeeds = max(v.Feeds, float64(0.97*v.MostFeeds))
		unseen := near.unseen(v.Silence, v.Feeds)
		v.LeftOver = near.leftOver(unseen, e.area)
		notClutter := portable.Logistic(logOddsOf(v, &e, unseen))
		v.Existence = notClutter * (1 - v.LeftOver)
		countGrace(v, now.TimeMs)
		if v.Confusion = (gaussian.Plane{}); group.Voices > 1 {
			v.Confusion = near.crossing(v.LeftOver)
		}
		// A call for help, and what an operator has parted from another vessel, are shown however doubtful.
		wanted := v.InDistress() || state.IsCall(v.Status) || group.Side != 0
		believed := wanted || v.Existence >= ShowAbove && !mustWait(v, &e, notClutter) || v.Shown && v.Existence >= HideBelow
		v.Shown, vouches[g] = believed && v.Host == scene.None, believed && v.Host != scene.None
		v.EverShown = v.EverShown || v.Shown
	})
	// A guest is listed only with its host. Judged by itself, that may even be hidden as the guest's own leftover.
	for g := range vessels {
		if !vouches[g] {
			continue
		}
		if h := vessels[g].Host; !vessels[h].Shown && s.Groups[h].Standing == scene.Current {
			vessels[h].Existence, vessels[h].Shown, vessels[h].EverShown = max(vessels[h].Existence, vessels[g].Existence), true, true
		}
	}
	showUnexplained(vessels, s)
}

// allowForSwing drops what is held against a group that has a lasting track of a swinging loop. That may lie far from its vessel,
// at any speed, so neither its speed nor other sites' silence there makes it clutter.
func allowForSwing(v *state.Vessel, e *Evidence, g *scene.Group, s *scene.Scene, sites local.Sites) {
	for source := range s.Voices(g) {
		if !e.broadcast && source.HeldMs > state.YoungMs && sites[source.Site].IsSwinging() {
			v.Silence, e.clutter = 0, 0
		}
	}
}

// mustWait reports whether a young group that several feeds do not see is held back, since it may still be clutter. Once shown it
// would be kept. Such groups are mostly one radar's, with its relays' copies for further feeds.
func mustWait(v *state.Vessel, e *Evidence, notClutter float64) bool {
	return !v.EverShown && !e.broadcast && v.Silence >= state.UnseenVotes && e.ageS < state.YoungMs/scan.SecondMs && notClutter < local.SureFrom
}

// countGrace lets a track that has been sure outlast a few missed echoes, for no longer than it would coast.
func countGrace(v *state.Vessel, nowMs int64) {
	const mostS, threeFeeds, nextToNoSilence = scan.CoastMs / scan.SecondMs, 2.5, 0.3
	if v.Existence >= local.SureFrom {
		v.GraceS = min(v.GraceS+1, mostS)
	} else {
		v.GraceS = max(v.GraceS-1, 0)
	}
	if v.GraceS == mostS && v.Shown && v.WholeID == 0 {
		v.FirmMs, v.Attested = nowMs, v.Attested || v.Feeds >= threeFeeds && v.Silence <= nextToNoSilence
	}
}

// Evidence is what a vessel's sources say for its existence.
type Evidence struct {
	Claimed    float64 // the greatest probability that any of them gives, so that no site has a veto
	clutter    float64 // the worst of their sites' records
	ageS       float64 // for how long it has been reported
	unheardMs  int32   // since its newest report
	reckonedMs int32   // for how long all its sites have plainly only carried it on
	area       float64 // of its sharpest source
	broadcast  bool
	underWay   bool
}

// EvidenceOf sums up what a group's sources say for its existence.
func EvidenceOf(v *state.Vessel, g *scene.Group, s *scene.Scene, now *state.Moment) Evidence {
	const copyLagMs = 1500
	e, heldMs := Evidence{unheardMs: math.MaxInt32, reckonedMs: math.MaxInt32, area: math.Inf(1), underWay: state.IsUnderWay(g)}, int32(0)
	for source := range s.Voices(g) {
		e.unheardMs = min(e.unheardMs, source.AgeMs)
	}
	for source := range s.Voices(g) {
		// A slow copy of a track says nothing against the original's having faded since.
		if v.Feeds >= state.Corroborated || source.AgeMs-e.unheardMs <= copyLagMs {
			e.Claimed = max(e.Claimed, float64(source.Existence))
		}
		e.reckonedMs = min(e.reckonedMs, source.CoastedMs)
		heldMs = max(heldMs, source.HeldMs+source.AgeMs-e.unheardMs)
		e.clutter = max(e.clutter, now.Knowledge.Site(int(source.Site), &now.Sites[source.Site]).Clutter)
		e.area, e.broadcast = min(e.area, source.Area), e.broadcast || source.Broadcast
	}
	// No tracker is sure of the velocity of a few chance echoes.
	const vagueSpeed2, leastShare = 1, 0.3
	e.clutter *= max(leastShare, min(1, (g.Cov[gaussian.UU]+g.Cov[gaussian.VV])/(2*vagueSpeed2)))
	// Echoes that are strung together by chance make any speed, and few craft make 55 knots.
	const rareMps, wildMps, wildClutter = 28, 36, 0.2
	e.clutter = max(e.clutter, wildClutter*portable.Ramp(g.Speed2(), rareMps*rareMps, wildMps*wildMps))
	e.ageS = float64(min(int64(heldMs), now.TimeMs+scan.SecondMs-v.FoundedMs)) / 1000
	return e
}

// logOddsOf returns the log odds that a group is not clutter, given the share of the feeds that should see it and do not. With nothing
// against it, they are what its sites claim, and more for each further feed. Age outweighs all that is against it, so a small craft
// that one radar goes on holding is shown in the end. The factors are a logistic regression's, rounded (journal/existence.md).
func logOddsOf(v *state.Vessel, e *Evidence, unseen float64) float64 {
	const (
		leastDoubt, credibleOdds, perDoubt   = 0.005, 3, 0.2
		perReckonedMs                        = 0.0005
		perClutter, clutterLastsS, perUnseen = 22, 15, 9
		underWay, oldAge, oldAgeS            = 1.7, 4.6, 60
		perFeed, mostFeeds                   = 3, 4
	)
	claimed := max(leastDoubt, min(1-leastDoubt, e.Claimed))
	claim := portable.Log(claimed / (1 - claimed))
	if !e.broadcast {
		credible, age := min(claim, credibleOdds), min(1, e.ageS/oldAgeS)
		against := float64(perClutter*e.clutter*portable.Exp(-e.ageS/clutterLastsS)) + float64(perUnseen*unseen*(1-float64(age/2)))
		tested := credible - float64(against*(1+float64(perDoubt*(credibleOdds-credible)))) + float64(oldAge*age)
		tested -= float64(perReckonedMs * float64(max(0, e.reckonedMs-local.SlowTurnMs)))
		if e.underWay {
			tested += underWay
		}
		claim = min(claim, tested)
	}
	return claim + float64(perFeed*(min(v.MostFeeds, mostFeeds)-1))
}

// A vessel coasts only from this existence, and beyond a missed turn only from this age.
const (
	CoastsFrom   = 0.65
	establishedS = 5
)

// coasts reports whether a vessel that no site reports now is still shown.
func coasts(v *state.Vessel, e *Evidence, standing scene.Standing) bool {
	if standing == scene.Missed && e.broadcast && v.MMSI != 0 && !v.EverShown { // its next fix is only now due, and it may just have left another's echoes
		v.Existence, v.EverShown = e.Claimed, e.Claimed >= CoastsFrom
	}
	if !v.EverShown || v.Existence < CoastsFrom {
		return false
	}
	return standing == scene.Missed || e.unheardMs <= scan.CoastMs && e.ageS >= establishedS
}

// IsFollowed reports whether some site still gets echoes of a vessel, and believes in it. To miss a turn takes what coasting does.
func (e *Evidence) IsFollowed(standing scene.Standing) bool {
	if standing == scene.Missed && (e.Claimed < CoastsFrom || e.ageS < establishedS) {
		return false
	}
	return e.Claimed >= HideBelow && e.reckonedMs <= local.SlowTurnMs
}
