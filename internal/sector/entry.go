package sector

import (
	"cmp"
	"slices"

	"coastpic/api"
)

// What holds for the whole coast is first an entry in the directory, and every sector's log then gets a copy of each, in order.

// Copied returns the number of the last of the directory's entries that the sector has.
func (s Sites) Copied() int64 { return s.list.Copied }

// takeEntry is takeAct for such a copy. The receipt has no second of effect if the act is about another sector's site.
func (s *Sector) takeEntry(act api.Act) (receipt Receipt) {
	entry, copied := *act.Entry, &s.sites.list.Copied
	act.Entry = nil
	first, repeated := s.receiptOf(&act)
	switch {
	case entry.After > *copied:
		return Receipt{ID: act.ID, Verdict: api.Retry, Copied: *copied}
	case repeated && first.Verdict == api.Invalid:
		receipt = first
	case repeated, entry.Number <= *copied, !s.isConcerned(&act, entry.Home), s.isOutdated(&act):
		receipt = Receipt{ID: act.ID, Verdict: api.Duplicate, EffectMs: first.EffectMs}
	default:
		receipt = s.judgeAct(&act)
		s.receipts = s.receipts.with(receipt)
	}
	*copied = max(*copied, entry.Number)
	receipt.Copied = *copied
	return receipt
}

// receiptOf finds an act that the sector had under another number or none, as before an admit.
func (s *Sector) receiptOf(act *api.Act) (_ Receipt, found bool) {
	for _, r := range s.receipts {
		if r.ID == act.ID && r.Request == act.Request {
			return r, true
		}
	}
	for _, c := range s.sites.list.Changes {
		if c.Act.ID == act.ID && c.Act.Order == act.Order {
			return Receipt{EffectMs: c.Act.EffectMs}, true
		}
	}
	return Receipt{}, false
}

func (s *Sector) isConcerned(act *api.Act, home string) bool {
	if act.Site != nil {
		return s.sites.check(act.Site.ID) == nil || home == s.id() && !s.sites.isGuest(act.Site.ID, s.now.ClockMs)
	}
	return ForEverySector(act) || s.sites.check(act.SiteID) == nil
}

// isOutdated reports whether a later change has been made of what an act changes, as when an admit gave it up for a time.
// The watch puts an operator's act in its place by itself.
func (s *Sector) isOutdated(act *api.Act) bool {
	siteOf := func(a *api.Act) string { return cmp.Or(a.Site, &api.Site{ID: a.SiteID}).ID }
	return !slices.Contains(operations, act.Kind) && slices.ContainsFunc(s.sites.list.Changes, func(c api.Change) bool {
		return c.Act.Order > act.Order && siteOf(&c.Act) == siteOf(act) && (c.Act.Kind == api.SetLimits) == (act.Kind == api.SetLimits)
	})
}
