package tracking

import (
	"iter"
	"maps"
	"slices"

	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/scene"
)

// In an outage vessels turn, and trackers exchange and reuse their labels, so the first report that continues a strand may be a
// neighbour's. A vessel that has gone unreported therefore gives up its id. The memory keeps that on a list, with what the vessel
// can be known by, and recognise.go gives it back.

const (
	// goneAfterMs is how long a vessel goes unreported before it gives up its id. Until then it cannot have got far.
	goneAfterMs = 15_000
	// goneKeptMs is less than a sector remembers which of its ids it has given to a neighbour.
	goneKeptMs = 30 * 60_000
	mostGone   = 25_000
	mostMarks  = 12
)

// fix is a vessel's consensus at the time of its newest report.
type fix struct {
	timeMs           int64
	lat, lon, ve, vn float64
	// The variances are along each axis.
	varianceM2, speedVariance float64
}

// follow takes up the consensus of a group that has a newer report.
func (f *fix) follow(g *scene.Group, s *scene.Scene, now *moment) {
	if g.Standing == scene.Ended {
		return
	}
	ageMs := int32(goneKeptMs)
	for source := range s.Voices(g) {
		ageMs = min(ageMs, source.AgeMs)
	}
	if timeMs := now.TimeMs - int64(ageMs); timeMs > f.timeMs {
		point := g.Point
		point.Advance(-float64(ageMs)/1000, g.Scale)
		lat, lon := now.place(&point)
		*f = fix{timeMs, lat, lon, g.Ve, g.Vn, (g.Cov[gaussian.EE] + g.Cov[gaussian.NN]) / 2, (g.Cov[gaussian.UU] + g.Cov[gaussian.VV]) / 2}
	}
}

// gone is a vessel that has given up its id.
type gone struct {
	id ID
	fix
	mmsi uint32 // that it was broadcasting, or 0
	// marks are its labels at the sites that had fallen silent. A track that its site has dropped is over, and its label may be given to another.
	marks []mark
	// partial means that it comes from a list which lacks its neighbours, so that nothing shows whether one of them fits better.
	partial bool
}

// mark is a site's label.
type mark struct {
	site int32
	key  Key
}

// unreported says of each of a memory's vessels whether it has an id, and had long gone unreported before this step.
func (m *Memory) unreported(now *moment) []bool {
	chosen := make([]bool, len(m.vessels))
	for g := range m.vessels {
		chosen[g] = m.vessels[g].id != 0 && now.TimeMs-m.vessels[g].fix.timeMs > goneAfterMs
	}
	for number, t := range m.strandsOf(chosen) {
		if site := &m.sites[number]; site.standing(t, &now.Sites[number], now.heardMs(site.newestMs)) != scene.Ended {
			chosen[t.vessel] = false
		}
	}
	return chosen
}

// emptied says of each of a memory's vessels whether it still has its id, though this step has left it no strands.
func (m *Memory) emptied(vessels []vessel, s *scene.Scene) []bool {
	chosen := make([]bool, len(m.vessels))
	for g := range chosen {
		chosen[g] = vessels[g].id != 0 && len(s.Groups[g].Members) == 0
	}
	return chosen
}

// strandsOf yields the strands of the chosen vessels, each with its site's number.
func (m *Memory) strandsOf(chosen []bool) iter.Seq2[int, *strand] {
	return func(yield func(int, *strand) bool) {
		if !slices.Contains(chosen, true) {
			return
		}
		for number := range m.sites {
			for k := range m.sites[number].strands {
				if t := &m.sites[number].strands[k]; chosen[t.vessel] && !yield(number, t) {
					return
				}
			}
		}
	}
}

// takeIDs takes the ids from those of the chosen vessels that could be known again, and returns them as they were in the memory.
func (m *Memory) takeIDs(chosen []bool, vessels []vessel, now *moment) (list []gone) {
	found := map[int32]gone{}
	for number, t := range m.strandsOf(chosen) {
		if t.superseded {
			continue
		}
		g, site, described := found[t.vessel], &m.sites[number], &now.Sites[number]
		if t.report.isBroadcast(described) && (g.mmsi == 0 || t.report.MMSI == m.vessels[t.vessel].mmsi) {
			g.mmsi = t.report.MMSI
		}
		if site.newestMs <= site.endMs(t, described) && len(g.marks) < mostMarks {
			g.marks = append(g.marks, mark{int32(number), t.key})
		}
		found[t.vessel] = g
	}
	for _, place := range slices.Sorted(maps.Keys(found)) {
		if g := found[place]; g.mmsi != 0 || g.marks != nil {
			g.id, g.fix, vessels[place].naming = vessels[place].id, m.vessels[place].fix, naming{}
			list = append(list, g)
		}
	}
	return list
}

// holdsID reports whether a vessel's id is no longer open to one that returns. A young one's is: its first report may have misled.
func (v *vessel) holdsID(nowMs int64) bool { return v.id != 0 && nowMs-v.namedMs >= youngMs }

// stillGone returns a list without the vessels that are back, or have been gone too long.
func stillGone(list []gone, vessels []vessel, nowMs int64) []gone {
	if len(list) == 0 {
		return nil
	}
	back := heldIDs(vessels, nowMs)
	list = slices.DeleteFunc(list, func(g gone) bool { return back[g.id] || nowMs-g.timeMs > goneKeptMs })
	return list[max(0, len(list)-mostGone):]
}

func heldIDs(vessels []vessel, nowMs int64) map[ID]bool {
	held := make(map[ID]bool, len(vessels))
	for g := range vessels {
		if vessels[g].holdsID(nowMs) {
			held[vessels[g].id] = true
		}
	}
	return held
}

// newestOfEach returns a list in which no id comes twice. A vessel can go again before it has held its id.
func newestOfEach(list []gone) []gone {
	left := make(map[ID]int, len(list))
	for k := range list {
		left[list[k].id]++
	}
	return slices.DeleteFunc(list, func(g gone) bool {
		left[g.id]--
		return left[g.id] > 0
	})
}

func (f *fix) code(c *codec) {
	integers(c, &f.timeMs)
	c.floats(&f.lat, &f.lon, &f.ve, &f.vn, &f.varianceM2, &f.speedVariance)
}

func (g *gone) code(c *codec) {
	integers(c, &g.id)
	integers(c, &g.mmsi)
	g.fix.code(c)
	list(c, &g.marks, func(m *mark) {
		integers(c, &m.site)
		c.key(&m.key)
	})
}
