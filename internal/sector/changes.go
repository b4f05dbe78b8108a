package sector

import (
	"slices"
	"strings"

	"coastpic/api"
)

// noteChange adds an administrator's act that has been performed to the sector's account of them.
func (s *Sector) noteChange(act api.Act, effectMs int64) {
	act.EffectMs = effectMs
	s.sites.list = s.sites.list.nextEdition(s.now.ClockMs)
	s.sites.list.Changes = append(slices.Clip(s.sites.list.Changes), api.Change{ReceivedMs: s.now.ClockMs, Act: act})
}

// noteRestart adds a restart record, if the rules of a record are one.
func (s *Sector) noteRestart(text string) {
	if rules, restart := strings.CutPrefix(text, RestartPrefix); restart {
		s.ledger.forgetBefore(s.final.timeMs + LateAfterMs - rememberMs) // a ledger that was recalled may reach further back
		s.noteChange(api.Act{Kind: api.NewRules, Operation: api.Operation{Text: rules}}, lastFinalMs(s.now.ClockMs)+1000)
	}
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
