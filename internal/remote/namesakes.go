package remote

import (
	"cmp"
	"math"
	"slices"

	"coastpic/api"
)

// The live tracks of an MMSI, here and in other sectors, shown and ended, are dealt out to its vessels by one rule: each is of the
// nearest that could have reached it. A sector knows all of them, so it decides as one sector of the whole coast would.

// A live step knows another sector's tracks from a listing that is up to this old.
const listedWithinMs = 20_000

// namesakes are the vessels of one MMSI, and its live tracks.
type namesakes struct {
	view    View
	vessels []namesake
	tracks  []dealt
}

// namesake is one vessel.
type namesake struct {
	late *vessel  // nil once a namesake's fix has replaced all of its own
	seat uint8    // beyond mostSeats then
	live *LiveFix // of its newest live track, or nil
	here bool     // the tracker has a track of it now

	id string // once it is named
}

// dealt is a live track, and the place of its vessel, or -1.
type dealt struct {
	*LiveFix
	here   bool
	vessel int
}

// sortOut takes the vessels of an MMSI's late fixes, its live fixes of a final, and its tracks that the tracker has now.
func sortOut(late []vessel, known, here LiveFixes, view View) *namesakes {
	n := &namesakes{view: view, vessels: make([]namesake, len(late)), tracks: make([]dealt, 0, len(known)+len(here))}
	for i := range late {
		n.vessels[i] = namesake{late: &late[i], seat: late[i].lead.seat}
	}
	for _, l := range here {
		n.tracks = append(n.tracks, dealt{l, true, -1})
	}
	for _, l := range known {
		if i := slices.IndexFunc(here, func(h *LiveFix) bool { return h.ID == l.ID }); i >= 0 {
			here[i].FirstMs, here[i].Stood, here[i].NotOf = l.FirstMs, l.Stood, l.NotOf
		} else if !view.bars(l.Site) {
			n.tracks = append(n.tracks, dealt{l, false, -1})
		}
	}
	// A track that has stood for a vessel keeps it, so that no stray broadcast can take it over.
	slices.SortFunc(n.tracks, func(a, b dealt) int {
		return cmp.Or(compareTruth(b.Stood, a.Stood), cmp.Compare(b.SeenMs, a.SeenMs), cmp.Compare(a.ID, b.ID))
	})
	for i := range n.tracks {
		n.deal(&n.tracks[i], len(late), n.tracks[i].Stood)
	}
	for i := range n.tracks {
		if t := &n.tracks[i]; t.vessel < 0 {
			n.deal(t, len(late), slices.ContainsFunc(n.vessels, t.isRivalFor))
		}
	}
	return n
}

// isRivalFor reports whether a vessel's late fixes may as well be this track's as the one's that has them. That one may have been
// the stray, if this was measured later or for longer. A track that rests on one message is no rival.
func (l *LiveFix) isRivalFor(v namesake) bool {
	const copiesMs = 5000
	if v.late == nil || !v.isLedLive() || l.SeenMs-l.FirstMs < copiesMs || !v.late.mayHaveMade(l) {
		return false
	}
	return l.SeenMs > v.live.SeenMs || l.SeenMs-l.FirstMs > v.live.SeenMs-v.live.FirstMs
}

// mayHaveMade goes by the newest late fix alone.
func (v *vessel) mayHaveMade(l *LiveFix) bool {
	return !slices.Contains(l.NotOf, v.lead.key()) && v.lead.fits(new(l.fix()))
}

// deal gives a track to the nearest vessel that could be it. Failing that, one that stands is a vessel by itself.
func (n *namesakes) deal(t *dealt, lateVessels int, stands bool) {
	nearestM := math.Inf(1)
	for i := range n.vessels {
		newest := n.vessels[i].newest()
		if awayM := newest.distanceM(t.Lat, t.Lon); awayM < nearestM && n.vessels[i].couldBe(t.LiveFix) {
			t.vessel, nearestM = i, awayM
		}
	}
	if t.vessel < 0 {
		seat := mostSeats + len(n.vessels) - lateVessels
		if !stands || t.Dark || seat >= seatsInIDs {
			return
		}
		t.vessel, n.vessels = len(n.vessels), append(n.vessels, namesake{seat: uint8(seat)})
	}
	v := &n.vessels[t.vessel]
	if v.live == nil || !v.here && (t.here || t.SeenMs > v.live.SeenMs) {
		v.live, v.here = t.LiveFix, t.here
	}
}

// isLedLive reports whether the vessel was last measured in cover.
func (v *namesake) isLedLive() bool {
	return v.live != nil && (v.late == nil || v.live.SeenMs > v.late.SeenMs)
}

func (v *namesake) newest() fix {
	if v.isLedLive() {
		return v.live.fix()
	}
	return *v.late.lead
}

// couldBe is stricter with a track that no longer broadcasts, since that only remembers its MMSI.
func (v *namesake) couldBe(l *LiveFix) bool {
	newest, f := v.newest(), l.fix()
	if slices.Contains(l.NotOf, newest.key()) || !newest.fits(&f) {
		return false
	}
	if v.late != nil && !v.late.mayHaveMade(l) {
		return false
	}
	if v.isLedLive() && slices.Contains(v.live.NotOf, f.key()) {
		return false
	}
	return !l.Dark || l.SeenMs <= newest.seenMs || newest.expects(&f)
}

// noteIn has some of the live fixes, which no list has yet, remember how they were dealt.
func (n *namesakes) noteIn(fresh LiveFixes) {
	notOf := make([][]uint64, len(n.tracks)) // all first, since each depends on the others' as they were
	for k, t := range n.tracks {
		for i := 0; i < len(n.vessels) && !t.Dark; i++ {
			if v := &n.vessels[i]; i != t.vessel && !v.couldBe(t.LiveFix) {
				newest := v.newest()
				notOf[k] = append(notOf[k], newest.key())
			}
		}
	}
	for k, t := range n.tracks {
		if slices.Contains(fresh, t.LiveFix) {
			if t.NotOf = notOf[k]; t.Own {
				t.Stood = t.vessel >= 0 && n.vessels[t.vessel].late != nil
			}
		}
	}
}

// isTaken reports whether an id is that of a live track which is not of some vessel. The tracker's are given by id, with their MMSIs.
func (n *namesakes) isTaken(id string, vessel int, mmsi uint32, inUse map[string]uint32) bool {
	if other, used := inUse[id]; used && other != mmsi {
		return true
	}
	return slices.ContainsFunc(n.tracks, func(t dealt) bool { return t.ID == id && t.vessel != vessel })
}

// Titles says whether an id is the sector's own to show, if it knows of a title to it. Nil knows of none.
type Titles func(id string) (own, titled bool)

func (titles Titles) of(id string) (own, titled bool) {
	if titles == nil {
		return false, false
	}
	return titles(id)
}

// name gives each vessel the id of its newest live track. But that may come back at any moment in the sector that has its title, so any
// other lists it as a former id. So does that one in the live fix's last hour.
func (n *namesakes) name(mmsi uint32, timeMs int64, inUse map[string]uint32, titles Titles) {
	const lastHourMs = 3600_000
	for i := range n.vessels {
		v := &n.vessels[i]
		if l := v.live; l != nil && timeMs < l.ShownMs+KeptMs-lastHourMs && !n.isTaken(l.ID, i, mmsi, inUse) {
			if own, titled := titles.of(l.ID); v.here || own || l.Own && !titled {
				v.id = l.ID
				continue
			}
		}
		v.id = idOf(mmsi, v.seat)
		if own, titled := titles.of(v.id); titled && !own || n.isTaken(v.id, i, mmsi, inUse) {
			v.id = spareIDOf(mmsi, v.seat)
		}
	}
}

// drawn returns a vessel's track from its newest fix, with no regard for its namesakes.
func (n *namesakes) drawn(v *namesake, timeMs int64) vessel {
	if !v.isLedLive() {
		return *v.late
	}
	fixes := []fix{v.live.fix()}
	if v.late != nil && v.late.Particulars != nil {
		fixes[0].particulars = *v.late.Particulars
	}
	drawn := n.view.vesselOf(fixes, make([]api.Source, 1), turnAt(keyOf(v.live.MMSI), timeMs))
	drawn.Sources = v.withLateSources(drawn.Sources)
	return drawn
}

// withLateSources adds the vessel's late fixes to a list, without weight. It does not change the list.
func (v *namesake) withLateSources(sources []api.Source) []api.Source {
	if v.late == nil {
		return sources
	}
	for _, source := range v.late.Sources {
		isSame := func(other api.Source) bool { return other.Site == source.Site && other.Label == source.Label }
		if source.Weight = 0; !slices.ContainsFunc(sources, isSame) {
			sources = append(slices.Clip(sources), source)
		}
	}
	return sources
}

// conflicts reports whether the MMSI is in two places at some second.
func (n *namesakes) conflicts(timeMs int64) bool {
	return len(n.vessels) > 1 || slices.ContainsFunc(n.tracks, func(t dealt) bool {
		return t.vessel < 0 && !t.Dark && timeMs-t.ShownMs <= listedWithinMs
	})
}

// formerIDs returns those of a vessel's earlier live tracks, and the one that it had if it was remote before its newest.
func (n *namesakes) formerIDs(vessel int, mmsi uint32, timeMs int64, inUse map[string]uint32) (ids []string) {
	const mostFormer = 4
	v := &n.vessels[vessel]
	add := func(id string) {
		_, used := inUse[id]
		if !used && id != v.id && len(ids) < mostFormer && !slices.Contains(ids, id) && !n.isTaken(id, vessel, mmsi, inUse) {
			ids = append(ids, id)
		}
	}
	if v.late != nil && v.live != nil && v.live.FirstMs >= v.late.lead.sinceMs {
		add(v.late.ID)
	}
	if v.live != nil && !v.live.Own && v.id == v.live.ID && v.id == idOf(mmsi, v.seat) { // it had this while the title was known
		add(spareIDOf(mmsi, v.seat))
	}
	for _, t := range n.tracks {
		if t.vessel == vessel && (t.LiveFix == v.live || t.Own || timeMs-t.ShownMs > listedWithinMs) {
			add(t.ID)
		}
	}
	return ids
}
