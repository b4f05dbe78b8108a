package tracking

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

// owns reports whether the report that a member's strand has been set back to is its own. A report goes to the strand
// whose label it is still the newest of, or else to the first that may have had it.
func (s *Step) owns(m member, then *strand) bool {
	const mostHolders = 16
	list, owner := s.holders()[m.site][then.key], int32(none)
	for _, k := range list[:min(len(list), mostHolders)] {
		t := &s.memory.sites[m.site].strands[k]
		if !t.had(then.key, then.timeMs) {
			continue
		}
		if owner == none || t.timeMs == then.timeMs && !t.superseded {
			owner = k
		}
	}
	return len(list) == 0 || owner == m.at && len(list) <= mostHolders
}
