package tracking

import (
	"cmp"
	"slices"

	"coastpic/api"
	"coastpic/internal/tracking/scene"
)

// A merge's act names its vessels by the labels that they had then. By the undo they may have others, or be gone, or be in a sector
// that never saw those labels. So each final says what the two have become, and the next steps, of any sector, go on from that.

// Merge is what has become of the two vessels of an operator's merge, which stands or has just been undone.
type Merge struct {
	Act    string  `json:"act"`
	Undone bool    `json:"undone,omitempty"`
	Sides  [2]Side `json:"sides"`
}

// Side is one of those vessels.
type Side struct {
	ID string `json:"id"` // that it had, and gets back
	// Track is the id that it is shown under, or "".
	Track string `json:"track,omitempty"`
	// Ruled are the newest reports of the strands that the act named, and Later those of its others. Only the first keep it merged.
	Ruled []api.ReportID `json:"ruled,omitempty"`
	Later []api.ReportID `json:"later,omitempty"`
	Last  api.Fix        `json:"last,omitzero"`
}

// With returns the merge with the newer word on each side.
func (m Merge) With(other *Merge) Merge {
	for part := range m.Sides {
		if told := other.Sides[part]; told.Last.TimeMs > m.Sides[part].Last.TimeMs {
			m.Sides[part] = told
		}
	}
	return m
}

// Merges are by their acts' ids.
type Merges map[string]Merge

// Side returns what is known of the vessel that had some id in an act.
func (m Merges) Side(act string, part int, id string) Side {
	if side := m[act].Sides[part]; side.ID == id {
		return side
	}
	return Side{ID: id}
}

// Merges returns them after a final's step.
func (s *Step) Merges() Merges { return s.merges }

func followMerges(vessels []vessel, s *scene.Scene, sites siteList, now *moment) (merges Merges) {
	if now.closedMs < now.TimeMs {
		return nil
	}
	for _, r := range slices.Concat(now.Rulings, now.Unmerges) {
		if r.IDs[0] == "" {
			continue
		}
		merge := Merge{Act: r.Act, Undone: r.Undone}
		for part := range merge.Sides {
			merge.Sides[part] = r.follow(part, vessels, s, sites, now)
		}
		if merges == nil {
			merges = Merges{}
		}
		merges[r.Act] = merge
	}
	return merges
}

// follow takes a side for the group of the current strand that it has had longest. It takes up that group's other strands, unless those may be its partner's.
func (r *Ruling) follow(part int, vessels []vessel, s *scene.Scene, sites siteList, now *moment) Side {
	before := now.Merges.Side(r.Act, part, r.IDs[part])
	ruled, later := r.ruledSources(part, s, sites, now), r.sourcesWith(part, before.Later, s, sites, now)
	side, known := Side{ID: before.ID, Last: before.Last}, slices.Concat(ruled, later)
	if k := slices.IndexFunc(known, func(source *scene.Source) bool { return source.Standing == scene.Current }); k != none {
		g, partners := known[k].Group, r.groupsOf(1-part, s, sites, now)
		for _, i := range s.Groups[g].Members {
			if source := &s.Sources[i]; partners.of(g) == 0 && source.Standing == scene.Current && !slices.Contains(known, source) {
				later = append(later, source)
			}
		}
		later = slices.DeleteFunc(later, func(source *scene.Source) bool { return source.Group != g })
		known = slices.Concat(known[k:k+1], ruled, later)
	}
	for _, source := range known {
		if under := listedUnder(vessels, source.Group); under != none && side.Track == "" && source.Standing != scene.Ended {
			side.Track = cmp.Or(vessels[under].shownAs, vessels[under].id).String()
		}
		t := sites.strandOf(source)
		if side.Last.MMSI = cmp.Or(side.Last.MMSI, t.report.MMSI); t.timeMs > side.Last.TimeMs {
			side.Last.TimeMs, side.Last.State = t.timeMs, t.report.State
		}
	}
	side.Ruled, side.Later = newestReports(ruled, sites, now), newestReports(later, sites, now)
	return side
}

func newestReports(sources []*scene.Source, sites siteList, now *moment) (reports []api.ReportID) {
	const most = 4
	slices.SortStableFunc(sources, func(a, b *scene.Source) int { return cmp.Compare(a.Standing, b.Standing) })
	for _, source := range sources[:min(len(sources), most)] {
		t := sites.strandOf(source)
		reports = append(reports, api.ReportID{Site: now.Sites[source.Site].ID, Label: t.key.label(t.longLabel), TimeMs: t.timeMs})
	}
	return reports
}
