package alerts

import (
	"cmp"
	"math"
	"slices"

	"coastpic/api"
)

// The watch's memory can be read under any rules, and the fusion's cannot. The watch knows where a vessel was, but not
// its labels. So those are looked for among the reports of that moment.

// SoughtForMs before the watch's last second, every radar has reported each of its vessels.
const SoughtForMs = 12_000

// Sought is a vessel that has a note.
type Sought struct {
	ID     string
	Fix    api.State
	SeenMs int64

	memory *Memory
	vessel *vessel
	named  []api.ReportID // by its notes
	found  map[string]labelAt
}

// labelAt is the label of one site that was nearest.
type labelAt struct {
	label     string
	distanceM float64
}

// Noted returns the sector's own vessels that have notes, in order of id.
func (m *Memory) Noted() (sought []*Sought) {
	named := map[string][]api.ReportID{}
	for _, note := range m.standingNotes(Now) {
		named[note.holderAt(Now)] = append(named[note.holderAt(Now)], note.Tracks[0].Reports...)
	}
	for i := range m.Vessels {
		v := &m.Vessels[i]
		if reports, noted := named[v.ID]; noted && !v.Foreign {
			sought = append(sought, &Sought{ID: v.ID, Fix: v.Fix, SeenMs: v.SeenMs, memory: m, vessel: v, named: reports, found: map[string]labelAt{}})
		}
	}
	return sought
}

// Look takes a scan of the last SoughtForMs.
func (s *Sought) Look(scan *api.Scan) {
	const mostDegrees = 0.02 // spares most reports the geometry
	there := s.vessel.expected(scan.TimeMs)
	for i := range scan.Tracks {
		r := &scan.Tracks[i]
		if math.Abs(r.Lat-there.Lat) > mostDegrees {
			continue
		}
		distanceM := there.distanceM(positionOf(&r.State))
		if best, has := s.found[scan.Site]; (!has || distanceM < best.distanceM) && s.isOwn(scan, r, distanceM) {
			s.found[scan.Site] = labelAt{r.Label, distanceM}
		}
	}
}

// isOwn wants a report to lie on the vessel, and either to have a label that the operator saw, or to be of no other vessel.
// A note that is off its vessel does less harm than one that is on another.
func (s *Sought) isOwn(scan *api.Scan, r *api.Report, distanceM float64) bool {
	const sigmas, clearance = 4, 3
	withinM := float64(sigmas * (sigmaM(&r.State) + sigmaM(&s.Fix)))
	if distanceM > withinM {
		return false
	}
	if slices.ContainsFunc(s.named, api.ReportID{Site: scan.Site, Label: r.Label}.SameLabel) {
		return true
	}
	clearM := max(float64(clearance*distanceM), sigmaM(&r.State))
	for i := range s.memory.Vessels {
		if other := &s.memory.Vessels[i]; other != s.vessel && other.expected(scan.TimeMs).distanceM(positionOf(&r.State)) < clearM {
			return false
		}
	}
	return true
}

// Labels returns each site that reported the vessel, in order, with its label.
func (s *Sought) Labels() (labels [][2]string) {
	for site, found := range s.found {
		labels = append(labels, [2]string{site, found.label})
	}
	slices.SortFunc(labels, func(a, b [2]string) int { return cmp.Compare(a[0], b[0]) })
	return labels
}
