package sector

import (
	"slices"
	"sync"

	"coastpic/internal/alerts"
	"coastpic/internal/identity"
	"coastpic/internal/sector/border"
)

// An alert ends when its vessel changes hands, and the other sector raises its own. Two kinds rest on a change that
// may have come about beyond that sector's sight, so the vessel's claim tells of them.

// told is what a final's notice needs of the watch.
type told struct {
	adrift      map[string]bool
	swapped     map[string]bool
	switchedOff map[uint32]bool
	register    identity.Register
	notedShips  []alerts.NotedShip
	answers     []alerts.Answer
}

func (w *watch) toldAt(finalMs int64) func() told {
	step := w.step
	return sync.OnceValue(func() told {
		memory := step().memory
		t := told{adrift: memory.Adrift(), swapped: memory.Swapped(), switchedOff: memory.SwitchedOff(), register: memory.Register}
		if endsRound(finalMs) {
			t.notedShips, t.answers = memory.NotedShips(), memory.Answers(memory.TimeMs)
		}
		return t
	})
}

// tellSoon has the watch's next step work that out, so that a late final does not pin the whole memory.
func (w *watch) tellSoon(tell func() told) func() told {
	step := w.step
	w.step = sync.OnceValue(func() watched {
		tell()
		return step()
	})
	return tell
}

// mark returns some claims, with their vessels' former ids, and marks on those that have lost command or have switched off.
func (t told) mark(claims []border.Claim) []border.Claim {
	marked := slices.Clone(claims)
	for i := range marked {
		marked[i].Adrift, marked[i].SwitchedOff = t.adrift[marked[i].ID], t.switchedOff[marked[i].MMSI]
		marked[i].Was = t.register.Former(marked[i].ID)
		marked[i].Swapped = t.swappedAmong(marked[i].ID, marked[i].Was)
	}
	return marked
}

func (t told) swappedAmong(present string, former []string) (ids []string) {
	for _, id := range append([]string{present}, former...) {
		if t.swapped[id] || t.register.DoubtedMs(id) != 0 {
			ids = append(ids, id)
		}
	}
	return ids
}

func (s *Sector) hearOfAlerts(notice border.Notice) {
	if s.FinalsOnly {
		return
	}
	if len(notice.NotedShips) > 0 {
		s.watch.NotedShips = slices.Concat(s.watch.NotedShips, notice.NotedShips)
	}
	s.watch.Answers = append(slices.Clip(s.watch.Answers), notice.Answers...)
	s.watch.Aliases = slices.Clip(s.watch.Aliases)
	for _, claim := range notice.Claims {
		s.watch.Aliases = append(s.watch.Aliases, identity.Transfer{ID: claim.ID, Was: claim.Was, Swapped: claim.Swapped})
		if claim.Adrift {
			s.watch.Adrift = append(slices.Clip(s.watch.Adrift), claim.ID)
		}
		if claim.SwitchedOff {
			s.watch.SwitchedOff = append(slices.Clip(s.watch.SwitchedOff), claim.ID)
		}
	}
}
