package rest

import (
	"coastpic/internal/tracking/audit"
	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/local"
	"coastpic/internal/tracking/scan"
	"coastpic/internal/tracking/scene"
	"coastpic/internal/tracking/state"
)

// This file says how often the rules must see a vessel while its tracks agree. See journal/rounds.md.

// pace is the time, in seconds, that the rules may pass a vessel over for.
type pace int64

const (
	everySecond pace = 1
	// inRounds is for a vessel of which the rules have only slow things to follow: a new track, a new id, or its crowd.
	inRounds  pace = audit.RoundS
	atReviews pace = state.RestForS
)

// paceOf returns how soon the rules may say anything new of a vessel, for as long as its tracks agree.
func paceOf(v *state.Vessel, g *scene.Group, s *scene.Scene, sites local.Sites, now *state.Moment) pace {
	if g.Standing != scene.Current || g.Side != 0 || g.MayBeCalling() {
		return everySecond
	}
	const mixedAbove = 0.1
	if echo := s.SharpestEcho(g); echo != nil && echo.InCrowd && echo.Mixing > mixedAbove { // its tracks slide from boat to boat
		return everySecond
	}
	p := ownPace(v, g, now)
	measured, migrants := false, int32(0)
	for source := range s.Voices(g) {
		if p == everySecond {
			break
		}
		t := sites.TrackOf(source)
		p = min(p, paceIn(t, v, source, now))
		measured = measured || !t.Overdue && t.Report.Existence >= local.SureFrom
		if t.Home != v.ID {
			migrants++
		}
	}
	switch {
	case !measured:
		return everySecond
	case 3*migrants >= g.Voices:
		return min(p, inRounds)
	}
	return p
}

// ownPace is paceOf, as far as a vessel's own record says.
func ownPace(v *state.Vessel, g *scene.Group, now *state.Moment) pace {
	switch {
	case now.Hulls.Likely > 0 && v.Sightings > 0: // its echoes wander along its hull, and the rules average those second by second
		return everySecond
	case !v.Shown, !standsAlone(v), !isEstablished(v, g, now.TimeMs), !hasPlainName(v), !isUndoubted(v):
		return everySecond
	case now.TimeMs-v.MetMs < state.JustMetMs, now.TimeMs-max(v.RenamedMs, v.GuessedMs) < state.YoungMs:
		return inRounds
	}
	return atReviews
}

// standsAlone reports whether a vessel is no part, guest or twin of another, and has no hull that may be two boats that part.
func standsAlone(v *state.Vessel) bool {
	const openedShare = 0.25
	mayPart := !v.Stated && v.ExcessM2 > 0 && (v.Feeds < state.JudgedFromFeeds || v.OpenedM2 > openedShare*v.ExcessM2)
	isEnd := v.PartOf != gaussian.Plane{} || v.EndOf != gaussian.Plane{}
	opens := v.Opening.SinceMs != 0 && v.Feeds < state.JudgedFromFeeds
	return !refers(v) && v.WholeID == 0 && v.ShownAs == 0 && !v.LacksEchoes && !v.Detached && !opens && !mayPart && !isEnd
}

// isEstablished reports whether a vessel has lasted, and has long had its id and its broadcast.
func isEstablished(v *state.Vessel, g *scene.Group, nowMs int64) bool {
	ageMs := nowMs - v.FoundedMs
	old := ageMs >= state.LastedMs || ageMs >= 2*state.YoungMs && v.MostFeeds >= state.Corroborated
	bonded := v.Sightings == 0 || g.MMSI == 0 || v.FirmnessWith(g) >= state.FirmBond
	return old && bonded && v.Existence >= local.SureFrom && !v.OnClutter && v.HoldsID(nowMs) && !v.Provisional
}

func hasPlainName(v *state.Vessel) bool {
	isOwn := func(mmsi uint32) bool { return mmsi == 0 || mmsi == max(v.MMSI, v.BondMMSI, v.RestedMMSI) }
	oneMMSI := isOwn(v.MMSI) && isOwn(v.BondMMSI) && isOwn(v.RestedMMSI) && !v.Conflict && (!v.Dark || v.RestedMMSI == 0)
	return oneMMSI && v.Took == nil && v.DisownedS == 0
}

func isUndoubted(v *state.Vessel) bool {
	seen := v.UnseenS == 0 && v.Told.UnseenS == 0 && v.Told.UnmatchedS == 0 && !v.Told.Unlike
	inOnePlace := v.Falseness == 0 && v.Elsewhere == gaussian.Plane{} && v.Leap == local.Leap{}
	return seen && (v.Silence == 0 || v.IsBorneOut()) && inOnePlace && v.QuarrelS == 0 && !v.InDistress()
}

// paceIn is paceOf, as far as one of the vessel's local tracks says.
func paceIn(t *local.Track, v *state.Vessel, source *scene.Source, now *state.Moment) pace {
	fits := !t.Astray && t.Strain == 0 && !t.Leap.IsPlain() && t.VisitedM == [2]float32{} && !t.LeftByEcho && t.Creep.Plainly == 0
	switch {
	case !fits, t.BackM != [2]float32{}, now.Learns && t.NewcomerS > 0:
		return everySecond
	case t.Copying.Matches >= local.ExactMatch && passesForWitness(t, source.Site, t.Copying.Of, now): // the next match decides
		return everySecond
	case source.TenureS*scan.SecondMs <= local.SettledMs, source.InCrowd, t.HeldOn != source.Group && t.HeldOn != scene.None, mayBeCopyIn(t, v, source):
		return inRounds
	}
	return atReviews
}

func mayBeCopyIn(t *local.Track, v *state.Vessel, source *scene.Source) bool {
	const plentyFeeds = 4.5 // among which one more, that may be a copy, changes little
	return v.Feeds < wellSeenFrom && (t.Copying.Shadowing > 0 || t.Copying.Matches > 0) ||
		v.Feeds < plentyFeeds && !source.Broadcast && !t.HasWandered()
}
