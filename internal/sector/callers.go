package sector

import (
	"cmp"
	"maps"
	"slices"

	"coastpic/api"
	"coastpic/internal/alerts"
)

// The tracker reads only reports, and no picture waits for the watch. So the sector itself flags the tracks of those who call in a scan's calls.

// mostCallers are flagged at once. Even then each site has its reserve, so that a flood costs no other site's caller its flag.
// Of the callers beyond both, the newest surplusCallers are flagged.
const mostCallers, reservedCallers, surplusCallers = 20_000, 256, 4096

// callers has, by MMSI, the time in which each one's calls stand. Cuts and snapshots share it, so it is only ever replaced.
type callers map[uint32]calling

// calling is that time, and the site whose reserve it counts against.
type calling struct {
	Span
	Site    string `json:"site,omitempty"`
	Surplus bool   `json:"surplus,omitempty"`
}

// noteCallers takes calls that count from some time. A final that still waits for mail learns of them too.
func (s *Sector) noteCallers(calls []alerts.Call, fromMs int64) {
	s.watch.Callers = s.watch.Callers.with(calls, fromMs, s.final.timeMs)
	for _, input := range s.post.waiting {
		if fromMs <= input.TimeMs {
			*input.callers = input.callers.with(calls, fromMs, input.TimeMs)
		}
	}
}

// adoptCallers takes those whose calls an earlier release kept only in the watch.
func (s *Sector) adoptCallers(watch *alerts.Memory) {
	for _, c := range watch.Conditions {
		if c.Message.Kind != "" {
			s.noteCallers([]alerts.Call{c.Message}, c.MessageMs)
			s.remind([]alerts.Call{c.Message}, c.MessageMs) // it told only some sectors
		}
	}
}

// with also forgets those whose calls had lapsed by a final.
func (c callers) with(calls []alerts.Call, fromMs, finalMs int64) callers {
	next := callers{}
	maps.Copy(next, c)
	maps.DeleteFunc(next, func(_ uint32, stands calling) bool { return stands.ThroughMs < finalMs })
	bySite := map[string]int{}
	for _, stands := range next {
		bySite[stands.Site]++
	}
	for _, call := range calls {
		stands, known := next[call.MMSI]
		if call.MMSI == 0 || !call.IsMessage() || call.Kind == api.CancelCall || call.Kind == api.SafetyText || call.Quarantined || call.Text == api.PassedOn {
			continue
		}
		if !known {
			stands.AfterMs, stands.Surplus = fromMs-1, len(next) >= mostCallers && bySite[call.Site] >= reservedCallers
			bySite[call.Site]++
		}
		next[call.MMSI] = calling{Span{min(stands.AfterMs, fromMs-1), max(stands.ThroughMs, fromMs+alerts.CallLastsMs)}, cmp.Or(stands.Site, call.Site), stands.Surplus}
	}
	next.dropSurplus()
	return next
}

func (c callers) dropSurplus() {
	var surplus []uint32
	for mmsi, stands := range c {
		if stands.Surplus {
			surplus = append(surplus, mmsi)
		}
	}
	slices.SortFunc(surplus, func(a, b uint32) int { return cmp.Or(cmp.Compare(c[a].ThroughMs, c[b].ThroughMs), cmp.Compare(a, b)) })
	for _, mmsi := range surplus[:max(0, len(surplus)-surplusCallers)] {
		delete(c, mmsi)
	}
}

// mark flags a track of some second, if its vessel has called, or one that is merged with it.
func (c callers) mark(t *api.Track, merged alerts.Merged, timeMs int64) {
	calls := func(mmsi uint32) bool {
		stands := c[mmsi]
		return stands.AfterMs < timeMs && timeMs <= stands.ThroughMs
	}
	if calls(t.MMSI) || min(len(c), len(merged)) > 0 && slices.ContainsFunc(t.Sources, func(s api.Source) bool { return calls(merged.MMSIOf(s)) }) {
		t.Flags |= api.Distress
	}
}

func (r rulings) mergedAt(timeMs int64) alerts.Merged {
	merged := alerts.Merged{}
	for i := range r {
		if r[i].Split || !r[i].holdsAt(timeMs) {
			continue
		}
		for part, fixes := range r[i].Fixes {
			for k := range fixes {
				if label := r[i].Parts[part][k]; fixes[k].MMSI != 0 && !fixes[k].sequel().Reused {
					merged[api.ReportID{Site: label.Site, Label: label.Label}] = fixes[k].MMSI
				}
			}
		}
	}
	return merged
}
