package tracking

import (
	"slices"

	"coastpic/api"
	"coastpic/internal/tracking/lookup"
	"coastpic/internal/tracking/parallel"
)

// Some rules look vessels up by id, label or MMSI, wherever they are. So those must be in the excerpt.

// wakeNamed wakes the vessels whose ids are in question.
func (w *waking) wakeNamed(final *Memory) {
	before, now := w.before, w.now
	byID := func(id ID) { w.wake(before.placeOf(id)) }
	missing := map[ID]bool{}
	for k := range before.gone {
		missing[before.gone[k].id] = true
		byID(before.gone[k].id)
	}
	for _, gaps := range [...][]gap{before.gaps, final.gaps} {
		for k := range gaps {
			if g := &gaps[k]; !g.standsStill(now.TimeMs) {
				missing[g.id] = true
				byID(g.id)
			}
		}
	}
	w.wakeListers(missing)
	for _, r := range now.Renamings {
		byID(parseID(r.ID))
	}
	for _, name := range now.Names {
		byID(parseID(name.ID))
		for _, label := range name.Labels {
			if number := now.siteNumber(label.Site); number != none {
				w.wakeStrand(number)(w.sites[number].find(KeyOf(label.Label)))
			}
		}
	}
	theirs := final.byID
	for _, own := range before.byID {
		for len(theirs) > 0 && theirs[0].id < own.id {
			theirs = theirs[1:]
		}
		o := &w.outlines[own.place]
		unconfirmed := (len(theirs) == 0 || theirs[0].id != own.id) && !w.sleepsSince(own.place, final.timeMs)
		if w.roles[own.place] != awake && (unconfirmed || w.hasLapsed(o)) {
			w.wake(own.place)
		}
	}
}

// wakeListers wakes the vessels that list the id of a missing or a hidden one. It brings in those that list the id of one that is awake.
func (w *waking) wakeListers(missing map[ID]bool) {
	for g := range int32(len(w.outlines)) {
		if !w.outlines[g].listsIDs || w.roles[g] == awake {
			continue
		}
		for _, id := range w.before.vessels[g].was {
			switch holder := w.before.placeOf(id); {
			case missing[id], holder != none && w.outlines[holder].under != holder:
				w.wake(g)
			case holder != none && w.roles[holder] == awake:
				w.raise(g, passive)
			}
		}
	}
}

func (w *waking) hasLapsed(o *outline) bool {
	if w.now.Lapsed == nil {
		return false
	}
	lat, lon := w.now.place(&o.Point)
	return w.now.Lapsed(o.id.String(), lat, lon) != ""
}

// wakeStrand returns a function that wakes the vessel of a site's strand, if one was found.
func (w *waking) wakeStrand(number int) func(k int, found bool) {
	return func(k int, found bool) {
		if found {
			w.wake(w.sites[number].strands[k].vessel)
		}
	}
}

// wakeRuled wakes the vessels that operators have merged or split.
func (w *waking) wakeRuled() {
	now := w.now
	for _, r := range slices.Concat(now.Rulings, now.Unmerges) {
		for part := range r.Parts {
			side := now.Merges.Side(r.Act, part, r.IDs[part])
			w.wake(w.before.placeOf(parseID(r.IDs[part])))
			for i, report := range slices.Concat[[]api.ReportID](r.Parts[part], side.Ruled, side.Later) {
				number := now.siteNumber(report.Site)
				if number == none {
					continue
				}
				if i < len(r.Parts[part]) {
					w.wakeStrand(number)(w.sites[number].ruled(report, r.sequel(part, i)))
				}
				w.wakeStrand(number)(w.sites[number].holder(KeyOf(report.Label), report.TimeMs))
			}
		}
	}
}

// wakeNamesakes wakes the vessels that share an MMSI with a strand of another that is awake, or with one that is missing or doubted.
// It brings in those whose ids such a strand or vessel has lately had.
func (w *waking) wakeNamesakes() {
	named := w.missingOrDoubted()
	for _, found := range slices.Concat(w.findTies(), parallel.Batches(len(w.outlines), grain, w.findOwnTies)) {
		for _, mmsi := range found.mmsis {
			named.Add(mmsi)
		}
		for _, g := range found.places {
			w.raise(g, passive)
		}
	}
	for g := range int32(len(w.outlines)) {
		if mmsi := w.outlines[g].mmsi; w.roles[g] != awake && mmsi != 0 && named.Has(mmsi) {
			w.wake(g)
		}
	}
}

// ties are the MMSIs, and the places of other vessels, that some strands or vessels have.
type ties struct {
	mmsis  []uint32
	places []int32
}

// findTies returns, by site, those of the strands that are new, or whose vessels are awake.
func (w *waking) findTies() []ties {
	bySite := make([]ties, len(w.sites))
	parallel.Each(len(w.sites), 1, func(number int) {
		found := &bySite[number]
		for k := range w.glimpses[number] {
			seen, t := &w.glimpses[number][k], &w.sites[number].strands[k]
			if seen.vessel == none || seen.strange && w.roles[seen.vessel] == awake {
				found.mmsis = append(found.mmsis, t.report.MMSI)
			}
			if seen.vessel == none || w.roles[seen.vessel] != awake || !w.outlines[seen.vessel].entangled {
				continue
			}
			if t.heldOn != seen.vessel && t.heldOn != none {
				found.places = append(found.places, t.heldOn)
			}
			if t.home != w.outlines[seen.vessel].id {
				found.places = append(found.places, w.before.placeOf(t.home))
			}
		}
	})
	return bySite
}

// findOwnTies returns those of the vessels in some places that are awake, and are unsettled or have had other ids.
func (w *waking) findOwnTies(first, end int) (found ties) {
	for g := first; g < end; g++ {
		if w.roles[g] != awake || w.outlines[g].isSettled() && !w.outlines[g].listsIDs {
			continue
		}
		v, last := w.before.vessels[g], uint32(0)
		for _, mmsi := range [...]uint32{v.mmsi, v.bondMMSI, v.restedMMSI, v.told.mmsi} {
			if mmsi != 0 && mmsi != last {
				found.mmsis, last = append(found.mmsis, mmsi), mmsi
			}
		}
		for _, id := range v.was {
			if id != 0 {
				found.places = append(found.places, w.before.placeOf(id))
			}
		}
	}
	return found
}

func (w *waking) missingOrDoubted() *lookup.Table[uint32] {
	named := lookup.New[uint32](len(w.outlines))
	for k := range w.before.gone {
		named.Add(w.before.gone[k].mmsi)
	}
	for _, d := range slices.Concat(w.before.distrusted, w.now.Leaps) {
		named.Add(d.MMSI)
	}
	for _, s := range w.now.Silences {
		named.Add(s.MMSI)
	}
	return named
}
