package node

import (
	"fmt"
	"maps"
	"net/http"
	"slices"

	"coastpic/api"
	"coastpic/internal/cluster/answer"
	"coastpic/internal/cluster/gateway"
	"coastpic/internal/coast"
	"coastpic/internal/sector"
)

// silentAfterMs is as long as a report may take, so a site that is only slow is never called silent.
const silentAfterMs = 10_000

// Sites is the answer to GET /v1/sites.
type Sites struct {
	Sites []Site `json:"sites"`
	// Groups are sites that appear to share inputs. That two are not grouped never shows them to be independent.
	Groups [][]string `json:"groups"`
}

// Site is how one site is doing.
type Site struct {
	coast.Site
	State  string     `json:"state"` // ok, silent, suspect or quarantined
	Limits api.Limits `json:"limits"`
	gateway.Traffic
	api.SiteAudit
}

func (n *node) sites(w http.ResponseWriter, r *http.Request) {
	returns := n.census.take(r.Context())
	answer.Long(w, r, func() any { return describeSites(n.replicas.Coast(), n.replicas.Terms(), returns, n.log.NowMs()) })
}

func describeSites(c coast.Coast, terms map[string]sector.Terms, returns []censusReturn, nowMs int64) Sites {
	traffic, audits, shares := map[string]gateway.Traffic{}, map[string]api.SiteAudit{}, map[string][]string{}
	for _, r := range returns {
		for id, t := range r.Traffic {
			sum := traffic[id]
			sum.Add(t)
			traffic[id] = sum
		}
		for _, audit := range r.Audits {
			if best, known := audits[audit.Site]; !known || audit.Evidence > best.Evidence {
				audits[audit.Site] = audit
			}
			for _, other := range audit.SharesWith {
				shares[audit.Site], shares[other] = append(shares[audit.Site], other), append(shares[other], audit.Site)
			}
		}
	}
	described := Sites{Groups: groups(shares)}
	for _, s := range c.Sites {
		site := Site{Site: s, Limits: terms[s.ID].Limits, Traffic: traffic[s.ID], SiteAudit: audits[s.ID]}
		site.SiteAudit.Site, site.Inflation = s.ID, max(1, site.Inflation)
		site.SharesWith = append([]string{}, slices.Compact(slices.Sorted(slices.Values(shares[s.ID])))...)
		site.judge(terms[s.ID].Standing, nowMs)
		described.Sites = append(described.Sites, site)
	}
	return described
}

func (s *Site) judge(standing sector.Standing, nowMs int64) {
	switch quietMs := nowMs - s.LastHeardMs; {
	case standing == sector.Quarantined:
		s.State, s.Reason = "quarantined", "an administrator has put it in quarantine, so its reports are refused"
	case quietMs > silentAfterMs && s.LastRefusalMs > s.LastHeardMs && nowMs-s.LastRefusalMs <= silentAfterMs:
		s.State, s.Reason = "silent", fmt.Sprintf("nothing that it sends counts (%s)", s.LastRefusal)
	case s.LastHeardMs == 0:
		s.State, s.Reason = "silent", "no running node has had a scan from it that counted"
	case quietMs > silentAfterMs:
		s.State, s.Reason = "silent", fmt.Sprintf("its last scan that counted came %d s ago", quietMs/1000)
	case s.Suspect:
		s.State = "suspect"
	default:
		s.State = "ok"
	}
}

// groups returns the connected components of a symmetric relation, each in order.
func groups(shares map[string][]string) [][]string {
	all, seen := [][]string{}, map[string]bool{}
	for _, first := range slices.Sorted(maps.Keys(shares)) {
		if seen[first] {
			continue
		}
		seen[first] = true
		group := []string{first}
		for i := 0; i < len(group); i++ {
			for _, other := range shares[group[i]] {
				if !seen[other] {
					seen[other], group = true, append(group, other)
				}
			}
		}
		slices.Sort(group)
		all = append(all, group)
	}
	return all
}
