package tracking

import (
	"cmp"
	"slices"

	"coastpic/api"
	"coastpic/internal/tracking/scene"
)

// An operator's merge may be a mistake, so it changes no vessel. It is a link: both go on being tracked, each under its own id,
// and are only drawn as one. Each step finds the links again from the rulings, so an undo has nothing to put back.

// link is the groups that are drawn as one track. The first that has an id names it.
type link []int32

// linksOf returns the links of the merges in force. A merge of which only one side is left is a link of one. Their order
// depends on no id or age, so that both memories and every sector agree on it.
func linksOf(vessels []vessel, s *scene.Scene, sites siteList, now *moment) (links []link) {
	for _, sides := range ruledMerges(s, sites, now) {
		var joined link
		for _, g := range sides {
			if g != none && vessels[g].host != none {
				g = vessels[g].host
			}
			if k := linkWith(links, g); k != none {
				joined = append(joined, links[k]...)
				links = slices.Delete(links, k, k+1)
			} else if g != none && !slices.Contains(joined, g) {
				joined = append(joined, g)
			}
		}
		if joined != nil {
			links = append(links, joined)
		}
	}
	for _, l := range links {
		slices.SortStableFunc(l, func(a, b int32) int { return cmp.Compare(vessels[a].precedence(), vessels[b].precedence()) })
	}
	return links
}

// linkWith returns the place of the link that has a group, or none.
func linkWith(links []link, g int32) int {
	return slices.IndexFunc(links, func(l link) bool { return slices.Contains(l, g) })
}

// precedence is least for the vessel whose name it would be worst to hide.
func (v *vessel) precedence() int {
	switch {
	case v.inDistress():
		return 0
	case v.mmsi != 0:
		return 1
	}
	return 2
}

// namer returns the group whose id the track has.
func (l link) namer(vessels []vessel) int32 {
	return l[max(0, slices.IndexFunc(l, func(g int32) bool { return vessels[g].id != 0 || vessels[g].shown }))]
}

// bearerOf returns the group that must take an id from outside, for a group's track to be shown under it.
func bearerOf(id ID, g int32, links []link, vessels []vessel) int32 {
	k := linkWith(links, g)
	if k == none {
		return g
	}
	if has := slices.IndexFunc(links[k], func(h int32) bool { return vessels[h].id == id }); has != none {
		return links[k][has]
	}
	return links[k].namer(vessels)
}

// keepLinkedIDs lets a merged track keep its id when the vessel that named it has ended. If that may yet return, the id is only listed.
func keepLinkedIDs(links []link, vessels []vessel, awaited []gone, s *scene.Scene, nowMs int64) {
	shownAs := map[int32]ID{}
	for _, l := range links {
		namer := &vessels[l.namer(vessels)]
		for _, g := range l {
			id := vessels[g].shownAs
			answersToIt := func(h int32) bool { return vessels[h].id == id || slices.Contains(vessels[h].was[:], id) }
			if id == 0 || slices.ContainsFunc(l, answersToIt) {
				continue
			}
			switch h := slices.IndexFunc(vessels, func(v vessel) bool { return v.id == id }); {
			case h != none && vessels[h].shown:
			case h != none && len(s.Groups[h].Members) > 0, slices.ContainsFunc(awaited, func(a gone) bool { return a.id == id }):
				namer.noteFormer(id, nowMs)
			default:
				namer.rename(id, namer.namedMs, nowMs)
			}
		}
		for _, g := range l {
			if &vessels[g] != namer {
				shownAs[g] = namer.id
			}
		}
	}
	for g := range int32(len(vessels)) {
		vessels[g].shownAs = shownAs[g]
	}
}

// giveIDsBack gives each vessel of an undone merge the id that it had. Most have kept it. But one that outlasts its partner
// has that one's, and one that has come from another sector has an id that was never shown. It returns their partners' ids, by group.
func giveIDsBack(links []link, vessels []vessel, s *scene.Scene, sites siteList, now *moment) (parted map[int32]ID) {
	parted = map[int32]ID{}
	for k := range now.Unmerges {
		undone := &now.Unmerges[k]
		votes := [2]tally{undone.groupsOf(0, s, sites, now), undone.groupsOf(1, s, sites, now)}
		for part := range votes {
			g, partner := votes[part].winner(), votes[1-part].winner()
			if g == none || !vessels[g].shown || linkWith(links, g) != none || partner != none && listedUnder(vessels, partner) == g {
				continue
			}
			v, own, partners := &vessels[g], parseID(undone.IDs[part]), parseID(undone.IDs[1-part])
			if (v.id == partners || v.shownAs != 0) && !slices.ContainsFunc(vessels, func(other vessel) bool { return other.id == own }) {
				v.takeBack(own, &s.Groups[g], s, sites, now.TimeMs)
			}
			if v.unlist(partners); v.id != partners {
				parted[g] = partners
			}
		}
	}
	return parted
}

// refusePartners drops the claims of parted vessels to their partners' ids. Those rest on word from before the undo.
func refusePartners(claims []claim, parted map[int32]ID) {
	for g, partners := range parted {
		if claims[g].id == partners {
			claims[g] = claim{}
		}
	}
}

// withoutBorrowedIDs has a vessel of an undone merge sought under its own id, if it went under its partner's.
func withoutBorrowedIDs(list []gone, now *moment) []gone {
	for _, undone := range now.Unmerges {
		for part, id := range undone.IDs {
			lender, borrower := now.Merges.Side(undone.Act, part, id), now.Merges.Side(undone.Act, 1-part, undone.IDs[1-part])
			lent := parseID(id)
			k := slices.IndexFunc(list, func(g gone) bool { return g.id == lent })
			if k != none && lender.Last.TimeMs != 0 && list[k].timeMs-lender.Last.TimeMs > youngMs && list[k].timeMs <= borrower.Last.TimeMs {
				list[k].id = parseID(borrower.ID)
				list = newestOfEach(list)
			}
		}
	}
	return list
}

func ruleOutPartners(vessels []vessel, parted map[int32]ID) {
	for g, partners := range parted {
		others := slices.DeleteFunc(slices.Clone(vessels[g].maybeWas), func(c candidate) bool { return c.id == partners })
		vessels[g].maybeWas = append([]candidate(nil), others...)
	}
}

// takeBack gives a vessel an id, as if its strands had always been listed under that.
func (v *vessel) takeBack(id ID, g *scene.Group, s *scene.Scene, sites siteList, nowMs int64) {
	v.rename(id, v.namedMs, nowMs)
	v.provisional = false
	for _, i := range g.Members {
		sites.strandOf(&s.Sources[i]).home = id
	}
}

// unlist takes back the word that a vessel has had an id.
func (n *naming) unlist(id ID) {
	_ = slices.DeleteFunc(n.was[:], func(former ID) bool { return former == id }) // which clears the end
	n.took = append([]takeover(nil), slices.DeleteFunc(slices.Clone(n.took), func(t takeover) bool { return t.id == id })...)
}

// lentIDs returns the ids that other vessels are drawn under, and so go on with.
func (m *Memory) lentIDs() (ids []ID) {
	for g := range m.vessels {
		if id := m.vessels[g].shownAs; id != 0 {
			ids = append(ids, id)
		}
	}
	return ids
}

// body returns the group whose state the track has, or none if none is shown. A ship's name is put on no other ship's hull
// while its own is reported.
func (l link) body(vessels []vessel, s *scene.Scene) int32 {
	body := int32(none)
	for _, g := range l {
		switch v := &vessels[g]; {
		case !v.shown:
		case body == none, s.Groups[g].Standing < s.Groups[body].Standing:
			body = g
		case s.Groups[g].Standing == s.Groups[body].Standing && outranks(vessels, s, g, body) && (v.mmsi == 0 || v.mmsi == vessels[body].mmsi):
			body = g
		}
	}
	return body
}

// merger is how a link is drawn.
type merger struct {
	body   int32
	link   link
	vessel vessel // the body's, with the name of the link
	others []ID   // of the rest, present and former
}

// renumber changes a merger's groups to their places, which come after one for none.
func (m *merger) renumber(places []int32) {
	m.body = places[m.body+1]
	for k, g := range m.link {
		m.link[k] = places[g+1]
	}
}

// mergersOf returns how the links of several groups are drawn.
func mergersOf(links []link, vessels []vessel, s *scene.Scene) (mergers []*merger) {
	for _, l := range links {
		body := l.body(vessels, s)
		if body == none || len(l) == 1 {
			continue
		}
		m, namer := &merger{body: body, link: l, vessel: vessels[body]}, &vessels[l.namer(vessels)]
		if m.vessel.naming, m.vessel.wholeID = namer.naming, 0; m.vessel.mmsi == 0 && namer.mmsi != 0 {
			m.vessel.identity = namer.identity
			m.vessel.dark = namer.dark || !namer.shown
		}
		for _, g := range l {
			v := &vessels[g]
			m.others = append(append(m.others, v.id), v.was[:]...)
			m.vessel.sightings, m.vessel.existence = max(m.vessel.sightings, v.sightings), max(m.vessel.existence, v.existence)
			m.vessel.status = graverStatus(m.vessel.status, v.status)
		}
		m.vessel.conflict = m.vessel.conflict && l.hasNamesakeOutside(m.vessel.mmsi, vessels)
		mergers = append(mergers, m)
	}
	return mergers
}

// graverStatus returns the first, unless only the second tells of a loss of command. A call for help reaches the watch by itself.
func graverStatus(first, second api.Optional[uint8]) api.Optional[uint8] {
	const notUnderCommand = 2
	if !isCall(first) && second == api.Some[uint8](notUnderCommand) {
		return second
	}
	return first
}

func (l link) hasNamesakeOutside(mmsi uint32, vessels []vessel) bool {
	for g := range int32(len(vessels)) {
		if v := &vessels[g]; v.conflict && v.mmsi == mmsi && !slices.Contains(l, g) {
			return true
		}
	}
	return false
}
