package sector

import (
	"slices"

	"coastpic/internal/alerts"
	"coastpic/internal/identity"
	"coastpic/internal/sector/border"
)

// An alert ends when its vessel changes hands, and the other sector raises its own. Two kinds rest on a change that
// may have come about beyond that sector's sight, so the vessel's claim tells of them.

// addWatch adds what the watch knows to a final's notice: which ids it keeps, the claimed vessels' former ones, and which of
// those vessels have lost command or have switched off.
func addWatch(notice *border.Notice, register border.Register, memory *alerts.Memory) {
	adrift, switchedOff, keeper, returns := memory.Adrift(), memory.SwitchedOff(), memory.Keeper(), notice.Kept
	notice.Claims, notice.Matches, notice.Shown = slices.Clone(notice.Claims), memory.Matches(), memory.ShownAbroad()
	notice.Wakes = memory.DueWakes()
	notice.Kept = memory.LatelyLost(func(id string) bool { return register.Titles[id].Known })
	for i := range notice.Claims {
		claim := &notice.Claims[i]
		claim.Adrift, claim.SwitchedOff = adrift[claim.ID], switchedOff[claim.MMSI]
		claim.Was, claim.Kept = memory.Register.Former(claim.ID), keeper(claim.ID, notice.TimeMs) == claim.ID
	}
	for _, found := range returns {
		if found.ID = keeper(found.Was[0], found.TimeMs); found.ID != "" {
			notice.Kept = append(notice.Kept, found)
		}
	}
}

func (s *Sector) hearOfAlerts(notice border.Notice) {
	if s.FinalsOnly {
		return
	}
	if len(notice.NotedShips) > 0 {
		s.watch.NotedShips = slices.Concat(s.watch.NotedShips, notice.NotedShips)
	}
	s.watch.Acknowledged = append(slices.Clip(s.watch.Acknowledged), notice.Acknowledged...)
	s.watch.Found, s.watch.Matches = slices.Clip(s.watch.Found), slices.Concat(s.watch.Matches, notice.Matches)
	s.watch.Sighted, s.watch.Wakes = slices.Clip(s.watch.Sighted), append(slices.Clip(s.watch.Wakes), notice.Wakes...)
	for _, found := range notice.Found {
		s.watch.Sighted = append(s.watch.Sighted, identity.Finding{ID: found.ID, Was: []string{found.Was}, TimeMs: notice.TimeMs})
	}
	for _, kept := range notice.Kept {
		kept.ToldMs = notice.TimeMs
		s.watch.Found = append(s.watch.Found, kept)
	}
	s.watch.Aliases, s.watch.Shown = slices.Clip(s.watch.Aliases), slices.Concat(s.watch.Shown, notice.Shown)
	for _, claim := range notice.Claims {
		s.watch.Aliases = append(s.watch.Aliases, identity.Transfer{ID: claim.ID, Was: claim.Was, ToldMs: notice.TimeMs})
		if claim.Kept {
			s.watch.Found = append(s.watch.Found, identity.Finding{ID: claim.ID, Was: append(slices.Clip(claim.Was), claim.ID), TimeMs: claim.SinceMs, ToldMs: notice.TimeMs})
		}
		if claim.Adrift {
			s.watch.Adrift = append(slices.Clip(s.watch.Adrift), claim.ID)
		}
		if claim.SwitchedOff {
			s.watch.SwitchedOff = append(slices.Clip(s.watch.SwitchedOff), claim.ID)
		}
	}
}

// shownAt drops the neighbours' words on shown ids that they have stopped repeating, and returns the rest.
func (o *orders) shownAt(timeMs int64) []identity.Finding {
	const heldMs = 3000
	stale := func(f identity.Finding) bool { return timeMs-f.TimeMs > heldMs }
	o.Shown = append([]identity.Finding(nil), slices.DeleteFunc(slices.Clone(o.Shown), stale)...) // nil if empty, as it is after a snapshot
	return o.Shown
}
