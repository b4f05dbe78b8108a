package naming

import (
	"cmp"
	"slices"

	"coastpic/api"
	"coastpic/internal/tracking/local"
	"coastpic/internal/tracking/predict"
	"coastpic/internal/tracking/scene"
	"coastpic/internal/tracking/state"
	"coastpic/internal/tracking/tether"
	"coastpic/internal/tracking/trackid"
)

// An operator's merge may be a mistake, so it changes no vessel. It is a link: both go on being tracked, each under its own id,
// and are only drawn as one. Each step finds the links again from the rulings, so an undo has nothing to put back.

// link is the groups that are drawn as one track. The first that has an id names it.
type link []int32

// linksOf returns the links of the merges in force. A merge of which only one side is left is a link of one. Their order
// depends on no id or age, so that both memories and every sector agree on it.
func linksOf(vessels []state.Vessel, s *scene.Scene, sites local.Sites, now *state.Moment) (links []link) {
	for _, sides := range ruledMerges(s, sites, now) {
		var joined link
		for _, g := range sides {
			if g != scene.None && vessels[g].Host != scene.None {
				g = vessels[g].Host
			}
			if k := linkWith(links, g); k != scene.None {
				joined = append(joined, links[k]...)
				links = slices.Delete(links, k, k+1)
			} else if g != scene.None && !slices.Contains(joined, g) {
				joined = append(joined, g)
			}
		}
		if joined != nil {
			links = append(links, joined)
		}
	}
	for _, l := range links {
		slices.SortStableFunc(l, func(a, b int32) int { return cmp.Compare(precedence(&vessels[a]), precedence(&vessels[b])) })
	}
	return links
}

// ruledMerges returns each two groups that an operator has called one vessel, and has not parted since. Either may be none.
func ruledMerges(s *scene.Scene, sites local.Sites, now *state.Moment) (merges [][2]int32) {
	votes := make([][2]state.Tally, len(now.Rulings)) // for groups
	for k := range now.Rulings {
		for part := range votes[k] {
			votes[k][part] = groupsOf(&now.Rulings[k], part, s, sites, now)
		}
	}
	partedSince := func(merge int, a, b int32) bool {
		for k := merge + 1; k < len(votes); k++ {
			leaning := func(g int32) int32 { return votes[k][0].Of(g) - votes[k][1].Of(g) }
			if now.Rulings[k].Split && leaning(a)*leaning(b) < 0 {
				return true
			}
		}
		return false
	}
	for k := range now.Rulings {
		if a, b := votes[k][0].Winner(), votes[k][1].Winner(); !now.Rulings[k].Split && !partedSince(k, a, b) {
			merges = append(merges, [2]int32{a, b})
		}
	}
	return merges
}

// linkWith returns the place of the link that has a group, or none.
func linkWith(links []link, g int32) int {
	return slices.IndexFunc(links, func(l link) bool { return slices.Contains(l, g) })
}

// precedence is least for the vessel whose name it would be worst to hide.
func precedence(v *state.Vessel) int {
	switch {
	case v.InDistress():
		return 0
	case v.MMSI != 0:
		return 1
	}
	return 2
}

// namer returns the group whose id the track has.
func (l link) namer(vessels []state.Vessel) int32 {
	return l[max(0, slices.IndexFunc(l, func(g int32) bool { return vessels[g].ID != 0 || vessels[g].Shown }))]
}

// bearerOf returns the group that must take an id from outside, for a group's track to be shown under it.
func bearerOf(id trackid.ID, g int32, links []link, vessels []state.Vessel) int32 {
	k := linkWith(links, g)
	if k == scene.None {
		return g
	}
	if has := slices.IndexFunc(links[k], func(h int32) bool { return vessels[h].ID == id }); has != scene.None {
		return links[k][has]
	}
	return links[k].namer(vessels)
}

// keepLinkedIDs lets a merged track keep its id when the vessel that named it has ended. If that may yet return, the id is only listed.
func keepLinkedIDs(links []link, vessels []state.Vessel, awaited []state.Gone, s *scene.Scene, nowMs int64) {
	shownAs := map[int32]trackid.ID{}
	for _, l := range links {
		namer := &vessels[l.namer(vessels)]
		for _, g := range l {
			id := vessels[g].ShownAs
			answersToIt := func(h int32) bool { return vessels[h].ID == id || slices.Contains(vessels[h].Was[:], id) }
			if id == 0 || slices.ContainsFunc(l, answersToIt) {
				continue
			}
			switch h := slices.IndexFunc(vessels, func(v state.Vessel) bool { return v.ID == id }); {
			case h != scene.None && vessels[h].Shown:
			case h != scene.None && len(s.Groups[h].Members) > 0, slices.ContainsFunc(awaited, func(a state.Gone) bool { return a.ID == id }):
				noteFormer(&namer.Naming, id, nowMs)
			default:
				rename(&namer.Naming, id, namer.NamedMs, nowMs)
			}
		}
		for _, g := range l {
			if &vessels[g] != namer {
				shownAs[g] = namer.ID
			}
		}
	}
	for g := range int32(len(vessels)) {
		vessels[g].ShownAs = shownAs[g]
	}
}

// giveIDsBack gives each vessel of an undone merge the id that it had. Most have kept it. But one that outlasts its partner
// has that one's, and one that has come from another sector has an id that was never shown. It returns their partners' ids, by group.
func giveIDsBack(links []link, vessels []state.Vessel, s *scene.Scene, sites local.Sites, now *state.Moment) (parted map[int32]trackid.ID) {
	parted = map[int32]trackid.ID{}
	for k := range now.Unmerges {
		undone := &now.Unmerges[k]
		votes := [2]state.Tally{groupsOf(undone, 0, s, sites, now), groupsOf(undone, 1, s, sites, now)}
		for part := range votes {
			g, partner := votes[part].Winner(), votes[1-part].Winner()
			if g == scene.None || !vessels[g].Shown || linkWith(links, g) != scene.None || partner != scene.None && listedUnder(vessels, partner) == g {
				continue
			}
			v, own, partners := &vessels[g], trackid.Parse(undone.IDs[part]), trackid.Parse(undone.IDs[1-part])
			if (v.ID == partners || v.ShownAs != 0) && !slices.ContainsFunc(vessels, func(other state.Vessel) bool { return other.ID == own }) {
				takeBack(v, own, &s.Groups[g], s, sites, now.TimeMs)
			}
			if unlist(&v.Naming, partners); v.ID != partners {
				parted[g] = partners
			}
		}
	}
	return parted
}

// groupsOf counts the sources of one part of a ruling by their groups.
func groupsOf(r *state.Ruling, part int, s *scene.Scene, sites local.Sites, now *state.Moment) (votes state.Tally) {
	for _, source := range predict.SourcesOf(r, part, s, sites, now) {
		votes.Add(source.Group)
	}
	return votes
}

// refusePartners drops the claims of parted vessels to their partners' ids. Those rest on word from before the undo.
func refusePartners(claims []claim, parted map[int32]trackid.ID) {
	for g, partners := range parted {
		if claims[g].id == partners {
			claims[g] = claim{}
		}
	}
}

// withoutBorrowedIDs has a vessel of an undone merge sought under its own id, if it went under its partner's.
func withoutBorrowedIDs(list []state.Gone, now *state.Moment) []state.Gone {
	for _, undone := range now.Unmerges {
		for part, id := range undone.IDs {
			lender, borrower := now.Merges.Side(undone.Act, part, id), now.Merges.Side(undone.Act, 1-part, undone.IDs[1-part])
			lent := trackid.Parse(id)
			k := slices.IndexFunc(list, func(g state.Gone) bool { return g.ID == lent })
			if k != scene.None && lender.Last.TimeMs != 0 && list[k].TimeMs-lender.Last.TimeMs > state.YoungMs && list[k].TimeMs <= borrower.Last.TimeMs {
				list[k].ID = trackid.Parse(borrower.ID)
				list = newestOfEach(list)
			}
		}
	}
	return list
}

func ruleOutPartners(vessels []state.Vessel, parted map[int32]trackid.ID) {
	for g, partners := range parted {
		others := slices.DeleteFunc(slices.Clone(vessels[g].MaybeWas), func(c state.Candidate) bool { return c.ID == partners })
		vessels[g].MaybeWas = append([]state.Candidate(nil), others...)
	}
}

// takeBack gives a vessel an id, as if its local tracks had always been listed under that.
func takeBack(v *state.Vessel, id trackid.ID, g *scene.Group, s *scene.Scene, sites local.Sites, nowMs int64) {
	rename(&v.Naming, id, v.NamedMs, nowMs)
	v.Provisional = false
	for _, i := range g.Members {
		sites.TrackOf(&s.Sources[i]).Home = id
	}
}

// unlist takes back the word that a vessel has had an id.
func unlist(n *state.Naming, id trackid.ID) {
	_ = slices.DeleteFunc(n.Was[:], func(former trackid.ID) bool { return former == id }) // which clears the end
	n.Took = append([]state.Takeover(nil), slices.DeleteFunc(slices.Clone(n.Took), func(t state.Takeover) bool { return t.ID == id })...)
}

// lentIDs returns the ids that other vessels are drawn under, and so go on with.
func lentIDs(m *state.Memory) (ids []trackid.ID) {
	for g := range m.Vessels {
		if id := m.Vessels[g].ShownAs; id != 0 {
			ids = append(ids, id)
		}
	}
	return ids
}

// body returns the group whose state the track has, or none if none is shown. A ship's name is put on no other ship's hull
// while its own is reported.
func (l link) body(vessels []state.Vessel, s *scene.Scene) int32 {
	body := int32(scene.None)
	for _, g := range l {
		switch v := &vessels[g]; {
		case !v.Shown:
		case body == scene.None, s.Groups[g].Standing < s.Groups[body].Standing:
			body = g
		case s.Groups[g].Standing == s.Groups[body].Standing && tether.Outranks(vessels, s, g, body) && (v.MMSI == 0 || v.MMSI == vessels[body].MMSI):
			body = g
		}
	}
	return body
}

// Merger is how a link is drawn.
type Merger struct {
	Body   int32
	Link   link
	Vessel state.Vessel // the body's, with the name of the link
	Others []trackid.ID // of the rest, present and former
}

// Renumber changes a merger's groups to their places, which come after one for none.
func (m *Merger) Renumber(places []int32) {
	m.Body = places[m.Body+1]
	for k, g := range m.Link {
		m.Link[k] = places[g+1]
	}
}

// mergersOf returns how the links of several groups are drawn.
func mergersOf(links []link, vessels []state.Vessel, s *scene.Scene) (mergers []*Merger) {
	for _, l := range links {
		body := l.body(vessels, s)
		if body == scene.None || len(l) == 1 {
			continue
		}
		m, namer := &Merger{Body: body, Link: l, Vessel: vessels[body]}, &vessels[l.namer(vessels)]
		if m.Vessel.Naming, m.Vessel.WholeID = namer.Naming, 0; m.Vessel.MMSI == 0 && namer.MMSI != 0 {
			m.Vessel.Identity = namer.Identity
			m.Vessel.Dark = namer.Dark || !namer.Shown
		}
		for _, g := range l {
			v := &vessels[g]
			m.Others = append(append(m.Others, v.ID), v.Was[:]...)
			m.Vessel.Sightings, m.Vessel.Existence = max(m.Vessel.Sightings, v.Sightings), max(m.Vessel.Existence, v.Existence)
			m.Vessel.Status = graverStatus(m.Vessel.Status, v.Status)
		}
		m.Vessel.Conflict = m.Vessel.Conflict && l.hasNamesakeOutside(m.Vessel.MMSI, vessels)
		mergers = append(mergers, m)
	}
	return mergers
}

// graverStatus returns the first, unless only the second tells of a loss of command. A call for help reaches the watch by itself.
func graverStatus(first, second api.Optional[uint8]) api.Optional[uint8] {
	const notUnderCommand = 2
	if !state.IsCall(first) && second == api.Some[uint8](notUnderCommand) {
		return second
	}
	return first
}

func (l link) hasNamesakeOutside(mmsi uint32, vessels []state.Vessel) bool {
	for g := range int32(len(vessels)) {
		if v := &vessels[g]; v.Conflict && v.MMSI == mmsi && !slices.Contains(l, g) {
			return true
		}
	}
	return false
}
