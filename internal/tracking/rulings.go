package tracking

import (
	"slices"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/tracking/scene"
)

// ruledSources returns the sources of one part of a ruling.
func (r *Ruling) ruledSources(part int, s *scene.Scene, sites siteList, now *moment) []*scene.Source {
	sources := r.sourcesWith(part, now.Merges.Side(r.Act, part, r.IDs[part]).Ruled, s, sites, now)
	for i, report := range r.Parts[part] {
		number := now.siteNumber(report.Site)
		if number == none {
			continue
		}
		if k, found := sites[number].ruled(report, r.sequel(part, i)); found {
			sources = withSource(sources, s, number, k)
		}
	}
	return sources
}

// sourcesWith returns the sources that have had some of a part's later reports, but for those whose labels prove to be another vessel's.
func (r *Ruling) sourcesWith(part int, reports []api.ReportID, s *scene.Scene, sites siteList, now *moment) (sources []*scene.Source) {
	for _, report := range reports {
		number := now.siteNumber(report.Site)
		if number == none {
			continue
		}
		k, found := sites[number].holder(KeyOf(report.Label), report.TimeMs)
		if i := slices.IndexFunc(r.Parts[part], report.SameLabel); found && i != none {
			// A label that the sector first sees long after the act also looks reused.
			sequel := r.sequel(part, i)
			found = !sequel.Reused || sites[number].strands[k].sinceMs > sequel.NewestMs
		}
		if found {
			sources = withSource(sources, s, number, k)
		}
	}
	return sources
}

func withSource(sources []*scene.Source, s *scene.Scene, site, strand int) []*scene.Source {
	if source := &s.Sources[s.Sites[site].Sources[strand]]; !slices.Contains(sources, source) {
		return append(sources, source)
	}
	return sources
}

func (r *Ruling) sequel(part, i int) Sequel {
	if i < len(r.Sequels[part]) {
		return r.Sequels[part][i]
	}
	return Sequel{NewestMs: r.Parts[part][i].TimeMs}
}

// sourcesOf returns those too that a merge's vessel has got since, once it is undone.
func (r *Ruling) sourcesOf(part int, s *scene.Scene, sites siteList, now *moment) []*scene.Source {
	sources := r.ruledSources(part, s, sites, now)
	if r.Undone {
		return append(sources, r.sourcesWith(part, now.Merges.Side(r.Act, part, r.IDs[part]).Later, s, sites, now)...)
	}
	return sources
}

// groupsOf counts the sources of one part of a ruling by their groups.
func (r *Ruling) groupsOf(part int, s *scene.Scene, sites siteList, now *moment) (votes tally) {
	for _, source := range r.sourcesOf(part, s, sites, now) {
		votes.add(source.Group)
	}
	return votes
}

func (m *moment) siteNumber(id string) int {
	return slices.IndexFunc(m.Sites, func(site coast.Site) bool { return site.ID == id })
}

// ruled returns the place of the strand that a ruling means by a report: the one that had it, unless that has been outlived
// by one with the same label and vessel.
func (s *site) ruled(report api.ReportID, sequel Sequel) (int, bool) {
	key := KeyOf(report.Label)
	k, found := s.holder(key, report.TimeMs)
	if !found || s.strands[k].timeMs < sequel.NewestMs {
		k, found = s.holder(key, sequel.NewestMs)
	}
	if found && sequel.Reused && s.strands[k].key == key && s.strands[k].timeMs > sequel.NewestMs {
		return 0, false
	}
	return k, found
}

// holder returns the place of the strand that had a key at a time.
func (s *site) holder(key Key, timeMs int64) (int, bool) {
	held := func(k int) bool { return s.strands[k].had(key, timeMs) }
	if k, found := s.find(key); found && held(k) {
		return k, true
	}
	for k := range s.strands {
		if held(k) {
			return k, true
		}
	}
	return 0, false
}

// markSplits puts the sources that operators have parted on opposite sides.
func markSplits(s *scene.Scene, sites siteList, now *moment) {
	for k := range now.Rulings {
		ruling := &now.Rulings[k]
		if !ruling.Split {
			continue
		}
		var parts [2][]*scene.Source
		var taken scene.Sides
		for part := range parts {
			for _, source := range ruling.sourcesOf(part, s, sites, now) {
				parts[part], taken = append(parts[part], source), taken|source.Side
			}
		}
		for part, side := range taken.Unused(k) {
			for _, source := range parts[part] {
				source.Side |= side
			}
		}
		splitOff(s, parts)
	}
}

// splitOff gives one part of a split a new group, wherever a group has both. The other part goes on as the vessel, with its id:
// the one with its broadcast, or else the first, which is what the operator left in the track.
func splitOff(s *scene.Scene, parts [2][]*scene.Source) {
	for _, first := range parts[0] {
		g := first.Group
		within := func(source *scene.Source) bool { return source.Group == g }
		sends := func(source *scene.Source) bool {
			return within(source) && source.Broadcast && source.MMSI == s.Groups[g].Known
		}
		if !slices.ContainsFunc(parts[1], within) {
			continue
		}
		leaving := parts[1]
		if slices.ContainsFunc(parts[1], sends) && !slices.ContainsFunc(parts[0], sends) {
			leaving = parts[0]
		}
		var stay, leave []int32
		for _, i := range s.Groups[g].Members {
			if slices.Contains(leaving, &s.Sources[i]) {
				leave = append(leave, i)
			} else {
				stay = append(stay, i)
			}
		}
		if stay == nil { // both parts have come to mean one strand
			continue
		}
		for _, i := range leave {
			s.Sources[i].Group, s.Sources[i].TenureS = int32(len(s.Groups)), 0
		}
		s.Groups[g].Members = stay
		s.Groups = append(s.Groups, scene.Group{Members: leave, Parent: g})
	}
}

// ruledMerges returns each two groups that an operator has called one vessel, and has not parted since. Either may be none.
func ruledMerges(s *scene.Scene, sites siteList, now *moment) (merges [][2]int32) {
	votes := make([][2]tally, len(now.Rulings)) // for groups
	for k := range now.Rulings {
		for part := range votes[k] {
			votes[k][part] = now.Rulings[k].groupsOf(part, s, sites, now)
		}
	}
	partedSince := func(merge int, a, b int32) bool {
		for k := merge + 1; k < len(votes); k++ {
			leaning := func(g int32) int32 { return votes[k][0].of(g) - votes[k][1].of(g) }
			if now.Rulings[k].Split && leaning(a)*leaning(b) < 0 {
				return true
			}
		}
		return false
	}
	for k := range now.Rulings {
		if a, b := votes[k][0].winner(), votes[k][1].winner(); !now.Rulings[k].Split && !partedSince(k, a, b) {
			merges = append(merges, [2]int32{a, b})
		}
	}
	return merges
}

// tally counts votes for numbered things. It has room for only a few, and ignores the rest.
type tally struct {
	candidates, votes [8]int32
	count             int
}

func (t *tally) add(candidate int32) {
	at := slices.Index(t.candidates[:t.count], candidate)
	if at < 0 && t.count < len(t.candidates) {
		at, t.candidates[t.count] = t.count, candidate
		t.count++
	}
	if at >= 0 {
		t.votes[at]++
	}
}

// of returns a candidate's votes.
func (t *tally) of(candidate int32) int32 {
	if at := slices.Index(t.candidates[:t.count], candidate); at >= 0 {
		return t.votes[at]
	}
	return 0
}

// winner returns the first candidate with the most votes, or none.
func (t *tally) winner() int32 {
	if t.count == 0 {
		return none
	}
	return t.candidates[slices.Index(t.votes[:], t.most())]
}

func (t *tally) most() int32 { return slices.Max(t.votes[:]) }
