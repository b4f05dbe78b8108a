package tracking

import (
	"slices"

	"coastpic/internal/coast"
	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/geo"
	"coastpic/internal/tracking/scene"
)

// An outage can outlast any strand, and strands cannot be kept for long, since new reports would be drawn to them. So a
// memory keeps only the ids of the vessels that it has forgotten, and gives one back to a new vessel that is plainly the same.

const (
	// goneKeptMs is less than a sector remembers which of its ids it has given to a neighbour.
	goneKeptMs = 30 * 60_000
	mostGone   = 50_000
)

// gone is a vessel that has been forgotten, as one of its strands last reported it.
type gone struct {
	mark
	id               ID
	timeMs           int64
	lat, lon, ve, vn float64
}

// mark is what a vessel is known again by: a broadcast's MMSI, or else a site's label.
type mark struct {
	mmsi uint32
	site int32
	key  Key
}

func markOf(t *strand, site int, now *moment) mark {
	if t.report.isBroadcast(&now.Sites[site]) {
		return mark{mmsi: t.report.MMSI}
	}
	return mark{site: int32(site), key: t.key}
}

// goneAfter returns a memory's list after a step. A track that its site has dropped is over, and its label may be given to
// another, so only those of sites that had fallen silent are added. A broadcast always is. A vessel's strands are forgotten
// one by one, and each is added then, since any of its sites may be the first to come back.
func goneAfter(before *Memory, vessels []vessel, s *scene.Scene, sites siteList, now *moment) []gone {
	back, fading := map[ID]bool{}, make([]bool, len(vessels))
	for g := range vessels {
		switch v := &vessels[g]; {
		case v.id == 0:
		case len(s.Groups[g].Members) == 0 || !v.shown && s.Groups[g].Standing == scene.Ended:
			fading[g] = true
		case len(before.gone) > 0:
			back[v.id] = true
		}
	}
	list := slices.DeleteFunc(slices.Clone(before.gone), func(g gone) bool { return back[g.id] || now.TimeMs-g.timeMs > goneKeptMs })
	if !slices.Contains(fading, true) {
		return list
	}
	for number := range before.sites {
		site := &before.sites[number]
		for k := range site.strands {
			t := &site.strands[k]
			if !fading[t.vessel] || t.superseded || sites.keep(number, t) && len(s.Groups[t.vessel].Members) > 0 {
				continue
			}
			if m, r := markOf(t, number, now), t.report; m.mmsi != 0 || site.newestMs <= site.endMs(t, &now.Sites[number]) {
				list = append(list, gone{m, vessels[t.vessel].id, t.timeMs, r.Lat, r.Lon, r.Ve, r.Vn})
			}
		}
	}
	return thinned(list)
}

// thinned brings a list within its bound. A whole coast has more strands than that, so each vessel gets an equal share, of its newest.
func thinned(list []gone) []gone {
	if len(list) <= mostGone {
		return list
	}
	left := map[ID]int{}
	for _, g := range list {
		left[g.id]++
	}
	share := max(1, mostGone/len(left))
	list = slices.DeleteFunc(list, func(g gone) bool {
		left[g.id]--
		return left[g.id] >= share
	})
	return list[max(0, len(list)-mostGone):]
}

// keep reports whether a site still has a strand with an earlier one's key.
func (l siteList) keep(number int, t *strand) bool {
	if number >= len(l) {
		return false
	}
	_, found := l[number].find(t.key)
	return found
}

// fits reports whether a report lies where the vessel can have got to. A label proves less than an MMSI, so its vessel
// must have roughly held its course.
func (g *gone) fits(t *strand) bool {
	const slackM, driftSpeed, fastest = 300, 1, 25
	seconds, scale := float64(t.timeMs-g.timeMs)/1000, geo.ScaleAt(g.lat)
	d := gaussian.Vector{
		E: float64(geo.WrapLon(t.report.Lon-g.lon)*scale.EastM) - float64(g.ve*seconds),
		N: float64((t.report.Lat-g.lat)*scale.NorthM) - float64(g.vn*seconds),
	}
	speed := driftSpeed + float64(max(g.ve, -g.ve, g.vn, -g.vn)/2)
	if g.mmsi != 0 {
		speed = fastest
	}
	withinM := slackM + float64(speed*seconds)
	return 0 <= seconds && seconds <= goneKeptMs/1000 && d.LengthM2() <= withinM*withinM
}

// claimForgotten claims an earlier id for each vessel that is about to get its first, if that id is free.
func claimForgotten(claims []claim, vessels []vessel, forgotten []gone, s *scene.Scene, sites siteList, now *moment) {
	unnamed := func(g int) bool { return vessels[g].shown && vessels[g].id == 0 && claims[g].id == 0 }
	if len(forgotten)+len(now.Awaited) == 0 {
		return
	}
	var known *recollection
	for g := range vessels {
		if !unnamed(g) {
			continue
		}
		if known == nil {
			known = recollect(forgotten, vessels, now)
		}
		for _, i := range s.Groups[g].Members {
			if id := known.idOf(sites.strandOf(&s.Sources[i]), int(s.Sources[i].Site), now); id != 0 && !known.taken[id] {
				claims[g], known.taken[id] = claim{id, now.TimeMs - youngMs, 1}, true
				break
			}
		}
	}
}

// recollection is the earlier ids, by what their vessels are known by.
type recollection struct {
	gone    map[mark]*gone // the newest of each
	awaited map[mark]*Name // by their receivers' labels
	taken   map[ID]bool
}

func recollect(forgotten []gone, vessels []vessel, now *moment) *recollection {
	r := &recollection{make(map[mark]*gone, len(forgotten)), map[mark]*Name{}, make(map[ID]bool, len(vessels))}
	for k := range forgotten {
		r.gone[forgotten[k].mark] = &forgotten[k]
	}
	numbers := now.numbers()
	for k := range now.Awaited {
		name := &now.Awaited[k]
		if name.Former {
			continue
		}
		for _, label := range name.Labels {
			number, known := numbers[label.Site]
			switch m, fix := (mark{site: int32(number), key: KeyOf(label.Label)}), name.Fix; {
			case known && fix != nil:
				r.gone[m] = &gone{m, parseID(name.ID), name.SeenMs, fix.Lat, fix.Lon, fix.Ve, fix.Vn}
			case known && now.Sites[number].Kind == coast.AIS:
				r.awaited[m] = name
			}
		}
	}
	for g := range vessels {
		r.taken[vessels[g].id] = true
	}
	return r
}

func (r *recollection) idOf(t *strand, site int, now *moment) ID {
	own := markOf(t, site, now)
	if g := r.gone[own]; g != nil && g.fits(t) {
		return g.id
	}
	if name := r.awaited[mark{site: int32(site), key: t.key}]; name != nil && own.mmsi != 0 && (name.Sender == 0 || name.Sender == own.mmsi) {
		return parseID(name.ID)
	}
	return 0
}

func (g *gone) code(c *codec) {
	integers(c, &g.mmsi)
	integers(c, &g.site)
	c.key(&g.key)
	integers(c, &g.id)
	integers(c, &g.timeMs)
	c.floats(&g.lat, &g.lon, &g.ve, &g.vn)
}
