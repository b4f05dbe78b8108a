package predict

import (
	"slices"

	"coastpic/api"
	"coastpic/internal/tracking/local"
	"coastpic/internal/tracking/scan"
	"coastpic/internal/tracking/scene"
	"coastpic/internal/tracking/state"
)

// RuledSources returns the sources of one part of a ruling.
func RuledSources(r *state.Ruling, part int, s *scene.Scene, sites local.Sites, now *state.Moment) []*scene.Source {
	sources := SourcesWith(r, part, now.Merges.Side(r.Act, part, r.IDs[part]).Ruled, s, sites, now)
	for i, report := range r.Parts[part] {
		number := now.SiteNumber(report.Site)
		if number == scene.None {
			continue
		}
		if k, found := state.Ruled(&sites[number], report, r.Sequel(part, i)); found {
			sources = withSource(sources, s, number, k)
		}
	}
	return sources
}

// SourcesWith returns the sources that have had some of a part's later reports, but for those whose labels prove to be another vessel's.
func SourcesWith(r *state.Ruling, part int, reports []api.ReportID, s *scene.Scene, sites local.Sites, now *state.Moment) (sources []*scene.Source) {
	for _, report := range reports {
		number := now.SiteNumber(report.Site)
		if number == scene.None {
			continue
		}
		k, found := sites[number].Holder(scan.KeyOf(report.Label), report.TimeMs)
		if i := slices.IndexFunc(r.Parts[part], report.SameLabel); found && i != scene.None {
			// A label that the sector first sees long after the act also looks reused.
			sequel := r.Sequel(part, i)
			found = !sequel.Reused || sites[number].Tracks[k].SinceMs > sequel.NewestMs
		}
		if found {
			sources = withSource(sources, s, number, k)
		}
	}
	return sources
}

func withSource(sources []*scene.Source, s *scene.Scene, site, track int) []*scene.Source {
	if source := &s.Sources[s.Sites[site].Sources[track]]; !slices.Contains(sources, source) {
		return append(sources, source)
	}
	return sources
}

// SourcesOf returns those too that a merge's vessel has got since, once it is undone.
func SourcesOf(r *state.Ruling, part int, s *scene.Scene, sites local.Sites, now *state.Moment) []*scene.Source {
	sources := RuledSources(r, part, s, sites, now)
	if r.Undone {
		return append(sources, SourcesWith(r, part, now.Merges.Side(r.Act, part, r.IDs[part]).Later, s, sites, now)...)
	}
	return sources
}

// markSplits puts the sources that operators have parted on opposite sides.
func markSplits(s *scene.Scene, sites local.Sites, now *state.Moment) {
	for k := range now.Rulings {
		ruling := &now.Rulings[k]
		if !ruling.Split {
			continue
		}
		var parts [2][]*scene.Source
		var taken scene.Sides
		for part := range parts {
			for _, source := range SourcesOf(ruling, part, s, sites, now) {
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
		if stay == nil { // both parts have come to mean one local track
			continue
		}
		for _, i := range leave {
			s.Sources[i].Group, s.Sources[i].TenureS = int32(len(s.Groups)), 0
		}
		s.Groups[g].Members = stay
		s.Groups = append(s.Groups, scene.Group{Members: leave, Parent: g})
	}
}
