package tracking

import (
	"math"
	"slices"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/tracking/audit"
	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/geo"
)

// muteFrozen leaves out the labels of sites whose trackers have hung, after noting whether they still have.
func (s *step) muteFrozen() {
	tracksMove := slices.ContainsFunc(s.sites, func(site SiteMemory) bool { return site.Audit.HasMoved })
	for place := range s.sites {
		site := &s.sites[place]
		frozen := site.Audit.Frozen
		if s.final && site.NewestMs > s.before.TimeMs {
			positions, underWay := site.newestPositions()
			site.Audit.Note(positions, underWay, tracksMove)
		}
		if frozen {
			site.Labels = nil
		}
	}
}

func (s *SiteMemory) newestPositions() (hash uint64, underWay int) {
	const odd = 0x9e3779b97f4a7c15
	for k := range s.Labels {
		if r := s.Labels[k].Report; s.Labels[k].TimeMs == s.NewestMs {
			hash = (hash*odd+math.Float64bits(r.Lat+0))*odd + math.Float64bits(r.Lon+0)
			if float64(r.Ve*r.Ve)+float64(r.Vn*r.Vn) > mooredSpeed2 {
				underWay++
			}
		}
	}
	return hash, underWay
}

// tellLikeness tells association how alike the sites are.
func (s *step) tellLikeness() {
	s.scene.ResetLikeness()
	for place := range s.sites {
		for _, peer := range s.sites[place].Audit.Peers {
			if likeness := peer.Likeness(); likeness > 0 {
				other, _ := findSite(s.sites, peer.Number)
				s.scene.NoteLikeness(place, other, likeness)
			}
		}
	}
}

// examine audits the sites on a final second. What it finds applies from the next one.
func (s *step) examine() {
	if len(s.sources) == 0 {
		return // or the outcome would depend on whether the seconds of a silence were cut
	}
	second := audit.Second{TimeMs: s.TimeMs, Scene: &s.scene, Sites: make([]audit.Site, len(s.sites))}
	second.Uncorrected = func(i int32) (point gaussian.Point, cov gaussian.Matrix) {
		source := s.sources[i]
		s.bringForward(s.labelOf(s.sources[i]), s.site(source.Site), source.Scale, &point, &cov)
		cov.Load()
		return point, cov
	}
	for place := range s.sites {
		site := s.site(int32(place))
		second.Sites[place] = audit.Site{
			Number: s.sites[place].Site, Record: s.sites[place].Audit, Kind: site.Kind,
			Mast: audit.Mast{Lat: site.Lat, Lon: geo.WrapLon(site.Lon - s.meridian)},
		}
	}
	for place, record := range audit.Examine(&second) {
		s.sites[place].Earlier, s.sites[place].Audit = s.sites[place].Audit.Correction, record
	}
}

// Audit returns what is known about each site that has been heard.
func (m *Memory) Audit(sites []coast.Site) []api.SiteAudit {
	name := func(number int) string { return sites[number].ID }
	audits := make([]api.SiteAudit, len(m.Sites))
	for i := range m.Sites {
		audits[i] = m.Sites[i].Audit.Explain(name(m.Sites[i].Site), name)
	}
	return audits
}
