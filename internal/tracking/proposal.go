package tracking

import (
	"slices"

	"coastpic/internal/tracking/geo"
)

// Proposal is what a region makes of the vessels near its seams at a final second, before it has
// heard what its neighbours make of them.
type Proposal struct {
	Region  int
	TimeMs  int64
	Vessels []ProposedVessel
}

// ProposedVessel is a vessel with a source that another region hears too.
type ProposedVessel struct {
	ID       ID
	Role     Role
	Lat, Lon float64
	SigmaM   float64
	// Labels are those of its sources. The last of them, from Fused on, are broadcasts that it sends from a false place.
	Labels []SiteLabel
	Fused  int
}

// Role is what a region means to do with a vessel.
type Role uint8

// A vessel that is another region's, and is too far off for this one to show, has no role and is not proposed.
const (
	Shown   Role = iota + 1
	Doubted      // it is this region's, which does not believe in it
	Ceded        // it is left to a neighbour, but could be shown here
)

func (s *step) propose() *Proposal {
	p := &Proposal{Region: s.Region, TimeMs: s.TimeMs}
	for g := range s.vessels {
		v, group := &s.vessels[g], &s.scene.Groups[g]
		if v.dead || !slices.ContainsFunc(group.Members, s.isHeardElsewhere) && !slices.ContainsFunc(v.disowned, s.isHeardElsewhere) {
			continue
		}
		if role := s.roleOf(g); role != 0 {
			labels := s.appendLabels(make([]SiteLabel, 0, len(group.Members)), v, group.Members)
			p.Vessels = append(p.Vessels, ProposedVessel{
				ID: v.ID, Role: role, Lat: group.Lat, Lon: geo.WrapLon(group.Lon + s.meridian), SigmaM: group.Cov.SigmaM(),
				Labels: s.appendLabels(labels, v, v.disowned), Fused: len(labels),
			})
		}
	}
	return p
}

func (s *step) isHeardElsewhere(i int32) bool {
	report := s.labelOf(s.sources[i]).Report
	return slices.ContainsFunc(s.Layout.Regions[s.Region].Neighbours(), func(other int) bool {
		return s.Layout.Regions[other].Hears(report.Lat, report.Lon)
	})
}

func (s *step) roleOf(g int) Role {
	v, group := &s.vessels[g], &s.scene.Groups[g]
	switch {
	case v.Shown:
		return Shown
	case s.owner(v) == s.Region:
		return Doubted
	case !v.Confirmed || group.Eclipsed || v.disguise:
		return 0
	}
	if s.mayShow(s.Region, &group.Point) {
		return Ceded
	}
	return 0
}

func (s *step) appendLabels(labels []SiteLabel, v *vessel, sources []int32) []SiteLabel {
	for _, i := range sources {
		if s.counts(v, i) {
			labels = append(labels, s.siteLabel(i))
		}
	}
	return labels
}
