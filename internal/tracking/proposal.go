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
	Labels  []SiteLabel
	Fused   int
	HeardBy []int // the other regions that hear any of them
}

// Role is what a region means to do with a vessel.
type Role uint8

// A vessel that is unconfirmed, or is another region's and too far off for this one to show, has no role and is not proposed.
const (
	Shown  Role = iota + 1
	Hidden      // it is this region's, which takes it for another's echo or disguise
	Ceded       // it is left to a neighbour, but could be shown here
)

func (s *step) propose() *Proposal {
	p := &Proposal{Region: s.Region, TimeMs: s.TimeMs}
	for g := range s.vessels {
		v, group := &s.vessels[g], &s.scene.Groups[g]
		if v.dead || !v.Confirmed {
			continue
		}
		heardBy := s.appendHearers(s.appendHearers(nil, group.Members), v.disowned)
		if len(heardBy) == 0 {
			continue
		}
		if role := s.roleOf(g); role != 0 {
			labels := s.appendLabels(make([]SiteLabel, 0, len(group.Members)), v, group.Members)
			p.Vessels = append(p.Vessels, ProposedVessel{
				ID: v.ID, Role: role, Lat: group.Lat, Lon: geo.WrapLon(group.Lon + s.meridian), SigmaM: group.Cov.SigmaM(),
				Labels: s.appendLabels(labels, v, v.disowned), Fused: len(labels), HeardBy: heardBy,
			})
		}
	}
	return p
}

func (s *step) appendHearers(regions []int, sources []int32) []int {
	for _, i := range sources {
		report := s.labelOf(s.sources[i]).Report
		for _, other := range s.Layout.Regions[s.Region].Rivals() {
			if s.Layout.Regions[other].Hears(report.Lat, report.Lon) && !slices.Contains(regions, other) {
				regions = append(regions, other)
			}
		}
	}
	return regions
}

func (s *step) roleOf(g int) Role {
	v, group := &s.vessels[g], &s.scene.Groups[g]
	switch {
	case v.Shown:
		return Shown
	case s.owner(v) == s.Region:
		return Hidden
	case group.Eclipsed || v.disguise:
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
