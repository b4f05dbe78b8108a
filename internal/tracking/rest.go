package tracking

import (
	"coastpic/internal/tracking/audit"
	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/geo"
	"coastpic/internal/tracking/scene"
)

// Most vessels are just as they were a second ago, and the rules would only say so again. So a vessel that is settled rests.
// Each step still holds all its tracks against each other (glance.go), and it is drawn from its newest reports. The rules run
// on an excerpt of the sea (excerpt.go): the vessels that have some reason to be awake (wake.go), and their neighbours.
// This file says which vessels are settled. See journal/rest.md.

const (
	// restForS is the time between two reviews of a settled vessel.
	restForS = 16
	// From so many feeds, a vessel is well seen.
	wellSeenFrom = 2.5
)

// rest is what a settled vessel is held to. That of any other is zero.
type rest struct {
	steppedMs     int64      // when the rules last saw it
	dueMs         int64      // of its next review
	sleepsUntilMs int64      // see sleep.go
	heardMs       int64      // the time of its newest report
	course        [2]float32 // its velocity when the rules last saw it
	voices        int32      // its current strands then
	// wellSeen means that so many feeds see it that its strands' histories can stand still.
	wellSeen bool
	rested   bool // the rules passed it over in the last step
}

func (r *rest) isSettled() bool { return r.dueMs != 0 }

// restOf returns what a settled vessel is held to. It takes its turns by some number.
func (v *vessel) restOf(g *scene.Group, turn int64, s *scene.Scene, now *moment) rest {
	r := rest{steppedMs: now.TimeMs, heardMs: v.fix.timeMs, course: [2]float32{float32(g.Ve), float32(g.Vn)}, wellSeen: v.feeds >= wellSeenFrom}
	echoes, scarce := false, !r.wellSeen
	for _, i := range g.Members {
		if source := &s.Sources[i]; source.Standing == scene.Current {
			r.voices, echoes = r.voices+1, echoes || !source.Broadcast
			scarce = scarce || now.known.site(int(source.Site), &now.Sites[source.Site]).record.Sparse
		}
	}
	r.dueMs = now.nextReviewMs(&g.Point)
	if v.was != [3]ID{} {
		r.dueMs = min(r.dueMs, v.renamedMs+wasListedMs+secondMs)
	}
	// Among so few feeds, one copy would change what is vouched for, and so would a radar's silence. The audit needs each look.
	if scarce && (echoes || now.isWatchedAt(&g.Point)) {
		r.dueMs = now.TimeMs + secondMs
		for !isTurnAt(r.dueMs, turn) && (!now.learns || r.dueMs/secondMs%audit.RoundS != 0) {
			r.dueMs += secondMs
		}
	}
	return r
}

// nextReviewMs returns when the rules are next to see a vessel at some place. A memory that learns reviews all its vessels at
// once, since the audit needs a fair sample. The live one goes by tiles, so that each of its seconds costs about the same.
func (m *moment) nextReviewMs(p *gaussian.Point) int64 {
	return m.TimeMs + (restForS-m.sinceReviewS(p))*secondMs
}

func (m *moment) sinceReviewS(p *gaussian.Point) int64 {
	const tilesPerDegree, rowsApart = 32, 5
	turn := m.TimeMs / secondMs
	if !m.learns {
		turn += int64((p.Lon+360)*tilesPerDegree) + rowsApart*int64((p.Lat+90)*tilesPerDegree)
	}
	return turn % restForS
}

func (m *moment) isReviewAt(p *gaussian.Point) bool { return m.sinceReviewS(p) == 0 }

// isSettled reports whether the rules would go on saying the same of a vessel, for as long as its tracks agree.
func (v *vessel) isSettled(g *scene.Group, s *scene.Scene, sites siteList, now *moment) bool {
	if now.hulls.likely > 0 && v.sightings > 0 { // its echoes wander along its hull, and the rules average those second by second
		return false
	}
	if g.Standing != scene.Current || g.Side != 0 || g.MayBeCalling() || !v.isQuiet(now.TimeMs) {
		return false
	}
	if v.sightings > 0 && g.MMSI != 0 && v.firmnessWith(g) < firmBond {
		return false
	}
	measured, migrants := false, int32(0)
	for source := range s.Voices(g) {
		t := sites.strandOf(source)
		if !t.isSettledIn(v, source) {
			return false
		}
		measured = measured || !t.overdue && t.report.Existence >= sureFrom
		if t.home != v.id {
			migrants++
		}
	}
	return measured && 3*migrants < g.Voices
}

// isQuiet reports whether a vessel's own record has nothing that the next seconds may change.
func (v *vessel) isQuiet(nowMs int64) bool {
	return v.shown && v.standsAlone() && v.isEstablished(nowMs) && v.hasPlainName(nowMs) && v.isUndoubted()
}

// standsAlone reports whether a vessel is no part, guest or twin of another, and has no hull that may be two boats that part.
func (v *vessel) standsAlone() bool {
	const openedShare = 0.25
	mayPart := !v.stated && v.excessM2 > 0 && (v.feeds < judgedFromFeeds || v.openedM2 > openedShare*v.excessM2)
	isEnd := v.partOf != gaussian.Plane{} || v.endOf != gaussian.Plane{}
	opens := v.opening.sinceMs != 0 && v.feeds < judgedFromFeeds
	return !v.refers() && v.wholeID == 0 && v.shownAs == 0 && !v.lacksEchoes && !v.detached && !opens && !mayPart && !isEnd
}

func (v *vessel) isEstablished(nowMs int64) bool {
	ageMs := nowMs - v.foundedMs
	old := ageMs >= lastedMs || ageMs >= 2*youngMs && v.mostFeeds >= corroborated
	return old && v.existence >= sureFrom && !v.onClutter && nowMs-v.metMs >= justMetMs
}

func (v *vessel) hasPlainName(nowMs int64) bool {
	isOwn := func(mmsi uint32) bool { return mmsi == 0 || mmsi == max(v.mmsi, v.bondMMSI, v.restedMMSI) }
	oneMMSI := isOwn(v.mmsi) && isOwn(v.bondMMSI) && isOwn(v.restedMMSI) && !v.conflict && (!v.dark || v.restedMMSI == 0)
	unchanged := v.took == nil && nowMs-max(v.renamedMs, v.guessedMs) >= youngMs
	return oneMMSI && unchanged && v.holdsID(nowMs) && !v.provisional && v.disownedS == 0
}

func (v *vessel) isUndoubted() bool {
	seen := v.unseenS == 0 && v.told.unseenS == 0 && v.told.unmatchedS == 0 && !v.told.unlike
	inOnePlace := v.falseness == 0 && v.elsewhere == gaussian.Plane{} && v.leap == leap{}
	return seen && (v.silence == 0 || v.isBorneOut()) && inOnePlace && v.quarrelS == 0 && !v.inDistress()
}

// isSettledIn reports whether a strand has long been with its vessel, and nothing is in doubt of it.
func (t *strand) isSettledIn(v *vessel, source *scene.Source) bool {
	const plentyFeeds = 4.5 // among which one more, that may be a copy, changes little
	belongs := source.TenureS*secondMs > settledMs && !source.InCrowd && (t.heldOn == source.Group || t.heldOn == none) && t.backM == [2]float32{}
	fits := !t.astray && t.strain == 0 && !t.leap.isPlain() && t.visitedM == [2]float32{} && !t.leftByEcho && t.creep.plainly == 0
	mayBeCopy := v.feeds < wellSeenFrom && (t.copying.shadowing > 0 || t.copying.matches > 0) ||
		v.feeds < plentyFeeds && !source.Broadcast && !t.hasWandered()
	return belongs && fits && !mayBeCopy && t.newcomerS == 0
}

// others returns the places of the vessels that one refers to.
func (v *vessel) others() [6]*int32 {
	return [...]*int32{&v.parent, &v.host, &v.twin, &v.echo, &v.likeliest, &v.parting.from}
}

func (v *vessel) refers() bool {
	return max(v.parent, v.host, v.twin, v.echo, v.likeliest, v.parting.from) != none
}

// rouse brings a vessel that has rested up to the last second, as far as the rules look back.
func (v *vessel) rouse(o *outline, lastMs int64, now *moment) {
	if o.heardMs > v.fix.timeMs {
		point := o.Point
		point.Advance(float64(o.heardMs-lastMs)/1000, geo.ScaleAt(point.Lat))
		v.fix.timeMs, v.fix.ve, v.fix.vn = o.heardMs, point.Ve, point.Vn
		v.fix.lat, v.fix.lon = now.place(&point)
	}
	v.firmMs = lastMs
}
