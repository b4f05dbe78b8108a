package naming

import (
	"iter"
	"maps"
	"math"
	"slices"

	"coastpic/internal/tracking/local"
	"coastpic/internal/tracking/scene"
	"coastpic/internal/tracking/state"
	"coastpic/internal/tracking/trackid"
)

// In an outage vessels turn, and trackers exchange and reuse their labels, so the first report that continues a local track may be a
// neighbour's. And the sites come back one by one, so that for some seconds a single poor one can lead an id astray. The memory
// therefore lists each vessel that is cut off, with what it can be known by, and recognise.go gives its id to whichever vessel
// is plainly that one. Where none is, the id stays with its local tracks after a short outage, and is given up after a long one.

// cutOffAfterMs is how long a vessel goes unreported before it can count as cut off.
const cutOffAfterMs = 3000

// goneAfterMs is how long it goes unreported before it gives up its id. After that its local tracks mislead too often.
const goneAfterMs = 30_000

// NotBack is the BackMs of a vessel that has not been reported since it was cut off.
const NotBack = math.MaxInt64

// MostMarks is how many of its labels a vessel is known again by.
const MostMarks = 12

// ListCutOff returns the vessels that had just been cut off before this step, and those that give up their ids in it. One is cut off
// once most of its local tracks have ended, and until its next report. It also returns the established ones that their sites have dropped.
func ListCutOff(m *state.Memory, vessels []state.Vessel, now *state.Moment) (list, dropped []state.Gone) {
	unheardMs := func(g int32) int64 { return now.TimeMs - m.Vessels[g].Fix.TimeMs }
	chosen := make([]bool, len(m.Vessels))
	going := make([]int32, len(chosen))
	givesUp := func(g int32) bool { return going[g] == 0 && unheardMs(g) > goneAfterMs }
	state.EachOf(vessels[:len(chosen)], func(v *state.Vessel, g int32) {
		if m.Vessels[g].ID != 0 && unheardMs(g) > cutOffAfterMs {
			var ended int32
			ended, going[g] = countEnded(m, g, now)
			chosen[g] = ended > going[g] && (v.BackMs != NotBack || givesUp(g))
		}
	})
	for place, g := range describeChosen(m, chosen, now) {
		if list = append(list, g); givesUp(place) {
			vessels[place].Naming = state.Naming{}
		}
		vessels[place].BackMs, chosen[place] = NotBack, false
	}
	lent := lentIDs(m)
	for g := range m.Vessels {
		if v := &vessels[g]; v.BackMs == NotBack && v.Fix.TimeMs > m.Vessels[g].Fix.TimeMs {
			v.BackMs = now.TimeMs
		}
		if v := m.Vessels[g]; chosen[g] && v.Fix.TimeMs-v.NamedMs >= state.YoungMs && !slices.Contains(lent, v.ID) {
			dropped = append(dropped, state.Gone{ID: v.ID, Fix: v.Fix})
		}
	}
	return list, dropped
}

// countEnded counts the local tracks that a vessel of an excerpt had before the step, by whether they have ended.
// It stops once half are going.
func countEnded(m *state.Memory, g int32, now *state.Moment) (ended, going int32) {
	members := m.MembersOf(now.Excerpt.Places[g])
	for _, of := range members {
		if 2*int(going) >= len(members) {
			break
		}
		if int(of.Site) >= len(m.Sites) {
			continue
		}
		if site := &m.Sites[of.Site]; site.Standing(m.Track(of), &now.Sites[of.Site], now.HeardMs(site.NewestMs)) == scene.Ended {
			ended++
		} else {
			going++
		}
	}
	return ended, going
}

// listEmptied takes the ids from the vessels that this step has left no local tracks, and returns them and the absorbed as they were in the memory.
func listEmptied(m *state.Memory, vessels []state.Vessel, s *scene.Scene, now *state.Moment) (list []state.Gone) {
	chosen := make([]bool, len(m.Vessels))
	for g := range chosen {
		chosen[g] = vessels[g].ID != 0 && len(s.Groups[g].Members) == 0
	}
	for place, g := range describeChosen(m, chosen, now) {
		g.ID, vessels[place].Naming = vessels[place].ID, state.Naming{}
		list = append(list, g)
	}
	return append(list, listAbsorbed(m, vessels, now)...)
}

// listAbsorbed returns the established dark vessels whose ids this step has ended in a neighbour's track. A craft that passes
// a ship, or coasts through one, often comes out again.
func listAbsorbed(m *state.Memory, vessels []state.Vessel, now *state.Moment) (list []state.Gone) {
	ended := map[trackid.ID]bool{}
	for g := range vessels {
		for _, taken := range vessels[g].Took {
			ended[taken.ID] = true
		}
	}
	for g := range vessels {
		if vessels[g].RenamedMs == now.TimeMs {
			delete(ended, vessels[g].ID) // it has only passed to another group
		}
	}
	chosen := make([]bool, len(m.Vessels))
	for g := range chosen {
		v := m.Vessels[g]
		rejoins := v.SplitOff || v.WholeID != 0 && now.TimeMs-v.Fix.TimeMs < cutOffAfterMs // what it was known to be a part of
		chosen[g] = vessels[g].ID == 0 && ended[v.ID] && v.MMSI == 0 && !rejoins && v.Fix.TimeMs-v.NamedMs >= state.YoungMs
	}
	for _, g := range describeChosen(m, chosen, now) {
		g.Absorbed = true
		list = append(list, g)
	}
	return list
}

// tracksOf yields the local tracks that the chosen vessels of an excerpt had before the step, each with its site's number.
func tracksOf(m *state.Memory, chosen []bool, now *state.Moment) iter.Seq2[int, *local.Track] {
	return func(yield func(int, *local.Track) bool) {
		for g, is := range chosen {
			if !is {
				continue
			}
			for _, of := range m.MembersOf(now.Excerpt.Places[g]) {
				if int(of.Site) >= len(m.Sites) {
					continue
				}
				t := *m.Track(of)
				if t.Vessel = int32(g); !yield(int(of.Site), &t) {
					return
				}
			}
		}
	}
}

// isInAShadow reports whether it had switched off, and its sites work on. It must not get rid of its name that way. But another
// vessel must not get it either, so it is known only by holding its course, and not for long.
func isInAShadow(g *state.Gone) bool { return g.Marks == nil && g.MMSI == 0 && g.DarkMMSI != 0 }

// describeChosen yields those of the chosen vessels that could be known again, each with its place.
func describeChosen(m *state.Memory, chosen []bool, now *state.Moment) iter.Seq2[int32, state.Gone] {
	found := map[int32]state.Gone{}
	for number, t := range tracksOf(m, chosen, now) {
		if t.Superseded {
			continue
		}
		g, site, described := found[t.Vessel], &m.Sites[number], &now.Sites[number]
		if t.Report.IsBroadcast(described) && (g.MMSI == 0 || t.Report.MMSI == m.Vessels[t.Vessel].MMSI) {
			g.Once = (g.Once || g.MMSI == 0) && t.MeasuredMs() <= min(t.SinceMs, m.Vessels[t.Vessel].HeardFromMs)
			g.MMSI = t.Report.MMSI
		}
		g.Leapt = g.Leapt || t.Leap.IsPlain()
		if !site.HasDropped(t, described) && len(g.Marks) < MostMarks {
			g.Marks = append(g.Marks, state.SiteLabel{Site: int32(number), Key: t.Key})
		}
		found[t.Vessel] = g
	}
	return func(yield func(int32, state.Gone) bool) {
		for _, place := range slices.Sorted(maps.Keys(found)) {
			g := found[place]
			g.ID, g.Fix = m.Vessels[place].ID, m.Vessels[place].Fix
			v := m.Vessels[place]
			if v.Told.MMSI == g.MMSI {
				g.Swerve = v.Told.Swerve
			}
			if v.IsSteady() {
				g.DarkMMSI, g.Particulars = v.MMSI, v.Particulars
			}
			if (g.MMSI != 0 || g.Marks != nil || v.Dark && v.IsSteady()) && !yield(place, g) {
				return
			}
		}
	}
}

// stillGone returns a list without the vessels that are back, or have been gone too long.
func stillGone(list []state.Gone, vessels []state.Vessel, nowMs int64) []state.Gone {
	if len(list) == 0 {
		return nil
	}
	back := heldIDs(list, vessels, nowMs)
	return slices.DeleteFunc(list, func(g state.Gone) bool {
		return back[g.ID] || nowMs-g.TimeMs > state.GoneKeptMs || g.Absorbed && !isKnownByPlace(&g, nowMs)
	})
}

// KeepGone gives a memory its lists, and returns how many ids it has no room for. There is room for the largest fleet that it
// has had, twice over, so no outage fills it. Only sites that invent and abandon vessels by the thousand can.
func KeepGone(m *state.Memory, before *state.Memory, list []state.Gone, gaps []state.Gap) (forgotten int) {
	m.MostVessels = max(before.MostVessels, len(m.Vessels))
	room := m.Room()
	m.Gone, m.Gaps = list[max(0, len(list)-room):], gaps[max(0, len(gaps)-room):]
	return max(len(list)-len(m.Gone), len(gaps)-len(m.Gaps))
}

// heldIDs returns which of a list's ids some vessel holds.
func heldIDs(list []state.Gone, vessels []state.Vessel, nowMs int64) map[trackid.ID]bool {
	held := make(map[trackid.ID]bool, len(list))
	for k := range list {
		held[list[k].ID] = false
	}
	for g := range vessels {
		if _, listed := held[vessels[g].ID]; listed && vessels[g].HoldsID(nowMs) {
			held[vessels[g].ID] = true
		}
	}
	return held
}

// newestOfEach returns a list in which no id comes twice. A vessel can go again before it has held its id. Of two entries
// with one fix it keeps the first, which was made before any label was forgotten.
func newestOfEach(list []state.Gone) []state.Gone {
	newest := make(map[trackid.ID]int, len(list))
	for k := range list {
		if other, listed := newest[list[k].ID]; !listed || list[k].TimeMs != list[other].TimeMs {
			newest[list[k].ID] = k
		}
	}
	kept := list[:0]
	for k, g := range list {
		if newest[g.ID] == k {
			kept = append(kept, g)
		}
	}
	return kept
}
