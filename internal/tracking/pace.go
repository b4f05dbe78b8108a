package tracking

import (
	"coastpic/internal/tracking/audit"
	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/scene"
)

// This file says how often the rules must see a vessel while its tracks agree. See journal/rounds.md.

// pace is the time, in seconds, that the rules may pass a vessel over for.
type pace int64

const (
	everySecond pace = 1
	// inRounds is for a vessel of which the rules have only slow things to follow: a new track, a new id, or its crowd.
	inRounds  pace = audit.RoundS
	atReviews pace = restForS
)

// paceOf returns how soon the rules may say anything new of a vessel, for as long as its tracks agree.
func (v *vessel) paceOf(g *scene.Group, s *scene.Scene, sites siteList, now *moment) pace {
	if g.Standing != scene.Current || g.Side != 0 || g.MayBeCalling() {
		return everySecond
	}
	const mixedAbove = 0.1
	if echo := s.SharpestEcho(g); echo != nil && echo.InCrowd && echo.Mixing > mixedAbove { // its tracks slide from boat to boat
		return everySecond
	}
	p := v.ownPace(g, now)
	measured, migrants := false, int32(0)
	for source := range s.Voices(g) {
		if p == everySecond {
			break
		}
		t := sites.strandOf(source)
		p = min(p, t.paceIn(v, source, now))
		measured = measured || !t.overdue && t.report.Existence >= sureFrom
		if t.home != v.id {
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
func (v *vessel) ownPace(g *scene.Group, now *moment) pace {
	switch {
	case now.hulls.likely > 0 && v.sightings > 0: // its echoes wander along its hull, and the rules average those second by second
		return everySecond
	case !v.shown, !v.standsAlone(), !v.isEstablished(g, now.TimeMs), !v.hasPlainName(), !v.isUndoubted():
		return everySecond
	case now.TimeMs-v.metMs < justMetMs, now.TimeMs-max(v.renamedMs, v.guessedMs) < youngMs:
		return inRounds
	}
	return atReviews
}

// standsAlone reports whether a vessel is no part, guest or twin of another, and has no hull that may be two boats that part.
func (v *vessel) standsAlone() bool {
	const openedShare = 0.25
	mayPart := !v.stated && v.excessM2 > 0 && (v.feeds < judgedFromFeeds || v.openedM2 > openedShare*v.excessM2)
	isEnd := v.partOf != gaussian.Plane{} || v.endOf != gaussian.Plane{}
	opens := v.opening.sinceMs != 0 && v.feeds < judgedFromFeeds
	return !v.refers() && v.wholeID == 0 && v.shownAs == 0 && !v.lacksEchoes && !v.detached && !opens && !mayPart && !isEnd
}

// isEstablished reports whether a vessel has lasted, and has long had its id and its broadcast.
func (v *vessel) isEstablished(g *scene.Group, nowMs int64) bool {
	ageMs := nowMs - v.foundedMs
	old := ageMs >= lastedMs || ageMs >= 2*youngMs && v.mostFeeds >= corroborated
	bonded := v.sightings == 0 || g.MMSI == 0 || v.firmnessWith(g) >= firmBond
	return old && bonded && v.existence >= sureFrom && !v.onClutter && v.holdsID(nowMs) && !v.provisional
}

func (v *vessel) hasPlainName() bool {
	isOwn := func(mmsi uint32) bool { return mmsi == 0 || mmsi == max(v.mmsi, v.bondMMSI, v.restedMMSI) }
	oneMMSI := isOwn(v.mmsi) && isOwn(v.bondMMSI) && isOwn(v.restedMMSI) && !v.conflict && (!v.dark || v.restedMMSI == 0)
	return oneMMSI && v.took == nil && v.disownedS == 0
}

func (v *vessel) isUndoubted() bool {
	seen := v.unseenS == 0 && v.told.unseenS == 0 && v.told.unmatchedS == 0 && !v.told.unlike
	inOnePlace := v.falseness == 0 && v.elsewhere == gaussian.Plane{} && v.leap == leap{}
	return seen && (v.silence == 0 || v.isBorneOut()) && inOnePlace && v.quarrelS == 0 && !v.inDistress()
}

// paceIn is paceOf, as far as one of the vessel's strands says.
func (t *strand) paceIn(v *vessel, source *scene.Source, now *moment) pace {
	fits := !t.astray && t.strain == 0 && !t.leap.isPlain() && t.visitedM == [2]float32{} && !t.leftByEcho && t.creep.plainly == 0
	switch {
	case !fits, t.backM != [2]float32{}, now.learns && t.newcomerS > 0:
		return everySecond
	case source.TenureS*secondMs <= settledMs, source.InCrowd, t.heldOn != source.Group && t.heldOn != none, t.mayBeCopyIn(v, source):
		return inRounds
	}
	return atReviews
}

func (t *strand) mayBeCopyIn(v *vessel, source *scene.Source) bool {
	const plentyFeeds = 4.5 // among which one more, that may be a copy, changes little
	return v.feeds < wellSeenFrom && (t.copying.shadowing > 0 || t.copying.matches > 0) ||
		v.feeds < plentyFeeds && !source.Broadcast && !t.hasWandered()
}
