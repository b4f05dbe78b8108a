package tracking

import (
	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/geo"
)

// A strand remembers only its last change of label, so it is not always plain which strand an earlier report belongs to.
// But no report may count twice, in whichever areas of a picture are drawn.

// holders lists the places of the strands that have had each of a site's keys, for the keys that have changed hands.
type holders map[Key][]int32

// holdersOf returns each site's holders, since some time.
func holdersOf(sites siteList, sinceMs int64) []holders {
	all := make([]holders, len(sites))
	for number := range sites {
		strands, byKey := sites[number].strands, holders{}
		for k := range strands {
			t := &strands[k]
			if t.relabelledMs > sinceMs {
				byKey[t.formerKey] = append(byKey[t.formerKey], int32(k))
			}
			if _, listed := byKey[t.key]; t.superseded && !listed {
				byKey[t.key] = nil
			}
		}
		for key := range byKey {
			for k, _ := sites[number].find(key); k < len(strands) && strands[k].key == key; k++ {
				byKey[key] = append(byKey[key], int32(k))
			}
		}
		all[number] = byKey
	}
	return all
}

// had reports whether the strand may have had a key's report of some time.
func (t *strand) had(key Key, timeMs int64) bool {
	return t.sinceMs <= timeMs && timeMs <= t.timeMs && t.keyAt(timeMs) == key
}

// ownerOf returns the place of the strand that owns the report that one has been set back to, or none. A report goes to the
// strand whose label it is still the newest of, or else to one that is shown and may have had it. It is known since when a
// strand has had its present label, and not its former one.
func (s *Step) ownerOf(site int32, then *strand) int32 {
	const mostHolders = 16 // beyond which the report is left to the label's present strand
	list, owner := s.holders()[site][then.key], int32(none)
	if k, found := s.memory.sites[site].find(then.key); found && (len(list) == 0 || len(list) > mostHolders) {
		list = []int32{int32(k)}
	}
	for _, k := range list[:min(len(list), mostHolders)] {
		switch t := &s.memory.sites[site].strands[k]; {
		case !t.had(then.key, then.timeMs):
		case t.relabelledMs > then.timeMs && !s.now.mayFollow(t, then): // it may have had a third label then
		case t.timeMs == then.timeMs && !t.superseded:
			return k
		case !s.memory.lists(t):
		case owner == none, t.relabelledMs <= then.timeMs && s.memory.sites[site].strands[owner].relabelledMs > then.timeMs:
			owner = k
		}
	}
	return owner
}

// lists reports whether a strand is among the members of a vessel that is shown.
func (m *Memory) lists(t *strand) bool {
	v := m.vessels[t.vessel]
	return v.shown || v.host != none && m.vessels[v.host].shown
}

// mayFollow reports whether a strand's report lies about where an earlier one was heading.
func (m *moment) mayFollow(t, earlier *strand) bool {
	const slackM2 = 100 * 100
	variance := max(t.report.Cov[gaussian.EE], t.report.Cov[gaussian.NN]) + max(earlier.report.Cov[gaussian.EE], earlier.report.Cov[gaussian.NN])
	return m.apartM2(t, earlier) < slackM2+float64(labelGate*variance)
}

// apartM2 is the square of the distance between two strands' reports, at the time of the earlier.
func (m *moment) apartM2(t, earlier *strand) float64 {
	from, to := m.pointOf(earlier.report, earlier.timeMs, earlier.timeMs), m.pointOf(t.report, t.timeMs, earlier.timeMs)
	return from.From(&to, geo.ScaleAt(to.Lat)).LengthM2()
}
