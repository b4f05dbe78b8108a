package sector

import (
	"slices"

	"coastpic/api"
)

// noteChange adds an administrator's act that has been performed to the sector's account of them.
func (s *Sector) noteChange(act api.Act, effectMs int64) {
	act.EffectMs = effectMs
	s.sites.list = s.sites.list.withChange(act, s.now.ClockMs)
}

// redateDivision gives the last one's act the time to which it has been put off.
func (s *Sector) redateDivision(effectMs int64) {
	for at, change := range slices.Backward(s.sites.list.Changes) {
		if change.Act.Kind == api.Divide {
			s.sites.list = s.sites.list.nextEdition(s.now.ClockMs)
			s.sites.list.Changes = slices.Clone(s.sites.list.Changes)
			s.sites.list.Changes[at].Act.EffectMs = effectMs
			return
		}
	}
}

// noteNewRules is for a sector that has just opened a snapshot of other rules, which may have dated the change already.
func (s *Sector) noteNewRules() {
	if !slices.ContainsFunc(s.sites.list.Changes, func(c api.Change) bool { return c.Act.Kind == api.NewRules && c.ReceivedMs >= s.resumedMs }) {
		s.sites.list = s.sites.list.withNewRules(Rules(s.layout), s.resumedMs, s.resumedMs)
	}
}

// DateNewRules is for a state that is older than the change of its rules: they went on to serve the cuts up to servedMs.
func (l *Lasting) DateNewRules(rules string, servedMs, clockMs int64) {
	if l.Sites.Edition != 0 {
		l.Sites = l.Sites.withNewRules(rules, max(servedMs, CutMs(l.FinalMs, FinalRevision)), clockMs)
	}
}

func (l siteList) withNewRules(rules string, servedMs, clockMs int64) siteList {
	return l.withChange(api.Act{Kind: api.NewRules, EffectMs: lastFinalMs(servedMs) + 1000, Operation: api.Operation{Text: rules}}, clockMs)
}

func (l siteList) withChange(act api.Act, clockMs int64) siteList {
	l = l.nextEdition(clockMs)
	l.Changes = append(slices.Clip(l.Changes), api.Change{ReceivedMs: clockMs, Act: act})
	return l
}

// Changes returns the sites with which the sector began, and what administrators have done since.
func (s Sites) Changes() api.Changes {
	all := api.Changes{Changes: append([]api.Change{}, s.list.Changes...)}
	for _, history := range s.list.Histories {
		if history[0].EffectMs == 0 && !s.isGuest(history[0].Site.ID, 0) {
			all.FirstSites = append(all.FirstSites, history[0].Site.Public())
		}
	}
	return all
}
