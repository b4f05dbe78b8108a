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

// isDormant reports whether a vessel is neither reported nor shown.
func (v *vessel) isDormant(g *scene.Group) bool {
	return len(g.Members) == 0 || !v.shown && g.Standing == scene.Ended
}

// holdsID reports whether a vessel's id is no longer open to one that returns. A young one's is: its first report may have misled.
func (v *vessel) holdsID(g *scene.Group, nowMs int64) bool {
	return v.id != 0 && !v.isDormant(g) && nowMs-v.namedMs >= youngMs
}

// isRevived reports whether a vessel that was dormant is reported again, and only by strands that are new to it.
func isRevived(before *Memory, g int32, s *scene.Scene) bool {
	isOwn := func(i int32) bool { return s.Sources[i].Former == g && s.Sources[i].Standing != scene.Ended }
	group := &s.Groups[g]
	return int(g) < len(before.vessels) && !before.vessels[g].shown && group.Standing != scene.Ended && !slices.ContainsFunc(group.Members, isOwn)
}

// dormantMarks returns what the dormant vessels are known by: the strands that they lose in this step, and those that they keep.
// A track that its site has dropped is over, and its label may be given to another, so only those of sites that had fallen silent count.
// A broadcast always does. All of a vessel's strands count, since any of its sites may be the first to come back.
// One that has been revived may have been so by a neighbour's report. It counts as having lost all, and is young again.
func dormantMarks(before *Memory, vessels []vessel, s *scene.Scene, sites siteList, now *moment) (lost, kept []gone) {
	dormant := make([]bool, len(vessels))
	for g := range vessels {
		dormant[g] = vessels[g].id != 0 && (vessels[g].isDormant(&s.Groups[g]) || isRevived(before, int32(g), s))
	}
	if !slices.Contains(dormant, true) {
		return nil, nil
	}
	for number := range before.sites {
		site := &before.sites[number]
		for k := range site.strands {
			t := &site.strands[k]
			if !dormant[t.vessel] || t.superseded {
				continue
			}
			v, m, r := &vessels[t.vessel], markOf(t, number, now), t.report
			switch known := (gone{m, v.id, t.timeMs, r.Lat, r.Lon, r.Ve, r.Vn}); {
			case m.mmsi == 0 && site.newestMs > site.endMs(t, &now.Sites[number]):
			case !v.isDormant(&s.Groups[t.vessel]):
				lost, v.namedMs = append(lost, known), now.TimeMs
			case sites.keep(number, t):
				kept = append(kept, known)
			default:
				lost = append(lost, known)
			}
		}
	}
	return lost, kept
}

// goneAfter returns a list without the vessels that are back, or have been gone too long. It adds the marks that a dormant
// vessel has kept if another has taken its id, since that may be a mistake, and nothing else could then put it right.
func goneAfter(list, kept []gone, vessels []vessel, s *scene.Scene, nowMs int64) []gone {
	if len(list)+len(kept) == 0 {
		return nil
	}
	back, awake := make(map[ID]bool, len(vessels)), map[ID]bool{}
	for g := range vessels {
		v, group := &vessels[g], &s.Groups[g]
		if back[v.id] = v.holdsID(group, nowMs); !back[v.id] && !v.isDormant(group) {
			awake[v.id] = true
		}
	}
	list = append(list, slices.DeleteFunc(kept, func(g gone) bool { return !awake[g.id] })...)
	return thinned(slices.DeleteFunc(list, func(g gone) bool { return back[g.id] || nowMs-g.timeMs > goneKeptMs }))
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

// keep reports whether a site still has an earlier strand, under its label. One that has turned meanwhile begins anew.
func (l siteList) keep(number int, t *strand) bool {
	if number >= len(l) {
		return false
	}
	k, found := l[number].find(t.key)
	return found && l[number].strands[k].sinceMs == t.sinceMs
}

// An earlier id is given back for this much proof.
const enoughProof = 2

// proof says how well a strand with the mark shows that it is of the vessel. An MMSI is enough wherever that can have got to. A label
// may have been used again, so its vessel must have roughly held its course, or have another of its labels too.
func (g *gone) proof(t *strand) int32 {
	const slackM, driftSpeed, fastest = 300, 1, 25
	seconds := float64(t.timeMs-g.timeMs) / 1000
	d := g.offCourse(t, geo.ScaleAt(g.lat), seconds)
	within := func(speed float64) bool {
		withinM := slackM + float64(speed*seconds)
		return d.LengthM2() <= withinM*withinM
	}
	switch {
	case seconds < 0 || seconds > goneKeptMs/1000:
	case within(driftSpeed + float64(max(g.ve, -g.ve, g.vn, -g.vn)/2)), within(fastest) && g.mmsi != 0:
		return enoughProof
	case within(fastest):
		return enoughProof / 2
	}
	return 0
}

// offCourse returns the way to a strand from where the vessel was after it had held its course for some time.
func (g *gone) offCourse(t *strand, scale geo.Scale, seconds float64) gaussian.Vector {
	return gaussian.Vector{
		E: float64(geo.WrapLon(t.report.Lon-g.lon)*scale.EastM) - float64(g.ve*seconds),
		N: float64((t.report.Lat-g.lat)*scale.NorthM) - float64(g.vn*seconds),
	}
}

// claimForgotten claims an earlier id for each vessel that is about to get its first, or has just got it, if that id is free.
// The first site to report it again may know it by a new label, or not have known it before.
func claimForgotten(claims []claim, vessels []vessel, forgotten []gone, s *scene.Scene, sites siteList, now *moment) {
	if len(forgotten)+len(now.Awaited) == 0 {
		return
	}
	var known *recollection
	var claimants []int
	best := map[ID]int32{}
	for g := range vessels {
		if v := &vessels[g]; !v.shown || claims[g].id != 0 || v.holdsID(&s.Groups[g], now.TimeMs) {
			continue
		}
		if known == nil {
			known = recollect(forgotten, vessels, s, now)
		}
		claims[g] = known.claimOf(&s.Groups[g], vessels[g].id, s, sites, now)
		if claims[g].namedMs = now.TimeMs; vessels[g].id != 0 {
			claims[g].namedMs = vessels[g].namedMs
		}
		claimants, best[claims[g].id] = append(claimants, g), max(best[claims[g].id], claims[g].strength)
	}
	for _, g := range claimants {
		if claims[g].strength < best[claims[g].id] { // to have come first with less proof counts for nothing
			claims[g] = claim{}
		}
	}
}

// recollection is the earlier ids, by what their vessels are known by.
type recollection struct {
	gone    map[mark]*gone // the newest of each
	awaited map[mark]*Name // by their receivers' labels
	taken   map[ID]bool
	senders map[ID]bool // those that broadcast
	labels  labelCheck
}

func recollect(forgotten []gone, vessels []vessel, s *scene.Scene, now *moment) *recollection {
	r := &recollection{gone: make(map[mark]*gone, len(forgotten)), awaited: map[mark]*Name{}, taken: make(map[ID]bool, len(vessels)), senders: map[ID]bool{}}
	for k := range forgotten {
		g := &forgotten[k]
		if r.gone[g.mark] = g; g.mmsi != 0 {
			r.senders[g.id] = true
		}
	}
	r.labels = labelCheck{gone: r.gone, held: func(site int32, k int) ID {
		if g := s.Sources[s.Sites[site].Sources[k]].Group; r.taken[vessels[g].id] {
			return vessels[g].id
		}
		return 0
	}}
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
		r.taken[vessels[g].id] = vessels[g].holdsID(&s.Groups[g], now.TimeMs)
	}
	return r
}

// claimOf returns a group's claim to the free id that its strands prove best, or none. No label makes it a vessel of another MMSI.
func (r *recollection) claimOf(g *scene.Group, has ID, s *scene.Scene, sites siteList, now *moment) (best claim) {
	proofs, sent := map[ID]int32{}, []ID(nil)
	var lone *scene.Source // whose label is all the proof
	for _, i := range g.Members {
		if source := &s.Sources[i]; source.Broadcast && source.Standing != scene.Ended {
			id, _ := r.idOf(source, sites, now)
			sent = append(sent, id)
		}
	}
	for _, i := range g.Members {
		id, proof := r.idOf(&s.Sources[i], sites, now)
		if proof == 0 || r.taken[id] || r.senders[id] && sent != nil && !slices.Contains(sent, id) {
			continue
		}
		if proofs[id] += proof; proofs[id] >= enoughProof && proofs[id] > best.strength {
			if best, lone = (claim{id: id, strength: proofs[id]}), nil; proofs[id] == proof && !s.Sources[i].Broadcast {
				lone = &s.Sources[i]
			}
		}
	}
	if lone != nil && best.id != has && !r.labels.isBorneOut(lone.Site, sites.strandOf(lone)) {
		return claim{}
	}
	return best
}

func (r *recollection) idOf(source *scene.Source, sites siteList, now *moment) (_ ID, proof int32) {
	t, site := sites.strandOf(source), int(source.Site)
	own := markOf(t, site, now)
	if g := r.gone[own]; g != nil && g.proof(t) > 0 && (own.mmsi != 0 || !r.labels.areRenumbered(source.Site, sites)) {
		return g.id, g.proof(t)
	}
	if name := r.awaited[mark{site: int32(site), key: t.key}]; name != nil && own.mmsi != 0 && (name.Sender == 0 || name.Sender == own.mmsi) {
		return parseID(name.ID), enoughProof
	}
	return 0, 0
}

func (g *gone) code(c *codec) {
	integers(c, &g.mmsi)
	integers(c, &g.site)
	c.key(&g.key)
	integers(c, &g.id)
	integers(c, &g.timeMs)
	c.floats(&g.lat, &g.lon, &g.ve, &g.vn)
}
