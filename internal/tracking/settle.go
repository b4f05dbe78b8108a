package tracking

import (
	"slices"

	"coastpic/api"
)

// Courses make neighbours agree on nearly every vessel, but each works from its own log, so they cannot
// be certain to. Finals are therefore settled: a region gives way to whatever a neighbour shows, and shows
// what all of them have left to each other. Regions take turns at this in their order, so that only one acts.

// Settlement is how a region's final differs from what it proposed. It leaves the memory as it is.
type Settlement struct {
	TimeMs    int64
	Withdrawn []ID        `json:",omitempty"` // a neighbour shows these
	Restored  []ID        `json:",omitempty"` // nobody else does
	Renamed   []ID        `json:",omitempty"` // a neighbour shows another vessel by this id
	Yielded   []SiteLabel `json:",omitempty"` // a neighbour lists these with another vessel
}

// Amends reports whether the final differs at all.
func (s *Settlement) Amends() bool {
	return len(s.Withdrawn)+len(s.Restored)+len(s.Renamed)+len(s.Yielded) > 0
}

func (s *Settlement) idOf(id ID, region int) ID {
	if slices.Contains(s.Renamed, id) {
		return hashID("renamed", uint64(id), uint64(region))
	}
	return id
}

// Settle returns what a region must change, given its neighbours' proposals. Any that is not known
// is nil, and might show anything. If all of them call for no change, then neither do some of them.
func (p *Proposal) Settle(neighbours []*Proposal) *Settlement {
	return p.SettleWith(NewRivals(neighbours...))
}

// SettleWith is Settle for whoever learns of the neighbours one at a time.
func (p *Proposal) SettleWith(known *Rivals) *Settlement {
	s := &Settlement{TimeMs: p.TimeMs}
	for k := range p.Vessels {
		v := &p.Vessels[k]
		if v.Role == Hidden {
			continue
		}
		twin, taken := known.compare(v)
		switch {
		case v.Role == Shown && twin == Shown:
			s.Withdrawn = append(s.Withdrawn, v.ID)
			continue
		case v.Role == Shown:
		case twin == 0 && known.leaveOut(v):
			s.Restored = append(s.Restored, v.ID)
		default:
			continue
		}
		if s.Yielded = append(s.Yielded, taken...); known.haveBetterClaimToID(v, p.Region) {
			s.Renamed = append(s.Renamed, v.ID)
		}
	}
	return s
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
			v.ID = s.idOf(v.ID, p.Region)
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
		if id := settlement.idOf(v.ID, s.Region); id != v.ID {
			v.addFormer(v.ID, s.TimeMs)
			v.ID = id
		}
	}
	for _, label := range settlement.Yielded {
		if source := s.sourceOf(label); source != nil {
			source.yielded = true
		}
	}
	// Only a replica with a corrupt memory could log a settlement that leaves a vessel no source, but every other would have to draw it.
	for g := range s.vessels {
		v := &s.vessels[g]
		v.Shown = v.Shown && slices.ContainsFunc(s.scene.Groups[g].Members, func(i int32) bool { return s.counts(v, i) })
	}
	return s.shown()
}
