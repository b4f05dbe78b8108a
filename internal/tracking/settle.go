package tracking

import (
	"math"
	"slices"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/geo"
)

// Courses make neighbours agree on nearly every vessel, but each works from its own log, so they cannot
// be certain to. Finals are therefore settled: a region gives way to whatever a neighbour shows, and shows
// what all of them have left to each other. Regions take turns at this in their order, so that only one acts.

// Settlement is how a region's final differs from what it proposed. It leaves the memory as it is.
type Settlement struct {
	TimeMs    int64
	Withdrawn []ID        `json:",omitempty"` // a neighbour shows these
	Restored  []ID        `json:",omitempty"` // nobody else does
	Yielded   []SiteLabel `json:",omitempty"` // a neighbour lists these with another vessel
}

// Amends reports whether the final differs at all.
func (s *Settlement) Amends() bool { return len(s.Withdrawn)+len(s.Restored)+len(s.Yielded) > 0 }

// Settle returns what a region must change, given its neighbours' proposals. Any that is not known
// is nil, and might show anything. If all of them call for no change, then neither do some of them.
func (p *Proposal) Settle(neighbours []*Proposal) *Settlement {
	settlement, rivals := &Settlement{TimeMs: p.TimeMs}, rivalsAmong(neighbours)
	allKnown := !slices.Contains(neighbours, nil)
	for k := range p.Vessels {
		v := &p.Vessels[k]
		if v.Role == Doubted || v.Role == Ceded && !allKnown {
			continue
		}
		twin, taken := rivals.compare(v)
		switch {
		case v.Role == Shown && twin == Shown:
			settlement.Withdrawn = append(settlement.Withdrawn, v.ID)
		case v.Role == Shown:
			settlement.Yielded = append(settlement.Yielded, taken...)
		case twin == 0 && !slices.ContainsFunc(rivals.all, v.mayBe):
			settlement.Restored, settlement.Yielded = append(settlement.Restored, v.ID), append(settlement.Yielded, taken...)
		}
	}
	return settlement
}

// After returns the proposal that a settlement leaves.
func (p *Proposal) After(s *Settlement) *Proposal {
	if !s.Amends() {
		return p
	}
	after := &Proposal{Region: p.Region, TimeMs: p.TimeMs}
	yielded := func(label SiteLabel) bool { return slices.Contains(s.Yielded, label) }
	for _, v := range p.Vessels {
		if slices.Contains(s.Restored, v.ID) {
			v.Role = Shown
		}
		fused, disowned := slices.DeleteFunc(slices.Clone(v.Labels[:v.Fused]), yielded), slices.Clone(v.Labels[v.Fused:])
		v.Labels, v.Fused = append(fused, slices.DeleteFunc(disowned, yielded)...), len(fused)
		if !slices.Contains(s.Withdrawn, v.ID) {
			after.Vessels = append(after.Vessels, v)
		}
	}
	return after
}

// Amend returns the tracks of a final second as they were settled.
func Amend(memory *Memory, second Second, settlement *Settlement) []api.Track {
	s := begin(memory, second, true)
	defer s.end()
	for g := range s.vessels {
		v := &s.vessels[g]
		v.Shown = (v.Shown || slices.Contains(settlement.Restored, v.ID)) && !slices.Contains(settlement.Withdrawn, v.ID)
	}
	for _, label := range settlement.Yielded {
		if source := s.sourceOf(label); source != nil {
			source.yielded = true
		}
	}
	return s.shown()
}

// rivals are the vessels that a region's neighbours take for their own.
type rivals struct {
	all     []*ProposedVessel
	byLabel map[SiteLabel][]*ProposedVessel
	byID    map[ID][]*ProposedVessel
}

func rivalsAmong(neighbours []*Proposal) rivals {
	r := rivals{byLabel: map[SiteLabel][]*ProposedVessel{}, byID: map[ID][]*ProposedVessel{}}
	for _, p := range neighbours {
		for k := 0; p != nil && k < len(p.Vessels); k++ {
			if v := &p.Vessels[k]; v.Role != Ceded {
				r.all, r.byID[v.ID] = append(r.all, v), append(r.byID[v.ID], v)
				for _, label := range v.Labels {
					r.byLabel[label] = append(r.byLabel[label], v)
				}
			}
		}
	}
	return r
}

// compare returns the role that a neighbour gives the same vessel, Shown before any other, or 0;
// and those of its labels that a neighbour shows.
func (r rivals) compare(v *ProposedVessel) (twin Role, taken []SiteLabel) {
	met, left := slices.Clone(r.byID[v.ID]), v.Fused
	for k, label := range v.Labels {
		met = append(met, r.byLabel[label]...)
		if slices.ContainsFunc(r.byLabel[label], func(other *ProposedVessel) bool { return other.Role == Shown }) {
			if taken = append(taken, label); k < v.Fused {
				left--
			}
		}
	}
	if left == 0 {
		return Shown, taken
	}
	for _, other := range met {
		if twin != Shown && v.isSame(other) {
			twin = other.Role
		}
	}
	return twin, taken
}

// isSame reports whether two regions mean one vessel: it is in one place, and has one id or half of the
// labels that either gives it. With fewer, they are two vessels, and a label between them is in doubt.
func (v *ProposedVessel) isSame(other *ProposedVessel) bool {
	const nearM = 2 * coast.StrayM
	if v.distanceM(other) > nearM {
		return false
	}
	shared := 0
	for _, label := range v.Labels[:v.Fused] {
		if slices.Contains(other.Labels[:other.Fused], label) {
			shared++
		}
	}
	return v.ID == other.ID || 2*shared >= min(v.Fused, other.Fused)
}

// mayBe reports whether two regions could have one vessel from different sites, as when copies are lost.
func (v *ProposedVessel) mayBe(other *ProposedVessel) bool {
	const sigmas = 3
	toldApart := func(own SiteLabel) bool {
		return slices.ContainsFunc(other.Labels, func(label SiteLabel) bool { return label.Site == own.Site && label.Key != own.Key })
	}
	return v.distanceM(other) < sigmas*(v.SigmaM+other.SigmaM) && !slices.ContainsFunc(v.Labels, toldApart)
}

func (v *ProposedVessel) distanceM(other *ProposedVessel) float64 {
	here, there := gaussian.Point{Lat: v.Lat}, gaussian.Point{Lat: other.Lat, Lon: geo.WrapLon(other.Lon - v.Lon)}
	return math.Sqrt(there.From(&here, geo.ScaleAt(v.Lat)).LengthM2())
}
