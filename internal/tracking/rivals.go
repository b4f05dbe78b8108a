package tracking

import (
	"math"
	"slices"

	"coastpic/internal/coast"
	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/geo"
)

// Rivals are the vessels that a region's neighbours take for their own, as far as their proposals are known.
type Rivals struct {
	regions []int
	all     []rival
	byLabel map[SiteLabel][]rival
	byID    map[ID][]rival
}

type rival struct {
	*ProposedVessel
	region int
}

// NewRivals returns those of some proposals, passing over any that is nil.
func NewRivals(neighbours ...*Proposal) *Rivals {
	r := &Rivals{byLabel: map[SiteLabel][]rival{}, byID: map[ID][]rival{}}
	for _, p := range neighbours {
		r.Add(p)
	}
	return r
}

// Add takes one more neighbour's proposal, unless it is nil. Their order changes nothing.
func (r *Rivals) Add(p *Proposal) {
	if p == nil {
		return
	}
	r.regions = append(r.regions, p.Region)
	for k := range p.Vessels {
		if v := (rival{&p.Vessels[k], p.Region}); v.Role != Ceded {
			r.all, r.byID[v.ID] = append(r.all, v), append(r.byID[v.ID], v)
			for _, label := range v.Labels {
				r.byLabel[label] = append(r.byLabel[label], v)
			}
		}
	}
}

// bearsOn reports whether a rival has a say about a vessel. Only those that hear one can keep it from being restored, so that need not wait for the rest.
func (other rival) bearsOn(v *ProposedVessel) bool {
	return v.Role == Shown || slices.Contains(v.HeardBy, other.region)
}

// compare returns the role that a neighbour gives the same vessel, Shown before any other, or 0;
// and those of its labels that a neighbour shows.
func (r *Rivals) compare(v *ProposedVessel) (twin Role, taken []SiteLabel) {
	met, left := slices.Clone(r.byID[v.ID]), v.Fused
	for k, label := range v.Labels {
		met = append(met, r.byLabel[label]...)
		if slices.ContainsFunc(r.byLabel[label], func(other rival) bool { return other.Role == Shown && other.bearsOn(v) }) {
			if taken = append(taken, label); k < v.Fused {
				left--
			}
		}
	}
	if left == 0 {
		return Shown, taken
	}
	for _, other := range met {
		if twin != Shown && other.bearsOn(v) && v.isSame(other.ProposedVessel) {
			twin = other.Role
		}
	}
	return twin, taken
}

// leaveOut reports whether all the regions that hear a vessel are known to have nothing that could be it.
func (r *Rivals) leaveOut(v *ProposedVessel) bool {
	return !slices.ContainsFunc(v.HeardBy, func(region int) bool { return !slices.Contains(r.regions, region) }) &&
		!slices.ContainsFunc(r.all, func(other rival) bool { return other.bearsOn(v) && v.mayBe(other.ProposedVessel) })
}

// haveBetterClaimToID reports whether another vessel is to keep an id: it has more sources, or its region has had its turn.
func (r *Rivals) haveBetterClaimToID(v *ProposedVessel, region int) bool {
	return slices.ContainsFunc(r.byID[v.ID], func(other rival) bool {
		return other.Role == Shown && (other.Fused >= v.Fused || other.region < region || v.Role == Ceded)
	})
}

// isSame reports whether two regions mean one vessel: it has half of the labels that either gives it, or one id and
// one place. With fewer labels they are two vessels, and a label between them is in doubt.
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
	return v.ID == other.ID && v.mayBe(other) || 2*shared >= min(v.Fused, other.Fused)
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
