package score

import (
	"slices"

	"coastpic/api"
	"coastpic/internal/trial/truth"
)

// SiteScore holds the service's audit of the sites against their true faults.
type SiteScore struct {
	Audited       bool `json:"audited"`        // files of pictures carry no audits
	WrongSeconds  int  `json:"wrong_seconds"`  // site-seconds from 20 s into a fault, while the site was heard
	CaughtSeconds int  `json:"caught_seconds"` // those in which it was suspect
	Honest        int  `json:"honest"`         // sites that never have a fault
	Accused       int  `json:"accused"`        // those that were ever suspect
	// Mistakes lists the wrong sites that were not always suspect, and the honest ones that ever were.
	Mistakes []SiteRecord `json:"mistakes,omitempty"`
}

// SiteRecord is how one site was judged.
type SiteRecord struct {
	Site           string        `json:"site"`
	Faults         []truth.Fault `json:"faults"`
	WrongSeconds   int           `json:"wrong_seconds"`
	CaughtSeconds  int           `json:"caught_seconds"`
	SuspectSeconds int           `json:"suspect_seconds"`
	Audit          api.SiteAudit `json:"audit"` // the last that was mistaken
}

func (s *SiteScore) merge(other SiteScore) {
	s.Audited = s.Audited || other.Audited
	s.WrongSeconds += other.WrongSeconds
	s.CaughtSeconds += other.CaughtSeconds
	s.Honest += other.Honest
	s.Accused += other.Accused
}

// siteAudits follows what the regions say of each site.
type siteAudits struct {
	pending map[int64]map[string]api.SiteAudit // by time and site; nil until an audit is given
	records map[string]SiteRecord
}

// keep believes, of each site, the region with the most evidence.
func (a *siteAudits) keep(timeMs int64, audits []api.SiteAudit) {
	if a.pending == nil {
		a.pending = map[int64]map[string]api.SiteAudit{}
	}
	if a.pending[timeMs] == nil {
		a.pending[timeMs] = map[string]api.SiteAudit{}
	}
	for _, audit := range audits {
		if known, found := a.pending[timeMs][audit.Site]; !found || audit.Evidence > known.Evidence {
			a.pending[timeMs][audit.Site] = audit
		}
	}
}

func (a *siteAudits) grade(timeMs int64, sites []*site, counts bool) {
	audits := a.pending[timeMs]
	delete(a.pending, timeMs)
	if !counts {
		return
	}
	if a.records == nil {
		a.records = map[string]SiteRecord{}
	}
	for _, one := range sites {
		record, audit := a.records[one.ID], audits[one.ID]
		wrong := one.heardMs > timeMs-recentMs && slices.ContainsFunc(one.truth.Faults, func(f truth.Fault) bool {
			return !f.Kind.IsAttack() && f.ActiveAt(timeMs) && timeMs >= f.FromMs+graceMs
		})
		record.note(audit, wrong, len(one.truth.Faults) == 0)
		a.records[one.ID] = record
	}
}

func (r *SiteRecord) note(audit api.SiteAudit, wrong, honest bool) {
	if wrong {
		r.WrongSeconds++
	}
	if audit.Suspect {
		r.SuspectSeconds++
	}
	if wrong && audit.Suspect {
		r.CaughtSeconds++
	}
	if wrong && !audit.Suspect || honest && audit.Suspect {
		r.Audit = audit
	}
}

func (a *siteAudits) score(sites []*site) SiteScore {
	if a.pending == nil {
		return SiteScore{}
	}
	total := SiteScore{Audited: true}
	for _, one := range sites {
		record := a.records[one.ID]
		record.Site, record.Faults = one.ID, one.truth.Faults
		total.WrongSeconds += record.WrongSeconds
		total.CaughtSeconds += record.CaughtSeconds
		accused := len(record.Faults) == 0 && record.SuspectSeconds > 0
		if len(record.Faults) == 0 {
			total.Honest++
		}
		if accused {
			total.Accused++
		}
		if accused || record.CaughtSeconds < record.WrongSeconds {
			total.Mistakes = append(total.Mistakes, record)
		}
	}
	return total
}
