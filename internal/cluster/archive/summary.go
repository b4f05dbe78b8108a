package archive

import (
	"cmp"
	"maps"
	"slices"

	"coastpic/internal/catalogue"
)

// Summary is the state of one sector's history over all the nodes that answer.
type Summary struct {
	Sector    string `json:"sector"`
	Stretches int    `json:"stretches"`
	// Copies counts the replicas that have all of them, and RecentCopies those that have all from RecentFromMs on.
	Copies       int   `json:"copies"`
	RecentCopies int   `json:"recent_copies"`
	RecentFromMs int64 `json:"recent_from_ms"`

	// Earlier reports have expired before their tracks, or the other way round.
	ReportsFromMs int64 `json:"reports_from_ms,omitempty"`
	TracksFromMs  int64 `json:"tracks_from_ms,omitempty"`

	Gaps       []catalogue.Gap   `json:"gaps"` // the catalogue's, and the stretches that have been lost since they were listed
	Unverified []catalogue.Doubt `json:"unverified"`
}

// Summarize puts the nodes' statuses together, in order of sector.
func Summarize(nodes []Status) []Summary {
	replicas := map[string][]SectorStatus{}
	for _, node := range nodes {
		for _, s := range node.Sectors {
			if s.LogFrom != 0 {
				replicas[s.ID] = append(replicas[s.ID], s)
			}
		}
	}
	summaries := []Summary{}
	for _, id := range slices.Sorted(maps.Keys(replicas)) {
		summaries = append(summaries, summarize(replicas[id]))
	}
	return summaries
}

func summarize(replicas []SectorStatus) Summary {
	newest := slices.MaxFunc(replicas, func(a, b SectorStatus) int { return cmp.Compare(a.Edition, b.Edition) })
	s := Summary{
		Sector: newest.ID, Stretches: newest.Stretches,
		Gaps: append([]catalogue.Gap{}, newest.Gaps...), Unverified: append([]catalogue.Doubt{}, newest.Unverified...),
	}
	for _, r := range replicas {
		s.ReportsFromMs, s.TracksFromMs = max(s.ReportsFromMs, r.ReportsFromMs), max(s.TracksFromMs, r.TracksFromMs)
		if !r.Refilling {
			s.Copies++
		}
		if !r.Refilling || r.Lacking > 0 {
			s.RecentCopies, s.RecentFromMs = s.RecentCopies+1, max(s.RecentFromMs, r.LacksBeforeMs)
		}
		for _, startMs := range r.LostMs {
			if !slices.ContainsFunc(s.Gaps, func(g catalogue.Gap) bool { return !g.PicturesOnly && g.FromMs <= startMs && startMs <= g.ToMs }) {
				s.Gaps = append(s.Gaps, catalogue.Gap{FromMs: startMs, ToMs: startMs + stretchMs - 1})
			}
		}
	}
	slices.SortFunc(s.Gaps, func(a, b catalogue.Gap) int { return cmp.Compare(a.FromMs, b.FromMs) })
	return s
}
