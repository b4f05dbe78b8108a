package naming

import (
	"cmp"
	"slices"

	"coastpic/api"
	"coastpic/internal/tracking/local"
	"coastpic/internal/tracking/predict"
	"coastpic/internal/tracking/scene"
	"coastpic/internal/tracking/state"
)

// A merge's act names its vessels by the labels that they had then. By the undo they may have others, or be gone, or be in a sector
// that never saw those labels. So each final says what the two have become, and the next steps, of any sector, go on from that.

func followMerges(vessels []state.Vessel, s *scene.Scene, sites local.Sites, now *state.Moment) (merges state.Merges) {
	if now.ClosedMs < now.TimeMs {
		return nil
	}
	for _, r := range slices.Concat(now.Rulings, now.Unmerges) {
		if r.IDs[0] == "" {
			continue
		}
		merge := state.Merge{Act: r.Act, Undone: r.Undone}
		for part := range merge.Sides {
			merge.Sides[part] = followSide(&r, part, vessels, s, sites, now)
		}
		if merges == nil {
			merges = state.Merges{}
		}
		merges[r.Act] = merge
	}
	return merges
}

// followSide takes a side for the group of the current local track that it has had longest. It takes up that group's other local tracks,
// unless those may be its partner's.
func followSide(r *state.Ruling, part int, vessels []state.Vessel, s *scene.Scene, sites local.Sites, now *state.Moment) state.Side {
	before := now.Merges.Side(r.Act, part, r.IDs[part])
	ruled, later := predict.RuledSources(r, part, s, sites, now), predict.SourcesWith(r, part, before.Later, s, sites, now)
	side, known := state.Side{ID: before.ID, Last: before.Last}, slices.Concat(ruled, later)
	if k := slices.IndexFunc(known, func(source *scene.Source) bool { return source.Standing == scene.Current }); k != scene.None {
		g, partners := known[k].Group, groupsOf(r, 1-part, s, sites, now)
		for _, i := range s.Groups[g].Members {
			if source := &s.Sources[i]; partners.Of(g) == 0 && source.Standing == scene.Current && !slices.Contains(known, source) {
				later = append(later, source)
			}
		}
		later = slices.DeleteFunc(later, func(source *scene.Source) bool { return source.Group != g })
		known = slices.Concat(known[k:k+1], ruled, later)
	}
	for _, source := range known {
		if under := listedUnder(vessels, source.Group); under != scene.None && side.Track == "" && source.Standing != scene.Ended {
			side.Track = cmp.Or(vessels[under].ShownAs, vessels[under].ID).String()
		}
		t := sites.TrackOf(source)
		if side.Last.MMSI = cmp.Or(side.Last.MMSI, t.Report.MMSI); t.TimeMs > side.Last.TimeMs {
			side.Last.TimeMs, side.Last.State = t.TimeMs, t.Report.State
		}
	}
	side.Ruled, side.Later = newestReports(ruled, sites, now), newestReports(later, sites, now)
	return side
}

func newestReports(sources []*scene.Source, sites local.Sites, now *state.Moment) (reports []api.ReportID) {
	const most = 4
	slices.SortStableFunc(sources, func(a, b *scene.Source) int { return cmp.Compare(a.Standing, b.Standing) })
	for _, source := range sources[:min(len(sources), most)] {
		t := sites.TrackOf(source)
		reports = append(reports, api.ReportID{Site: now.Sites[source.Site].ID, Label: t.Key.Label(t.LongLabel), TimeMs: t.TimeMs})
	}
	return reports
}
