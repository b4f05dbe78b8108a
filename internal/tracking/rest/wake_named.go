package rest

import (
	"slices"

	"coastpic/api"
	"coastpic/internal/tracking/lookup"
	"coastpic/internal/tracking/parallel"
	"coastpic/internal/tracking/scan"
	"coastpic/internal/tracking/scene"
	"coastpic/internal/tracking/state"
	"coastpic/internal/tracking/trackid"
)

// Some rules look vessels up by id, label or MMSI, wherever they are. So those must be in the excerpt.

// wakeNamed wakes the vessels whose ids are in question.
func (w *waking) wakeNamed(final *state.Memory) {
	before, now := w.before, w.now
	byID := func(id trackid.ID) { w.wake(before.PlaceOf(id)) }
	missing := map[trackid.ID]bool{}
	for k := range before.Gone {
		missing[before.Gone[k].ID] = true
		byID(before.Gone[k].ID)
	}
	for _, gaps := range [...][]state.Gap{before.Gaps, final.Gaps} {
		for k := range gaps {
			if g := &gaps[k]; !standsStill(g, now.TimeMs) {
				missing[g.ID] = true
				byID(g.ID)
			}
		}
	}
	w.wakeListers(missing)
	for _, r := range now.Renamings {
		byID(trackid.Parse(r.ID))
	}
	for _, name := range now.Names {
		byID(trackid.Parse(name.ID))
		for _, label := range name.Labels {
			if number := now.SiteNumber(label.Site); number != scene.None {
				w.wakeTrack(number)(w.sites[number].Find(scan.KeyOf(label.Label)))
			}
		}
	}
	theirs := final.ByID
	for _, own := range before.ByID {
		for len(theirs) > 0 && theirs[0].ID < own.ID {
			theirs = theirs[1:]
		}
		o := &w.Outlines[own.Place]
		unconfirmed := (len(theirs) == 0 || theirs[0].ID != own.ID) && !w.sleepsSince(own.Place, final.TimeMs)
		if w.roles[own.Place] != state.Awake && (unconfirmed || w.hasLapsed(o)) {
			w.wake(own.Place)
		}
	}
}

// standsStill reports whether a gap's id has long been back on a dark vessel, so that nothing is left to prove or to match.
func standsStill(g *state.Gap, nowMs int64) bool {
	return g.Held && !g.Proven && g.MMSI == 0 && g.DarkMMSI == 0 && g.BackMs != 0 && nowMs-g.BackMs > state.SettlingMs
}

// wakeListers wakes the vessels that list the id of a missing or a hidden one. It brings in those that list the id of one that is awake.
func (w *waking) wakeListers(missing map[trackid.ID]bool) {
	for g := range int32(len(w.Outlines)) {
		if !w.Outlines[g].ListsIDs || w.roles[g] == state.Awake {
			continue
		}
		for _, id := range w.before.Vessels[g].Was {
			switch holder := w.before.PlaceOf(id); {
			case missing[id], holder != scene.None && w.Outlines[holder].Under != holder:
				w.wake(g)
			case holder != scene.None && w.roles[holder] == state.Awake:
				w.raise(g, state.Passive)
			}
		}
	}
}

func (w *waking) hasLapsed(o *state.Outline) bool {
	if w.now.Lapsed == nil {
		return false
	}
	lat, lon := w.now.Place(&o.Point)
	return w.now.Lapsed(o.ID.String(), lat, lon) != ""
}

// wakeTrack returns a function that wakes the vessel of a site's local track, if one was found.
func (w *waking) wakeTrack(number int) func(k int, found bool) {
	return func(k int, found bool) {
		if found {
			w.wake(w.sites[number].Tracks[k].Vessel)
		}
	}
}

// wakeRuled wakes the vessels that operators have merged or split.
func (w *waking) wakeRuled() {
	now := w.now
	for _, r := range slices.Concat(now.Rulings, now.Unmerges) {
		for part := range r.Parts {
			side := now.Merges.Side(r.Act, part, r.IDs[part])
			w.wake(w.before.PlaceOf(trackid.Parse(r.IDs[part])))
			for i, report := range slices.Concat[[]api.ReportID](r.Parts[part], side.Ruled, side.Later) {
				number := now.SiteNumber(report.Site)
				if number == scene.None {
					continue
				}
				if i < len(r.Parts[part]) {
					w.wakeTrack(number)(state.Ruled(&w.sites[number], report, r.Sequel(part, i)))
				}
				w.wakeTrack(number)(w.sites[number].Holder(scan.KeyOf(report.Label), report.TimeMs))
			}
		}
	}
}

// wakeNamesakes wakes the vessels that share an MMSI with a local track of another that is awake, or with one that is missing or doubted.
// It brings in those whose ids such a local track or vessel has lately had.
func (w *waking) wakeNamesakes() {
	named := w.missingOrDoubted()
	for _, found := range slices.Concat(w.findTies(), parallel.Batches(len(w.Outlines), state.Grain, w.findOwnTies)) {
		for _, mmsi := range found.mmsis {
			named.Add(mmsi)
		}
		for _, g := range found.places {
			w.raise(g, state.Passive)
		}
	}
	for g := range int32(len(w.Outlines)) {
		if mmsi := w.Outlines[g].MMSI; w.roles[g] != state.Awake && mmsi != 0 && named.Has(mmsi) {
			w.wake(g)
		}
	}
}

// ties are the MMSIs, and the places of other vessels, that some local tracks or vessels have.
type ties struct {
	mmsis  []uint32
	places []int32
}

// findTies returns, by site, those of the local tracks that are new, or whose vessels are awake.
func (w *waking) findTies() []ties {
	bySite := make([]ties, len(w.sites))
	parallel.Each(len(w.sites), 1, func(number int) {
		found := &bySite[number]
		for k := range w.Glimpses[number] {
			seen, t := &w.Glimpses[number][k], &w.sites[number].Tracks[k]
			if seen.Vessel == scene.None || seen.Strange && w.roles[seen.Vessel] == state.Awake {
				found.mmsis = append(found.mmsis, t.Report.MMSI)
			}
			if seen.Vessel == scene.None || w.roles[seen.Vessel] != state.Awake || !w.Outlines[seen.Vessel].Entangled {
				continue
			}
			if t.HeldOn != seen.Vessel && t.HeldOn != scene.None {
				found.places = append(found.places, t.HeldOn)
			}
			if t.Home != w.Outlines[seen.Vessel].ID {
				found.places = append(found.places, w.before.PlaceOf(t.Home))
			}
		}
	})
	return bySite
}

// findOwnTies returns those of the vessels in some places that are awake, and are unsettled or have had other ids.
func (w *waking) findOwnTies(first, end int) (found ties) {
	for g := first; g < end; g++ {
		if w.roles[g] != state.Awake || w.Outlines[g].IsSettled() && !w.Outlines[g].ListsIDs {
			continue
		}
		v, last := w.before.Vessels[g], uint32(0)
		for _, mmsi := range [...]uint32{v.MMSI, v.BondMMSI, v.RestedMMSI, v.Told.MMSI} {
			if mmsi != 0 && mmsi != last {
				found.mmsis, last = append(found.mmsis, mmsi), mmsi
			}
		}
		for _, id := range v.Was {
			if id != 0 {
				found.places = append(found.places, w.before.PlaceOf(id))
			}
		}
	}
	return found
}

func (w *waking) missingOrDoubted() *lookup.Table[uint32] {
	named := lookup.New[uint32](len(w.Outlines))
	for k := range w.before.Gone {
		named.Add(w.before.Gone[k].MMSI)
	}
	for _, d := range slices.Concat(w.before.Distrusted, w.now.Leaps) {
		named.Add(d.MMSI)
	}
	for _, s := range w.now.Silences {
		named.Add(s.MMSI)
	}
	return named
}
