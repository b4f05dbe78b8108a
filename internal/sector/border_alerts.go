package sector

import (
	"slices"

	"coastpic/internal/alerts"
	"coastpic/internal/identity"
	"coastpic/internal/sector/border"
)

// An alert ends when its vessel changes hands, and the other sector raises its own. Two kinds rest on a change that
// may have come about beyond that sector's sight, so the vessel's claim tells of them.

// markAlerts returns some claims, with their vessels' former ids, and marks on those that have lost command or have switched off.
func markAlerts(claims []border.Claim, memory *alerts.Memory) []border.Claim {
	adrift, switchedOff, marked := memory.Adrift(), memory.SwitchedOff(), slices.Clone(claims)
	for i := range marked {
		marked[i].Adrift, marked[i].SwitchedOff = adrift[marked[i].ID], switchedOff[marked[i].MMSI]
		marked[i].Was = memory.Register.Former(marked[i].ID)
	}
	return marked
}

func (s *Sector) hearOfAlerts(notice border.Notice) {
	if s.FinalsOnly {
		return
	}
	if len(notice.NotedShips) > 0 {
		s.watch.NotedShips = slices.Concat(s.watch.NotedShips, notice.NotedShips)
	}
	s.watch.Acknowledged = append(slices.Clip(s.watch.Acknowledged), notice.Acknowledged...)
	for _, found := range notice.Found {
		s.watch.Found = append(slices.Clip(s.watch.Found), identity.Finding{ID: found.ID, Was: []string{found.Was}, TimeMs: notice.TimeMs})
	}
	s.watch.Aliases = slices.Clip(s.watch.Aliases)
	for _, claim := range notice.Claims {
		s.watch.Aliases = append(s.watch.Aliases, identity.Transfer{ID: claim.ID, Was: claim.Was})
		if claim.Adrift {
			s.watch.Adrift = append(slices.Clip(s.watch.Adrift), claim.ID)
		}
		if claim.SwitchedOff {
			s.watch.SwitchedOff = append(slices.Clip(s.watch.SwitchedOff), claim.ID)
		}
	}
}
